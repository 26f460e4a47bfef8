"""TCP proxies between the nodes, in a process of their own. The nodes cannot tell a cut from a dead cable."""

import contextlib
import multiprocessing
import os
import socket
import threading
import time

MOST_NODES = 32
SLOW_DELAY_SECONDS, SLOW_BYTES_A_SECOND = 0.05, 2 << 20


class Network:
    """Node i listens at `inner_host`, and its peers are told to reach the same port at `outer_host`."""

    def __init__(self, inner_host, outer_host, first_port):
        self.inner_host, self.first_port = inner_host, first_port
        context = multiprocessing.get_context("fork")
        self.pids = context.RawArray("i", MOST_NODES)
        self.cuts = context.RawArray("b", MOST_NODES * MOST_NODES)
        self.slow = context.RawArray("b", MOST_NODES)
        self.drops_held_bytes = context.RawValue("b", 0)
        self.looking, self.looked_at, self.owners = threading.Lock(), 0, {}
        listeners = [socket.create_server((outer_host, first_port + node)) for node in range(MOST_NODES)]
        self.process = context.Process(target=self._serve, args=(listeners, os.getpid()), daemon=True)
        self.process.start()
        for listener in listeners:
            listener.close()

    def cut(self, senders, receivers):
        for sender in senders:
            for receiver in receivers:
                self.cuts[sender * MOST_NODES + receiver] = 1

    def separate(self, side):
        others = [node for node in range(MOST_NODES) if node not in side]
        self.cut(side, others)
        self.cut(others, side)

    def slow_down(self, nodes):
        """Every link of these nodes, and no other."""
        self.slow[:] = [node in nodes for node in range(MOST_NODES)]

    def heal(self, drop=False):
        """What was sent during the cut arrives late, or with `drop` is lost along with its connection."""
        self.drops_held_bytes.value = drop
        self.cuts[:] = [0] * len(self.cuts)

    def _serve(self, listeners, parent):
        for node, listener in enumerate(listeners):
            threading.Thread(target=self._accept, args=(listener, node), daemon=True).start()
        while os.getppid() == parent:
            time.sleep(1)

    def _accept(self, listener, node):
        while True:
            threading.Thread(target=self._join, args=(listener.accept()[0], node), daemon=True).start()

    def _join(self, caller, node):
        with contextlib.suppress(OSError), caller, \
                socket.create_connection((self.inner_host, self.first_port + node)) as callee:
            source = self._owner(caller)
            if source is not None:
                back = threading.Thread(target=self._pump, args=(callee, caller, node * MOST_NODES + source))
                back.start()
                self._pump(caller, callee, source * MOST_NODES + node)
                back.join()

    def _pump(self, source, sink, link):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = source.recv(1 << 18)
                if any(self.slow[end] for end in divmod(link, MOST_NODES)):
                    time.sleep(SLOW_DELAY_SECONDS + len(data) / SLOW_BYTES_A_SECOND)
                held = self.cuts[link]
                while self.cuts[link]:
                    time.sleep(0.02)
                if not data or held and self.drops_held_bytes.value:
                    break
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _owner(self, connection):
        """The node whose process holds the other end of this connection.

        All who wait share one look at /proc. With a look each, a burst of connections makes the looks slower than the
        nodes' patience, and their retries keep it so: a cut that nobody asked for, and that never heals.
        """
        host, port = connection.getsockname()
        ends = f"{connection.getpeername()[1]:04X}", f"{socket.inet_aton(host)[::-1].hex().upper()}:{port:04X}"
        asked_at = time.monotonic()
        with self.looking:
            if self.looked_at <= asked_at:
                self.looked_at = time.monotonic()
                self.owners = self._owners()
            return self.owners.get(ends)

    def _owners(self):
        """The node of each socket, by its local port and its remote address, as /proc spells them."""
        nodes = {file: node for node, pid in enumerate(self.pids) if pid for file in open_files(pid)}
        owners = {}
        for table in ("/proc/net/tcp6", "/proc/net/tcp"):
            with contextlib.suppress(FileNotFoundError), open(table) as rows:
                for fields in map(str.split, rows):
                    if (node := nodes.get(f"socket:[{fields[9]}]")) is not None:
                        owners[fields[1][-4:], fields[2][-13:]] = node
        return owners


def open_files(pid):
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                yield os.readlink(f"/proc/{pid}/fd/{descriptor}")

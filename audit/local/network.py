"""TCP proxies between the nodes, in a process of their own. The nodes cannot tell a cut from a dead cable."""

import contextlib
import multiprocessing
import os
import socket
import threading
import time

MOST_NODES = 32


class Network:
    """Node i listens at `inner_host`, and its peers are told to reach the same port at `outer_host`."""

    def __init__(self, inner_host, outer_host, first_port):
        self.inner_host, self.first_port = inner_host, first_port
        context = multiprocessing.get_context("fork")
        self.pids = context.RawArray("i", MOST_NODES)
        self.cuts = context.RawArray("b", MOST_NODES * MOST_NODES)
        self.drops_held_bytes = context.RawValue("b", 0)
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
        """The node whose process holds the other end of this connection."""
        local = f":{connection.getpeername()[1]:04X}"
        host, port = connection.getsockname()
        remote = f"{socket.inet_aton(host)[::-1].hex().upper()}:{port:04X}"
        for table in ("/proc/net/tcp6", "/proc/net/tcp"):
            with contextlib.suppress(FileNotFoundError), open(table) as rows:
                for row in rows:
                    if remote in row and (fields := row.split())[1].endswith(local) and fields[9] != "0":
                        return next((node for node, pid in enumerate(self.pids) if pid and holds(pid, fields[9])), None)
        return None


def holds(pid, inode):
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/fd/{descriptor}") == f"socket:[{inode}]":
                    return True
    return False

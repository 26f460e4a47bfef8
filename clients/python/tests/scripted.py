"""Nodes and links for tests that need no cluster."""

import atexit
import contextlib
import itertools
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from google.protobuf import json_format

from landfall import Code
from landfall.v1 import landfall_pb2 as pb

PONG = {"failure": {"code": Code.INVALID_ARGUMENT}, "route": {}}
COMMITTED = {"outcome": {"outcome": "COMMITTED"}}


def sound(call):
    """Every key is absent, and every transaction commits."""
    if call.HasField("read"):
        return {"read": {"entries": [{"key": key} for key in call.read.keys]}}
    return COMMITTED if call.WhichOneof("request") else PONG


class Walk:
    """A real node's side of `transact`, in a process that all scripted nodes share. ScriptedWalk.java describes it."""

    def __init__(self) -> None:
        command, root = ["./landfall", "java", "clients/ScriptedWalk.java"], Path(__file__).parents[3]
        self._process = subprocess.Popen(command, cwd=root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._lock = threading.Lock()
        self.numbers = itertools.count()
        atexit.register(self._process.__exit__, None, None, None)
        # No test's deadline is to be spent on its start.
        self.tell(-1, pb.Call(transact={"run": {"name": "b"}, "call_id": 1, "ending": "MISREAD"}))

    def tell(self, number: int, message: pb.Call | pb.Answer) -> pb.Call | pb.Answer:
        with self._lock:
            print(number, message.SerializeToString().hex(), file=self._process.stdin, flush=True)
            kind, _, encoded = self._process.stdout.readline().partition(" ")
        return {"step": pb.Call, "done": pb.Answer}[kind].FromString(bytes.fromhex(encoded))


WALK = Walk()


class ScriptedNode:
    """Answers each call with the JSON that the script gives, or not at all for None. A status code ends the session.

    Unless `walks` is turned off, the script is asked for the steps of a finish, and not for the finish itself.
    """

    def __init__(self, test, script=sound):
        self.script = script
        self.walks = True
        self.calls = []
        self.sessions = 0
        self.open_sessions = 0
        handler = grpc.stream_stream_rpc_method_handler(
            self._session, pb.Calls.FromString, pb.Answers.SerializeToString
        )
        server = grpc.server(ThreadPoolExecutor(16), options=[("grpc.so_reuseport", 0)])
        server.add_generic_rpc_handlers(
            [grpc.method_handlers_generic_handler("landfall.v1.Landfall", {"Session": handler})]
        )
        self.port = server.add_insecure_port("127.0.0.1:0")
        self.address = f"127.0.0.1:{self.port}"
        server.start()
        test.addCleanup(server.stop, 0)

    def requests(self, kind):
        return [getattr(call, kind) for call in self.calls if call.HasField(kind)]

    def _serve(self, call: pb.Call) -> object:
        if not self.walks or not (call.HasField("transact") or call.read.HasField("run")):
            self.calls.append(call)
            return self.script(call)
        number = next(WALK.numbers)
        step = WALK.tell(number, call)
        while isinstance(step, pb.Call):
            if not isinstance(answer := self._serve(step), dict):
                return answer
            step = WALK.tell(number, json_format.ParseDict(answer, pb.Answer()))
        return json_format.MessageToDict(step)

    def _session(self, messages, context):
        self.sessions += 1
        self.open_sessions += 1
        try:
            for message in messages:
                answers = pb.Answers()
                for call in message.calls:
                    answer = self._serve(call)
                    if isinstance(answer, grpc.StatusCode):
                        context.abort(answer, "refused")
                    if answer is not None:
                        json_format.ParseDict(answer, answers.answers.add(tag=call.tag))
                if answers.answers:
                    yield answers
        finally:
            self.open_sessions -= 1


class Link:
    """A proxy before a node. Once `forget` has been called, the connections that are open carry nothing more."""

    def __init__(self, test, node, delay=0):
        self._node = node
        self._delay = delay
        self._epoch = 0
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.address = f"127.0.0.1:{self._sockets[0].getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()
        test.addCleanup(lambda: [each.close() for each in self._sockets])

    def forget(self):
        self._epoch += 1

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                near = self._sockets[0].accept()[0]
                far = socket.create_connection(("127.0.0.1", self._node.port))
                self._sockets += [near, far]
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=self._carry, args=(*ends, self._epoch), daemon=True).start()

    def _carry(self, source, sink, epoch):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 20)) and epoch == self._epoch:
                time.sleep(self._delay)
                sink.sendall(data)


def eventually(condition):
    """The limit only ends a test that would hang."""
    limit = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < limit, "waited in vain"
        time.sleep(0.005)

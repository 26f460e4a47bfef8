"""One connection to one node, and the one gRPC stream on it, which carries many calls to a message."""

import contextlib
import itertools
import re
import threading
from collections.abc import Iterator
from queue import SimpleQueue
from time import monotonic, sleep
from typing import NamedTuple, Protocol

import grpc

from landfall import _forks
from landfall._credentials import Credentials
from landfall._errors import Code, LandfallError
from landfall.v1 import landfall_pb2 as pb

_METHOD = "/landfall.v1.Landfall/Session"
# Asks the node for an empty message now and then, while a request is slow to arrive.
_PROGRESS_HEADER = ("landfall-progress", "1")
_TAGS = itertools.count(1)
_BATCH_BYTES = 256 << 10
# A message costs grpcio as much as a whole booking costs this client. So a session with many calls open leaves time
# between two messages, and asks the node to do the same. It is far less than those calls keep the interpreter busy for.
_BUSY_CALLS = 8
_LINGER_MICROS_PER_CALL = 25
_MOST_LINGER_MICROS = 2000
_TLS_FAILURE = re.compile("certificate|wrong.version.number|peer name|hostname verification", re.IGNORECASE)


class Reply(NamedTuple):
    """How one copy of a call has ended: with an answer, or with the error that ended its session."""

    tag: int
    arrived: float
    answer: pb.Answer | LandfallError


class Receiver(Protocol):
    def put(self, item: Reply) -> None: ...


def frame(call: pb.Call, seconds: float) -> tuple[int, bytes]:
    """Makes one copy of a call, which the node is to answer in that time: its tag, and a `Calls` that holds it."""
    tag = call.tag = next(_TAGS)
    call.deadline_millis = int(seconds * 1000) or 1
    return tag, pb.Calls(calls=(call,)).SerializeToString()


class Session:
    """Any thread may call. It connects and reads on a thread of its own, so that no caller waits for a socket."""

    def __init__(self, address: str, credentials: Credentials, founding: str | None = None) -> None:
        """With a founding, a node of another cluster refuses the session."""
        self._cluster_headers = () if founding is None else (("landfall-cluster", founding),)
        self._address = address
        self._credentials = credentials
        self._unsent: SimpleQueue[bytes] = SimpleQueue()
        self._open: dict[int, Receiver] = {}
        self._lock = threading.RLock()  # The collector may close a dropped client on any thread, at any line.
        self._stream: grpc.Future | None = None
        self._answered = False
        self._retired = False
        self.error: LandfallError | None = None
        """Why it has ended."""
        self.heard = monotonic()
        """When it began, last had a message, or ended."""
        threading.Thread(target=self._run, name=f"landfall {address}", daemon=True).start()

    def send(self, tag: int, calls: bytes, mailbox: Receiver | None) -> None:
        """The mailbox gets one reply, unless the tag is forgotten first."""
        with self._lock:
            error = self.error
            if error is None:
                if mailbox is not None:
                    self._open[tag] = mailbox
                self._unsent.put(calls)
        if error is not None and mailbox is not None:
            mailbox.put(Reply(tag, monotonic(), error))

    def forget(self, tag: int) -> None:
        self._open.pop(tag, None)
        if self._retired and not self._open:
            self.close()

    def retire(self) -> None:
        """It is to get no new calls, and closes once nobody waits on it. Its link may only be slow."""
        self._retired = True
        self.forget(0)

    def close(self) -> None:
        self._end(LandfallError(Code.CANCELLED, "The session was closed."))

    def _end(self, error: LandfallError) -> None:
        with self._lock:
            if self.error is not None:
                return
            self.heard = monotonic()
            self.error = error
            stream = self._stream
        self._unsent.put(b"")
        if stream is not None:
            stream.cancel()
        with contextlib.suppress(KeyError):
            while True:
                tag, mailbox = self._open.popitem()
                mailbox.put(Reply(tag, self.heard, error))

    def _run(self) -> None:
        try:
            headers = (*self._credentials.headers(), *self._cluster_headers, _PROGRESS_HEADER)
            with _forks.connecting(self.close), self._credentials.channel_to(self._address) as channel:
                _forks.precede_grpc()
                stream = channel.stream_stream(_METHOD)(self._messages(), metadata=headers)
                with self._lock:
                    self._stream = stream
                try:
                    for message in stream if self.error is None else ():
                        self._deliver(pb.Answers.FromString(message))
                finally:
                    with self._lock:
                        self._stream = None  # gRPC's own threads end once nothing refers to any of its objects.
            self._end(LandfallError(Code.UNAVAILABLE, f"{self._address} ended the session"))
        except grpc.RpcError as error:
            self._end(self._explain(error.code(), error.details() or ""))
        except LandfallError as error:
            self._end(error)
        except Exception as error:
            self._end(LandfallError(Code.INTERNAL, f"{self._address}: {error!r}"))

    def _messages(self) -> Iterator[bytes]:
        """Encoded `Calls` add up to one by being joined. A message takes all that has queued since the last."""
        while self.error is None:
            batch = [self._unsent.get()]
            size = len(batch[0])
            while size < _BATCH_BYTES and not self._unsent.empty():
                batch.append(self._unsent.get())
                size += len(batch[-1])
            calls = len(self._open)
            linger = min(calls * _LINGER_MICROS_PER_CALL, _MOST_LINGER_MICROS) if calls >= _BUSY_CALLS else 0
            if linger:
                batch.append(pb.Calls(linger_micros=linger).SerializeToString())
            if size:
                yield b"".join(batch)
            if linger and size < _BATCH_BYTES:
                sleep(linger / 1e6)

    def _deliver(self, message: pb.Answers) -> None:
        now = self.heard = monotonic()
        self._answered = True
        for answer in message.answers:
            tag = answer.tag
            if (mailbox := self._open.pop(tag, None)) is not None:
                mailbox.put(Reply(tag, now, answer))

    def _explain(self, code: grpc.StatusCode, details: str) -> LandfallError:
        """A session's end is no verdict on its calls. Only a refusal at its start will recur in the next session."""
        if not self._answered and not (self._cluster_headers and code == grpc.StatusCode.PERMISSION_DENIED):
            if code in (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED):
                return LandfallError(Code[code.name], details)
            if _TLS_FAILURE.search(details):
                return LandfallError(Code.UNAUTHENTICATED, f"TLS failed: check the CA and the host. {details}")
        return LandfallError(Code.UNAVAILABLE, f"{self._address}: {details}")

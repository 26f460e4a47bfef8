"""Every call is safe to repeat, so it goes from node to node until one answers."""

import re
from collections import Counter
from collections.abc import Sequence
from copy import deepcopy
from random import SystemRandom
from time import monotonic
from typing import NamedTuple

from landfall import _forks
from landfall._credentials import Credentials
from landfall._discovery import Discovery
from landfall._errors import Code, LandfallError
from landfall._node import Node
from landfall._session import Reply, Session, frame
from landfall._waiting import Mailbox, Mailboxes, back_off, sleep
from landfall._window import Window
from landfall.v1 import landfall_pb2 as pb

# A call that has waited this long asks whether its node is fit.
_LOOK_SECONDS = 0.2
# A node that seems fit keeps a call this long, before another node is asked.
_TRY_SECONDS = 2
# Two nodes may be cut off together, so the third try is the first that is sure to reach a majority.
_SHORT_TRIES = 3
_LONGEST_TRY_SECONDS = 6
# The time allowed for a node's last-moment answer to arrive.
_GRACE_SECONDS = 0.3
_LONGEST_PAUSE_SECONDS = 0.2
_LARGE_BYTES = 64 << 10
# No legal call comes near this. A message of over 4 MiB would end its session, and the calls beside it.
_MOST_BYTES = 3 << 20
_PAGED = frozenset(("scan", "changes", "partials", "partial_feed", "cluster_changes", "catch_up", "consume"))
# In an answer, UNAUTHENTICATED means that the session's token ran out, and the next session may have a newer one.
_UNSERVED = frozenset(
    (Code.UNAVAILABLE, Code.DEADLINE_EXCEEDED, Code.CANCELLED, Code.INTERNAL, Code.UNKNOWN, Code.UNAUTHENTICATED)
)
_TOO_OLD = "A node is older than this client, and does not know this call. Upgrade the nodes first."
_REFUSALS = (Code.UNAUTHENTICATED, Code.PERMISSION_DENIED)


class _Try(NamedTuple):
    node: Node
    session: Session
    large: bool
    sent: float
    allowed: float


class Nodes:
    """Calls stay with one node while it serves: one busy session costs a Python process far less than five."""

    def __init__(
        self, addresses: str | Sequence[str], credentials: Credentials, mailboxes: Mailboxes, discovery: bool
    ) -> None:
        listed = [each.strip() for each in (addresses.split(",") if isinstance(addresses, str) else addresses)]
        if not listed or not all(re.fullmatch(r"[^\s/]+:[0-9]{1,5}", address) for address in listed):
            raise ValueError("Give the nodes as HOST:PORT[,HOST:PORT...].")
        self._addresses = listed
        self._discovers = discovery
        self._credentials = credentials
        self.mailboxes = mailboxes
        self.closed = False
        self.start_afresh()
        _forks.inherited.add(self)

    def start_afresh(self) -> None:
        """The order is not from `random`, which every worker of an application may have seeded alike."""
        order = SystemRandom().sample(self._addresses, len(self._addresses))
        self.all = [Node(address, self._credentials) for address in order]
        self.window = Window(self.mailboxes)
        self._preferred = self.all[0]
        self._discovery = Discovery(self._credentials, len(order), self._found)

    def _found(self, nearest_first: list[str], founding: str) -> None:
        before = self.all
        kept = [n for n in before if n.founding is None or (n.founding == founding and n.address in nearest_first)]
        known = {node.address for node in kept}
        self.all = kept + [Node(each, self._credentials, founding) for each in nearest_first if each not in known]
        nearest = next(node for node in self.all if node.address == nearest_first[0])
        nearest.served = monotonic()  # Or the next answer of the present node would take its place again.
        self._preferred = nearest
        for node in {*before, *self.all} if self.closed else set(before) - set(self.all):
            node.close()

    async def call(self, call: pb.Call, deadline: float, *, final: bool = False) -> pb.Answer:
        """Raises unless the answer is a success. With `final`, it is a pending outcome only at the deadline."""
        exchange = _Exchange(self, call, deadline, final)
        try:
            return await exchange.run()
        finally:
            for tag, copy in exchange.open.items():
                copy.session.forget(tag)

    def tell(self, call: pb.Call) -> None:
        """Sends it once, and waits for nothing."""
        self.preferred().session(large=False).send(*frame(call, 1), None)

    def preferred(self) -> Node:
        if self._preferred.failed > self._preferred.served:
            self._preferred = min(self.all, key=Node.rank)
        return self._preferred

    def on_served(self, node: Node, now: float) -> None:
        node.served = now
        if now - self._preferred.served > _TRY_SECONDS:
            self._preferred = node

    def on_answered(self, session: Session, now: float) -> None:
        if self._discovers:
            self._discovery.look_if_due(session, now)

    def close(self) -> None:
        self.closed = True
        self._discovery.close()
        for node in self.all:
            node.close()


class _Exchange:
    """One call and its copies. A silent node may only be far away, so its copy stays open while the next is asked."""

    __slots__ = (
        "_broken",
        "_call",
        "_deadline",
        "_final",
        "_locked",
        "_mailbox",
        "_nodes",
        "_pending",
        "_problem",
        "open",
    )

    def __init__(self, nodes: Nodes, call: pb.Call, deadline: float, final: bool) -> None:
        self._nodes = nodes
        self._call = call
        self._deadline = deadline
        self._final = final
        self._mailbox: Mailbox[Reply] = nodes.mailboxes()
        self.open: dict[int, _Try] = {}
        self._pending: pb.Answer | None = None
        self._problem = "no node answered"
        # It explains more than a later try does, which may be too short to be told.
        self._locked: pb.Failure | None = None
        self._broken: dict[Node, LandfallError] = {}

    async def run(self) -> pb.Answer:
        nodes = self._nodes
        asked: list[Node] = []
        while not nodes.closed and (now := monotonic()) < self._deadline:
            if asked:
                times = Counter(asked)
                asked.append(min(nodes.all, key=lambda node: (times[node], node.rank())))
            else:
                asked.append(nodes.preferred())
            answer = await self._try(asked[-1], now, len(asked))
            if answer is not None:
                return answer
            await back_off(nodes.mailboxes, len(asked), min(_LONGEST_PAUSE_SECONDS, self._deadline - monotonic()))
        if self._pending is not None:
            return self._pending
        if nodes.closed:
            raise LandfallError(Code.CANCELLED, "The client was closed.")
        problem = self._problem if self._locked is None else self._locked.message
        raise LandfallError(Code.DEADLINE_EXCEEDED, f"No answer in time ({problem}).", self._locked)

    async def _try(self, node: Node, now: float, number: int) -> pb.Answer | None:
        """None if another node is to be asked."""
        allowed = _TRY_SECONDS if number <= min(_SHORT_TRIES, len(self._nodes.all)) else _LONGEST_TRY_SECONDS
        tag = self._send(node, now, min(allowed, self._deadline - now))
        copy = self.open[tag]
        may_move = number <= _SHORT_TRIES and number < len(self._nodes.all)
        window = self._nodes.window
        while tag in self.open:
            wait = self._overdue(copy) - monotonic()
            pings = may_move or window.needs_pings
            reply = await self._mailbox.get(min(wait, _LOOK_SECONDS) if pings else wait)
            if reply is not None:
                answer = self._hear(self.open.pop(reply.tag), reply)
                if answer is not None:
                    return answer
                if isinstance(reply.answer, pb.Answer) and (millis := reply.answer.failure.retry_after_millis):
                    await sleep(self._nodes.mailboxes, min(millis / 1000, self._deadline - monotonic()))
            elif monotonic() >= self._overdue(copy):
                self._on_broken(node, LandfallError(Code.UNAVAILABLE, f"{node.address} did not answer"))
                node.replace_if_silent(copy.large, copy.session)
                break
            elif pings and node.is_unfit(copy.large, window.observe_ping) and may_move:
                node.failed = monotonic()
                self._problem = f"{node.address} cannot serve"
                break
        return None

    def _send(self, node: Node, now: float, allowed: float) -> int:
        call = self._call
        tag, encoded = frame(call, allowed)
        if len(encoded) > _MOST_BYTES:
            raise LandfallError(Code.INVALID_ARGUMENT, "The request is too large: keep it under 1 MiB.")
        large = len(encoded) > _LARGE_BYTES or call.WhichOneof("request") in _PAGED
        session = node.session(large)
        self.open[tag] = _Try(node, session, large, now, allowed)
        session.send(tag, encoded, self._mailbox)
        return tag

    def _overdue(self, copy: _Try) -> float:
        """A large call may wait behind others, so its time starts again whenever its session makes progress."""
        since = max(copy.sent, copy.session.heard) if copy.large else copy.sent
        return min(since + copy.allowed, self._deadline) + _GRACE_SECONDS

    def _hear(self, copy: _Try, reply: Reply) -> pb.Answer | None:
        answer, node = reply.answer, copy.node
        if isinstance(answer, LandfallError):
            self._on_broken(node, answer)
            self._stop_waiting_for_news()
            return None
        self._broken.pop(node, None)
        kind = answer.WhichOneof("response")
        if kind == "failure":
            return self._on_failure(copy, answer)
        if kind == "outcome" and answer.outcome.outcome == pb.Outcome.PENDING:
            if not self._final:
                return answer
            node.could_not_serve()
            self._pending = answer
            return None
        if kind != "read" or not answer.read.tentative:
            self._nodes.on_served(node, reply.arrived)
        self._nodes.on_answered(copy.session, reply.arrived)
        if answer.HasField("timing"):
            timing, now = answer.timing, monotonic()
            took = now - copy.sent
            self._nodes.window.observe(took, node.delay(timing, took, now), timing.allowance)
        return answer

    def _stop_waiting_for_news(self) -> None:
        """Each fork ends every session, so no session may last as long as a stream's page waits."""
        if (kind := self._call.WhichOneof("request")) in ("changes", "partial_feed", "cluster_changes", "consume"):
            self._call = deepcopy(self._call)  # The stream asks for its next page with the same call.
            getattr(self._call, kind).ClearField("wait")

    def _on_failure(self, copy: _Try, answer: pb.Answer) -> pb.Answer | None:
        failure = answer.failure
        if failure.code == Code.INVALID_ARGUMENT and self._call.WhichOneof("request") is None:
            return answer  # That is how a ping is answered.
        if failure.message.startswith("the call is empty"):  # A node takes a kind that it does not know for none.
            raise LandfallError(Code.FAILED_PRECONDITION, _TOO_OLD)
        if failure.HasField("locked"):
            self._locked = failure
        elif failure.code in _UNSERVED:
            copy.node.could_not_serve()
        elif failure.code == Code.RESOURCE_EXHAUSTED and not failure.HasField("saturated_key"):
            if not copy.large:
                self._nodes.window.refused()
        elif failure.code != Code.ABORTED:
            raise LandfallError(Code(failure.code), failure.message, failure)
        self._problem = failure.message
        return None

    def _on_broken(self, node: Node, error: LandfallError) -> None:
        """Nodes that are set up wrongly must not fail a call that another would take."""
        node.failed = monotonic()
        self._problem = error.message
        self._broken[node] = error
        refusals = [each for each in self._broken.values() if each.code in _REFUSALS]
        if len(self._broken) == len(self._nodes.all) and 2 * len(refusals) >= len(self._broken):
            raise LandfallError(refusals[0].code, refusals[0].message)

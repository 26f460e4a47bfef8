"""Finds a few more of the cluster's nodes, in all its zones. An address is used only once it has answered."""

import math
import threading
from collections import Counter
from collections.abc import Callable
from queue import Empty, Queue
from random import SystemRandom
from time import monotonic

from landfall._credentials import Credentials
from landfall._session import Reply, Session, frame
from landfall.v1 import landfall_pb2 as pb

_BETWEEN_LOOKS_SECONDS = 5
_PING_SECONDS = 2
# Two of them may fail, and one may be the node that the application gave.
_KEPT = 4
# The first also pays for connecting.
_PINGS = 3


class Discovery:
    def __init__(self, credentials: Credentials, given: int, found: Callable[[list[str], str], None]) -> None:
        """`found` is told the addresses that have answered, nearest first, and their cluster's founding."""
        self._credentials = credentials
        self._given = given
        self._found = found
        self._looking = threading.Lock()
        self._digest: int | None = None
        self._next_look = -math.inf
        self._closed = False

    def look_if_due(self, session: Session, now: float) -> None:
        """Call when a node has answered, so that an idle client sends nothing."""
        if now >= self._next_look and self._looking.acquire(blocking=False):
            try:
                threading.Thread(target=self._look, args=(session,), name="landfall discovery", daemon=True).start()
            except RuntimeError:  # The interpreter is ending.
                self._next_look = math.inf

    def close(self) -> None:
        self._closed = True

    def _look(self, session: Session) -> None:
        try:
            route = _ping(session, self._digest or 0)
            if route is not None and route.HasField("nodes"):
                self._learn(route.nodes)
        finally:
            self._next_look = monotonic() + _BETWEEN_LOOKS_SECONDS
            self._looking.release()

    def _learn(self, news: pb.ClusterNodes) -> None:
        """With an address for each node there is nothing to find, until the nodes change."""
        if self._digest is None and len(news.nodes) <= self._given:
            self._digest = news.digest
            return
        timed = sorted((self._time(address, news), address) for address in _draw(news))
        reached = [address for seconds, address in timed if seconds < math.inf]
        # If most were out of reach, the next look draws again.
        self._digest = news.digest if 2 * len(reached) > len(timed) else 0
        if reached:
            self._found(reached, news.founding)

    def _time(self, address: str, news: pb.ClusterNodes) -> float:
        if self._closed:
            return math.inf
        session = Session(address, self._credentials, news.founding)
        try:
            shortest = math.inf
            for _ in range(_PINGS):
                sent = monotonic()
                if _ping(session, news.digest) is None:
                    return math.inf
                shortest = min(shortest, monotonic() - sent)
            return shortest
        finally:
            session.close()


def _ping(session: Session, digest: int) -> pb.Route | None:
    replies: Queue[Reply] = Queue()
    tag, ping = frame(pb.Call(known_nodes=digest), _PING_SECONDS)
    session.send(tag, ping, replies)
    try:
        answer = replies.get(timeout=_PING_SECONDS).answer
    except Empty:
        session.forget(tag)
        return None
    return answer.route if isinstance(answer, pb.Answer) and answer.HasField("route") else None


def _draw(news: pb.ClusterNodes) -> list[str]:
    """At random, so that clients spread over the nodes, and from each zone in turn."""
    drawn: Counter[str] = Counter()
    turns = {}
    for node in SystemRandom().sample(list(news.nodes), len(news.nodes)):
        drawn[node.zone] += 1
        turns[node.api] = drawn[node.zone]
    return sorted(turns, key=turns.__getitem__)[: max(_KEPT, len(drawn))]

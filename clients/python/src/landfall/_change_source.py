"""Which cluster a revision of one collection is from, when a follower gives the number alone."""

from typing import NamedTuple

# Sent as the source of a revision that could be from either of two clusters, so that each refuses it.
_SEVERAL = "(several)"
_MAX_POSITIONS = 1024


class _Position(NamedTuple):
    revision: int
    cluster: str
    followed: bool


class ChangeSource:
    """Names a second cluster only for the exact position of a follower that was refused and began anew.

    Two clusters give out the same numbers, so more would be a guess. It has no lock for a fork to inherit: a race can
    only lose a position, whose follower is then refused.
    """

    def __init__(self, cluster: str) -> None:
        self.replacement = ""
        """The cluster that has refused a follower which has yet to begin anew. Empty if there is none."""
        self._cluster = cluster
        self._recovered: list[_Position] = []

    def cluster_of(self, revision: int) -> str:
        return next((each.cluster for each in self._recovered.copy() if each.revision == revision), self._cluster)

    def on_page(self, after: int, last: int, cluster: str) -> None:
        if cluster != self._cluster:
            self._cluster = _SEVERAL
        if self._remove(_Position(after, cluster, followed=False)):
            self.replacement = ""
        elif not self._remove(_Position(after, cluster, followed=True)):
            return
        self._recovered.append(_Position(last, cluster, followed=True))

    def on_refusal(self, by: str) -> None:
        self.replacement = "" if by == self._cluster else by
        self._recovered = [each for each in self._recovered if each.cluster == by]

    def on_starting_point(self, revision: int, cluster: str) -> None:
        """Takes the `replacement` from before the revision was asked for, which cannot be a later cluster."""
        self._recovered.append(_Position(revision, cluster, followed=False))
        del self._recovered[:-_MAX_POSITIONS]

    def _remove(self, position: _Position) -> bool:
        try:
            self._recovered.remove(position)
        except ValueError:
            return False
        return True

"""Dates transactions by the time that the nodes agree on.

The oldest gets a key first, so a process that went by a clock that is behind would starve the others, and one whose
clock is ahead would starve itself.
"""

import contextlib
import math
import time
from time import monotonic
from typing import NamedTuple

from landfall._errors import LandfallError
from landfall._nodes import Nodes
from landfall.v1 import landfall_pb2 as pb

# Even a poor crystal drifts by only a millisecond in this time.
_REFRESH_SECONDS = 10


class Since(NamedTuple):
    """Unless a ping has borne the time out, nodes date the transaction themselves."""

    micros: int
    dated_by_ping: bool


class ClusterClock:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        # The least and the most that the cluster's clock can have shown when the monotonic one showed 0.
        self._bounds = (-math.inf, math.inf)
        self._asked = -math.inf

    async def date(self, moment: float, deadline: float) -> Since:
        """The cluster's time at a moment of the monotonic clock. It never fails."""
        now = monotonic()
        if now - self._asked >= _REFRESH_SECONDS or self._bounds[0] == -math.inf:
            self._asked = now
            with contextlib.suppress(LandfallError):
                wall = (await self._nodes.call(pb.Call(), deadline)).route.wall_micros / 1e6
                if wall > 0:  # It is 0 until the node has compared its clock with others.
                    self._bounds = (wall - monotonic(), wall - now)
        least, most = self._bounds
        offset = max(least, min(most, time.time() - monotonic()))
        return Since(max(1, int((moment + offset) * 1e6)), least > -math.inf)

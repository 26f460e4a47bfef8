"""Counts the transactions that were fused and those that took two rounds. An audit in which either was rare has judged half."""

from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Any

from recording.census import wait_until

WAYS = ("fused", "unfused")
FEWEST = 100
FUSED_BEFORE_A_FAULT = 50
LONGEST_WAIT_SECONDS = 90  # A leader that was short of CPU gathers its cell again after a minute.


class BothWays:
    def __init__(self, statuses: Callable[[], Awaitable[list[dict[str, Any]]]]) -> None:
        self.statuses = statuses
        self.last_seen: dict[tuple[str, str], int] = {}
        self.totals: Counter[str] = Counter()

    async def count(self) -> None:
        for status in filter(None, await self.statuses()):
            for way in WAYS:
                key, count = (status.get("self", {}).get("api", ""), way), int(status.get("counters", {}).get(way, 0))
                before = self.last_seen.get(key, 0)
                self.totals[way] += count if count < before else count - before  # A new process counts from 0.
                self.last_seen[key] = count

    async def until_fusing(self) -> None:
        """So that the next fault meets a running convoy."""
        await self.count()
        before = self.totals["fused"]

        async def has_fused() -> bool:
            await self.count()
            return self.totals["fused"] >= max(before + FUSED_BEFORE_A_FAULT, FEWEST) and self.totals["unfused"] >= FEWEST

        await wait_until(has_fused, LONGEST_WAIT_SECONDS)

    def were_met(self) -> bool:
        met = all(self.totals[way] >= FEWEST for way in WAYS)
        print(f"{self.totals['fused']} were fused, and {self.totals['unfused']} took two rounds." + ("" if met else " TOO FEW."))
        return met

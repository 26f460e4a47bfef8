"""Tasks increment one key and retry each refusal at once. Usage: python_hot_key.py ADDRESS TASKS SECONDS"""

import asyncio
import collections
import sys
import time
import uuid

from landfall import AsyncLandfall, AsyncTx, LandfallError


async def main(address: str, tasks: int, seconds: int) -> None:
    key = uuid.uuid4().hex
    ends: collections.Counter[str] = collections.Counter()
    warm = time.monotonic() + 3

    async def increment(tx: AsyncTx) -> None:
        tx.put("c", key, await tx.read_int("c", key) + 1)

    async def work(landfall: AsyncLandfall) -> None:
        while time.monotonic() < warm + seconds:
            try:
                end = type(await landfall.transact(uuid.uuid4().hex, increment)).__name__
            except LandfallError as error:
                end = "saturated" if error.saturated_key else error.code.name
            ends[end] += warm <= time.monotonic() < warm + seconds

    async with AsyncLandfall(address) as landfall:
        await landfall.create_collection("c")
        await asyncio.gather(*(work(landfall) for _ in range(tasks)))
    print(tasks, "tasks, a second:", {end: count // seconds for end, count in ends.items()})


asyncio.run(main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3])))

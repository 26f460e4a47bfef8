"""This client's driver for `tools/features/run.py`, which says what it reads and answers."""

import asyncio
import functools
import itertools
import random
import secrets
import statistics
import sys
from time import monotonic

from landfall import AsyncLandfall, Draft, Range

ROWS = 20_000
ROW_KEYS = [f"k{row:05}" for row in range(ROWS)]


@functools.cache
def cluster_id(landfall: AsyncLandfall) -> asyncio.Task[str]:
    return asyncio.create_task(landfall.cluster_id())


async def is_right(landfall, stream, operation, keys, value, name):
    first = random.randint(0, ROWS - keys)
    rows = ROW_KEYS[first : first + keys]
    prefix = "" if keys == ROWS else rows[0][:5]

    def are_whole(entries):
        return len(entries) == keys and all(len(entry.value) == len(value) for entry in entries)

    async def read_then_put(tx):
        own = [f"{name}/{i}" for i in range(keys)]
        await tx.read_many("a", own)
        for key in own:
            tx.put("a", key, value)

    match operation:
        case "transact":
            return (await landfall.transact(name, read_then_put)).committed
        case "read":
            reading = landfall.read("blobs", ["k00000"]) if len(value) > 100 else landfall.read("rows", rows)
            return are_whole((await reading).entries)
        case "snapshot":
            return are_whole((await landfall.snapshot([Range("rows", start=rows[0], end=rows[-1] + "!")])).scans[0])
        case "lookup":
            return (await landfall.lookup(f"rows-{first // 10}")).committed
        case "scan" | "reverse":
            entries = landfall.scan("rows", prefix=prefix, reverse=operation == "reverse")
            return are_whole([entry async for entry in entries])
        case "changes":
            changes = landfall.changes("rows", (ROWS - keys) // 10, cluster_id=await cluster_id(landfall))
            return sum([len(change.writes) async for change in changes]) == keys

    draft = Draft()
    step = {
        "put": lambda i: draft.put("a", f"{name}/{i}", value),
        "follow": lambda _: draft.put("a", name, value),
        "insert": lambda i: draft.insert("a", f"{name}/{i}", value),
        "delete": lambda i: draft.delete("a", f"{name}/{i}"),
        "add": lambda i: draft.add("b", rows[i], 1, min=0),
        "check": lambda i: draft.expect("fixed", ROW_KEYS[(first + i) % 1000], 1),
        "whole": lambda _: draft.expect_collection("fixed", 1),
        "atomic": lambda i: (draft.atomic(), draft.put("a", f"{name}/{i}", value), draft.put("b", f"{name}/{i}", 1)),
    }[operation]
    for i in range(keys):
        step(i)
    committed = (await landfall.submit(name, draft)).committed
    return committed and (operation != "follow" or (await anext(stream)).transaction == name)


async def repeat(landfall, operation, keys, size, callers, millis, prefix):
    value = secrets.token_hex(size // 2)
    stream = landfall.follow_changes("a", await landfall.current_cursor("a"))
    numbers = itertools.count()
    waits = []
    start = monotonic()

    async def call():
        while not waits or monotonic() - start < millis / 1000:
            began = monotonic()
            assert await is_right(landfall, stream, operation, keys, value, f"{prefix}-{next(numbers)}")
            waits.append(monotonic() - began)

    await asyncio.gather(*(call() for _ in range(callers)))
    return f"{len(waits)} {monotonic() - start} {1000 * statistics.median(waits)}"


async def main():
    async with AsyncLandfall(sys.argv[1]) as landfall:
        while line := await asyncio.to_thread(sys.stdin.readline):
            operation, *numbers, prefix = line.split()
            print(await repeat(landfall, operation, *map(int, numbers), prefix), flush=True)


if __name__ == "__main__":
    asyncio.run(main())

"""Times the client against a running cluster, and checks every answer: benchmark.py HOST:PORT[,...] [SECONDS]."""

import asyncio
import os
import random
import statistics
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from landfall import AsyncLandfall, Landfall

NODES = sys.argv[1]
SECONDS = float(sys.argv[2]) if len(sys.argv) > 2 else 3
ORDERS, INVOICES, CAPACITY, LARGE = (f"{name}-{uuid.uuid4().hex[:8]}" for name in ("o", "i", "c", "l"))
booked = []


def new_booking():
    """A few lanes are far busier than the rest."""
    return str(uuid.uuid4()), f"owed/{random.randrange(100_000)}", f"lane/{int(random.paretovariate(1)) % 1000}"


def write(tx, name, shipper, lane, owed):
    tx.put(INVOICES, shipper, owed + 950)
    tx.insert(ORDERS, name, "2 pallets, Hamburg to Lisbon")
    tx.add(CAPACITY, lane, 2, max=10**12)


def book(client):
    name, shipper, lane = new_booking()
    outcome = client.transact(name, lambda tx: write(tx, name, shipper, lane, tx.read_int(INVOICES, shipper)))
    assert outcome.committed, outcome
    booked.append(name)


async def book_async(client):
    name, shipper, lane = new_booking()

    async def function(tx):
        write(tx, name, shipper, lane, await tx.read_int(INVOICES, shipper))

    outcome = await client.transact(name, function)
    assert outcome.committed, outcome
    booked.append(name)


def report(what, run):
    began, cpu = time.monotonic(), time.process_time()
    waits = sorted(run(began + SECONDS))
    seconds, cpu = time.monotonic() - began, time.process_time() - cpu
    print(
        f"{what:42} {len(waits) / seconds:8.1f}/s  p50 {statistics.median(waits) * 1e3:7.2f} ms"
        f"  p99 {waits[len(waits) * 99 // 100] * 1e3:7.2f} ms  CPU {cpu / len(waits) * 1e6:7.0f} µs",
        flush=True,
    )


def in_threads(count, call):
    def loop(end):
        waits = []
        while (began := time.monotonic()) < end:
            call()
            waits.append(time.monotonic() - began)
        return waits

    def run(end):
        with ThreadPoolExecutor(count) as pool:
            return [wait for waits in pool.map(loop, [end] * count) for wait in waits]

    return run


def in_tasks(count, call):
    async def loop(end, waits):
        while (began := time.monotonic()) < end:
            await call()
            waits.append(time.monotonic() - began)

    async def run(end):
        waits = []
        await asyncio.gather(*(loop(end, waits) for _ in range(count)))
        return waits

    return lambda end: asyncio.run(run(end))


def main():
    client, async_client = Landfall(NODES), AsyncLandfall(NODES)
    for name in (ORDERS, INVOICES, CAPACITY, LARGE):
        client.create_collection(name)
    blob = os.urandom(900_000)

    def commit(function):
        assert client.transact(str(uuid.uuid4()), function).committed

    def put_many():
        commit(lambda tx: [tx.put(LARGE, f"row/{n:05}", f"{n:040}") for n in range(10_000)])

    def scan():
        assert sum(entry.value == f"{n:040}" for n, entry in enumerate(client.scan(LARGE, prefix="row/"))) == 10_000

    def get_blob():
        assert client.get(LARGE, "blob") == blob

    report("get, one at a time", in_threads(1, lambda: client.get(ORDERS, "none")))
    report("get, one at a time, asyncio", in_tasks(1, lambda: async_client.get(ORDERS, "none")))
    report("get, 1,000 tasks", in_tasks(1000, lambda: async_client.get(ORDERS, "none")))
    for count in (1, 64):
        report(f"booking, {count} threads", in_threads(count, lambda: book(client)))
    for count in (1, 64, 1000, 10_000):
        report(f"booking, {count} tasks", in_tasks(count, lambda: book_async(async_client)))
    report("10,000 puts", in_threads(1, put_many))
    report("scan of 10,000", in_threads(1, scan))
    report("put of 900 kB", in_threads(1, lambda: commit(lambda tx: tx.put(LARGE, "blob", blob))))
    report("get of 900 kB", in_threads(1, get_blob))

    assert sorted(booked) == [entry.key for entry in client.scan(ORDERS)]
    assert sum(entry.value for entry in client.scan(INVOICES)) == 950 * len(booked)
    assert sum(entry.value for entry in client.scan(CAPACITY)) == 2 * len(booked)
    print(f"All {len(booked)} bookings landed once.")


main()

#!/usr/bin/env python3
"""Write the reference Tidewell booking trace to stdout (see docs/reference/trace-format.md).

The same arguments give the same trace. Booking IDs are random, so traces with
different seeds can be replayed one after another on the same cluster.
"""
import argparse
import json
import random
import sys
from bisect import bisect
from itertools import accumulate

FAMILIES = ("orders", "capacity", "invoices", "tracking", "holds")
SHIPPERS, SHIPPER_SKEW = 2_000_000, 0.6
HOT_COLLECTIONS, HOT_BOOKINGS = 0.01, 0.40
STOCK = 1_000_000_000


def zipf(rng, n, s):
    """Return a function that draws k from 0..n-1 with weight 1 / (k + 1) ** s."""
    total = list(accumulate(k ** -s for k in range(1, n + 1)))
    return lambda: bisect(total, rng.random() * total[-1], 0, n - 1)


def trace(args):
    rng = random.Random(args.seed)
    shards = args.collections // len(FAMILIES)
    hot = 0 if args.uniform else max(1, round(args.collections * HOT_COLLECTIONS))
    capacity_op, lanes, lane_skew = ("rmw", 20_000, 0.6) if args.rmw else ("add", 1_000, 1.0)
    draw_lane = zipf(rng, lanes, 0 if args.uniform else lane_skew)
    draw_shipper = zipf(rng, SHIPPERS, SHIPPER_SKEW)

    def collection(family, n):
        return f"{family}-{n % shards:03d}"

    def insert(key, size):
        return {"op": "insert", "key": key, "bytes": size}

    def reserve():
        return {"op": capacity_op, "key": f"lane/{draw_lane()}", "delta": -rng.randint(1, 4), "min": 0}

    def parts(number, booking):
        shipper = draw_shipper()
        is_hot = hot and rng.random() < HOT_BOOKINGS
        first = second = rng.randrange(hot) if is_hot else rng.randrange(hot, shards)
        while second == first:
            second = rng.randrange(hot, shards)
        charge = {"op": "rmw", "key": f"balance/{shipper}", "delta": rng.randint(100, 5000)}
        every_part = [
            (collection("orders", shipper), [insert(f"order/{booking}", 200)]),
            (collection("capacity", first), [reserve()]),
            (collection("invoices", shipper), [insert(f"invoice/{booking}", 120), charge]),
            (collection("tracking", number), [insert(f"track/{booking}", 80)]),
            (collection("holds", number), [insert(f"hold/{booking}", 60)]),
            (collection("capacity", second), [reserve()]),
        ]
        return dict(every_part[:rng.randint(2, 6)])

    yield {
        "trace": 1,
        "name": "tidewell" + "-uniform" * args.uniform + "-rmw" * args.rmw,
        "collections": [collection(family, n) for family in FAMILIES for n in range(shards)],
    }
    for n in range(shards):
        for lane in range(lanes):
            yield {"load": collection("capacity", n), "key": f"lane/{lane}", "int": STOCK}
    number, at = 0, rng.expovariate(args.rate)
    while at < args.seconds:
        number += 1
        booking = f"{rng.getrandbits(128):032x}"
        yield {"at": round(at, 6), "id": booking, "parts": parts(number, booking)}
        at += rng.expovariate(args.rate)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, required=True, help="mean bookings a second (Poisson)")
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--collections", type=int, default=300, help="a multiple of 5, at least 15")
    parser.add_argument("--uniform", action="store_true", help="no hot collections and no lane skew")
    parser.add_argument("--rmw", action="store_true", help="reserve capacity with rmw, over 20,000 lanes")
    args = parser.parse_args()
    if args.rate <= 0:
        parser.error("--rate must be positive")
    if args.collections < 15 or args.collections % len(FAMILIES):
        parser.error("--collections must be a multiple of 5, at least 15")
    sys.stdout.writelines(json.dumps(line) + "\n" for line in trace(args))


if __name__ == "__main__":
    main()

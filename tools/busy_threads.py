#!/usr/bin/env python3
"""Runs tools/measure.sh with these arguments, and says which threads limit its rate. It needs Linux.

    tools/busy_threads.py --rate 60000 --ramp 8 --warmup 16 --seconds 28

It prints ROWS (default 4) stretches of the seconds after the warm-up, so a long --ramp shows where the rate stops rising. The columns:

    rate, p50, p99   commits a second in thousands, the median second's p50, and the worst second's p99
    fused            the percent of transactions that took one round
    leader           the percent of a core that each busy thread of the busiest node used
    cores            of that node, the other four, the benchmark, and those taken by the host

Then come the microseconds that each kind of thread spent on a booking, in the last stretch.
"""

import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from slow_seconds import NODES, PORT, pauses, read

KINDS = {"net": "network-", "loop": "loop-", "api": "api", "log": "log-", "store": "store-|rocksdb", "gc": "GC Thread|G1 |Z[A-Z]",
         "jit": "C[12] Comp"}
BENCH = NODES


@dataclass
class Sample:
    at: float
    ran: Counter[tuple[int, str, str]]
    counters: Counter[str]


def kind_of(name: str) -> str:
    return next((kind for kind, pattern in KINDS.items() if re.match(pattern, name)), "other")


def processes(folder: Path, script: int) -> list[Path]:
    """The five nodes, and then the benchmark."""
    nodes = [Path(f"/proc/{node['pid']}") for file in folder.glob("*/cluster.json") for node in json.loads(file.read_text())["nodes"]]
    return nodes + [each for each in Path("/proc").glob("[0-9]*")
                    if f"\nPPid:\t{script}\n" in read(each / "status") and "\0bench\0" in read(each / "cmdline")]


def sample(watched: list[Path]) -> Sample:
    now = Sample(time.time(), Counter(), Counter(steal=int(read(Path("/proc/stat")).split()[8])))
    for number, process in enumerate(watched):
        for task in (process / "task").glob("*"):
            now.ran[number, read(task / "comm").strip(), task.name] = int((read(task / "schedstat") or "0").split()[0])
    for node in range(NODES):
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{PORT + node}/v1/status", timeout=30) as answer:
            now.counters.update({name: int(count) for name, count in json.load(answer).get("counters", {}).items()})
    return now


def by_process(ran: Counter[tuple[int, str, str]]) -> Counter[int]:
    total: Counter[int] = Counter()
    for (number, _, _), nanos in ran.items():
        total[number] += nanos
    return total


def print_stretch(second: int, before: Sample, after: Sample, waits: list[tuple[float, float]]) -> None:
    nanos = (after.at - before.at) * 1e9
    ran, counted = after.ran - before.ran, after.counters - before.counters
    used = by_process(ran)
    leader = max(range(NODES), key=lambda node: used[node])
    shares = {kind: [f"{100 * ns / nanos:.0f}" for (number, name, _), ns in ran.most_common()
                     if number == leader and kind_of(name) == kind and ns > nanos / 20] for kind in ("net", "loop", "api", "log")}
    print(f"{second} {counted['committed'] / nanos * 1e6:.0f} {statistics.median(w[0] for w in waits):.1f} {max(w[1] for w in waits):.0f}"
          f" {100 * counted['fused'] / max(1, counted['committed']):.0f}|",
          *(f"{kind} {','.join(each)}" for kind, each in shares.items()),
          f"|{used[leader] / nanos:.1f} {(sum(used.values()) - used[leader] - used[BENCH]) / nanos:.1f} {used[BENCH] / nanos:.1f}",
          f"{counted['steal'] * 1e7 / nanos:.1f}")


def print_costs(before: Sample, after: Sample) -> None:
    ran, counted = after.ran - before.ran, after.counters - before.counters
    bookings = max(1, counted["committed"])
    leader = max(range(NODES), key=by_process(ran).__getitem__)
    for title, numbers in (("leader", {leader}), ("others", set(range(NODES)) - {leader})):
        costs: Counter[str] = Counter()
        for (number, name, _), nanos in ran.items():
            costs[kind_of(name)] += nanos if number in numbers else 0
        print(f"us, {title}:", *(f"{kind} {nanos / 1e3 / bookings:.0f}" for kind, nanos in costs.most_common()))
    print("benchmark:", *[f"{name} {ns / (after.at - before.at) / 1e7:.0f}%"
                          for (number, name, _), ns in ran.most_common() if number == BENCH][:5])
    print("a booking:", *(f"{name} {counted[name] / bookings:.3g}" for name in os.environ.get("COUNTERS", "round").split()))


def main() -> int:
    with tempfile.TemporaryDirectory(prefix="landfall-busy.") as name:
        folder = Path(name)
        flags = f"{os.environ.get('LANDFALL_NODE_JAVA_OPTS', '')} -Xlog:async -Xlog:safepoint:file={name}/pauses-%p:timemillis"
        run = subprocess.Popen([Path(__file__).with_name("measure.sh"), "--timeline", *sys.argv[1:]], text=True,
                               env=dict(os.environ, TMPDIR=name, LANDFALL_NODE_JAVA_OPTS=flags),
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        watched: list[Path] = []
        samples: dict[int, Sample] = {}
        waits: dict[int, tuple[float, float]] = {}
        for line in run.stdout or []:
            if progress := re.match(r" *(\d+) s ", line):
                watched = watched or processes(folder, run.pid)
                samples[int(progress[1])] = sample(watched)
            elif row := re.fullmatch(r" *(\d+) +\d+ +\d+ +(never|[\d.]+)(?: ms)? +(never|[\d.]+)(?: ms)?\n", line.replace(",", "")):
                waits[int(row[1])] = float(row[2].replace("never", "inf")), float(row[3].replace("never", "inf"))
            elif re.match("bookings|reads|Every answer|.*[Ww]rong|.* ERROR |landfall: ", line):
                print(" ".join(line.split()))
        warmup = int(sys.argv[sys.argv.index("--warmup") + 1]) if "--warmup" in sys.argv else 0
        seconds = [s for s in sorted(samples) if s >= warmup and s - 1 in waits]
        if len(seconds) > 1:
            step = max(1, (len(seconds) - 1) // int(os.environ.get("ROWS", "4")))
            stretches = list(zip(seconds[::step], seconds[step::step], strict=False))
            print("s rate p50 p99 fused|leader|cores")
            for start, end in stretches:
                print_stretch(start, samples[start], samples[end], [waits[s] for s in range(start, end)])
            print_costs(*(samples[s] for s in stretches[-1]))
            print("p99:", *(f"{waits[s][1]:.0f}" for s in sorted(waits)))
            long = sorted(ms for at, ms in pauses(folder) if ms > 3 and samples[seconds[0]].at < at < samples[seconds[-1]].at) or [0]
            print(f"{len(long)} pauses over 3 ms: median {long[len(long) // 2]:.0f}, longest {long[-1]:.0f}")
        return run.wait()


if __name__ == "__main__":
    sys.exit(main())

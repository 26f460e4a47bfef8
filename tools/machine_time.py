#!/usr/bin/env python3
"""Says where the time of a cluster's machines goes. It needs Linux, and one node on each machine.

    tools/machine_time.py watch --pid PID --api db1:7400 --probe db2:7400 >db1.jsonl    # on each machine, until stopped
    tools/machine_time.py table --until SECONDS_SINCE_1970 --seconds 30 db*.jsonl       # afterwards, anywhere

For each figure, the table gives the machine in the middle, the one at nine tenths, and the last one with its name.
A phase is the mean of `landfall_wait_seconds` on each machine that did a hundredth of its fair share of it or more.
The round trip is that of a bare TCP handshake with the probed machine, beside the load.
"""

import argparse
import contextlib
import json
import os
import re
import socket
import statistics
import time
import urllib.request
from collections import Counter
from pathlib import Path

THREADS = {"loops": "loop|network-", "API": "api-", "log": "log-", "store": "rocksdb|store-", "collector": "GC Thread|G1 ",
           "compilers": "C[12] Comp"}
PHASES = ("read", "submit", "stage", "commit", "round")
EVERY_SECONDS = 2.0
PROBES = 10

Sample = dict[str, float]


def machine_totals() -> Sample:
    user, nice, system, idle, iowait, irq, softirq, steal = (
        int(word) / os.sysconf("SC_CLK_TCK") for word in Path("/proc/stat").read_text().split()[1:9])
    disks = [[int(word) for word in disk.read_text().split()] for disk in Path("/sys/block").glob("*/stat")]
    links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if "lo:" not in line]
    return {"busy": user + nice + system + irq + softirq, "idle": idle + iowait, "steal": steal,
            "disk busy": max(disk[9] for disk in disks) / 1e3, "written": max(disk[6] for disk in disks) * 512,
            "sent": max(int(link[9]) for link in links), "packets": max(int(link[10]) for link in links)}


def node_totals(pid: int) -> Sample:
    user, system = (int(word) / os.sysconf("SC_CLK_TCK") for word in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
    totals: Sample = {"node": user + system, "node in the kernel": system}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name = (task / "comm").read_text()
            ran, waited, _ = (int(word) / 1e9 for word in (task / "schedstat").read_text().split())
            for kind, pattern in THREADS.items():
                if re.match(pattern, name):
                    totals[kind] = totals.get(kind, 0) + ran
                    if kind in ("loops", "API"):
                        totals[f"ran {kind} {task.name}"] = ran
                        totals[f"queued {task.name}"] = waited
    return totals


def metrics(api: str) -> Sample:
    with urllib.request.urlopen(f"http://{api}/metrics", timeout=10) as answer:
        text = answer.read().decode()
    wanted = r'^landfall_((?:wait|fsync)_seconds_(?:sum|count)\S*|outcomes_total\S*|groups_led|events_total\{event="(?:un)?fused"\}) (\S+)'
    return {name: float(value) for name, value in re.findall(wanted, text, re.MULTILINE)}


def round_trips(address: str) -> list[float]:
    host, port = address.rsplit(":", 1)
    target = socket.gethostbyname(host), int(port)
    taken = []
    for _ in range(PROBES):
        with socket.socket() as probe:
            probe.settimeout(1)
            began = time.perf_counter()
            probe.connect(target)
            taken.append(time.perf_counter() - began)
        time.sleep(EVERY_SECONDS / PROBES / 2)
    return taken


def watch(pid: int, api: str, probe: str) -> None:
    while Path(f"/proc/{pid}").exists():
        with contextlib.suppress(OSError):  # The node or the probed one is starting, or down.
            sample = {"at": time.time()} | machine_totals() | node_totals(pid) | metrics(api)
            print(json.dumps({"totals": sample, "round trips": round_trips(probe)}), flush=True)
        time.sleep(EVERY_SECONDS / 2)


def figures(file: Path, since: float, until: float) -> tuple[Sample, Sample]:
    """One machine's rows, and how much each of its totals grew in a second."""
    lines = [line for line in map(json.loads, file.read_text().splitlines()) if since <= line["totals"]["at"] <= until]
    if len(lines) < 2:
        raise SystemExit(f"{file} has fewer than two samples in that time.")
    first, last = lines[0]["totals"], lines[-1]["totals"]
    rate: Sample = {name: (value - first.get(name, 0)) / (last["at"] - first["at"]) for name, value in last.items()}
    trips = sorted(1e3 * trip for line in lines for trip in line["round trips"])

    def most(prefix: str) -> float:
        return 100 * max((value for name, value in rate.items() if name.startswith(prefix)), default=0)

    return {
        "Bare round trip: median, ms": statistics.median(trips),
        "Bare round trip: p99, ms": trips[len(trips) * 99 // 100],
        "Computing: the node, cores": rate["node"],
        **{f"of which {kind}": rate.get(kind, 0) for kind in THREADS},
        "of all which in the kernel": rate["node in the kernel"],
        "Sending: outside the node, cores": rate["busy"] - rate["node"],
        "Taken by the host, cores": rate["steal"],
        "Idle, cores": rate["idle"],
        "The busiest loop runs, %": most("ran loops"),
        "The busiest API thread runs, %": most("ran API"),
        "One of those waits for a core, %": most("queued"),
        "The disk is busy, %": 100 * rate["disk busy"],
        "Written, MB/s": rate["written"] / 1e6,
        "Sent, MB/s": rate["sent"] / 1e6,
        "Sent, packets/s": rate["packets"],
        "Groups led": last["groups_led"],
    }, rate


def table(files: list[Path], since: float, until: float) -> None:
    machines = {file.stem: figures(file, since, until) for file in files}
    total: Counter[str] = Counter()
    for _, rate in machines.values():
        total.update(rate)
    rows: dict[str, Sample] = {}
    timed = {f"{phase}, ms": ("wait_seconds_%s" + f'{{phase="{phase}"}}') for phase in PHASES} | {"fsync, ms": "fsync_seconds_%s"}
    for title, metric in timed.items():
        count, seconds = metric % "count", metric % "sum"
        rows[title] = {name: 1e3 * rate[seconds] / rate[count] for name, (_, rate) in machines.items()
                       if rate.get(count, 0) > total[count] / len(machines) / 100}
    for name, (own, _) in machines.items():
        for title, value in own.items():
            rows.setdefault(title, {})[name] = value
    print("| | Half | 90% | Last | Which | Machines |\n| --- | --- | --- | --- | --- | --- |")
    for title, row in rows.items():
        if order := sorted(row, key=row.__getitem__):
            shown = (row[order[at]] for at in (len(order) // 2, len(order) * 9 // 10, -1))
            print(f"| {title} |", *(f"{value:,.{0 if value >= 20 else 2}f} |" for value in shown), f"{order[-1]} | {len(order)} |")
    committed = max(total['outcomes_total{outcome="committed"}'], 1)
    fused = total['events_total{event="fused"}']
    print(f"\n{committed:,.0f} commits a second, of which {100 * fused / committed:.0f}% were fused. Each took",
          f"{1e6 * total['node'] / committed:.0f} µs in the nodes and {1e6 * (total['busy'] - total['node']) / committed:.0f} outside them,",
          f"{total['packets'] / committed:.1f} packets, {total['sent'] / committed:,.0f} bytes sent and {total['written'] / committed:,.0f} written.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    watcher = commands.add_parser("watch")
    watcher.add_argument("--pid", type=int, required=True)
    watcher.add_argument("--api", required=True)
    watcher.add_argument("--probe", required=True)
    tabler = commands.add_parser("table")
    tabler.add_argument("--until", type=float, required=True)
    tabler.add_argument("--seconds", type=float, required=True)
    tabler.add_argument("files", type=Path, nargs="+")
    args = parser.parse_args()
    if args.command == "watch":
        watch(args.pid, args.api, args.probe)
    else:
        table(args.files, args.until - args.seconds, args.until)


if __name__ == "__main__":
    main()

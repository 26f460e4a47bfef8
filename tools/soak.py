#!/usr/bin/env python3
"""Runs Tidewell for a long time under a retention, on a fresh local cluster, and checks that it does not get worse.

  tools/soak.py --rate 12000                 30 minutes, which needs about 105 GB of disk
  tools/soak.py --rate 12000 --minutes 3 --keep 20s

It prints each sixth of the run: the p99, the largest node's resident memory, and the largest folder. It exits with 1
if an answer was wrong, or if the last sixth's p99 is a quarter above the first's, or its memory a tenth above the
third's. The caches are still filling before that. BASE_PORT picks the ports, and TMPDIR the disk.
"""
import argparse
import json
import pathlib
import re
import subprocess
import sys
import threading

from overload import LANDFALL, NODES, fresh_cluster

WARMUP_SECONDS = 20
MOST_P99_GROWTH, MOST_MEMORY_GROWTH = 1.25, 1.1


def sizes(folder):
    """In MiB: the most memory that a node has resident, and the most disk that one takes."""
    pids = [node["pid"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]]
    resident = [int(re.search(r"VmRSS:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) for pid in pids]
    # A file that a merge deletes meanwhile makes `du` fail, but it still counts the others.
    used = subprocess.run(["du", "-sm", *folder.glob("node-*/")], capture_output=True, text=True, check=False).stdout
    return max(resident) // 1024, max(int(line.split()[0]) for line in used.splitlines())


def run(options):
    """The benchmark's report, and the sizes in each second after the warm-up."""
    samples, said, cluster = [], [], ["--cluster", ",".join(NODES)]
    with fresh_cluster() as folder:
        subprocess.run([LANDFALL, "retention", *cluster, "--outcomes", options.keep, "--changes", options.keep], check=True)
        arguments = ["--rate", options.rate, "--seconds", WARMUP_SECONDS + 60 * options.minutes,
                     "--warmup", WARMUP_SECONDS, "--ramp", 10, *options.bench]
        process = subprocess.Popen([LANDFALL, "bench", *cluster, "--json", "--timeline", "--timed-ids", *map(str, arguments)],
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

        def follow_progress():
            for line in process.stderr:
                said.append(line)
                if line.rstrip().endswith(" open") and int(line.split()[0]) > WARMUP_SECONDS:
                    samples.append(sizes(pathlib.Path(folder)))

        follower = threading.Thread(target=follow_progress)
        follower.start()
        output = process.stdout.read()
        follower.join()
    if not output.startswith("{"):
        sys.exit("The benchmark failed:\n" + "".join(said[-5:]))
    return json.loads(output), samples


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, required=True, help="bookings a second")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--keep", default="2m", help="the retention of outcomes and of changes (default: 2m)")
    parser.add_argument("bench", nargs="*", help="after --, more arguments for `landfall bench`")
    report, samples = run(parser.parse_args())

    p99, memory = report["p99_ms_by_sixth"], []
    print("sixth   p99 ms  memory MiB  disk MiB")
    for sixth in range(6):
        part = samples[sixth * len(samples) // 6:(sixth + 1) * len(samples) // 6]
        memory.append(max(resident for resident, _ in part))
        print(f"{sixth + 1:5} {p99[sixth]:8.1f} {memory[-1]:11} {max(disk for _, disk in part):9}")
    print(*(f"{name} {report[name]}" for name in (
        "offered", "committed", "starved", "shed", "wrong", "unchecked", "check_seconds", "most_steal_cores")), sep=", ")
    print(*report["problems"], *report["not_checked"][:2], sep="\n")
    is_served = max(p99) < report["infinite_ms"]
    is_level = p99[-1] <= MOST_P99_GROWTH * p99[0] and memory[-1] <= MOST_MEMORY_GROWTH * memory[2]
    return 0 if report["wrong"] == 0 and is_served and is_level else 1


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Measures PostgreSQL and Landfall on this machine in one sitting, on Tidewell's bookings.

For each it finds the median wait at 5,000 a second, and the highest of the given rates at which p99 is at most 100 ms.
Both have five servers, and a commit waits for three disks. Every answer is checked. See RESULTS.md.

It needs PostgreSQL 15 or later (Debian: apt-get install postgresql), Maven, a JDK 25 in JAVA_HOME and 30 GB of disk.
It installs nothing, apart from what Maven fetches into its own repository.
"""
import argparse
import json
import os
import pathlib
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from typing import NamedTuple

HERE = pathlib.Path(__file__).resolve().parent
TOOLS = HERE.parent
LIMIT_MS = 100
LIGHT_RATE = 5_000
WAL_BYTES_PER_BOOKING = 1_500


class Step(NamedTuple):
    rate: int
    p50_ms: float
    p99_ms: float
    served: float
    cpu_ms: float
    note: str = ""

    def holds(self):
        return self.p99_ms <= LIMIT_MS and self.served >= 0.9999

    def show(self, system):
        p99 = "never" if self.p99_ms >= 1e9 else f"{self.p99_ms:.1f}"
        print(f"{system:10} {self.rate:6}/s  p50 {self.p50_ms:6.1f}  p99 {p99:>7}  served {self.served:7.2%}  "
              f"CPU {self.cpu_ms:.2f} ms  {self.note}", flush=True)
        return self


def require_postgres():
    folder = os.environ.get("PG_BIN")
    if not folder and shutil.which("pg_config"):
        folder = subprocess.run(["pg_config", "--bindir"], capture_output=True, text=True, check=False).stdout.strip()
    if not folder or not (pathlib.Path(folder) / "initdb").exists():
        sys.exit("PostgreSQL's server was not found. Install it (apt-get install postgresql), or set PG_BIN to its bin folder.")
    version = subprocess.check_output([f"{folder}/postgres", "--version"], text=True).strip()
    huge = re.search(r"HugePages_Free:\s*(\d+)", pathlib.Path("/proc/meminfo").read_text())
    spare = "" if huge and int(huge[1]) >= 5700 else ", without huge pages (sysctl vm.nr_hugepages=5700 would save it CPU)"
    print(version + spare, flush=True)


def steal_seconds():
    return int(pathlib.Path("/proc/stat").read_text().split()[8]) / 100


def postgres(args):
    """One cluster takes a warm-up and then every step, in rising order, so that overload comes last."""
    steps = [(15_000, 5), (LIGHT_RATE, args.seconds), *((rate, args.seconds) for rate in args.postgres_rates)]
    with tempfile.TemporaryDirectory() as folder:
        traces = [pathlib.Path(folder) / f"{nth}.jsonl" for nth in range(len(steps))]
        writers = []
        for trace, (rate, seconds) in zip(traces, steps):
            options = ["--rmw", "--rate", rate, "--seconds", seconds, "--seed", random.getrandbits(48)]
            with trace.open("w") as out:
                writers.append(subprocess.Popen([TOOLS / "tidewell.py", *map(str, options)], stdout=out))
        if any([writer.wait() for writer in writers]):
            sys.exit("The traces could not be written.")
        wal_mb = sum(rate * seconds for rate, seconds in steps) * WAL_BYTES_PER_BOOKING // 2**20 + 256
        steal = steal_seconds()
        run = subprocess.run([HERE / "run-postgres.sh", "--drain-s=1", *traces], stdout=subprocess.PIPE, text=True,
                             env={"WAL_MB": str(wal_mb), **os.environ}, check=False)
    if run.returncode:
        sys.exit(run.stdout + "PostgreSQL's run failed.")
    reports = [dict(re.findall(r"(\w+)=([\d.]+)", line)) for line in run.stdout.splitlines() if "p99_ms=" in line]
    found = [Step(rate, float(report["p50_ms"]), float(report["p99_ms"]), float(report["committed"]) / 100,
                  float(report["cpu_ms_per_commit"])).show("PostgreSQL")
             for (rate, _), report in zip(steps[1:], reports[1:], strict=True)]
    print(f"The host withheld {steal_seconds() - steal:.0f} core-seconds meanwhile.")
    return found


def landfall(args):
    """A fresh cluster for each step, until one does not hold."""
    found = []
    for rate in [LIGHT_RATE, *args.landfall_rates]:
        options = ["--rate", rate, "--ramp", args.warmup / 2, "--warmup", args.warmup, "--seconds", args.warmup + args.seconds]
        run = subprocess.run([TOOLS / "measure.sh", "--json", *map(str, options)], capture_output=True, text=True, check=False)
        if run.returncode:
            sys.exit(run.stderr[-1000:] + run.stdout + "Landfall's run failed.")
        result = json.loads(next(line for line in run.stdout.splitlines() if line.startswith("{")))
        found.append(Step(rate, result["p50_ms"], result["p99_ms"], result["committed"] / result["offered"],
                          result["server_cpu_ms_per_booking"], f"steal {result['most_steal_cores']:.2f}").show("Landfall"))
        if not found[-1].holds():
            break
    return found


def summarise(system, rounds):
    highest = [max((step.rate for step in steps if step.holds()), default=0) for steps in rounds]
    held, median = statistics.median_low(highest), statistics.median(steps[0].p50_ms for steps in rounds)
    untried = " No higher rate was tried." if all(steps[-1].holds() for steps in rounds) else ""
    print(f"{system} holds {held}/s (each round: {highest}), and its median at {LIGHT_RATE}/s is {median:.1f} ms.{untried}")
    return held, median


def rates(text):
    return sorted(int(rate) for rate in text.split(","))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3, help="the two take turns so many times")
    parser.add_argument("--seconds", type=int, default=10, help="measured at each rate")
    parser.add_argument("--warmup", type=int, default=20, help="for Landfall's compiler, before each step")
    parser.add_argument("--postgres-rates", type=rates, default="18000,20000,22000,24000,26000")
    parser.add_argument("--landfall-rates", type=rates, default="30000,40000,50000,57500,65000")
    parser.add_argument("--only", choices=["postgres", "landfall"])
    args = parser.parse_args()
    systems = {name: measure for name, measure in {"PostgreSQL": postgres, "Landfall": landfall}.items()
               if args.only in (None, measure.__name__)}
    if "PostgreSQL" in systems:
        require_postgres()
    rounds = [{name: measure(args) for name, measure in systems.items()} for _ in range(args.rounds)]
    results = [summarise(name, [found[name] for found in rounds]) for name in systems]
    if len(results) == 2 and results[0][0]:
        (their_rate, their_median), (our_rate, our_median) = results
        print(f"Landfall holds {our_rate / their_rate:.2f} times the rate, and its median is {our_median / their_median:.1f} times as long.")


if __name__ == "__main__":
    main()

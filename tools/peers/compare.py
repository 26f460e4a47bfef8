#!/usr/bin/env python3
"""Measures PostgreSQL, MongoDB and Landfall on this machine in one sitting, on Tidewell's bookings.

For each it prints the waits at the given rates, and the highest of those at which p99 is at most 100 ms.
All keep five copies, and a commit waits for three disks. Every answer is checked. See RESULTS.md.

It needs PostgreSQL 15 or later (Debian: apt-get install postgresql), MongoDB 8 or later (conda-forge: mongodb),
Maven, a JDK 25 in JAVA_HOME and 30 GB of disk.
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
WAL_BYTES_PER_BOOKING = 1_500


class Step(NamedTuple):
    rate: int
    p50_ms: float
    p99_ms: float
    served: float
    cpu_ms: float
    steal_cores: float

    def holds(self):
        return self.p99_ms <= LIMIT_MS and self.served >= 0.9999

    def show(self, system):
        p99 = "never" if self.p99_ms >= 1e9 else f"{self.p99_ms:.1f}"
        print(f"{system:10} {self.rate:6}/s  p50 {self.p50_ms:6.1f}  p99 {p99:>7}  served {self.served:7.2%}  "
              f"CPU {self.cpu_ms:.2f} ms  steal {self.steal_cores:.2f}", flush=True)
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


def require_mongodb():
    if not (shutil.which("mongod") and shutil.which("mongos")):
        sys.exit("mongod and mongos were not found. Install them (conda-forge: mongodb), or leave MongoDB out with --only.")
    print("MongoDB", subprocess.check_output(["mongod", "--version"], text=True).splitlines()[0], flush=True)


def replay(system, script, steps, settings):
    """One cluster takes every step of (rate, seconds) in turn. The first is a warm-up, and overload should come last."""
    with tempfile.TemporaryDirectory() as folder:
        traces = [pathlib.Path(folder) / f"{nth}.jsonl" for nth in range(len(steps))]
        writers = []
        for trace, (rate, seconds) in zip(traces, steps):
            options = ["--rmw", "--rate", rate, "--seconds", seconds, "--seed", random.getrandbits(48)]
            with trace.open("w") as out:
                writers.append(subprocess.Popen([TOOLS / "tidewell.py", *map(str, options)], stdout=out))
        if any([writer.wait() for writer in writers]):
            sys.exit("The traces could not be written.")
        run = subprocess.run([HERE / script, "--drain-s=1", *traces], stdout=subprocess.PIPE, text=True,
                             env={**settings, **os.environ}, check=False)
    if run.returncode:
        sys.exit(run.stdout + f"{system}'s run failed.")
    reports = [dict(re.findall(r"(\w+)=(\w[\w.]*)", line)) for line in run.stdout.splitlines() if "p99_ms=" in line]
    return [Step(rate, float(report["p50_ms"]), float(report["p99_ms"]), float(report["committed"]) / 100,
                 float(report["cpu_ms_per_commit"]), float(report["steal_cores"])).show(system)
            for (rate, _), report in zip(steps[1:], reports[1:], strict=True)]


def postgres(args):
    steps = [(15_000, 5), *((rate, args.seconds) for rate in args.postgres_rates)]
    wal_mb = sum(rate * seconds for rate, seconds in steps) * WAL_BYTES_PER_BOOKING // 2**20 + 256
    return replay("PostgreSQL", "run-postgres.sh", steps, {"WAL_MB": str(wal_mb)})


def mongodb(args):
    steps = [(args.mongodb_rates[0], 10), *((rate, args.seconds) for rate in args.mongodb_rates)]
    return replay("MongoDB", "run-mongodb.sh", steps, {})


def landfall(args):
    """A fresh cluster for each step."""
    found = []
    for rate in args.landfall_rates:
        options = ["--rate", rate, "--ramp", args.warmup / 2, "--warmup", args.warmup, "--seconds", args.warmup + args.seconds,
                   "--replicas-every", 30]
        run = subprocess.run([TOOLS / "measure.sh", "--json", *map(str, options)], capture_output=True, text=True, check=False)
        if run.returncode:
            sys.exit(run.stderr[-1000:] + run.stdout + "Landfall's run failed.")
        result = json.loads(next(line for line in run.stdout.splitlines() if line.startswith("{")))
        found.append(Step(rate, result["p50_ms"], result["p99_ms"], result["committed"] / result["offered"],
                          result["server_cpu_ms_per_booking"], result["most_steal_cores"]).show("Landfall"))
    return found


def summarise(system, rounds):
    highest = [max((step.rate for step in steps if step.holds()), default=0) for steps in rounds]
    median = statistics.median(steps[0].p50_ms for steps in rounds)
    untried = " No higher rate was tried." if all(steps[-1].holds() for steps in rounds) else ""
    print(f"{system} holds {statistics.median_low(highest)}/s (each round: {highest}), "
          f"and its median at {rounds[0][0].rate}/s is {median:.1f} ms.{untried}")


def rates(text):
    return sorted(int(rate) for rate in text.split(","))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3, help="the systems take turns so many times")
    parser.add_argument("--seconds", type=int, default=10, help="measured at each rate")
    parser.add_argument("--warmup", type=int, default=16, help="for Landfall's compiler, before each step")
    parser.add_argument("--postgres-rates", type=rates, default="5000,15000,22000,30000")
    parser.add_argument("--mongodb-rates", type=rates, default="500,1000,2000,3000")
    parser.add_argument("--landfall-rates", type=rates, default="5000,15000,22000,30000,45000,60000")
    parser.add_argument("--only", choices=["postgres", "mongodb", "landfall"], action="append", help="may be repeated")
    args = parser.parse_args()
    systems = {name: measure for name, measure in {"PostgreSQL": postgres, "MongoDB": mongodb, "Landfall": landfall}.items()
               if not args.only or measure.__name__ in args.only}
    if "PostgreSQL" in systems:
        require_postgres()
    if "MongoDB" in systems:
        require_mongodb()
    rounds = [{name: measure(args) for name, measure in systems.items()} for _ in range(args.rounds)]
    for name in systems:
        summarise(name, [found[name] for found in rounds])


if __name__ == "__main__":
    main()

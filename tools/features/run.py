#!/usr/bin/env python3
"""Times each feature through each interface, on a fresh local cluster that is then deleted. Needs Linux.

A cell is one caller's median in ms, then items a second with many callers, then the µs of CPU that an item costs the
client and the five nodes. An item is a key, or a call if that has one key or none. Every answer is checked.
The Node.js client must be built, and LANDFALL_PYTHON or python3 must have grpcio.

Each interface has a driver. It reads lines of `OPERATION KEYS BYTES CALLERS MILLISECONDS PREFIX`, repeats the operation
for that long with IDs and keys that begin with the prefix, and answers `CALLS SECONDS MEDIAN_MS`.
"""

import argparse
import json
import os
import re
import secrets
import statistics
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parents[2]
LANDFALL = str(ROOT / "tools/release/src/main/bin/landfall")
ROWS = 20_000
BLOB = 256 << 10


class Case(NamedTuple):
    name: str
    operation: str
    keys: int = 1
    size: int = 100

    @property
    def callers(self) -> int:
        return 128 if self.keys * self.size <= 1_000 else 4


CASES = [
    *(
        Case(f"{name}, {keys:,}", operation, keys)
        for operation, name in [
            ("put", "put"),
            ("insert", "insert"),
            ("delete", "delete"),
            ("add", "add"),
            ("check", "check keys"),
            ("atomic", "atomic put in two collections"),
            ("transact", "`transact`: read, then put"),
            ("read", "read"),
            ("snapshot", "snapshot"),
        ]
        for keys in (1, 1_000)
    ),
    Case("check a collection", "whole"),
    Case("put 256 KiB", "put", size=BLOB),
    Case("read 256 KiB", "read", size=BLOB),
    Case("look up an outcome", "lookup"),
    *(Case(f"{name}, {keys:,}", name, keys) for name in ("scan", "reverse", "changes") for keys in (10, ROWS)),
    Case("put, until a stream has it", "follow"),
    Case("import CSV, 100", "import", 100),
    Case("import CSV, 200,000", "import", 200_000),
]


def cpu_seconds(pids: list[int]) -> float:
    """Without the compilers' threads."""
    nanos = 0
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            if "CompilerThre" not in (task / "comm").read_text():
                nanos += int((task / "schedstat").read_text().split()[0])
        except OSError:
            pass  # The thread has ended.
    return nanos / 1e9


def text(size: int) -> str:
    return secrets.token_hex(size // 2)


def puts(collection: str, keys: list[str], size: int) -> dict[str, Any]:
    return {"collection": collection, "actions": [{"put": {"key": key, "text": text(size)}} for key in keys]}


def row_keys(first: int, count: int) -> list[str]:
    return [f"k{row:05}" for row in range(first, first + count)]


def fill(node: str) -> None:
    def submit(name: str, part: dict[str, Any]) -> None:
        body = json.dumps({"id": name, "parts": [part]}).encode()
        request = urllib.request.Request(f"http://{node}/v1/transactions", body, {"Content-Type": "application/json"})
        with urllib.request.urlopen(request) as answer:
            assert json.load(answer)["outcome"] == "COMMITTED"

    submit("fixed", puts("fixed", row_keys(0, 1_000), 100))
    submit("blobs", puts("blobs", row_keys(0, 1), BLOB))
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda n: submit(f"rows-{n}", puts("rows", row_keys(10 * n, 10), 100)), range(ROWS // 10)))


class Driver:
    def __init__(self, command: list[str], nodes: list[int], millis: int) -> None:
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.nodes = nodes
        self.millis = millis

    def repeat(self, case: Case, callers: int, millis: int) -> list[float]:
        assert self.process.stdin and self.process.stdout
        print(case.operation, case.keys, case.size, callers, millis, text(8), file=self.process.stdin, flush=True)
        answer = self.process.stdout.readline()
        if not answer:
            raise SystemExit(f"{case.name}: the driver failed")
        return [float(word) for word in answer.split()]

    def time(self, case: Case) -> str:
        if case.operation == "import":
            return ""
        if case.operation == "follow":
            return f"{self.repeat(case, 1, self.millis)[2]:.1f}"
        self.repeat(case, case.callers, self.millis)
        median = self.repeat(case, 1, self.millis // 3)[2]
        client, nodes = cpu_seconds([self.process.pid]), cpu_seconds(self.nodes)
        calls, seconds, _ = self.repeat(case, case.callers, self.millis)
        items = calls * case.keys
        client, nodes = cpu_seconds([self.process.pid]) - client, cpu_seconds(self.nodes) - nodes
        return f"{median:.1f}; {short(items / seconds)}; {short(1e6 * client / items)} + {short(1e6 * nodes / items)}"


def short(number: float) -> str:
    return f"{float(f'{number:.2g}'):,.0f}" if number >= 10 else f"{number:.1f}"


def time_command(case: Case, cluster: str, folder: Path) -> str:
    """The median of three whole runs, in ms."""
    first = [LANDFALL, "changes", "rows", "--limit", "1", "--json", "--cluster", cluster]
    cursor = json.loads(subprocess.check_output(first))["cursor"] if case.operation == "changes" else ""

    def arguments() -> list[str]:
        name = text(8)
        keys = [f"{name}/{key}" for key in range(case.keys)]
        scan = ["scan", "rows", "--limit", str(case.keys)]
        match case.operation:
            case "put":
                (folder / "put.json").write_text(json.dumps({"id": name, "parts": [puts("a", keys, case.size)]}))
                return ["submit", "--file", str(folder / "put.json")]
            case "import":
                (folder / "rows.csv").write_text("id,note\n" + "".join(f"{key},{text(100)}\n" for key in keys))
                return ["import", str(folder / "rows.csv"), "--into", "b", "--key", "{id}", "--text", "note"]
            case "read":
                return ["get", "blobs" if case.size == BLOB else "rows", *row_keys(0, case.keys)]
        return {
            "lookup": ["outcome", "rows-7"],
            "scan": scan,
            "reverse": [*scan, "--reverse"],
            "changes": ["changes", "rows", "--cursor", re.sub(":[0-9]+@", f":{(ROWS - case.keys) // 10}@", cursor)],
            "snapshot": ["snapshot", "rows:k00000" if case.keys == 1 else "rows:k00"],
        }.get(case.operation, [])

    seconds: list[float] = []
    while len(seconds) < 3 and (given := arguments()):
        start = time.monotonic()
        done = subprocess.run([LANDFALL, *given, "--cluster", cluster], capture_output=True, text=True)
        seconds.append(time.monotonic() - start)
        shown = len(set(re.findall(r"\bk[0-9]{5}\b", done.stdout)))
        if done.returncode != 0 or (given[0] in ("get", "scan", "changes", "snapshot") and shown != case.keys):
            raise SystemExit(f"{case.name}: {shown} keys. {done.stderr}")
    return f"{1e3 * statistics.median(seconds):,.0f}" if seconds else ""


def main() -> None:
    node_driver = ["node", str(ROOT / "clients/node/dist/test/features.js")]
    commands = {
        "Java": [str(ROOT / "landfall"), "java", str(ROOT / "tools/features/Features.java")],
        "Node.js": [*node_driver, "client"],
        "Python": [os.environ.get("LANDFALL_PYTHON", "python3"), str(ROOT / "clients/python/tests/features.py")],
        "HTTP": [*node_driver, "http"],
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--through", nargs="+", choices=[*commands, "Command"], default=[*commands, "Command"])
    parser.add_argument("--only", default="", metavar="REGEX", help="of the features' names")
    parser.add_argument("--millis", type=int, default=1500, help="of each measurement, and of its warm-up")
    options = parser.parse_args()

    if "LANDFALL_LIB" not in os.environ:
        subprocess.run([ROOT / "landfall", "--version"], check=True)
        os.environ["LANDFALL_LIB"] = str(ROOT / "target/dist/lib")
    os.environ.setdefault("LANDFALL_CACHE", str(ROOT / "target/dist/cache"))
    os.environ["PYTHONPATH"] = str(ROOT / "clients/python/src")
    drivers: dict[str, Driver] = {}
    with tempfile.TemporaryDirectory(prefix="landfall-features.") as folder:
        where = ["--dir", folder + "/cluster"]
        cluster_id = "none"
        try:
            up = [LANDFALL, "cluster", "up", *where, "--base-port", os.environ.get("BASE_PORT", "7400")]
            subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
            nodes = json.loads(Path(folder, "cluster/cluster.json").read_text())["nodes"]
            cluster = ",".join(node["api"] for node in nodes)
            with urllib.request.urlopen(f"http://{nodes[0]['api']}/v1/status") as status:
                cluster_id = json.load(status)["cluster"]
            create = [LANDFALL, "collections", *where, "--create", "a", "b", "rows", "fixed", "blobs"]
            subprocess.run(create, check=True, stdout=subprocess.DEVNULL)
            fill(nodes[0]["api"])
            for name in commands.keys() & options.through:
                drivers[name] = Driver([*commands[name], cluster], [node["pid"] for node in nodes], options.millis)
            # New nodes spend their first half minute compiling.
            for driver in drivers.values():
                driver.repeat(Case("warming up", "transact"), 128, 30 * options.millis // len(drivers))
            print("| Feature, keys |", " | ".join(options.through), "|\n|" + " --- |" * (1 + len(options.through)))
            for case in (case for case in CASES if re.search(options.only, case.name)):
                cells = [
                    drivers[name].time(case) if name in drivers else time_command(case, cluster, Path(folder))
                    for name in options.through
                ]
                print("|", case.name, "|", " | ".join(cells), "|", flush=True)
            subprocess.run([ROOT / "tools/mishaps", folder + "/cluster"], check=True)
        finally:
            for driver in drivers.values():
                driver.process.kill()
            subprocess.run([LANDFALL, "cluster", "down", *where], stdout=subprocess.DEVNULL)
            for note in Path("/dev/shm").glob(f"landfall-{cluster_id}@*"):
                note.unlink()


if __name__ == "__main__":
    main()

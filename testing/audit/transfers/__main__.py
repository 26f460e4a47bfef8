"""Records and checks atomic transactions, snapshots, the cluster's stream, expiry and restore. See README.md."""

import argparse
import asyncio
import gzip
import json
import random
import subprocess
import sys
from pathlib import Path

from recording.client import Client, Recorder

from transfers.load import Json, Transfers
from transfers.promises import judge

RECORD, RESTORED = "transfers.jsonl.gz", "restored.jsonl.gz"


def lines_of(path: Path) -> list[Json]:
    with gzip.open(path, "rt") as file:
        return [json.loads(line) for line in file]


def record(folder: Path, cluster: str, seconds: float) -> None:
    recorder = Recorder(folder / RECORD)
    with recorder.file:
        asyncio.run(Transfers(Client(cluster.split(","), recorder), seconds).run())


def restore(folder: Path, landfall: str, port: int) -> None:
    """Restores FOLDER/backup to a cut from the middle half of the record, as a new cluster on this machine."""
    marks = [line["event"]["resolved"] for line in lines_of(folder / RECORD) if "resolved" in line.get("event", {})]
    cut = random.choice(marks[len(marks) // 4 : len(marks) * 3 // 4])
    place = ["--dir", str(folder / "restored")]
    recorder = Recorder(folder / RESTORED)
    try:
        source = ["--restore", str(folder / "backup"), "--cut", cut]
        subprocess.run([landfall, "cluster", "up", *place, "--base-port", str(port), *source], check=True)
        client = Client([f"127.0.0.1:{port + node}" for node in range(5)], recorder)
        asyncio.run(Transfers(client, 0).inspect_restored(int(cut)))
    finally:
        recorder.file.close()
        subprocess.run([landfall, "cluster", "down", *place], stdout=subprocess.DEVNULL, check=False)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m transfers", description=__doc__)
    parser.add_argument("folder", type=Path, help="where the records are")
    commands = parser.add_subparsers(dest="command", required=True)
    recording = commands.add_parser("record", help="loads a cluster that it has not loaded before")
    recording.add_argument("--cluster", required=True, metavar="HOST:PORT,…")
    recording.add_argument("--seconds", type=float, default=60)
    restoring = commands.add_parser("restore", help=restore.__doc__)
    restoring.add_argument("--landfall", required=True)
    restoring.add_argument("--port", type=int, required=True)
    commands.add_parser("check", help="checks the records against each promise")
    options = parser.parse_args()
    if options.command == "record":
        record(options.folder, options.cluster, options.seconds)
    elif options.command == "restore":
        restore(options.folder, options.landfall, options.port)
    else:
        restored = options.folder / RESTORED
        sys.exit(not judge(lines_of(options.folder / RECORD) + (lines_of(restored) if restored.exists() else [])))


main()

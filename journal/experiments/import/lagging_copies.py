"""Imports one file from a node that died under a stalled convoy, with the others from nodes that went on.

No write of a transaction that was lost may come back, and no atomic commit may be torn without a partial.

    PYTHONPATH=testing/audit:clients/python/src:journal/experiments python3 journal/experiments/import/lagging_copies.py LANDFALL
"""

import collections
import contextlib
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from landfall import Draft, FateState, Landfall, LandfallError
from local.direct import BASE_PORT, NODES, Nodes, call
from shop import ShopFaults, require, wrong

NAMES = ("a", "b", "c")


def main(landfall: str) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="shop-"))
    nodes, stop, sent = Nodes(landfall, folder, ["--loops=2"]), threading.Event(), []
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(lambda: nodes.lose_power(*nodes.processes))
        nodes.start(*NODES)
        subprocess.run([landfall, "init", nodes.addresses, "--cluster-id", nodes.name, "--ledger-shards", "1"], stdout=subprocess.DEVNULL)
        client, faults = Landfall(nodes.addresses), ShopFaults(nodes, 1)
        for name in NAMES:
            client.create_collection(name)

        def write() -> None:
            while not stop.wait(0.03):
                draft, name = Draft(), os.urandom(6).hex()
                draft.atomic()
                for collection in NAMES:
                    draft.put(collection, name, 1), draft.add(collection, "n", 1)
                sent.append(name)
                with contextlib.suppress(LandfallError):
                    # A call that is not sent again is lost if its block is discarded.
                    (client.with_deadline(0.3) if name < "8" else client).submit(name, draft)

        writers = [threading.Thread(target=write) for _ in range(12)]
        for writer in writers:
            writer.start()
        cleanup.callback(stop.set)
        time.sleep(20)
        for round, stalled in enumerate(("c", "ledger/0", "", "a")):
            leader = faults.fusing_leader()
            victim = leader if round % 2 == 0 else faults.followers(leader, 1)[0]
            if stalled:
                call(leader, "/v1/admin/faults", {"stalls": [{"step": "GROUP_WRITE", "collection": stalled}]})
                time.sleep(0.25)
            nodes.kill(*{leader, victim})
            subprocess.run([landfall, "export", nodes.data(victim), "--to", folder / f"early-{round}"], capture_output=True, check=True)
            nodes.start(*{leader, victim})
            faults.recover()
        for _ in range(3):  # Later convoys make the copies forget the earlier ones.
            faults.stall_group()
        time.sleep(15)
        stop.set()
        for writer in writers:
            writer.join()
        committed = {name for name in sent if client.resolve(name).committed}
        print(len(sent), "sent,", len(committed), "committed", dict(faults.totals()), flush=True)
        nodes.kill(*NODES)
        for node in range(3):
            subprocess.run([landfall, "export", nodes.data(node), "--to", folder / f"late-{node}"], capture_output=True, check=True)
        for node in NODES:
            Path(f"/dev/shm/landfall-{nodes.name}@{node}").unlink(missing_ok=True)
    judge(landfall, folder)


def judge(landfall: str, folder: Path) -> None:
    """The nodes that went on had finished everything, so their keys say what committed."""
    committed = {line["key"] for line in map(json.loads, open(folder / "late-0/a.jsonl")) if "key" in line} - {"n"}
    for round in range(4):
        lines = [json.loads(line) for name in NAMES for line in open(folder / f"early-{round}/{name}.jsonl")]
        asked = {key for line in lines if "held" in line for key in line["written"]} - {"n"}
        asked |= set(random.sample(sorted(committed), 100))
        for lagging in (["b"], ["_ledger"], ["a", "b"]):
            early = [folder / f"early-{round}/{name}.jsonl" for name in lagging]
            late = [file for file in folder.glob("late-*/*.jsonl") if file.stem not in lagging]
            held = {key for line in map(json.loads, open(early[0])) if "held" in line for key in line["written"]} - {"n"}
            print(round, lagging, "holds", len(held), "keys, of which lost:", len(held - committed), flush=True)
            if '{"held"' in early[0].read_text():
                load(landfall, early + late, asked, committed)
    print(f"{len(wrong)} wrong. Everything is in {folder}")


def load(landfall: str, files: list[Path], asked: set[str], committed: set[str]) -> None:
    address = f"127.0.0.1:{BASE_PORT + 50}"
    with subprocess.Popen([landfall, "dev", "--port", address.split(":")[1], "--until-eof"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as dev:
        dev.stdout.readline()
        words = [landfall, "import", *files, "--cluster", address, "--allow-missing"]
        done = subprocess.run(words, capture_output=True, text=True)
        doubted = bool(re.search(r"convoy-\d", done.stderr))
        if done.returncode:
            done = subprocess.run([*words, "--in-doubt", "leave-out" if doubted else "include"], capture_output=True, text=True)
        require(done.returncode == 0, "import", done.stderr[-500:])
        with Landfall(address) as client:
            keys = {name: {entry.key: entry.value for entry in client.scan(name)} for name in NAMES}
            for name, found in keys.items():
                require(found.pop("n", 0) == len(found), "the counter", name)
                require(found.keys() <= committed, "lost, and imported", name, found.keys() - committed)
            states: collections.Counter[object] = collections.Counter()
            for name in asked:
                fate, has = client.fate(name), sum(name in found for found in keys.values())
                states[state := fate.state if fate else None] += 1
                require(has in {FateState.COMMITTED: (3,), FateState.PARTIAL: (1, 2)}.get(state, (0,)), name, state, has)
                require(bool(has) == (name in committed), "committed, and gone", name)
            print("   a convoy in doubt:", doubted, dict(states), flush=True)


judge(sys.argv[1], Path(sys.argv[2])) if sys.argv[2:] else main(sys.argv[1])

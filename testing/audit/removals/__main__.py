"""Drops, erases and deletes ranges beside a following backup while nodes fail, and then checks a restore. See README.md."""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local.direct import NODES, Faults, Nodes

from removals.load import PASSING, SOUGHT, STAYING, WRITERS, Load, insist, keys_of, pages

FAULTS = ("kill", "stall_commits", "pause", "cut_off", "empty_disk", "make_partial", "restart")


@contextlib.contextmanager
def cluster(landfall: str, folder: Path) -> Iterator[Nodes]:
    folder.mkdir()
    nodes = Nodes(landfall, folder, ["--share-cores", "--loops", "1"])
    try:
        nodes.start(*NODES)
        init = [landfall, "init", nodes.addresses, "--cluster-id", nodes.name, "--ledger-shards", "3"]
        subprocess.run(init, stdout=subprocess.DEVNULL, check=True)
        yield nodes
    finally:
        nodes.lose_power(*nodes.processes)


def files_with(values: Iterable[str], nodes: Nodes) -> list[str]:
    search = ["grep", "-rlsF", "-f", "-", nodes.folder]
    return subprocess.run(
        search, input="\n".join(values), stdout=subprocess.PIPE, text=True, check=False
    ).stdout.split()


def new_cut() -> int:
    return int(insist("POST", "/v1/cuts", {"follow": True})["number"])


class FaultsAndPartials(Faults):
    def __init__(self, nodes: Nodes, seed: int, load: Load) -> None:
        super().__init__(nodes, seed)
        self.make_partial = load.make_partial


class Trial:
    def __init__(self, landfall: str, folder: Path) -> None:
        self.landfall, self.folder, self.load = landfall, folder, Load()
        self.erased: set[str] = set()
        self.broken: list[str] = []

    def expect_none(self, what: str, found: Iterable[object]) -> None:
        if found := list(found):
            self.broken.append(f"{what}: {len(found)}, such as {found[:4]}")
            print(self.broken[-1], flush=True)

    def backup(self, nodes: Nodes) -> list[str]:
        return [nodes.landfall, "backup", "--to", str(self.folder / "backup"), "--cluster", nodes.addresses]

    def follow(self, nodes: Nodes, cut: list[int]) -> None:
        """Kills and restarts the follower, and ends once it has the cut that is put in the list."""
        while not cut or self.last_cut() < cut[0]:
            with subprocess.Popen([*self.backup(nodes), "--follow"]) as follower:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    follower.wait(random.uniform(8, 25))
                follower.kill()
            self.load.counts["followers"] += 1
            time.sleep(random.uniform(0, 4))
            if follower.returncode != -signal.SIGKILL:
                print(f"The follower ended with {follower.returncode}.", flush=True)
                if cut:
                    raise RuntimeError("the follower ends though nothing is broken")

    def last_cut(self) -> int:
        chains = subprocess.check_output([self.landfall, "backup", "list", self.folder / "backup", "--json"])
        return max(int(json.loads(chain).get("lastCut", 0)) for chain in chains.splitlines())

    def erase(self, nodes: Nodes, collection: str, prefix: str) -> None:
        erase = [self.landfall, "erase", collection, "--prefix", prefix, "--cluster", nodes.addresses]
        if all(subprocess.run(erase, check=False, timeout=400).returncode for _ in range(12)):
            raise RuntimeError("erase fails again and again")
        with self.load.lock:
            self.load.forget(collection, prefix)
            self.load.counts["erasures"] += 1

    def erase_one_after_another(self, nodes: Nodes) -> None:
        while not self.load.ended.wait(2):
            if not self.load.upgraded.is_set():
                continue
            person = self.load.leave_person()
            if self.load.ended.is_set():
                return
            with ThreadPoolExecutor() as pool:
                for each in [pool.submit(self.erase, nodes, collection, f"person/{person}/") for collection in STAYING]:
                    each.result()
            self.erased |= self.load.personal[person]
            self.expect_none("Files of the original with erased values", files_with(self.erased, nodes))

    def upgrade(self, nodes: Nodes, faults: Faults) -> None:
        nodes.kill(*NODES)
        nodes.landfall, nodes.builds = self.landfall, [self.landfall]
        nodes.start(*NODES)
        faults.recover()
        faults.kill()
        faults.recover()
        faults.upgrade()

    def run_original(self, nodes: Nodes, seed: int, seconds: int) -> None:
        for collection in STAYING:
            insist("PUT", f"/v1/collections/{collection}")
        faults, cut = FaultsAndPartials(nodes, seed, self.load), list[int]()
        with ThreadPoolExecutor(WRITERS + 3) as pool:
            work = [pool.submit(self.load.write, writer) for writer in range(WRITERS)]
            work += [pool.submit(self.load.drop_and_create), pool.submit(self.erase_one_after_another, nodes)]
            try:
                self.load.make_partial()
                subprocess.run(self.backup(nodes), check=True)
                cursor = insist("POST", "/v1/cuts", {"follow": True})["cursor"]
                following = pool.submit(self.follow, nodes, cut)
                self.load.make_partial()
                if nodes.landfall != self.landfall:
                    self.upgrade(nodes, faults)
                # An erasure beside a follower that is behind may begin a new full backup, which has no erased value.
                caught_up = new_cut()
                while self.last_cut() < caught_up and not following.done():
                    time.sleep(1)
                self.load.upgraded.set()
                if not faults.run(faults.random.sample(FAULTS, len(FAULTS)), time.time() + seconds):
                    raise RuntimeError("the cluster did not recover")
                self.load.ended.set()
                for each in work:
                    each.result()
                cut.append(new_cut())
            finally:
                self.load.ended.set()
                cut.append(0)
            following.result()
        self.inspect("original", cursor)

    def inspect(self, which: str, cursor: str) -> None:
        shown: list[object] = list(pages("/v1/partials", "partials"))
        for collection in (*STAYING, PASSING):
            keys, due = keys_of(collection), self.load.keys[collection]
            self.expect_none(
                f"Wrong keys in {collection} of the {which}", sorted(k for k, _ in keys.items() ^ due.items())
            )
            changes = f"/v1/collections/{collection}/changes?detail=true"
            # A restored collection's changes begin at its first scan.
            first = insist("POST", f"/v1/collections/{collection}/scan", {})["cursor"] if which == "restored" else ""
            page = insist("GET", f"{changes}&cursor={first}")
            shown += [keys, page]
            while page.get("changes"):
                page = insist("GET", f"{changes}&cursor={page['cursor']}")
                shown.append(page)
        page = {"cursor": cursor}
        while not page.get("caughtUp"):
            shown.append(page := insist("GET", f"/v1/changes?cursor={page['cursor']}"))
        names = [name for name, was in self.load.outcomes.items() if was != "COMMITTED" or random.random() < 0.1]
        outcomes = {name: insist("GET", f"/v1/transactions/{name}") for name in names}
        self.expect_none(
            f"Other outcomes in the {which}", (n for n in names if outcomes[n].get("outcome") != self.load.outcomes[n])
        )
        starts = {text[:SOUGHT] for text in json.dumps([shown, outcomes]).split('"')}
        self.expect_none(f"Erased values that the {which} shows", self.erased & starts)

    def run_restored(self, nodes: Nodes) -> None:
        undone = self.folder / "undone.jsonl"
        restore = [self.landfall, "restore", str(self.folder / "backup"), "--undone", str(undone)]
        subprocess.run([*restore, "--cluster", nodes.addresses], check=True)
        self.expect_none("Files of the restored with erased values", files_with(self.erased, nodes))
        kept = files_with((text[:SOUGHT] for text in self.load.keys[STAYING[0]].values()), nodes)
        met = {"search": kept, **{what: self.load.counts[what] for what in ("erasures", "drops", "ranges", "PARTIAL")}}
        self.expect_none("Put to no test", (what for what in met if not met[what]))
        self.inspect("restored", insist("POST", "/v1/cuts", {"follow": True})["cursor"])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m removals", description=__doc__)
    parser.add_argument("--landfall", type=os.path.abspath, required=True)
    parser.add_argument("--upgrade-from", type=os.path.abspath, metavar="LANDFALL", help="forms and first backs it up")
    parser.add_argument("--seconds", type=int, default=120, help="of faults (120)")
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="repeats the faults, not their timing"
    )
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    trial = Trial(options.landfall, Path(tempfile.mkdtemp(prefix="landfall-removals-")))
    print(f"Checking with seed {options.seed}, in {trial.folder}", flush=True)
    with cluster(options.upgrade_from or options.landfall, trial.folder / "original") as nodes:
        trial.run_original(nodes, options.seed, options.seconds)
        trial.expect_none("Nodes that stopped by themselves", nodes.stopped_by_themselves())
    with cluster(options.landfall, trial.folder / "restored") as nodes:
        trial.run_restored(nodes)
    print(
        f"{len(trial.erased)} values were erased, {sum(map(len, trial.load.keys.values()))} keys kept:",
        trial.load.counts,
    )
    if not trial.broken:
        shutil.rmtree(trial.folder)
    print(*trial.broken or ["Every promise was kept."], sep="\n")
    sys.exit(bool(trial.broken))


main()

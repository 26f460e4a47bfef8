"""An application on the Python client, through an upgrade, faults and a restore. See ../promise-results.md.

It uses the waiting room, labels, repairs, consumers and undo at once, and then checks the keys against the outcomes.

    PYTHONPATH=testing/audit:clients/python/src python3 journal/experiments/shop.py LANDFALL SECONDS [EARLIER_LANDFALL]
"""

import collections
import contextlib
import itertools
import json
import logging
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from landfall import Change, Committed, Draft, FateState, Landfall, LandfallError, Lost, Outcome, Partial, Pending, Tx
from local.convoys import ConvoyFaults
from local.direct import NODES, Nodes, call

COLLECTIONS = ("numbers", "orders", "left", "right", "prices", "mirror")
wrong: list[str] = []
counts: collections.Counter[str] = collections.Counter()


def require(holds: object, *evidence: object) -> None:
    if not holds:
        wrong.append(repr(evidence))
        print("WRONG", *evidence, flush=True)


class Shop:
    def __init__(self, nodes: Nodes, earlier: "Shop | None" = None) -> None:
        self.nodes, self.stop, self.labels = nodes, threading.Event(), False
        self.told: dict[str, Outcome | None] = earlier.told if earlier else {}
        self.labelled: dict[str, bool] = earlier.labelled if earlier else {}
        self.undone: set[str] = set()
        self.paying: dict[str, float] = {}
        self.threads: list[threading.Thread] = []
        self.workers: list[Landfall] = []
        self.client, self.hasty = Landfall(nodes.addresses), Landfall(nodes.addresses, hold=0.2)

    def repeat(self, step: Callable[[], object], copies: int, pause: float) -> None:
        def loop() -> None:
            while not self.stop.wait(random.uniform(0, 2 * pause)):
                try:
                    step()
                except LandfallError as error:
                    counts[f"{step.__name__}: {error.code}"] += 1
                except Exception as error:
                    require(False, step.__name__, repr(error))

        for _ in range(copies):
            self.threads.append(threading.Thread(target=loop, daemon=True))
            self.threads[-1].start()

    def transact(self, client: Landfall, kind: str, function: Callable[[Tx, str], object]) -> tuple[str, Outcome]:
        name = f"{kind}-{os.urandom(6).hex()}"
        self.told[name], self.labelled[name] = None, self.labels

        def labelled(tx: Tx) -> None:
            if self.labelled[name]:
                tx.label(kind), tx.actor("for " + name), tx.context("about " + name)
            function(tx, name)

        outcome = client.transact(name, labelled)
        counts[f"{kind} {type(outcome).__name__}"] += 1
        self.told[name] = None if isinstance(outcome, Pending) else outcome
        require(not (outcome.replay and outcome.committed), "a first call got a replay", outcome)
        if outcome.committed and random.random() < 0.1:
            again = client.transact(name, labelled) if kind == "job" else client.transact(name, lambda tx: tx.give_up("late"))
            require(isinstance(again, Pending) or (again.committed and again.replay and again.result == outcome.result), name, again)
        return name, outcome

    def book(self) -> None:
        keys, ran = random.sample("abcde", random.choice([1, 1, 2])), []

        def function(tx: Tx, name: str) -> None:
            tx.atomic()
            taken = []
            for key in keys:
                tx.put("numbers", key, number := tx.read_int("numbers", key) + 1)
                tx.put("orders", f"outbox/{key}/{number:07}", name)
                taken.append(f"outbox/{key}/{number:07}")
            ran.append(taken)
            if self.labelled[name]:
                tx.result(" ".join(taken))

        name, outcome = self.transact(self.client, "book", function)
        if outcome.committed:
            counts["book runs"] += len(ran)
            require(not self.labelled[name] or outcome.result.split() == ran[-1], "the wrong run", name, outcome.result, ran)
            require(self.client.get("orders", ran[-1][0]) == name, "the wrong run", name, ran)

    def pay(self) -> None:
        def function(tx: Tx, name: str) -> None:
            self.paying[name] = time.time()
            for side in ("left", "right"):
                tx.read(side, "gate/" + name)
                tx.add(side, "sum", amount(name))
                tx.add(side, "by/" + name, 1)

        self.paying.pop(self.transact(self.hasty, "pay", function)[0], None)

    def rival(self) -> None:
        for name, since in self.paying.copy().items():
            if time.time() - since > 0.4 and self.paying.pop(name, None):
                draft = Draft()
                draft.put(random.choice(["right", "right", "left"]), "gate/" + name, 1)
                threading.Thread(target=self.submit, args=("rival-" + name, draft), daemon=True).start()

    def submit(self, name: str, draft: Draft) -> None:
        with contextlib.suppress(LandfallError):
            self.client.submit(name, draft)

    def job(self) -> None:
        def function(tx: Tx, name: str) -> None:
            tx.atomic()
            tx.put("prices", name, amount(name))
            for side in ("left", "right"):
                tx.add(side, "sum", amount(name))
                tx.add(side, "by/" + name, 1)

        self.transact(self.client, "job", function)

    def undo(self, names: list[str] | None = None) -> None:
        """Two commands race for the same names, and one may be killed."""
        if names is None:
            landed = [name for name, told in self.told.copy().items() if told and name[:3] != "boo" and not isinstance(told, Lost)]
            landed = landed[-400:]
            partials = [name for name in landed if isinstance(self.told[name], Partial)]
            names = random.sample(landed, min(len(landed), 25)) + random.sample(partials, min(len(partials), 5))
        if not (self.labels and names):
            return
        words = [self.nodes.landfall, "undo", *names, "--apply", "--json", "--cluster", self.nodes.addresses]
        first, second = (subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for _ in range(2))
        time.sleep(random.uniform(2, 8))
        second.kill()
        with open(self.nodes.folder / "undo.log", "a") as log:
            log.write(first.communicate()[0] + second.communicate()[0])

    def repair(self, tx: Tx, partial: Partial) -> None:
        name = partial.id.split("~")[0]
        require(partial.context == ("about " + name if self.labelled[name] else "") or partial.closed, "context", partial)
        for part in partial.missing:
            tx.add(part.collection, "sum", amount(name))
            tx.add(part.collection, "by/" + name, 1)

    def handle(self, tx: Tx, change: Change) -> None:
        for key in change.writes:
            tx.add("mirror", key, 1)

    def start_worker(self, consumes: bool) -> None:
        self.workers.append(client := Landfall(self.nodes.addresses))

        def work() -> None:
            try:
                if consumes:
                    client.consume("mirror", "orders", "outbox/", self.handle)
                else:
                    client.repairs({"pay": self.repair, "": self.repair})
            except LandfallError as error:
                counts[f"a worker ended: {error.code}"] += 1

        threading.Thread(target=work, daemon=True).start()

    def replace_workers(self) -> None:
        if len(self.workers) >= 4:
            self.workers.pop(0).close(), self.workers.pop(0).close()
        self.start_worker(False), self.start_worker(True)

    def watch_version(self) -> None:
        with contextlib.suppress(OSError):
            self.labels = self.labels or all(call(node, "/v1/status").get("clusterVersion", 0) >= 16 for node in NODES)

    def open(self) -> None:
        self.watch_version()
        for step, copies, pause in ((self.book, 14, 0.05), (self.pay, 8, 0.15), (self.job, 2, 0.1), (self.rival, 1, 0.05),
                                    (self.undo, 1, 5), (self.replace_workers, 1, 8), (self.watch_version, 1, 1)):
            self.repeat(step, copies, pause)

    def keys(self, collection: str, prefix: str = "") -> dict[str, object]:
        return {entry.key: entry.value for entry in self.client.scan(collection, prefix=prefix)}

    def close_and_check(self, was_undone: set[str]) -> None:
        self.stop.set()
        for thread in self.threads:
            thread.join()
        self.replace_workers()
        deadline = time.time() + 180
        while time.time() < deadline and (list(self.client.partials()) or len(self.keys("mirror")) < len(self.keys("orders"))):
            time.sleep(2)
        require(not list(self.client.partials()), "partials stay open")
        orders, prices = self.keys("orders"), self.keys("prices")
        require(self.keys("mirror") == dict.fromkeys(orders, 1), "the consumer", collections.Counter(self.keys("mirror").values()), len(orders))
        numbered = {f"outbox/{key}/{n + 1:07}" for key, last in self.keys("numbers").items() for n in range(last)}
        require(orders.keys() == numbered, "numbers")
        booked = collections.defaultdict(set)
        for key, name in orders.items():
            booked[name].add(key)
        sides = [self.keys(side) for side in ("left", "right")]
        total = []

        def check(name: str) -> None:
            fate, told = self.client.fate(name), self.told[name]
            landed = bool(fate) and fate.state in (FateState.COMMITTED, FateState.PARTIAL)
            if name in was_undone:
                require(not landed and "UNDONE" in repr(fate.attempts), "listed as undone", name, fate)
            elif told:
                require(landed != isinstance(told, Lost), "the outcome changed", name, told, fate)
            if landed:
                outcome = self.client.lookup(fate.attempt)
                require(not told or name in was_undone or type(told) is type(outcome), "the kind changed", told, outcome)
                texts = (name.split("-")[0], "for " + name) if self.labelled[name] else ("", "")
                require((outcome.label, outcome.actor) == texts, "labels", name, outcome.label)
            if name.startswith("book"):
                require(landed == (name in booked), "booked", name, fate)
                require(not (landed and self.labelled[name]) or set(outcome.result.split()) == booked[name], "result", name)
                return
            undo = landed and self.client.fate(name + "~undo")
            if undo and undo.state is FateState.COMMITTED:
                self.undone.add(name)
                counts["undone " + type(outcome).__name__] += 1
            stands = int(landed and name not in self.undone)
            total.append(stands * amount(name))
            require([side.get("by/" + name, 0) for side in sides] == [stands] * 2, "applied", name, fate, undo)
            require(name.startswith("pay") or stands == (name in prices), "price", name)

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(check, list(self.told)))
        require([side.get("sum", 0) for side in sides] == [sum(total)] * 2, "sums", sum(total))
        print(f"Checked {len(self.told)} names and {len(orders)} orders:", dict(sorted(counts.items())), flush=True)
        counts.clear()
        for client in (self.client, self.hasty, *self.workers):
            client.close()


def amount(name: str) -> int:
    return 1 + int(name[-3:], 16)


class ShopFaults(ConvoyFaults):
    def make_partials(self) -> None:
        stall = {"stalls": [{"step": "COMMIT", "collection": "right"}]}
        for _ in range(4):
            with self.injected(dict.fromkeys(NODES, {"stalls": [*stall["stalls"], {"step": "GROUP_WRITE", "collection": "prices"}]})):
                time.sleep(2.5)
            time.sleep(0.5)

    def fusing_leader(self) -> int:
        deadline, before = time.time() + 8, self.totals()["fused"]
        while time.time() < deadline and self.totals()["fused"] < before + 20:
            time.sleep(0.3)
        return self.leader()


def form(landfall: str, build: str, folder: Path, *options: str) -> Nodes:
    folder.mkdir()
    nodes = Nodes(landfall, folder, ["--loops=2", *options])
    nodes.builds = [build]
    nodes.start(*NODES)
    subprocess.run([build, "init", nodes.addresses, "--cluster-id", nodes.name, "--ledger-shards", "4"], check=True)
    nodes.builds = list({build, landfall})
    return nodes


def play(nodes: Nodes, seconds: float) -> None:
    faults = ShopFaults(nodes, seed := random.randrange(10**6))
    names = random.Random(seed).sample(ConvoyFaults.AT_CONVOYS, len(ConvoyFaults.AT_CONVOYS))
    mixed = itertools.chain.from_iterable(("make_partials", *names[i : i + 3]) for i in range(0, len(names), 3))
    time.sleep(8)
    require(faults.run(list(mixed), time.time() + seconds), "no recovery", nodes.stopped_by_themselves())
    print("Seed", seed, dict(faults.totals()), flush=True)


def main(landfall: str, seconds: str, earlier: str = "") -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="shop-"))
    logging.basicConfig(filename=folder / "client.log")
    with contextlib.ExitStack() as cleanup:
        old = form(landfall, earlier or landfall, folder / "old")
        cleanup.callback(lambda: old.lose_power(*old.processes))
        shop = Shop(old)
        for name in COLLECTIONS:
            shop.client.create_collection(name)
        backup = [landfall, "backup", "--to", folder / "backup", "--cluster", old.addresses]
        subprocess.run([earlier or landfall, *backup[1:]], check=True)
        follower = subprocess.Popen([*backup, "--follow"], stdout=open(folder / "backup.log", "w"), stderr=subprocess.STDOUT)
        cleanup.callback(follower.kill)
        shop.open()
        play(old, float(seconds))
        repaired = [told.id for name, told in shop.told.copy().items() if isinstance(told, Partial) and shop.labelled[name]]
        shop.close_and_check(set())
        require(follower.poll() is None, "the backup ended")
        follower.kill(), follower.wait()
        subprocess.run(backup, check=True)
        old.lose_power(*old.processes)

        new = form(landfall, landfall, folder / "new")
        cleanup.callback(lambda: new.lose_power(*new.processes))
        # The cut has a partial that is open, and lacks its repair.
        before = repaired[len(repaired) // 2].split("~")[0] + "~repair" if repaired else random.choice(sorted(shop.undone)) + "~undo"
        listed = subprocess.run([landfall, "backup", "transactions", folder / "backup"], capture_output=True, text=True, check=True)
        before = next(id for id in (json.loads(line)["id"] for line in listed.stdout.splitlines()) if id.startswith(before))
        subprocess.run([landfall, "restore", folder / "backup", "--cluster", new.addresses, "--before", before], cwd=folder, check=True)
        lines = [json.loads(line) for line in open(folder / "undone.jsonl")]
        was_undone = {line["id"].split("~")[0] for line in lines if "id" in line and "~repair" not in line["id"] and "~undo" not in line["id"]}
        restored = Shop(new, shop)
        print("Open after the restore:", len(list(restored.client.partials())), flush=True)
        subprocess.run([landfall, "consumers", "rescan", "mirror", "--cluster", new.addresses], check=False)
        restored.open()
        play(new, float(seconds) / 4)
        restored.close_and_check(was_undone)
    print(f"{len(wrong)} wrong. Everything is in {folder}")
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main(*sys.argv[1:])

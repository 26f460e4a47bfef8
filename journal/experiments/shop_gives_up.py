"""The application of shop.py, while a collection beside it is given up, exported, dropped and imported.

    PYTHONPATH=testing/audit:clients/python/src python3 journal/experiments/shop_gives_up.py LANDFALL LIB_FOLDER
"""

import contextlib
import logging
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from landfall import Draft, Lost, Outcome
from local.direct import NODES, call
from shop import COLLECTIONS, Shop, ShopFaults, form, play, require, wrong

FORGET = """
void main(String[] given) throws Exception {
    for (int i = 1; i < given.length; i++) {
        try (var store = io.landfall.storage.RocksStore.open(Path.of(given[i], "state"), _ -> {})) {
            store.startImport(Integer.parseInt(given[0])).finish().join();
            store.flush().join();
        }
    }
}
"""


def main(landfall: str, lib: str) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="shop-"))
    logging.basicConfig(filename=folder / "client.log")
    (folder / "Forget.java").write_text(FORGET)
    with contextlib.ExitStack() as cleanup:
        nodes = form(landfall, landfall, folder / "old", "--tiny-log")
        cleanup.callback(lambda: nodes.lose_power(*nodes.processes))

        def command(*words: object) -> subprocess.CompletedProcess[str]:
            done = subprocess.run([landfall, *words, "--cluster", nodes.addresses], capture_output=True, text=True, cwd=folder)
            print(f"$ {words[0]} ({done.returncode}):", (done.stdout + done.stderr)[-700:], flush=True)
            return done

        shop, faults = Shop(nodes), ShopFaults(nodes, 1)
        for name in (*COLLECTIONS, "alive", "dead"):
            shop.client.create_collection(name)
        dead = next(each["id"] for each in call(0, "/v1/collections")["collections"] if each["name"] == "dead")
        backup = ["backup", "--to", folder / "backup"]
        command(*backup)
        log = open(folder / "backup.log", "w")
        follower = subprocess.Popen([landfall, *backup, "--follow", "--cluster", nodes.addresses], stdout=log, stderr=log)
        cleanup.callback(follower.kill)
        told: dict[str, Outcome | None] = {}
        writing = True

        def write_both() -> None:
            if writing:
                draft, name = Draft(), os.urandom(8).hex()
                draft.put("alive", name, 1), draft.put("dead", name, "x" * 1000), draft.add("alive", "n", 1)
                if name < "8":
                    draft.atomic()
                told[name] = None
                told[name] = shop.client.submit(name, draft)

        shop.open()
        shop.repeat(write_both, 6, 0.03)
        faults.make_partials()
        time.sleep(25)
        leader = faults.fusing_leader()
        print(dict(faults.totals()), flush=True)
        call(leader, "/v1/admin/faults", {"stalls": [{"step": "GROUP_WRITE", "collection": "dead"}]})
        time.sleep(0.4)
        nodes.kill(*NODES)
        subprocess.run(["java", "-cp", lib + "/*", folder / "Forget.java", str(dead), *map(nodes.data, (0, 1, 2))], check=True)
        nodes.start(*NODES)
        for _ in range(12):
            time.sleep(8)
            if command("give-up", "dead", "--for-good").returncode == 0:
                break
        else:
            command("status")
            sys.exit("No convoy waited for it.")
        time.sleep(10)
        writing = False
        confirmed = {name for name, outcome in told.copy().items() if outcome and outcome.committed}
        command("status")
        command("undo", min(confirmed), "--apply")
        nodes.kill(leader := faults.leader()), time.sleep(3), nodes.start(leader), time.sleep(20)
        nodes.lose_power(0), shutil.rmtree(nodes.data(0)), nodes.start(0), time.sleep(30)
        command("status")
        nodes.kill(3, 4)
        for node in (3, 4):
            subprocess.run([landfall, "export", nodes.data(node), "dead", "--to", folder / f"export-{node}"], check=False)
        nodes.start(3, 4), time.sleep(20)
        require(command("collections", "--drop", "dead").returncode == 0, "the drop")
        if command("import", *folder.glob("export-*/dead.jsonl")).returncode:
            command("import", *folder.glob("export-*/dead.jsonl"), "--allow-missing", "--in-doubt", "leave-out")
        time.sleep(20)
        command("status")
        play(nodes, 40)

        def check(shop: Shop) -> None:
            alive, back = shop.keys("alive"), shop.keys("dead")
            require(alive.pop("n") == len(alive), "the counter")
            for name, outcome in told.items():
                now = shop.client.resolve(name)
                require(now.committed == (name in alive), "alive", now)
                require(not (outcome and outcome.committed) or now.committed, "taken back", outcome, now)
                require(not isinstance(outcome, Lost) or not now.committed, "was lost", outcome, now)
            require(back.keys() <= alive.keys(), "lost, but imported", len(back.keys() - alive.keys()))
            print(f"{len(told)} sent, {len(alive)} committed, {len(confirmed)} confirmed, of which the import lacks",
                  len(confirmed - back.keys()), flush=True)

        check(shop)
        shop.close_and_check(set())
        require(follower.poll() is None, "the backup ended")
        follower.kill(), follower.wait()
        command(*backup)
        nodes.lose_power(*nodes.processes)
        nodes = form(landfall, landfall, folder / "new")
        require(command("restore", folder / "backup").returncode == 0, "the restore")
        check(restored := Shop(nodes, shop))
        restored.close_and_check(set())
    print(f"{len(wrong)} wrong. Everything is in {folder}")
    sys.exit(bool(wrong))


main(*sys.argv[1:])

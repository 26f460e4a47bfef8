"""Pauses `undo` and `restore --collection` half-way, erases what they are writing, and looks for the values afterwards.

    PYTHONPATH=testing/audit:clients/python/src python3 journal/experiments/erase_beside_undo.py LANDFALL
"""

import contextlib
import random
import secrets
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from landfall import Draft, Landfall, LandfallError
from local.direct import NODES
from shop import ShopFaults, form, require, wrong


def main(landfall: str) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="shop-"))
    with contextlib.ExitStack() as cleanup:
        nodes = form(landfall, landfall, folder / "old")
        cleanup.callback(lambda: nodes.lose_power(*nodes.processes))
        client, faults, stop = Landfall(nodes.addresses, deadline=120), ShopFaults(nodes, 1), threading.Event()
        cleanup.callback(stop.set)

        def start(*words: object) -> subprocess.Popen[str]:
            process = subprocess.Popen([landfall, *words, "--cluster", nodes.addresses], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, cwd=folder)
            cleanup.callback(process.kill)
            return process

        def end(process: subprocess.Popen[str]) -> int:
            said = process.communicate()[0]
            print("  $", process.args[1], process.returncode, said[-330:].replace("\n", " | "), flush=True)
            return process.returncode

        def commit(name: str, draft: Draft) -> None:
            require(client.submit(name, draft).committed, name)

        def others() -> None:
            while not stop.wait(0.2):
                with contextlib.suppress(LandfallError):
                    client.transact(client.name(), lambda tx: tx.add("people", "visits", 1))

        def has(collection: str, prefix: str) -> int:
            return len(list(client.scan(collection, prefix=prefix))) if collection in client.list_collections() else 0

        client.create_collection("people")
        threading.Thread(target=others, daemon=True).start()
        backup, sought = ["backup", "--to", folder / "backup"], []
        for round, fault in enumerate(["", "kill_leader", "", "pause_leader", "stall_group"]):
            prefix, secret = f"p{round}/", secrets.token_hex(8)
            sought.append(secret)
            for batch in range(12):
                draft = Draft()
                for i in range(1000):
                    draft.put("people", f"{prefix}{batch:02}/{i}", secret + secrets.token_hex(100)), draft.put("people", f"stays/{batch}/{i}", round)
                commit(f"fill-{round}-{batch}", draft)
            end(start(*backup))
            for batch in range(12):
                (draft := Draft()).delete_range("people", prefix=f"{prefix}{batch:02}/")
                commit(f"job-{round}-{batch}", draft)
            end(start(*backup))
            copy = start("restore", folder / "backup", "--before", f"job-{round}-0", "--collection", "people", "--into", f"copy-{round}")
            while copy.poll() is None and f"copy-{round}" not in client.list_collections():
                time.sleep(0.02)
            time.sleep(random.uniform(0, 0.3))
            copy.send_signal(signal.SIGSTOP)
            undo = start("undo", *(f"job-{round}-{batch}" for batch in range(12)), "--apply", "--deadline", "120s")
            undo.stdout.readline()
            time.sleep(random.uniform(0, 0.1))
            undo.send_signal(signal.SIGSTOP)
            time.sleep(1)
            print(round, "brought back:", has("people", prefix), "copied:", has(f"copy-{round}", prefix), flush=True)
            breaking = threading.Thread(target=lambda: fault and (getattr(faults, fault)(), faults.recover()))
            breaking.start()
            client.erase("people", [prefix])
            breaking.join()
            if round % 2:  # The erasure falls between two full backups.
                end(start(*backup, "--full"))
            undo.send_signal(signal.SIGCONT), copy.send_signal(signal.SIGCONT)
            end(undo)
            if end(copy):
                end(start("collections", "--drop", f"copy-{round}"))
                client.create_collection(f"copy-{round}")
            else:
                require(has(f"copy-{round}", "stays/") == 12000, "the copy lacks others", round)
                found = subprocess.run(["grep", "-rlsF", secret, *map(nodes.data, NODES)], capture_output=True, text=True).stdout
                require(not found, "files", round, found)
            require(not has("people", prefix), "the undo brought keys back", round)
            require(not has(f"copy-{round}", prefix), "the copy has erased keys", round)
        require(end(start("restore", folder / "backup", "--before", "job-1-0", "--collection", "people", "--into", "late")) == 0, "late")
        require(not has("late", "p"), "a later copy has erased keys")
        stop.set()
        end(start(*backup))
        expected = {entry.key: entry.value for entry in client.scan("people", prefix="stays/")}
        nodes.lose_power(*nodes.processes)
        nodes = form(landfall, landfall, folder / "new")
        require(end(start("restore", folder / "backup")) == 0, "the restore")
        client = Landfall(nodes.addresses)
        require({entry.key: entry.value for entry in client.scan("people") if entry.key != "visits"} == expected, "restored keys")
        found = subprocess.run(["grep", "-rlsF", "\n".join(sought), *map(nodes.data, NODES)], capture_output=True, text=True).stdout
        require(not found, "restored files", found)
    print(f"{len(wrong)} wrong. Everything is in {folder}")


main(*sys.argv[1:])

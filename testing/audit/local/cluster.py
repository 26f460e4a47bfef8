"""Real nodes on this machine, handled as an operator or an accident would: commands, signals and folders."""

import asyncio
import contextlib
import json
import os
import random
import resource
import secrets
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

from local.mishaps import mishaps_in
from local.network import MOST_NODES, Network

FOUNDERS = 5
API_PORT = int(os.environ.get("BASE_PORT", 17000))
PEER_PORT = API_PORT + 100
LAST_WORDS_BYTES = 32 << 10
SMALL_JVM = "-Xms256m -Xmn128m -Xmx1g -XX:-AlwaysPreTouch -XX:ActiveProcessorCount=4"


class Cluster:
    def __init__(self, landfall, folder, node_options):
        self.landfall, self.folder, self.node_options = landfall, Path(folder), node_options
        self.id = "audit-" + secrets.token_hex(6)
        # Loopback addresses of its own, so that several audits can run at once.
        subnet = f"127.{random.randint(64, 250)}.{random.randint(0, 250)}"
        self.host, self.proxy_host = f"{subnet}.1", f"{subnet}.2"
        self.network = Network(self.host, self.proxy_host, PEER_PORT)
        self.addresses = [f"{self.host}:{API_PORT + node}" for node in range(MOST_NODES)]
        self.processes = {}
        self.started = FOUNDERS
        self.authority, self.token_ids = None, {}
        self.environment = {"LANDFALL_NODE_JAVA_OPTS": SMALL_JVM, **os.environ}
        self.stopped_by_themselves, self.stops = [], []
        self.rotten = set()  # The nodes whose files have been damaged on purpose.
        self.rebooted = set()  # The nodes that have lost their notes in the present fault.
        self.preloaded, self.loops = [], {}
        self.ids = list(range(FOUNDERS))

    def data(self, node):
        return self.folder / f"node-{node}"

    def output(self, node):
        return self.folder / f"node-{node}.log"

    def old_disk(self, node):
        return self.folder / f"node-{node}.old"

    async def command(self, *arguments):
        with open(self.folder / "commands.log", "a") as log:
            process = await asyncio.create_subprocess_exec(self.landfall, *arguments, stdout=log, stderr=log,
                                                           env=self.environment)
            try:
                return await process.wait()
            finally:
                if process.returncode is None:
                    process.kill()

    async def secure(self, tokens):
        """Makes the keys and these tokens, and returns each token's text by its name, with some that are invalid."""
        keys, other_keys = self.folder / "keys", self.folder / "other-keys"
        await asyncio.gather(*(self.command("certs", "--authority", authority, f"{self.host},{self.proxy_host}")
                               for authority in (keys, other_keys)))
        self.authority = str(keys / "ca.crt")
        self.environment.update(LANDFALL_CA=self.authority, LANDFALL_TOKEN_FILE=str(keys / "admin.token"))
        self.node_options = [*self.node_options, "--security", keys / "nodes" / self.host]
        options = {name: [*token["grants"], *(["--ids", token["ids"]] if "ids" in token else ["--any-ids"])]
                   for name, token in tokens.items()} | {"expired": ["admin", "--life", "1s"]}
        self.token_ids = {name: json.loads(subprocess.check_output(
            [self.landfall, "token", "create", name, *words, "--authority", keys, "--out", keys / f"{name}.token",
             "--json"]))["id"] for name, words in options.items()}
        return {"missing": None, "forged": (other_keys / "admin.token").read_text().strip(),
                **{name: (keys / f"{name}.token").read_text().strip() for name in ("admin", *options)}}

    async def form(self):
        self.start(*range(FOUNDERS))
        if await self.command("init", "--cluster-id", self.id, *self.addresses[:FOUNDERS]):
            raise SystemExit(f"audit: could not form a cluster; see the logs in {self.folder}")

    def start(self, *nodes, options=()):
        for node in nodes:
            command = [self.landfall, "node", "--data", self.data(node), "--api", self.addresses[node],
                       "--peer", f"{self.proxy_host}:{PEER_PORT + node}", "--listen", self.host,
                       "--loops", str(self.loops.get(node, 2)), "--machine", f"m{node}", "--cluster-id", self.id,
                       "--test-faults", *self.node_options, *options]
            with open(self.output(node), "a") as log:
                self.processes[node] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                                        env=self.environment_of(node))
            self.network.pids[node] = self.processes[node].pid

    def preload(self, name):
        """It needs a C compiler, and glibc. A library that comes later is called first."""
        library, source = self.folder.resolve() / f"{name}.so", Path(__file__).with_name(f"{name}.c")
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", library, source], check=True)
        self.preloaded.insert(0, str(library))

    def journal_writes(self):
        """Lets `unsynced.lose` undo what the nodes that start from now on have not synced."""
        self.preload("unsynced")
        for node in range(MOST_NODES):
            self.undo(node).mkdir()

    def undo(self, node):
        return self.folder.resolve() / f"undo-{node}"

    def take_over_machines(self):
        """Lets `set_machine` reach the nodes that start from now on."""
        self.preload("machine")
        for node in range(MOST_NODES):
            self.machine(node).write_bytes(struct.pack("qq", 0, 0))

    def machine(self, node):
        return self.folder.resolve() / f"machine-{node}"

    def set_machine(self, node, seconds_ahead=0, disk_hangs=False):
        with open(self.machine(node), "r+b") as file:
            file.write(struct.pack("qq", seconds_ahead * 10**9, disk_hangs))

    def environment_of(self, node):
        machine = {"LD_PRELOAD": " ".join(self.preloaded), "AUDIT_MACHINE": str(self.machine(node)),
                   "AUDIT_DATA": f"{self.data(node).resolve()}/", "AUDIT_UNDO": str(self.undo(node))}
        return {**self.environment, **(machine if self.preloaded else {})}

    def move(self, node):
        """Starts a stopped node's folder on another machine, which has no note of it."""
        self.forget_memory(node)
        self.data(node).rename(self.data(self.started))
        if node in self.rotten:
            self.rotten.add(self.started)
        return self.start_another((), self.ids[node])

    def start_another(self, options, id=None):
        self.ids.append(max(self.ids) + 1 if id is None else id)
        self.start(self.started, options=options)
        self.started += 1
        return self.started - 1

    def send(self, number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(number)

    async def kill(self, *nodes, how=signal.SIGKILL):
        self.note_exits()
        start = time.monotonic()
        self.send(how, *nodes)
        await asyncio.gather(*(self.await_exit(node, how.name, start) for node in nodes))

    async def fill_disks(self, *nodes):
        """From now on their writes fail, but for a few more lines of their own output. Returns once they have stopped."""
        self.note_exits()
        start = time.monotonic()
        for node in nodes:
            room = self.output(node).stat().st_size + LAST_WORDS_BYTES
            resource.prlimit(self.processes[node].pid, resource.RLIMIT_FSIZE, (room, room))
        await asyncio.gather(*(self.await_exit(node, "a full disk", start) for node in nodes))

    async def await_exit(self, node, cause, start):
        """Notes how the node ended, on the monotonic clock. One that has not ended after a minute is killed."""
        process = self.processes[node]
        while process.poll() is None:
            if time.monotonic() > start + 60:
                process.kill()
            await asyncio.sleep(0.01)
        del self.processes[node]
        last_line = self.output(node).read_text(errors="replace").rstrip().rpartition("\n")[2]
        self.stops.append({"stopped": node, "by": cause, "code": process.returncode, "last_line": last_line,
                           "start": start, "end": time.monotonic()})

    def note_exits(self):
        for node, process in self.processes.items():
            death = {"node": node, "pid": process.pid, "code": process.poll()}
            if death["code"] is not None and death not in self.stopped_by_themselves:
                self.stopped_by_themselves.append(death)
            for line in [] if node in self.rotten else mishaps_in(self.output(node)):
                if (mishap := {"node": node, "logged": line}) not in self.stopped_by_themselves:
                    self.stopped_by_themselves.append(mishap)

    def forget_memory(self, *nodes):
        """What a reboot does to the note that a node keeps in /dev/shm. Unsynced writes survive, though."""
        self.rebooted.update(nodes)
        for node in nodes:
            Path(f"/dev/shm/landfall-{self.id}@{self.ids[node]}").unlink(missing_ok=True)

    async def copy_disk(self, node):
        """Copies a running node's folder at one instant, as a snapshot of its volume would."""
        shutil.rmtree(self.old_disk(node), ignore_errors=True)
        self.send(signal.SIGSTOP, node)
        await asyncio.sleep(0.05)
        await asyncio.to_thread(shutil.copytree, self.data(node), self.old_disk(node))
        self.send(signal.SIGCONT, node)

    def swap_disk(self, node, old):
        """Leaves a stopped node with its last copy, or with nothing."""
        shutil.rmtree(self.data(node))
        if old:
            self.old_disk(node).rename(self.data(node))

    def destroy(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.network.process.kill()
        self.forget_memory(*range(self.started))

    def delete_data(self):
        for node in range(MOST_NODES):
            for folder in (self.data(node), self.old_disk(node), self.undo(node)):
                with contextlib.suppress(FileNotFoundError):
                    shutil.rmtree(folder)

"""Nodes on this machine that talk directly, and their faults. Links and disks break through /v1/admin/faults."""

import contextlib
import itertools
import json
import os
import random
import secrets
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

from local.mishaps import mishaps_in

NODES = list(range(int(os.environ.get("NODE_COUNT", "5"))))  # A drain shortens it.
BASE_PORT = int(os.environ.get("BASE_PORT", "17000"))
RECOVERY_SECONDS = 120


class Nodes:
    def __init__(self, landfall, folder, options):
        self.landfall, self.folder, self.options = landfall, folder, options
        self.name = "load-" + secrets.token_hex(4)
        self.processes = {}
        self.builds = [landfall]  # A node starts with any of these.
        self.addresses = ",".join(map(address, NODES))

    def start(self, *nodes):
        for node in nodes:
            with open(self.folder / f"{node}.log", "a") as log:
                # Linux shares the CPU among sessions, so on a busy machine nodes in one session would starve.
                self.processes[node] = subprocess.Popen(
                    [random.choice(self.builds), "node", "--data", self.data(node), "--api", address(node),
                     "--machine", f"m{node}", "--test-faults", *self.options], stdout=log, stderr=log,
                    start_new_session=True)

    def secure(self) -> None:
        """Every command and load takes its credentials from the environment."""
        keys = self.folder / "keys"
        subprocess.run([self.landfall, "certs", "--authority", keys, "127.0.0.1"], capture_output=True, check=True)
        self.options += ["--security", keys / "nodes/127.0.0.1"]
        os.environ.update(LANDFALL_CA=str(keys / "ca.crt"), LANDFALL_TOKEN_FILE=str(keys / "admin.token"))

    def data(self, node):
        return self.folder / f"data-{node}"

    def signal(self, number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(number)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self.processes.pop(node).wait()

    def lose_power(self, *nodes):
        self.kill(*nodes)
        for node in nodes:
            Path(f"/dev/shm/landfall-{self.name}@{node}").unlink(missing_ok=True)

    def stopped_by_themselves(self):
        return [node for node, process in self.processes.items()
                if process.poll() is not None or mishaps_in(self.folder / f"{node}.log")]


def address(node):
    return f"127.0.0.1:{BASE_PORT + node}"


def call(node, path, body=None):
    data = None if body is None else json.dumps(body).encode()
    request, tls = urllib.request.Request(f"http://{address(node)}{path}", data), None
    if ca := os.environ.get("LANDFALL_CA"):
        token = Path(os.environ["LANDFALL_TOKEN_FILE"]).read_text().strip()
        request = urllib.request.Request(f"https://{address(node)}{path}", data, {"Authorization": f"Bearer {token}"})
        tls = ssl.create_default_context(cafile=ca)
    with urllib.request.urlopen(request, timeout=30, context=tls) as answer:
        return json.load(answer)


def insist(node, path, body=None):
    deadline = time.time() + RECOVERY_SECONDS
    while time.time() < deadline:
        with contextlib.suppress(OSError):
            if (answer := call(node, path, body)).get("outcome") != "PENDING":
                return answer
        time.sleep(0.5)
    raise TimeoutError(f"node {node} did not answer {path}")


def serves(node):
    try:
        status = call(node, "/v1/status")
    except OSError:
        return False
    return status.get("state") == "SERVING" and not status.get("groupsCatchingUp")


class Faults:
    """Each fault leaves at most two disks bad, and the next waits until all have caught up."""

    ALL = ("kill", "pause", "slow_links", "cut_off", "empty_disk", "hide_replies", "old_disk", "hang_disk",
           "cut_one_way", "restart", "stall_commits", "power_cut")
    ONLY_IF_NAMED = ("erase",)

    def __init__(self, nodes, seed):
        self.nodes, self.random, self.notes = nodes, random.Random(seed), []
        self.unerased = []  # Where erased values were found.

    def pick(self, *counts):
        return self.random.sample(NODES, self.random.choice(counts))

    def linger(self):
        time.sleep(self.random.uniform(2, 6))

    @contextlib.contextmanager
    def injected(self, faults_by_node):
        for node, faults in faults_by_node.items():
            call(node, "/v1/admin/faults", faults)
        yield
        for node in faults_by_node.keys() & self.nodes.processes.keys():
            call(node, "/v1/admin/faults", {})

    def kill(self):
        victims = self.pick(1, 2, 3)
        self.nodes.kill(*victims)
        self.linger()
        self.nodes.start(*victims)

    def restart(self):
        [victim] = self.pick(1)
        self.nodes.signal(signal.SIGTERM, victim)
        if self.nodes.processes[victim].wait(30) == 0:
            self.nodes.start(victim)

    def upgrade(self):
        """Leaves no node on the earlier build, and kills one while it finalizes."""
        self.nodes.builds = [self.nodes.landfall]
        for node in NODES:
            if self.nodes.processes[node].args[0] != self.nodes.landfall:
                self.nodes.kill(node)
                self.nodes.start(node)
                self.recover()
        finalize = [self.nodes.landfall, "upgrade", "finalize", "--cluster", self.nodes.addresses]
        with subprocess.Popen(finalize):
            time.sleep(self.random.uniform(0.5, 2))
            self.kill()
        self.recover()
        subprocess.run(finalize, check=True)

    def pause(self):
        victims = self.pick(1, 2)
        self.nodes.signal(signal.SIGSTOP, *victims)
        self.linger()
        self.nodes.signal(signal.SIGCONT, *victims)

    def slow_links(self):
        links = [{"node": peer, "delayMillis": self.random.choice([20, 150, 700])} for peer in NODES]
        with self.injected({node: {"links": links[:node] + links[node + 1:]} for node in self.pick(1, 2, 3)}):
            self.linger()

    def cut_off(self):
        side = self.pick(1, 2)
        with self.injected({node: cut(peer for peer in NODES if (peer in side) != (node in side)) for node in NODES}):
            start = time.time()
            self.linger()
            self.notes.append({"no_majority": side, "why": "cut off", "start": start, "end": time.time()})

    def cut_one_way(self):
        mute, *others = self.pick(3, 4, 5)
        with self.injected({mute: cut(others)}):
            self.linger()

    def hang_disk(self):
        with self.injected({node: {self.random.choice(["hangLog", "hangStore"]): True} for node in self.pick(1, 2)}):
            self.linger()
            self.linger()

    def hide_replies(self):
        """The entries are stored, and nobody hears of it before their leaders die."""
        victims = self.pick(1, 2)
        self.stall_and_kill(victims, {"stalls": [{"step": "PART_REPLY"}, {"step": "OUTCOME_REPLY"}]})

    def stall_commits(self):
        self.stall_and_kill(self.pick(1), {"stalls": [{"step": "COMMIT"}]})

    def stall_and_kill(self, victims, stalls):
        with self.injected(dict.fromkeys(victims, stalls)):
            self.linger()
            self.nodes.kill(*victims)
        self.nodes.start(*victims)

    def empty_disk(self):
        victims = self.pick(1, 2)
        self.nodes.lose_power(*victims)
        for node in victims:
            shutil.rmtree(self.nodes.data(node))
        self.nodes.start(*victims)

    def old_disk(self):
        self.roll_back(self.pick(1, 2), also_off=())

    def power_cut(self):
        victims = self.pick(1, 2)
        self.roll_back(victims, also_off=[node for node in NODES if node not in victims])

    def erase(self):
        """Kills nodes during an erasure, which rewrites every log and store. Two disks from before it then return."""
        values = [secrets.token_urlsafe(size) for size in (12, 60, 12, 600, 60, 6000)]
        sought = [value[:16] for value in values]  # Compression leaves this much of a random value as it is.
        erase = [self.nodes.landfall, "erase", "erased", "--prefix", "person/", "--cluster", self.nodes.addresses]
        self.command("collections", "--create", "erased")
        for number, value in enumerate(values):
            parts = [{"collection": "erased", "actions": [{"put": {"key": f"person/{number % 2}", "text": value}}]}]
            while insist(0, "/v1/transactions", {"id": secrets.token_hex(8), "parts": parts})["outcome"] == "LOST":
                time.sleep(0.5)

        def erase_and_search():
            with subprocess.Popen(erase) as first:
                self.linger()
                self.kill()
            if first.returncode:
                self.recover()
                subprocess.run(erase, check=True)
            search = ["grep", "-rlsF", "--exclude-dir=set-aside", "-e", "\n".join(sought), *map(self.nodes.data, NODES)]
            self.unerased += subprocess.run(search, stdout=subprocess.PIPE, text=True, check=False).stdout.splitlines()

        self.roll_back(self.pick(2), also_off=(), meanwhile=erase_and_search)
        if self.recover():
            for node in NODES:
                shown = json.dumps(insist(node, "/v1/collections/erased/changes?local=true&detail=true"))
                self.unerased += [f"the changes of node {node}" for start in sought if start in shown]

    def command(self, *words):
        subprocess.run([self.nodes.landfall, *words, "--cluster", self.nodes.addresses], stdout=subprocess.DEVNULL, check=True)

    def roll_back(self, victims, also_off, meanwhile=None):
        self.nodes.signal(signal.SIGSTOP, *victims)
        for node in victims:
            shutil.copytree(self.nodes.data(node), self.nodes.folder / f"old-{node}")
        self.nodes.signal(signal.SIGCONT, *victims)
        (meanwhile or self.linger)()
        self.nodes.lose_power(*victims, *also_off)
        for node in victims:
            shutil.rmtree(self.nodes.data(node))
            (self.nodes.folder / f"old-{node}").rename(self.nodes.data(node))
        self.nodes.start(*victims, *also_off)

    def recover(self):
        deadline = time.time() + RECOVERY_SECONDS
        while not all(map(serves, NODES)):
            if time.time() > deadline or self.nodes.stopped_by_themselves():
                return False
            self.run_the_timer()
            time.sleep(0.5)
        return True

    def run_the_timer(self) -> None:
        """A cold start asks for the list of nodes."""
        with contextlib.suppress(OSError):
            if any(call(node, "/v1/status").get("awaitsOrderInRun") for node in NODES):
                print("asked for resume", flush=True)
                subprocess.run([self.nodes.landfall, "resume", self.nodes.addresses], stdout=subprocess.DEVNULL, check=False)

    def run(self, names, until):
        """Returns whether the cluster recovered from each. One on two builds is upgraded half-way."""
        upgrade_at = (time.time() + until) / 2
        for name in itertools.cycle(names):
            start = time.time()
            if len(self.nodes.builds) > 1 and start > upgrade_at:
                name = "upgrade"
            elif start > until:
                return True
            getattr(self, name)()
            ended = time.time()
            recovered = self.recover()
            self.notes.append({"fault": name, "start": start, "end": ended, "recovered": recovered})
            print(f"{name}: {ended - start:.0f} s, and {'' if recovered else 'NOT '}recovered "
                  f"{time.time() - ended:.0f} s later", flush=True)
            if not recovered:
                return False


def cut(peers):
    return {"links": [{"node": peer, "cut": True} for peer in peers]}

"""Faults that each wait until a convoy runs, and then strike its leader, its deputy or one of its groups."""

import contextlib
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from local.direct import NODES, RECOVERY_SECONDS, Faults, Nodes, call, cut

COUNTERS = ("fused", "unfused", "convoy", "convoy_late", "share_discarded", "convoy_inherited")
FUSED_IN_HALF_A_SECOND = 25
LONGEST_WAIT_SECONDS = 30


class ConvoyFaults(Faults):
    AT_CONVOYS = (
        "kill_leader",
        "stall_group",
        "stall_and_kill_leader",
        "pause_leader",
        "kill_leader_then_deputy",
        "stall_and_pause_leader",
        "stall_and_empty_leader",
        "stall_and_cut_off_leader",
        "stop_leader",
        "stall_and_kill_all",
        "hang_leader",
        "pause_followers",
        "stall_and_roll_back_leader",
        "kill_followers",
        "cut_off_leader",
        "cut_off_leader_then_deputy",
        "mute_leader",
        "stall_and_deafen_leader",
    )
    WITH_A_SPARE_NODE = ("stall_and_drain",)

    def __init__(self, nodes: Nodes, seed: int) -> None:
        super().__init__(nodes, seed)
        self.counters: dict[int, dict[str, str]] = {}  # By process, as last seen.

    def statuses(self) -> dict[int, dict[str, Any]]:
        found = {}
        for node, process in self.nodes.processes.items():
            with contextlib.suppress(OSError):
                found[node] = call(node, "/v1/status")
                self.counters[process.pid] = found[node].get("counters", {})
        return found

    def totals(self) -> Counter[str]:
        self.statuses()
        return Counter({name: sum(int(seen.get(name, 0)) for seen in self.counters.values()) for name in COUNTERS})

    def leader(self) -> int:
        statuses = self.statuses()
        return max(statuses, key=lambda node: statuses[node].get("groupsLed", 0))

    def fusing_leader(self) -> int:
        deadline = time.time() + LONGEST_WAIT_SECONDS
        while time.time() < deadline:
            before = self.totals()
            time.sleep(0.5)
            if self.totals()["fused"] - before["fused"] >= FUSED_IN_HALF_A_SECOND:
                break
        led = {node: status.get("groupsLed", 0) for node, status in self.statuses().items()}
        print(dict(self.totals()), "led:", led, flush=True)
        return self.leader()

    def followers(self, leader: int, count: int) -> list[int]:
        return self.random.sample([node for node in NODES if node != leader], count)

    def stall(self, leader: int) -> dict[str, Any]:
        """The other groups commit their shares of the same blocks. The leader gives up after a second."""
        led = [group for group in call(leader, "/v1/status?groups=true")["groups"] if group["name"] != "directory/0"]
        busiest = sorted(led, key=lambda group: -int(group.get("appliedIndex", 0)))[: len(led) // 2]
        faults = {"stalls": [{"step": "GROUP_WRITE", "collection": self.random.choice(busiest)["name"]}]}
        call(leader, "/v1/admin/faults", faults)
        time.sleep(self.random.uniform(0.1, 1.3))
        self.statuses()
        return faults

    @contextlib.contextmanager
    def down(self, stop: Callable[..., None], *victims: int) -> Iterator[None]:
        stop(*victims)
        yield
        self.linger()
        self.nodes.start(*victims)

    def freeze(self, *victims: int) -> None:
        self.nodes.signal(signal.SIGSTOP, *victims)
        self.linger()
        self.nodes.signal(signal.SIGCONT, *victims)

    def kill_leader(self) -> None:
        with self.down(self.nodes.kill, self.fusing_leader()):
            pass

    def kill_leader_then_deputy(self) -> None:
        """The deputy dies while it is finding the convoy's end, or has just formed the next."""
        leader = self.fusing_leader()
        self.stall(leader)
        with self.down(self.nodes.kill, leader):
            time.sleep(self.random.uniform(0.1, 1.5))
            with self.down(self.nodes.kill, self.leader()):
                pass

    def kill_followers(self) -> None:
        with self.down(self.nodes.kill, *self.followers(self.fusing_leader(), 2)):
            pass

    def stop_leader(self) -> None:
        leader = self.fusing_leader()
        self.nodes.signal(signal.SIGTERM, leader)
        if self.nodes.processes[leader].wait(60) == 0:
            self.nodes.start(leader)

    def pause_leader(self) -> None:
        self.freeze(self.fusing_leader())

    def pause_followers(self) -> None:
        self.freeze(*self.followers(self.fusing_leader(), self.random.choice([1, 2, 3])))

    def hang_leader(self) -> None:
        with self.injected({self.fusing_leader(): {self.random.choice(["hangLog", "hangStore"]): True}}):
            self.linger()

    def stall_group(self) -> None:
        leader = self.fusing_leader()
        with self.injected({leader: self.stall(leader)}):
            self.linger()

    def stall_and_kill_leader(self) -> None:
        leader = self.fusing_leader()
        self.stall(leader)
        with self.down(self.nodes.kill, leader):
            pass

    def stall_and_kill_all(self) -> None:
        self.stall(self.fusing_leader())
        self.nodes.kill(*NODES)
        self.nodes.start(*NODES)

    def stall_and_pause_leader(self) -> None:
        """The stalled share is let go once the others have ended the convoy."""
        leader = self.fusing_leader()
        self.stall(leader)
        self.freeze(leader)
        call(leader, "/v1/admin/faults", {})

    def stall_and_cut_off_leader(self) -> None:
        leader = self.fusing_leader()
        self.stall(leader)
        with self.separated(leader, *self.followers(leader, self.random.choice([0, 1]))):
            self.linger()

    @contextlib.contextmanager
    def separated(self, *side: int) -> Iterator[None]:
        with self.injected({node: cut(peer for peer in NODES if (peer in side) != (node in side)) for node in NODES}):
            start = time.time()
            yield
            self.notes.append({"no_majority": side, "why": "cut off", "start": start, "end": time.time()})

    def cut_off_leader(self) -> None:
        with self.separated(self.fusing_leader()):
            self.linger()

    def cut_off_leader_then_deputy(self) -> None:
        """The two reach each other again, and each has shares that the other three may lack."""
        leader = self.fusing_leader()
        with self.separated(leader):
            time.sleep(self.random.uniform(0.3, 2.5))
            statuses = self.statuses()
            deputy = max(statuses.keys() - {leader}, key=lambda node: statuses[node].get("groupsLed", 0))
            with self.separated(leader, deputy):
                self.linger()

    def mute_leader(self) -> None:
        """Only one follower still gets its shares."""
        leader = self.fusing_leader()
        with self.injected({leader: cut(self.followers(leader, len(NODES) - 2))}):
            self.linger()

    def stall_and_deafen_leader(self) -> None:
        """All but one of its groups' shares are stored, and it never hears of that."""
        leader = self.fusing_leader()
        with self.injected({leader: self.stall(leader), **{node: cut([leader]) for node in NODES if node != leader}}):
            self.linger()

    def stall_and_drain(self) -> None:
        """The last node leaves for good, while groups are stalled on every node in turn."""
        if len(NODES) == 5:
            return
        self.fusing_leader()
        leaver = NODES[-1]
        drain = [self.nodes.landfall, "drain", str(leaver), "--cluster", self.nodes.addresses]
        deadline = time.time() + 2 * RECOVERY_SECONDS
        with subprocess.Popen(drain, stdout=subprocess.DEVNULL) as draining:
            while draining.poll() is None and time.time() < deadline:
                leaders = [node for node, status in self.statuses().items() if status.get("groupsLed", 0) > 3]
                with contextlib.suppress(OSError, IndexError):  # It may have left, or handed its groups over.
                    with self.injected({(node := self.random.choice(leaders)): self.stall(node)}):
                        time.sleep(1)
            draining.kill()
        if draining.returncode:
            raise RuntimeError("The drain failed.")
        self.nodes.lose_power(leaver)
        NODES.remove(leaver)

    def stall_and_empty_leader(self) -> None:
        leader = self.fusing_leader()
        victims = [leader, *self.followers(leader, 1)]
        self.stall(leader)
        with self.down(self.nodes.lose_power, *victims):
            for node in victims:
                shutil.rmtree(self.nodes.data(node))

    def stall_and_roll_back_leader(self) -> None:
        leader = self.fusing_leader()
        victims = [leader, *self.followers(leader, 1)]
        others = [node for node in NODES if node not in victims]
        self.roll_back(victims, self.random.choice([(), others]), lambda: self.stall(self.fusing_leader()))
        for node in NODES:
            with contextlib.suppress(OSError):
                call(node, "/v1/admin/faults", {})

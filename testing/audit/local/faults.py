"""The faults. Each starts from a cluster that serves, and never costs it more than two disks."""

import asyncio
import contextlib
import random
import signal

from recording.census import PATIENCE_SECONDS, statuses, wait_until

SHORT = ["cut_off", "pause", "forgetful_majority"]
ALL = ["kill", "pause", "cut_off", "forgetful_majority", "restart", "kill_majority", "cut_one_way", "lose_disks",
       "stall_commits", "kill_all", "cut_raggedly", "power_cut", "hide_replies", "kill_while_catching_up",
       "fill_disks", "cut_off_for_long"]
OF_MACHINES = ["hang_disk", "wrong_clocks"]  # These need `Cluster.take_over_machines`.
DAY_SECONDS = 86_400


class Faults:
    def __init__(self, cluster, client, seed, longest):
        """A fault lasts for up to `longest` seconds."""
        self.cluster, self.network, self.client, self.recorder = cluster, cluster.network, client, client.recorder
        self.random, self.longest = random.Random(seed), longest
        self.spoiled = set()  # The nodes that the present fault has spoiled or named.
        self.also_listed = []  # Nodes of the operator's inventory that clients do not use.

    async def run(self, names, load, ways=None):
        self.load = load
        answering = asyncio.ensure_future(self.run_the_timer())
        await asyncio.sleep(2)
        for name in names:
            if ways and len(self.client.in_use) == 5:
                await ways.until_fusing()
            start = self.recorder.now()
            self.spoiled, self.cluster.rebooted = set(), set()
            detail = await getattr(self, name)()
            recovered = await wait_until(self.all_serve, PATIENCE_SECONDS)
            self.cluster.note_exits()
            self.recorder.write(fault=name, detail=detail, start=start, end=self.recorder.now(), recovered=recovered)
            print(f"{start:6.1f} s to {self.recorder.now():6.1f} s  {name} {detail}", flush=True)
            if not recovered:
                break
            await asyncio.sleep(self.random.uniform(0.3, 1.5))
        answering.cancel()
        for stop in self.cluster.stops:
            self.recorder.write(**{**stop, **{edge: stop[edge] - self.recorder.zero for edge in ("start", "end")}})
        self.recorder.write(stopped_by_themselves=self.cluster.stopped_by_themselves)

    async def run_the_timer(self) -> None:
        """Runs `landfall resume` with every node, as the manual's timer does, from when one asks until it succeeds.

        The order must hide no other wait, so the checker is told of each request.
        """
        is_due = False
        while True:
            doubted = self.spoiled | self.cluster.rebooted
            replies = await asyncio.gather(*(self.client.call("status", {}, node, 2, False) for node in self.client.in_use))
            if any(reply.body.get("awaitsOrderInRun") for reply in replies):
                doubted |= self.spoiled | self.cluster.rebooted
                self.recorder.write(asks_for_an_order=True, doubted=sorted(doubted), at=self.recorder.now())
                is_due = True
            if is_due:
                listed = {*self.client.in_use, *self.also_listed}
                is_due = await self.cluster.command("resume", "--wait", "5", *(self.cluster.addresses[node] for node in listed)) != 0
            await asyncio.sleep(2)

    async def all_serve(self):
        return all(status.get("state") == "SERVING" and not status.get("groupsCatchingUp")
                   for status in await statuses(self.client, self.client.in_use))

    async def until_listening(self, *nodes):
        async def listening():
            return all(await statuses(self.client, nodes))

        await wait_until(listening, PATIENCE_SECONDS)

    def pick(self, *counts):
        return self.random.sample(self.client.in_use, self.random.choice(counts))

    def linger(self):
        return asyncio.sleep(self.random.uniform(self.longest / 3, self.longest))

    @contextlib.contextmanager
    def no_majority(self, nodes, why="cut off"):
        """Tells the checker that these nodes can reach no majority meanwhile, so may neither read nor commit."""
        start = self.recorder.now()
        yield
        self.recorder.write(no_majority=list(nodes), why=why, start=start, end=self.recorder.now())

    async def operate(self, *command):
        """Runs an operator's command, and notes whether it succeeded in time."""
        start, nodes = self.recorder.now(), ",".join(self.cluster.addresses[node] for node in self.client.in_use)
        try:
            code = await asyncio.wait_for(self.cluster.command(*command, "--cluster", nodes), PATIENCE_SECONDS)
        except asyncio.TimeoutError:
            code = None
        self.recorder.write(command=command, code=code, start=start, end=self.recorder.now())

    async def expect_commits(self, sound_nodes, despite):
        """Keeps the fault until every busy collection has committed more, and notes which never did."""
        first, waiting = {}, set(self.load.busy_collections)

        async def look_at(collection):
            request = {"collection": collection, "keys": ["owed"]}
            reply = await self.client.call("read", request, random.choice(sound_nodes), record=False)
            revision = int(reply.body.get("revision", 0))
            if reply.ok and revision >= first.setdefault(collection, revision) + 20:
                waiting.remove(collection)

        async def all_went_on():
            await asyncio.gather(*map(look_at, list(waiting)))
            return not waiting

        await wait_until(all_went_on, PATIENCE_SECONDS)
        self.recorder.write(stood_still=sorted(waiting), despite=despite, at=self.recorder.now())

    def heal(self):
        self.network.heal(drop=self.random.random() < 0.4)

    async def revoke_token(self):
        await self.operate("token", "revoke", self.cluster.token_ids["revoked"])
        return []

    # Processes

    async def kill(self):
        nodes = self.pick(1, 2)
        await self.cluster.kill(*nodes)
        await self.linger()
        self.cluster.start(*nodes)
        return nodes

    async def restart(self):
        nodes = self.pick(1, 2)
        await self.cluster.kill(*nodes, how=signal.SIGTERM)
        self.cluster.start(*nodes)
        return nodes

    async def kill_majority(self):
        nodes = self.pick(3)
        await self.cluster.kill(*nodes)
        with self.no_majority(self.client.in_use):
            await self.linger()
        self.cluster.start(*nodes)
        return nodes

    async def kill_all(self):
        await self.cluster.kill(*self.client.in_use)
        self.cluster.start(*self.client.in_use)
        return []

    async def pause(self):
        nodes = self.pick(1, 1, 2, 3)
        self.cluster.send(signal.SIGSTOP, *nodes)
        await self.linger()
        self.cluster.send(signal.SIGCONT, *nodes)
        return nodes

    # The network. Clients still reach every node.

    async def cut_off(self):
        side = self.pick(1, 2)
        self.network.separate(side)
        with self.no_majority(side):
            await self.linger()
        self.heal()
        return side

    async def cut_off_for_long(self):
        """For longer than a stream may wait for a majority."""
        side = self.pick(1)
        self.network.separate(side)
        with self.no_majority(side):
            await asyncio.sleep(35)
        self.heal()
        return side

    async def cut_one_way(self):
        side, deaf = self.pick(1, 2), self.random.random() < 0.5
        others = [node for node in self.client.in_use if node not in side]
        self.network.cut(*((others, side) if deaf else (side, others)))
        with self.no_majority(side):
            await self.linger()
        self.heal()
        return {"deaf" if deaf else "mute": side}

    async def cut_raggedly(self):
        for _ in range(3):
            for _ in range(6):
                sender, receiver = self.pick(2)
                self.network.cut([sender], [receiver])
            await asyncio.sleep(self.random.uniform(1, 2.5))
            self.heal()
        return []

    # Disks

    async def swap_disks(self, nodes):
        """Gives stopped nodes their old copies or empty folders, with or without a reboot."""
        detail = {}
        for node in nodes:
            old, rebooted = self.random.random() < 0.6, self.random.random() < 0.5
            self.cluster.swap_disk(node, old)
            self.spoiled.add(node)
            if rebooted:
                self.cluster.forget_memory(node)
            detail[node] = ("old" if old else "empty") + (", rebooted" if rebooted else "")
        return detail

    async def copy_disks(self, nodes):
        for node in nodes:
            await self.cluster.copy_disk(node)

    async def lose_disks(self):
        nodes = self.pick(1, 2)
        await self.copy_disks(nodes)
        await self.linger()
        await self.cluster.kill(*nodes)
        detail = await self.swap_disks(nodes)
        self.cluster.start(*nodes)
        return detail

    async def fill_disks(self):
        """Of three nodes at most, since a node that is left without a majority may have nothing more to write."""
        nodes = self.pick(1, 2, 3)
        await self.cluster.fill_disks(*nodes)
        self.cluster.start(*nodes)
        return nodes

    async def kill_while_catching_up(self):
        detail = await self.lose_disks()
        await self.until_listening(*detail)
        await asyncio.sleep(self.random.uniform(0, 1))
        nodes = sorted({*detail, *self.pick(1)})
        await self.cluster.kill(*nodes)
        self.cluster.start(*nodes)
        return {**detail, "then killed": nodes}

    async def forgetful_majority(self):
        """A, B and C commit without D and E. C forgets, and is left with D and E: a majority that must not serve."""
        a, b, c, d, e = self.pick(5)
        await self.cluster.copy_disk(c)
        self.network.separate([d, e])
        await asyncio.sleep(3)
        await self.cluster.kill(c)
        detail = await self.swap_disks([c])
        self.network.heal(drop=True)
        self.network.separate([a, b])
        with self.no_majority(self.client.in_use, why="forgetful"):
            self.cluster.start(c)
            await self.until_listening(c)
            await asyncio.sleep(max(3, self.longest / 2))
        self.heal()
        return {**detail, "behind": [d, e]}

    async def power_cut(self):
        """Every node loses its memory, and the two that alone shared the last commits with a third lose their disks."""
        everyone = self.pick(5)
        behind, forgetful, witness = everyone[:2], everyone[2:4], everyone[4]
        await self.copy_disks(forgetful)
        self.network.separate(behind)
        await asyncio.sleep(3)
        await self.cluster.kill(*everyone)
        self.network.heal(drop=True)
        self.cluster.forget_memory(*everyone)
        detail = await self.swap_disks(forgetful)
        with self.no_majority(everyone, why="forgetful"):
            self.cluster.start(*behind, *forgetful)
            await self.until_listening(*behind, *forgetful)
            await asyncio.sleep(3)
        self.cluster.start(witness)
        return {**detail, "behind": behind, "last": witness}

    # Machines

    async def hang_disk(self):
        """One node's fsyncs hang while a second is restarted, and then a third is killed. Three sound nodes are left."""
        hung, restarted, killed = self.pick(3)
        self.cluster.set_machine(hung, disk_hangs=True)
        await self.cluster.kill(restarted)
        await asyncio.sleep(2)
        self.cluster.start(restarted)
        await self.until_listening(restarted)
        await self.linger()
        await self.cluster.kill(killed)
        await self.expect_commits([node for node in self.client.in_use if node not in (hung, killed)], "a hung disk")
        self.cluster.set_machine(hung)
        self.cluster.start(killed)
        return {"hung": hung, "restarted": restarted, "killed": killed}

    async def wrong_clocks(self):
        """Two clocks leap days ahead, and then as far behind. Meanwhile their nodes are needed for a majority."""
        *wrong, victim = self.pick(3)
        await self.cluster.kill(victim)
        for days in (3, -3):
            for node in wrong:
                self.cluster.set_machine(node, seconds_ahead=days * DAY_SECONDS)
            await self.linger()
            await self.expect_commits(wrong, f"two clocks that are off by {days} days")
        self.cluster.start(victim)
        for node in wrong:
            self.cluster.set_machine(node)
        return {"wrong": wrong, "killed": victim}

    # Messages, through the API's own faults

    async def set_faults(self, nodes, **faults):
        for node in nodes:
            async def accepted():
                return (await self.client.call("faults", faults, node, record=False)).ok

            await wait_until(accepted, PATIENCE_SECONDS)

    async def stall_commits(self):
        """Keeps commits from one collection for longer than the default hold, and kills a coordinator meanwhile."""
        collection, victim = self.random.choice(self.load.busy_collections), self.pick(1)
        await self.set_faults(self.client.in_use, stalls=[{"step": "COMMIT", "collection": collection}])
        await asyncio.sleep(12)
        await self.cluster.kill(*victim)
        self.cluster.start(*victim)
        await self.set_faults(self.client.in_use)
        return {"collection": collection, "killed": victim}

    async def hide_replies(self):
        """Leaders store entries, say nothing, and step down."""
        for step in ("PART_REPLY", "OUTCOME_REPLY", "LEDGER_WRITE"):
            nodes = self.pick(1, 2)
            await self.set_faults(nodes, stalls=[{"step": step}])
            await asyncio.sleep(self.random.uniform(0.5, 2))
            await self.set_faults(nodes, stepDown=True)
        return []

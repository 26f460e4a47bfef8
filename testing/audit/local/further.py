"""Faults that run only when they are named, because they are long or slow every node down."""

import asyncio

from local import rot, unsynced
from local.membership import REPLACE_AFTER_SECONDS, FaultsAndMoves
from recording.census import PATIENCE_SECONDS, wait_until

LOSING_WRITES = ["lose_unsynced", "tear_unsynced", "storm", "storm_while_draining"]  # These need `Cluster.journal_writes`.
ALL = [*LOSING_WRITES, "slow_links", "move", "proceed_without", "former_members"]
STORM_STEPS = 6

class FurtherFaults(FaultsAndMoves):
    async def lose_unsynced(self, torn=False):
        """A power cut of all five, which costs each what it had not synced."""
        await self.linger()
        nodes = list(self.client.in_use)
        await self.cluster.kill(*nodes)
        self.cluster.forget_memory(*nodes)
        lost = [await asyncio.to_thread(unsynced.lose, self.cluster.undo(node), self.random, torn) for node in nodes]
        self.cluster.start(*nodes)
        return {"bytes lost": lost}

    async def tear_unsynced(self):
        return await self.lose_unsynced(torn=True)

    async def storm(self):
        """Faults that do not wait for each other. Any nodes lose power, also as they start, and the same two disks go bad."""
        bad, done = self.pick(2), []
        await self.copy_disks(bad)
        for _ in range(STORM_STEPS):
            await asyncio.sleep(self.random.uniform(0.5, self.longest))
            if self.random.random() < 0.3:
                self.heal()
                self.network.separate(self.pick(0, 1, 2))
            nodes = self.pick(1, 2, 2, 3, len(self.client.in_use))
            await self.cluster.kill(*nodes)
            done.append({node: await self.mistreat(node, node in bad) for node in nodes})
            self.cluster.start(*nodes)
        self.heal()
        return done

    async def mistreat(self, node, may_go_bad):
        """What befalls a stopped node before its next start."""
        done = []
        self.cluster.loops[node] = self.random.randint(1, 3)
        if self.random.random() < 0.6:
            self.cluster.forget_memory(node)
            await asyncio.to_thread(unsynced.lose, self.cluster.undo(node), self.random, self.random.random() < 0.5)
            done.append("power cut")
        if may_go_bad and self.random.random() < 0.6:
            self.cluster.rotten.add(node)
            self.spoiled.add(node)
            done.append(rot.spoil(self.cluster.data(node), self.random))
        elif may_go_bad and self.cluster.data(node).exists():
            old = self.cluster.old_disk(node).exists()
            self.cluster.swap_disk(node, old)
            self.spoiled.add(node)
            done.append("old" if old else "empty")
        return ", ".join(done) or "killed"

    async def storm_while_draining(self):
        (leaver,) = self.pick(1)
        id, newcomer = await self.id_of(leaver), await self.join()

        async def drain_begun():
            return (await self.client.call("drain", {"node": id}, record=False)).ok

        await wait_until(drain_begun, PATIENCE_SECONDS)
        done = await self.storm()
        await self.until_listening(*self.client.in_use)
        await self.operate("drain", str(id))
        await self.note_voters(id)
        await self.remove(leaver)
        return {"joined": newcomer, "drained": leaver, "storm": done}

    async def slow_links(self):
        """Two nodes are far away and on thin links, and the death of a third makes them needed."""
        *far, victim = self.pick(3)
        self.network.slow_down(far)
        await self.linger()
        await self.cluster.kill(victim)
        await self.expect_commits([node for node in self.client.in_use if node != victim], "slow links")
        await self.linger()
        self.cluster.start(victim)
        await self.linger()
        self.network.slow_down([])
        return {"far": far, "killed": victim}

    async def move(self):
        """A node's folder goes to a machine with other addresses. Then two more die, so that it is needed."""
        mover, *victims = self.pick(3)
        await self.cluster.kill(mover)
        self.client.in_use.remove(mover)
        moved = self.cluster.move(mover)
        self.client.in_use.append(moved)
        if await wait_until(self.all_serve, PATIENCE_SECONDS):
            await self.linger()
            await self.cluster.kill(*victims)
            await self.expect_commits([node for node in self.client.in_use if node not in victims], "a moved node")
            self.cluster.start(*victims)
        return {"from": mover, "to": moved, "killed": victims}

    async def proceed_without(self):
        """A power cut with two machines dead. An order ends the wait, and another ends that of a second power cut."""
        everyone = self.pick(5)
        dead, left = everyone[:2], everyone[2:]
        ids = [str(await self.id_of(node)) for node in dead]
        # Two of those that are left lack the last commits.
        self.network.separate(left[:2])
        await asyncio.sleep(3)
        await self.cluster.kill(*everyone)
        self.network.heal(drop=True)
        self.cluster.forget_memory(*everyone)
        with self.no_majority(everyone, why="forgetful"):
            self.cluster.start(*left)
            await self.until_listening(*left)
            await asyncio.sleep(5)
        self.spoiled.update(dead)
        await self.operate("proceed-without", *ids)
        await self.expect_commits(left, "an order to proceed")
        await self.cluster.kill(*left)
        self.cluster.forget_memory(*left)
        self.cluster.start(*left)
        await self.until_listening(*left)
        await self.operate("proceed-without", *ids)
        await self.expect_commits(left, "an order to proceed, and then a power cut")
        self.cluster.start(*dead)
        return {"named": dead, "behind": left[:2]}

    async def former_members(self):
        """One by one all five die and are replaced. After a power cut they start first, each with the disk it had."""
        former, ids = self.pick(5), []
        for dead in former:
            ids.append(await self.id_of(dead))
            await self.join()
            await self.cluster.kill(dead)
            self.client.in_use.remove(dead)

            async def replaced():
                return all(len(voters) == 5 and ids[-1] not in voters for voters in (await self.voters()).values())

            await wait_until(replaced, REPLACE_AFTER_SECONDS + PATIENCE_SECONDS)
            await self.note_voters(ids[-1])
        present = list(self.client.in_use)
        await self.linger()
        await self.cluster.kill(*present)
        self.cluster.forget_memory(*former, *present)
        self.client.in_use[:], self.also_listed = former, present
        with self.no_majority(former, why="forgetful"):
            self.cluster.start(*former)
            await self.until_listening(*former)
            await asyncio.sleep(20)
        self.cluster.start(*present)
        self.client.in_use.extend(present)
        self.also_listed = []
        await self.expect_commits(present, "the return of former members")
        await asyncio.gather(*(self.operate("drain", str(id)) for id in ids))
        for node in former:
            await self.remove(node)
        return {"former": former, "present": present}

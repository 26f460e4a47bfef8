"""Nodes that come and go for good. Each change starts with five nodes, and ends with five."""

import asyncio

from local.faults import Faults
from recording.census import PATIENCE_SECONDS, wait_until

ALL = ["join_and_drain", "drain_amid_faults", "replace", "replace_automatically"]
REPLACE_AFTER_SECONDS = 15


class FaultsAndMoves(Faults):
    async def join_and_drain(self):
        """A node joins, and another leaves while a third is killed."""
        leaver, victim = self.pick(2)
        newcomer = await self.join()
        await self.linger()
        id = await self.id_of(leaver)
        draining = asyncio.ensure_future(self.operate("drain", str(id)))
        await asyncio.sleep(self.random.uniform(1, 3))
        await self.cluster.kill(victim)
        self.cluster.start(victim)
        await draining
        await self.note_voters(id)
        await asyncio.sleep(2)  # Clients still call it.
        await self.remove(leaver)
        return {"joined": newcomer, "drained": leaver, "killed": victim}

    async def drain_amid_faults(self):
        """While groups move from one node to a new one: ragged cuts, then lost disks, then a cold start."""
        (leaver,) = self.pick(1)
        id, newcomer = await self.id_of(leaver), await self.join()
        forgetful = self.pick(1, 2)
        await self.copy_disks(forgetful)

        async def drain_begun():
            return (await self.client.call("drain", {"node": id}, record=False)).ok

        await wait_until(drain_begun, PATIENCE_SECONDS)
        await self.cut_raggedly()
        await self.cluster.kill(*forgetful)
        detail = await self.swap_disks(forgetful)
        self.cluster.start(*forgetful)
        await asyncio.sleep(self.random.uniform(0, 5))
        await self.cluster.kill(*self.client.in_use)
        self.cluster.forget_memory(*self.client.in_use)
        self.cluster.start(*self.client.in_use)
        await self.until_listening(*self.client.in_use)
        await self.operate("drain", str(id))
        await self.note_voters(id)
        await self.remove(leaver)
        return {"joined": newcomer, "drained": leaver, **detail}

    async def replace(self):
        (dead,) = self.pick(1)
        id = await self.id_of(dead)
        await self.remove(dead)
        newcomer = self.add()
        await self.until_listening(newcomer)
        await self.operate("replace", str(id), self.cluster.addresses[newcomer])
        await self.note_voters(id)
        return {"dead": dead, "replacement": newcomer}

    async def replace_automatically(self):
        """One of six nodes dies, and nobody helps. It returns with the groups that it has lost, and is drained."""
        (dead,) = self.pick(1)
        id, newcomer = await self.id_of(dead), await self.join()
        await self.linger()
        await self.cluster.kill(dead)

        async def replaced():
            return all(len(voters) == 5 and id not in voters for voters in (await self.voters(but=dead)).values())

        await wait_until(replaced, REPLACE_AFTER_SECONDS + PATIENCE_SECONDS)
        await self.note_voters(id, but=dead)
        self.cluster.start(dead)
        await self.until_listening(dead)
        await self.linger()
        await self.operate("drain", str(id))
        await self.remove(dead)
        return {"joined": newcomer, "dead": dead}

    def add(self, *options):
        node = self.cluster.start_another(options)
        self.client.in_use.append(node)
        return node

    async def join(self):
        node = self.add("--join", self.cluster.addresses[self.pick(1)[0]])
        await wait_until(self.all_serve, PATIENCE_SECONDS)
        return node

    async def remove(self, node):
        await self.cluster.kill(node)
        self.client.in_use.remove(node)
        self.cluster.swap_disk(node, old=False)

    async def status_of(self, node):
        return (await self.client.call("status", {"groups": True}, node, record=False)).body

    async def id_of(self, node):
        return (await self.status_of(node))["self"].get("id", 0)

    async def voters(self, but=None):
        """Each group's voters, as the member that has applied the most knows them."""
        reports = await asyncio.gather(*(self.status_of(node) for node in self.client.in_use if node != but))
        groups = [group for report in reports for group in report.get("groups", [])]
        groups.sort(key=lambda group: int(group.get("appliedIndex", 0)))
        return {group["name"]: group.get("voters", []) for group in groups}

    async def note_voters(self, gone, but=None):
        self.recorder.write(voters=await self.voters(but), gone=gone, at=self.recorder.now())

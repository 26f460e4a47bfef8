"""Subscribers that stay on a stream for the whole run, and resume at any node when it breaks."""

import asyncio


class Followers:
    def __init__(self, client, collections):
        self.client = client
        self.revisions = dict.fromkeys(collections, 0)
        self.partials = set()
        self.tasks = [asyncio.ensure_future(self.follow_changes(collection)) for collection in collections]
        self.tasks.append(asyncio.ensure_future(self.follow_partials()))

    async def follow_changes(self, collection):
        while True:
            request = {"collection": collection, "after": self.revisions[collection]}
            async for _, change in self.client.follow("follow-changes", request):
                self.client.recorder.write(streamed="change", at=self.client.recorder.now(), collection=collection,
                                           change=change)
                self.revisions[collection] = int(change["revision"])
            await asyncio.sleep(0.2)

    async def follow_partials(self):
        request = {}
        while True:
            async for cursor, partial in self.client.follow("follow-partials", request):
                self.client.recorder.write(streamed="partial", at=self.client.recorder.now(), partial=partial)
                self.partials.add(partial["id"])
                request = {"cursor": cursor}
            await asyncio.sleep(0.2)

    def have_seen(self, revisions, partials):
        return partials <= self.partials and all(seen >= revisions[c] for c, seen in self.revisions.items())

    def stop(self):
        for task in self.tasks:
            if task.done():
                task.result()
            task.cancel()

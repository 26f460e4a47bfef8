"""Calls and streams that are timed, and listened to for much longer than they may take.

A busy machine or a pause makes everything late. So each node's pulse is taken meanwhile, and the checker counts only
the time in which that node was answering.
"""

import asyncio
import contextlib
import itertools
import random

from recording.client import NO_ANSWER, read_chunk, read_head
from recording.load import put

PULSE_SECONDS = 0.5
DEADLINE_SECONDS = 1
LISTEN_SECONDS = 60
CALLS_A_SECOND = 8


class Probes:
    def __init__(self, client, prefix):
        self.client, self.recorder = client, client.recorder
        self.written, self.idle = f"probe-{prefix}", f"probe-{prefix}-idle"
        self.numbers = itertools.count()
        self.tasks, self.crashes = set(), []

    async def start(self):
        for collection in (self.written, self.idle):
            while not (await self.client.call("create", {"collection": collection}, record=False)).ok:
                await asyncio.sleep(1)
        self.spawn(self.run())

    async def stop(self):
        while self.tasks:
            for task in self.tasks:
                task.cancel()
            await asyncio.wait(self.tasks, timeout=1)
        if self.crashes:
            raise self.crashes[0]

    def spawn(self, probe):
        def ended(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.crashes.append(task.exception())

        task = asyncio.ensure_future(probe)
        self.tasks.add(task)
        task.add_done_callback(ended)

    async def run(self):
        watched = set()
        while True:
            for node in set(self.client.in_use) - watched:
                watched.add(node)
                self.spawn(self.take_pulse(node))
                self.spawn(self.watch_stream(node, "follow-changes", {"collection": self.idle}))
                self.spawn(self.watch_stream(node, "follow-partials", {}))
            self.spawn(self.time_call(self.client.any_node(), *self.any_call()))
            await asyncio.sleep(1 / CALLS_A_SECOND)

    def any_call(self):
        id = f"{self.written}-{next(self.numbers)}"
        return random.choice([
            ("read", {"collection": self.written, "keys": ["k"]}),
            ("scan", {"collection": self.idle}),
            ("changes", {"collection": self.idle, "wait": "30s"}),
            ("submit", {"id": id, "parts": [{"collection": self.written, "actions": [put("k", text=id)]}]}),
            ("lookup", {"id": id, "wait": "30s"}),
            ("resolve", {"id": id}),
            ("decline", {"name": id, "why": {"note": "a probe"}}),
            ("acknowledge", {"id": id}),
            ("partials", {"limit": 1}),
            ("feed", {"limit": 1, "wait": "30s"}),
            ("create", {"collection": self.idle}),
            ("retention", {}),
        ])

    async def take_pulse(self, node):
        while node in self.client.in_use:
            start = self.recorder.now()
            if (await self.client.call("status", {}, node, 2, record=False)).ok:
                self.recorder.write(pulse=node, start=start, end=self.recorder.now())
            await asyncio.sleep(PULSE_SECONDS)

    async def time_call(self, node, call, request):
        with contextlib.suppress(*NO_ANSWER):
            reader, writer = await self.open(node, call, request, DEADLINE_SECONDS)
            start, code = self.recorder.now(), None
            with contextlib.closing(writer), contextlib.suppress(*NO_ANSWER):
                code, _ = await asyncio.wait_for(read_head(reader), LISTEN_SECONDS)
            self.recorder.write(timed=call, at_node=node, start=start, end=self.recorder.now(), code=code)

    async def watch_stream(self, node, call, request):
        """Notes when each stream was heard from, and how it ended."""
        while node in self.client.in_use:
            with contextlib.suppress(*NO_ANSWER):
                reader, writer = await self.open(node, call, request, None)
                start, heard, ending = self.recorder.now(), [], "closed"
                try:
                    with contextlib.closing(writer), contextlib.suppress(*NO_ANSWER):
                        ending = await self.listen(reader, heard)
                except asyncio.CancelledError:
                    ending = "left"
                    raise
                finally:
                    self.recorder.write(watched=call, at_node=node, start=start, end=self.recorder.now(), heard=heard,
                                        ending=ending)
            await asyncio.sleep(1)

    async def listen(self, reader, heard):
        try:
            code, _ = await read_head(reader)
        except NO_ANSWER:
            return "not begun"
        if code != 200:
            return "refused"
        heard.append(self.recorder.now())
        while chunk := await read_chunk(reader):
            if b"event: failure" in chunk:
                return "failure"
            if self.recorder.now() > heard[-1] + 0.1:
                heard.append(self.recorder.now())
        return "closed"

    async def open(self, node, call, request, deadline):
        reader, writer = await self.client.connect(node)
        writer.write(self.client.encode(call, request, deadline))
        return reader, writer

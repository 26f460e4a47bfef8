"""One recording: load while something breaks the cluster, and then the census."""

import asyncio
import secrets
import time

from recording.census import PATIENCE_SECONDS, Census, wait_until
from recording.followers import Followers
from recording.load import Load


async def record(client, rate, disturb, **about):
    """`disturb(load)` is awaited while the load runs, and returns when the faults are over."""
    load = Load(client, "audit-" + secrets.token_hex(3))
    client.recorder.write(about={"prefix": load.prefix, "rate": rate, **about,
                                 "unix_time_at_zero": time.time() - client.recorder.now()})
    followers = None
    try:
        await load.prepare()
        followers = Followers(client, load.busy_collections[:3])
        running = asyncio.ensure_future(load.run(rate))
        await disturb(load)
        await wait_until(load.has_met_every_case, PATIENCE_SECONDS)  # A slow machine gets less done in the time.
        load.stopping = True
        await running
        await Census(client, load, followers).take()
    finally:
        if followers:
            followers.stop()
        client.recorder.file.close()

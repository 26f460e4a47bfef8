"""One recording: load while something breaks the cluster, and then the census."""

import asyncio
import time

from recording.census import PATIENCE_SECONDS, Census, wait_until


async def record(load, rate, faults, new_census=Census, **about):
    """`faults` is awaited while the load runs, and returns when they are over."""
    client = load.client
    client.recorder.write(about={"prefix": load.prefix, "rate": rate, **about,
                                 "unix_time_at_zero": time.time() - client.recorder.now()})
    census = None
    try:
        await load.prepare()
        census = new_census(load)
        running = asyncio.ensure_future(load.run(rate))
        await faults
        await wait_until(load.has_met_every_case, PATIENCE_SECONDS)  # A slow machine gets less done in the time.
        load.stopping = True
        await running
        await census.take()
    finally:
        if census:
            census.followers.stop()
        client.recorder.file.close()

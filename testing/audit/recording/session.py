"""One recording: load while something breaks the cluster, and then the census."""

import asyncio
import time

from recording.census import PATIENCE_SECONDS, Census, wait_until


async def record(load, rate, faults, new_census=Census, transacts=None, probes=None, **about):
    """`faults` is awaited while the load runs, and returns when they are over. The others run beside the load."""
    client = load.client
    client.recorder.write(about={"prefix": load.prefix, "rate": rate, **about,
                                 "unix_time_at_zero": time.time() - client.recorder.now()})
    census = None
    try:
        await load.prepare()
        loads = {load: rate}
        if transacts:
            await transacts.prepare()
            loads[transacts] = transacts.rate
        if probes:
            await probes.start()
        census = new_census(load)
        running = asyncio.gather(*(each.run(its_rate) for each, its_rate in loads.items()))
        await faults
        if probes:
            await probes.stop()
        await wait_until(load.has_met_every_case, PATIENCE_SECONDS)  # A slow machine gets less done in the time.
        for each in loads:
            each.stopping = True
        await running
        await census.take()
        if transacts:
            await transacts.take_census()
    finally:
        if probes:
            await probes.stop()
        if transacts:
            await transacts.stop()
        if census:
            census.followers.stop()
        client.recorder.file.close()

"""The promises about time. They judge `recording/probes.py`, by the time in which a node was answering other calls."""

from bisect import bisect_left, bisect_right
from collections import defaultdict

from judging.promise import expect, promise
from recording.probes import DEADLINE_SECONDS, PULSE_SECONDS

HEARTBEAT_SECONDS = 5
GIVES_UP_SECONDS = 15  # A stream that no majority answers for this long fails.
SLACK_SECONDS = 4


class Pulses:
    def __init__(self, record):
        self.starts, self.ends = defaultdict(list), defaultdict(list)
        for note in record.notes("pulse"):
            self.starts[note["pulse"]].append(note["start"])
            self.ends[note["pulse"]].append(note["end"])

    def awake(self, node, start, end):
        """For how long the node was answering between two times, at the least."""
        return PULSE_SECONDS * (bisect_right(self.ends[node], end) - bisect_left(self.starts[node], start) - 1)


@promise
def answers_in_time(record):
    """Every call is answered within about its deadline, with or without a majority, and whatever its `wait`."""
    pulses = Pulses(record)
    for call in record.notes("timed"):
        waited = pulses.awake(call["at_node"], call["start"], call["end"])
        yield expect(waited <= DEADLINE_SECONDS + SLACK_SECONDS,
                     f"{call['timed']} with a deadline of {DEADLINE_SECONDS} s had no answer after {waited} s", call)


@promise
def streams_never_hang(record):
    """An idle stream gets a heartbeat. Without a majority it fails. It ends with a status, unless its node has died."""
    pulses, faults, cuts = Pulses(record), record.notes("fault"), record.notes("no_majority")
    deaths = [stop for stop in record.notes("stopped") if stop["by"] != "SIGTERM"]
    for stream in record.notes("watched"):
        node, about = stream["at_node"], {**stream, "heard": stream["heard"][-5:]}
        times = [stream["start"], *stream["heard"], stream["end"]]
        for start, end in zip(times, times[1:]):
            disturbed = record.about.get("outside_faults") or any(overlaps(fault, start, end) for fault in faults)
            allowed = HEARTBEAT_SECONDS + SLACK_SECONDS + (GIVES_UP_SECONDS if disturbed else 0)
            yield expect(pulses.awake(node, start, end) <= allowed,
                         f"a stream was silent from {start:.1f} s to {end:.1f} s", about)
        for cut in (cut for cut in cuts if node in cut["no_majority"] and overlaps(cut, times[0], times[-1])):
            lasted = pulses.awake(node, max(cut["start"], stream["start"]), min(cut["end"], stream["end"]))
            yield expect(lasted <= HEARTBEAT_SECONDS + GIVES_UP_SECONDS + SLACK_SECONDS,
                         f"a stream went on for {lasted} s without a majority", about, cut)
        if stream["ending"] == "closed" and not record.about.get("outside_faults"):
            yield expect(any(stop["stopped"] == node and stream["start"] < stop["end"] and stop["start"] < stream["end"]
                             for stop in deaths), "a stream ended with no status", about)


def overlaps(note, start, end):
    return note["start"] < end and start < note["end"]

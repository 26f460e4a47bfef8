# Five machines, after the first rework of the hot path

**The question.** On one host, five nodes share a disk and their cores, and loopback neither delays nor loses a packet. So two things need separate machines:
what p99 is at 30,000 bookings a second in three zones, and whether peers shun a node whose packets really are late or lost.

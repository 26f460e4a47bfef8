# A machine that is restored with its memory loses a confirmed write

**How it showed.** A tester copied a node's disk and its note, and let nodes 0, 1 and 2 confirm a write while 3 and 4 were down. Then node 2 got its disk and its note back, as a hypervisor's revert would give them, and 0 and 1 were killed.
Nodes 2, 3 and 4 served without the write, and called its ID lost. Only one replica was bad.

**The cause.** The note is trusted because it cannot go back with the disk. A snapshot of memory brings back both, with the boot ID, and usually with the running process too.

## Who could tell

| Source | What we found | Verdict |
| --- | --- | --- |
| The VM generation ID, of ACPI | Linux's `vmgenid` driver only reseeds the kernel's random numbers with it. Patches to show it in sysfs, or as `/dev/sysgenid`, were proposed, and we found none in the driver | Nothing to read |
| That driver's uevent | It was reverted for Linux 6.9, in `3aadf100f93d`. It would also come some time after the node runs again, and never to a node that was stopped | No |
| QEMU's `fw_cfg` | It hands the firmware the first ID. QEMU writes a later one into the guest's memory. We did not try whether the file in sysfs follows | Not used |
| VMClock's `disruption_marker` | It changes at each live migration too, which forgets nothing. Three migrations would need `resume` | No |
| **VMClock's `vm_generation_counter`** | A word in a page that `/dev/vmclock0` maps. It changes only when a snapshot is loaded. Firecracker has it, and there are patches for QEMU | Chosen |
| A jump of the clock | A pause looks the same, and pauses must not cost a node its vote. A restored clock may also jump only later | No |

**The fix.** The note's boot word now has the counter mixed in, so a note of another generation is void, and the node begins a new run as after a reboot. With no counter the word is what it was.
The note alone would have mended the tester's script and not a real revert, in which the process goes on and never reads its note. So a node also compares the counter before each batch of frames from a peer, and stops if it has changed.
A thread that polled it would leave a gap in which the node could vote. The check is one load from memory, and a test for null where there is no device. Its cost was not measured.

**What it does not cover.** Frames that had been read when the snapshot was taken are handled a second time, as they were the first.

**Ordinary events.** A tester checked the offsets against Linux's header, and the mapping against its driver. A reviewer of QEMU's patch reported that its counter rises at every live migration too, since QEMU cannot tell the two apart. Waking a saved machine raises it by design.
That costs a restart and no data. With files for devices and under load, five changes of `disruption_marker` stopped no node, five changes of the counter in turn needed only restarts, and five at once needed `resume`. All 1,750 confirmed transactions were there.

## Peers cannot always tell

Take two histories. In the first, nodes 0, 1 and 2 are killed just after the snapshot, and nothing is written. In the second they confirm a write, and node 2 is restored. Nodes 2, 3 and 4 hold the same bits in both, and hear the same from then on.
In the first only processes were killed, and two of five are down, so they must serve. So they serve in the second.

A peer that remembers what node 2 acknowledged could catch it. But such a peer is 0 or 1, and while one of those answers, it has the write itself. Counters that peers keep for each other would shorten the time in which
a restored node passes for sound, and cannot close this scene. The ways that do close it change the promise: confirm on four of five, or wait for a fourth node at each election. Either stops a group that has two nodes down.

So without a word from the hypervisor no fix exists for that scene, and the manual says what to do instead.

## What peers can tell

We had left the counters unbuilt because they cannot close that scene. But it needs nodes 3 and 4 to have been down ever since the snapshot. In the likelier one they were up, and lack only the last milliseconds of writes, while the snapshot is an hour old. They have then heard from node 2 all that hour.

Each ping now carries the sender's run and the durable end of its log, and the peer keeps the furthest. A restored machine has lost its connections, so each peer calls it anew, and its hello repeats that mark before any other frame. A node whose own log is shorter, in the same run, erases its note and stops.

| Not chosen | Why |
| --- | --- |
| The peer judges, by the node's hello | A hello can be overtaken by a later ping on another connection, so a sound node could be refused. A node's own log is never behind what it has said |
| The clock that pings already carry | A hypervisor may move it on at a restore, and it would not show a node that was stopped for the snapshot |
| Begin a new run every minute, so that the fences catch an old one | Every member would have to be confirmed again each time |
| Keep the marks on the peers' disks | Each ping would then cause a write, which moves the mark, so an idle cluster would never rest. So a peer that restarts forgets |

**Cost.** 16 bytes in each ping and hello, from cluster version 17. No message, and nothing on a booking's path.

**What is left.** The scene above, and peers that have restarted. A peer may also reach a restored process on a connection that the process has opened, before it has found its own one dead and called anew. That can last for a few seconds, and was not tried, since no real hypervisor was.

**Tests.** `MachineGenerationTest`, and `MemorySnapshotTest` on five real nodes. A file stands in for the device, by the property `landfall.vmclock`. A copy of a stopped node's disk and note stands in for a snapshot, and what is left is an expected failure. No real hypervisor was tried.

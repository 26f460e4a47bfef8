# A retired node with its data let two restored disks start a former cluster

**How it showed.** It was a known issue with a scripted scene. Node 4 dies and is retired, which freed the witnesses of its move at once. Nodes 0 and 1 leave and are emptied, and 2 and 3 are restored.
If the founders start first, within node 4's lease of ten minutes, they see a power cut with two empty disks, and deny every later write.

**Options.** [Only a wait can mend it](../former-cluster-limits.md#the-retired-node).

| Option | Result |
| --- | --- |
| Witnesses wait out the retired node's lease | A third replacement took 680 s, where the torture allows 120 |
| The same, only while the witness is alive | No drain of `disasters` ended in 120 s |
| A guard in the background, after `drain` has returned | Not built: the node is emptied as soon as `drain` returns |
| Every cold start with two lost disks asks | Not built: the simplest rule, but it gives up the start with no command after a short power cut |
| **A short lease of 30 s** | Three replacements took 25, 27 and 17 s |

**Fix.** Witnesses stay for 33 s from the record of the move, also if its last unaware node is retired. A disk that lacks the move was last given a lease before that record, so both restored disks show one that is over 30 s old.
A cold start counts two such unconfirmed members as one more bad disk. The date rides on the log's next write, since the store is flushed only once a minute.

**Cost.** A second departure waits up to about 35 s, counted anew under a new directory leader. A power cut that costs the directory two disks needs `proceed-without --unlisted`, unless all five processes begin within about 20 s.
With one lost disk, ten minutes stand. An answer to a probe is 24 bytes longer.

## Two holes in the first fix

A second reader worked through the rule by cases, and found two scenes that still forked. Each failed at all three of its seeds in `FormerClusterTest`, and no other test had noticed.

**The start was dated by the emptied nodes alone.** On a slow machine the start itself took 25 s and then asked, so the first fix judged the short lease by when the emptied nodes' processes began: "a witness is emptied only after it has left".
But the witness that leaves late may be the *restored* one. Node 0 leaves at once, as one may, and node 1 is emptied while it is a member and stays cut off. Both begin within the short lease. A minute later node 2 leaves, and 2 and 3 are restored.
Now the process that began last counts, whichever it is. Had all begun within the short lease, three bad disks would have been those of present voters.
The cost: empty nodes that start at once and wait minutes for the others now ask. The founders cannot tell that from the scene above.

**A learner's lost disk did not count.** The record is made while the newcomer is a learner, so with a slow copy it is older than 33 s by the time of the vote. Backups from just before the vote have fresh leases. That was thought safe, since they name
the learner, and a cold start waits for it. But it may have left and been emptied too. Counting the 33 s from the retirement would have closed this scene, and delayed every second drain. We first counted a learner with no data as one more bad disk. But a learner that has just
been added looks the same, so seed -36 asked during a plain replacement beside two empty disks, although two members had never stopped. Now such a learner only voids the short leases, so it takes two lost disks and two rebooted members too.

A smaller fault showed in the new seeds: `status` went on asking for an order for a second or two after the newer nodes had answered. It now asks only while the doubt holds.

## Checks

- `short-lease.pml` holds in 1.3 million states, and catches four planted mistakes: no wait, no doubt, and the two holes. The same four are in `testing/planted-bugs`.
- `FormerMembers` had avoided two restored disks within a lease. It no longer does, and 35 of 400 seeds now play this very scene. All 400 pass. Seed 1000000000106 first forked, rightly:
  a cancelled drain had given an emptied node its votes back, so three present disks were bad. The scene now checks that both have left.
- On real processes, once each: the first scene, and the one with early empty nodes, gave no wrong answer and asked. In the first, the three drains took 13, 15 and 54 s. With two emptied disks, a power cut of 5 s served 15 s after the start with no order, and one of 40 s asked.

Not examined: two lagging followers that both leave knowing only the learners, beside one restored disk and four empty ones. Reading found no rule against it, and no way to set it up without winning a race twice.

No further rule should be added to leases and witnesses. If they lose data again, replace them with the fourth option above.

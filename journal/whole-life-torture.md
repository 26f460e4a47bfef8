# Torturing a cluster's whole life

**Problem.** An outside review of `5963baa` lost confirmed writes on stock nodes in five ways, and the torture had seen none
of them in 4.5 million operations. The checker was not at fault: it reports all five when it is shown them. The scenes were.

| The torture | So it could not meet |
| --- | --- |
| had five nodes, or six for a moment | a group whose directory is elsewhere, or a node that is a minority of one group and a majority of another |
| never ran `proceed-without` | anything that follows from it |
| never started a retired machine, and its clients forgot retired addresses | a second cluster with the same ID |
| gave each node one machine | a note that vouches for a disk which has run elsewhere since |
| stayed within two bad disks | a group that is founded again |
| asked about an ID only in its first seconds | a ledger shard that has forgotten its past |

[The verification page](earlier-checks.md#what-is-promised-about-failures-and-which-verdict-checks-it) lists the promises
about failures, and the verdict for each. Writing that list showed five without any: `needs-a-majority`, `retired-stay-out`,
`honest-status`, `set-aside` and `last-copy` are new. `closed-once` existed but never had a case, so clients now close partials.

## Choices

**The operator runs the real commands,** each as a process, and sometimes kills one half-way. Calling the admin API would
save about a second each time, but the commands hold logic of their own, and the same torture had to run on the old code and
on the new.

**Every disaster is undone.** The checker judges answers against the whole commit order, which cannot be read from a group
that refuses work. We considered teaching each verdict to do without the end of an order, but that makes them all more lenient,
and a missing piece could then pass for a refusal. So lost disks are only put aside, and are given back after the refusal has
been watched. That is also the advice in `status`, so the torture now tests the advice. The one fault that cannot be undone,
rot in most copies of a group, comes after the final state has been read. From then on clients only repeat earlier calls.

**A marker shows whether a last copy was destroyed.** Each collection holds a value that appears nowhere else. It must be
served, or be found in some file of some member. The torture needs to know no file format, and finds where to put rot the same way.

**Two machines on one.** A machine's note is one file in `/dev/shm`, so a move renames it, and a running process keeps its
mapping. Two processes of one node advertise the same addresses and listen on 127.0.0.2 and 127.0.0.3, behind a forwarder that
leaves old connections where they are. Network namespaces would be truer, but need root.

**Serving is wrong even when the answer is right.** A forgetful voter loses data only if the others lag at that moment.
`needs-a-majority` fails on any answer from a collection that has no majority of current disks.

## What it finds on the old code

Commit `5607846` has these scenarios and the recovery code of `5963baa`. Each run had `--rate 150 --heal-seconds 60`, on a busy machine.

| Defect | Run | Found in | Verdicts broken, among others |
| --- | --- | --- | --- |
| An emptied cell founds its groups again | `disasters --seed 1 --nodes 10 --seconds 120` | the first episode, at 15 s | `one-outcome`, `linearizable`, `honest-status` |
| Retired machines form a second cluster | `lifetime --seed 1 --nodes 10 --seconds 300` | the first start of empty founders, by 217 s | `one-outcome`, `retired-stay-out` |
| `proceed-without` wipes a majority | the same run | the next episode, at 212 s | `goes-on`, `recovers` |
| A node moves back | `lifetime --seed 2 --seconds 300`, and `--seed 6 --nodes 16` | the first such episode, in both | `linearizable`, `needs-a-majority`, `stays-up` |
| Two processes of one node | `disasters --seed 5 --nodes 5 --seconds 100 --episodes two_processes_of_one_node` | within 90 s | `one-order`, `applied-once` |
| Rot in three different groups stops the cluster | `disasters --seed 4 --nodes 7 --seconds 20 --episodes join,rot_in_different_groups` | that episode | `goes-on`, `recovers` |

The review had suspected the last two, but had not shown them. The episodes were written after reading the review, so this
shows that the gap is closed, and not that the torture would have thought of these faults. Sizes, groups, nodes, order and
timing are random. Two defects took more:

- **The wiped node that votes** was missed in ten episodes on 16 nodes with four loops. It needs several of the node's loops to be
  waiting for the catalog at once, and an even spread of 150 clients a second does not do that. Now clients rush at the restarting node,
  as they would after waiting for it. The same seed then found it in the sixth episode.
- **A second set-aside that deletes the first** was missed in six runs. The second round of rot looked for table files, and a store
  that has just been emptied has none. It now hits every file of the store. With all five nodes as victims, `last-copy` then failed.

The two leaders of one term, which need a learner's promotion to be known to just two nodes, were not found. That window is a
fraction of one round, and is the simulator's to hit. `set-aside` has not been seen to fail on any code.

The review's five scripts are system tests too, and each failed on the old code for the script's reason. The wiped node's
needs three cells. With two it passed, because the ledger shards that answer its lookups were frozen with the directory. The emptied
cell's test, which shares that cluster, failed on the old code with two cells, and was not run on it again with three.

## What it found in the new recovery code

No wrong answer. One machine, whose load average was between 60 and 170 throughout, so most runs started only 80 to 150 clients a second.

- **A group whose own disks were given back went on refusing work,** although `status` had advised just that. Each machine's note
  was by then that of the empty disk, so the real disk looked older than its note and counted as lost. A note of another disk is now no evidence.
- **An emptied cell that no client needed stayed `EMPTY`,** since nobody called it. The directory now calls silent nodes.
- **A false alarm of the checker,** which is among [the tests that were changed](test-changes.md#with-the-torture-of-a-whole-life).

Those failed three runs, and the system test of the emptied cell. These kept every promise. The last two are of `4d609c7`, and the others of the code on its way there.

| Scenario | Seed | Founders | Episodes | Operations | Committed |
| --- | --: | --: | --: | --: | --: |
| `lifetime` | 1 | 10 | 30 | 309,385 | 32,118 |
| `lifetime` | 22 | 20 | 19 | 193,023 | 26,639 |
| `lifetime` | 51 | 30 | 16 | 120,036 | 16,050 |
| `lifetime`, four kinds of episode | 62 | 7 | 10 | 142,415 | 13,674 |
| `disasters`, without lost disks | 2 | 7 | 7 | 97,976 | 12,988 |
| `disasters`, without lost disks | 41 | 10 | 11 | 111,909 | 14,173 |
| `disasters`, the seed that had failed | 1 | 10 | 16 | 208,735 | 21,558 |
| `damaged-disks` | 42 | 5 | | 124,919 | 20,595 |
| `mixed` | 61 | 5 | | 133,400 | 12,871 |
| `disasters` | 71 | 7 | 12 | 151,219 | 16,125 |
| `lifetime` | 72 | 12 | 20 | 179,318 | 24,116 |

`./landfall test` runs neither scenario, since the shortest whole life takes minutes.

## One unexplained failure of the system tests

`./landfall test` once failed in `system-tests` at `5963baa`, in a fresh clone with an empty Maven cache, and the log was not kept.
**Its cause has not been found.** The system tests were run six times more, each time in a fresh clone of that commit: twice with an
empty cache, which passed, and four times with a warm one, of which one failed. Four of the six ran two classes at once instead of
four, and only the first had the machine nearly to itself. So an empty cache does not break a test every time.

The one failure was a node whose peer port was taken between the check and its start. Its cluster had picked the base port 17000, which
was also being used for clusters started by hand, and those claim no range. The same happened once more on the new code, and there the
other cluster was seen. So it is unlikely to be what happened on an idle machine.

We guessed that the fuzz tests leave files among the sources, so that the first `./landfall` of the system tests builds again and
`DemoTest` sees that on its error stream. They leave none. Reading the tests turned up three races, now closed. None is known to have failed a test of that commit:

- `FreePorts` tried a range's ports before it claimed the range, and so could hold a port just as another cluster's node wanted it.
- It assumed that outgoing connections get ports from 32768, and on some machines they begin at 16384.
- `LocalCluster.join` meant to wait until the directory had heard from the node, but read a field that is never set. A drain straight
  afterwards could be refused. This one was met, by the first draft of `NoFounderLeftTest`.

# Old and empty disks

The two rounds and the floor still stand. The last two sections describe rules that [proved wrong, and were replaced](trust.md).

## The model

[`testing/models/old-disks.pml`](../testing/models/old-disks.pml) has five members, two of which may be rolled back or wiped any number of
times. It checks that a term has one leader and that no committed entry is lost.

Working out the model showed four holes in the first version of the rule. Spin confirms the first three and their
fixes. The fourth is about progress, which the model does not check.

| Hole | Fix |
| --- | --- |
| One round of questions. C acknowledges an entry and is wiped. A answers C, and then stores the entry. The leader commits it, is wiped, and only then answers C. No answer shows the entry. | Ask everyone again once all have answered, and take the highest of both rounds. |
| C's vote for X is delayed, and both are wiped. X stands for the same term again and counts that vote, while C votes for another. | A vote names the candidacy, not only the term. |
| A member learns its floor, crashes, finds its disk current, and votes without the floor. | The floor, the spent term and "unconfirmed" are logged. |
| The floor is an uncommitted entry on one disk, which is then lost. Nobody can ever be elected. | An answer gives a member's own log, never its floor. A member that stays without a leader asks again. |

No search of the fixed rule found a violation. Each term has two entries; a campaign is a candidate or a leader.

| Terms | Campaigns at once | All five may lose their note | Search | States |
| --- | --- | --- | --- | --- |
| 2 | 2 | no | exhaustive (the default) | 1,904,189 |
| 2 | 3 | no | exhaustive | 4,883,166 |
| 3 | 1 | no | exhaustive | 13,729,396 |
| 3 | 2 | no | **unfinished** after 22 minutes | 61,205,077 |
| 2 | 1 | yes | **unfinished** after 14 minutes | 44,750,386 |
| 2 | 2 | yes | **unfinished** after 15 minutes | 64,561,186 |
| 3 | 3 | yes | **sampled**: three bitstate searches in random order | 9.0 to 9.6 million each |

So a restart of all five rests on partial searches, and on the argument that losing only the note restricts a member.
The sampling (`-DBITSTATE -DP_RAND -DT_RAND`, `-w24`) is not blind: with the first hole planted, it found it.

The default search catches all eight planted mistakes: the first three holes, asking only some of the others, voting
while unconfirmed, no floor, not treating the term as voted in, and rejoining on an entry that is not fresh.

A first model kept every old request and acknowledgement. In 40 s it caught none of its planted mistakes, so we
[reduced it](../testing/models/README.md#how-old-diskspml-stays-small).

## A founder with no record

On a vouched disk, a founder with no record of a group starts as new, even if the group has moved. A second reader
looked for a way that this lets a member vote after forgetting, and found none. This is an argument; the model has no
changes of membership.

- It needs one thing: a vouched disk has a record of every group that its node founded and took part in. Groups that
  had not moved already relied on that.
- An old, empty or damaged disk erases the note, and is vouched for only after the directory has answered this run of
  the node. A stale cached catalog vouches for nothing, and call numbers start at random, so neither does a late answer.
- By then every group that the node founded has an unconfirmed record on disk, also one that it has left.
- A record is never dropped: a retired member keeps its standing, and each checkpoint writes it again.
- A member that is not a founder never starts as new.

What is left is a voter that has been slow since the start, which Raft allows.

## A node that was left behind

After `proceed-without`, the named node may hold committed entries that the others lost and replaced. The manual told
the operator to wipe it. Now the node does that itself.

| Option | Why not |
| --- | --- |
| Retire it in the directory | The directory is among the groups that wait, and the node can return before it hears. |
| Refuse its connections | Needs a record for each node outside the log, and the simulator has no hello. |
| Compare logs when it returns | Its state can be ahead of its log, and the entries to compare may be trimmed. |
| **Leap 131,072 terms, and name it** | Chosen. No message from beyond a leap is taken until its sender has said who was left. |

The whole node starts empty, not only that member, because its cached catalog may have forked too.

A first version let a minority's order stand. Three nodes were named, one came back, and the group then went on and
threw away the other two, which were a moment behind. Now an order that leaves no majority is void.

Not covered: the Spin model and the random simulation have no `proceed-without`; two scripted simulations and one test on
processes do. If the directory itself loses entries, nodes that were never named keep a catalog that is ahead of it.

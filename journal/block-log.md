# A block log for convoys

**The problem.** If a convoy's leader is lost while one of its groups has no majority, the other groups serve nothing. [Two narrowings](bugs/lagging-collection-stops-the-others.md) made that rarer, and a power cut that reveals damage in one collection still does it.
[Earlier attempts](convoys-by-default.md#an-attempt-to-remove-the-stop) each lacked one of two things: a third party that breaks the tie, and a copy of the share outside its group. A review of the design proposed one that has both. It is modelled, and not built.

## The rules

Each cell has one more Raft group, J, on the same nodes. It has no keys, and the convoy's leader leads it too.

1. For each block the leader appends one entry to J, in the same round as the shares. It has every share, and each group's uncommitted plain decisions ahead of that share.
2. A block is settled when J's entry and all its shares have committed. J may then forget its bytes.
3. The end is J's last block, once J's term is over or J has logged END.
4. A group that lacks a share within the end appends the missing bytes. It serves only after that, so a group with an open record must learn the end before it serves, even if it holds nothing.
5. A group that finds J silent logs WITHOUT, and from then on takes no end from J. Once all have, the end is the longest run of whole blocks, as it is today. Any group may copy another's END.
6. **An END that comes from J carries J's copies of the unsettled blocks.** The proposal lacked this rule.

## What the model shows

[`convoy-block-log.pml`](../testing/models/convoy-block-log.pml) has three groups, J, two blocks and one plain decision, in 8.4 million states. All groups find one end, which has all that was answered. Each has a log that its old leader could have committed. Two dead groups stop neither the third nor J.
Nine planted mistakes are each caught, so every rule above is needed. It leaves out marks, a second convoy, moves, old disks and exports.

Two claims of the proposal were wrong:

| Claim | What can happen | So |
| --- | --- | --- |
| A dead J alone stops nobody | A takes J's end and lands a block. J dies before B has fetched its missing share. B can neither discard that block nor get its bytes (`BUG_END_LEAVES_THE_COPIES_IN_J`) | Rule 6 |
| Dead collections stop nobody while J serves | J is silent for a moment, and the living groups log WITHOUT. Another group dies before it has. J returns, and nobody may heed it (`REACH_WAITS_THOUGH_J_IS_BACK`) | The stop remains for a lost leader, a J that was silent, and a dead group |

The second matters after a power cut, which is the very case that the design is for. Every group, J too, is then silent for a while. So a group must log WITHOUT only once every other group has answered it since J fell silent, which narrows the window to one round.
Closing it would take ballots between the two ways of ending, since nobody can tell whether the dead group has already taken the longest run.

## The price

Nothing here is measured. There is no further crossing or fsync. A fused booking's bytes are logged and sent twice, and each END after a lost leader carries up to a few megabytes. It needs a new kind of group, a new cluster version, and an `import` that reads J.
Two rounds remove the stop with no new code. They cost a quiet machine its median of 5 ms, and cost nothing at a load that spreads the leaders anyway.

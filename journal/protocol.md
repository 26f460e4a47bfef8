# The commit protocol

## The problem

A booking writes to 2 to 6 collections, each its own Raft group, and someone waits for it. Any leader may change
between storing an entry and answering, so a refusal or a timeout can hide a success. The caller must still learn
exactly what landed, and nothing may land twice.

## The options

These were compared by argument, not by measurement.

| Option | What goes wrong |
| --- | --- |
| Write each collection if it is still at the revision read, and retry | One winner a round trip: a few hundred a second, where a hot collection needs 4,000 to 15,000. Contention alone half-lands a booking. |
| Two-phase commit | A staged part blocks its keys until a fault heals. Logging the decision adds a third round. |
| **Stage everywhere while the ledger logs BEGIN, then commit** | Two rounds. A hold bounds the blocking, so a long fault and a real rival can make a partial, which must be reported. |

We chose the third. No decision is logged: a successor asks the parts, and its question shuts out a late PEND.
[The design](../docs/design.md) has the nine rules.

## How far it is checked

At first only one ticket was modelled. The other rules were argued by hand, and their first draft had five holes, so
we modelled them too. [The models' README](../testing/models/README.md) lists the properties. Every search below is exhaustive,
and none found a violation.

| Model | Default bounds | States | Larger bounds (`DEEP=1`) | States | Planted mistakes caught |
| --- | --- | --- | --- | --- | --- |
| commit | 2 coordinators | 137,438 | 3 coordinators | 39,084,696 | 7 of 7 |
| ledger | 2 terms, 2 attempts, 2 tickets | 571,189 | 3 terms | 9,134,983 | 7 of 7 |
| | | | 3 attempts | 8,568,332 | |
| | | | 3 tickets | 14,052,093 | |
| watermarks | 3 tickets, 2 terms | 1,493,087 | | | 5 of 5 |
| rivals | 3 parts | 18,689 | 5 parts | 11,153,767 | 6 of 6 |
| holds | 2 transactions, 2 collections | 752,980 | | | 4 of 4 |

The ledger with 3 attempts and 3 tickets together did not finish: it filled 12 GB after 66 million states, with no
violation so far. The sixth model is in [Old disks](old-disks.md). All 65 default searches took 37 s on six cores.

## What was guessed wrong

The models found no hole in the nine rules. Reading the first code against them found five mistakes in what the rules
leave open, which are in [the list of bugs](bugs/README.md). Two were about holds. "Renew a hold that is running out" sounds
harmless, but a question that is merely repeated must not renew it, and an old answer must not pass for a renewal.
`holds.pml` was written after that, and plants both. It also shows why the younger of two revoked transactions must
wait out a hold twice: with equal patience they can revoke each other for ever.

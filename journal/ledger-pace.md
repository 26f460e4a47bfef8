# Pacing the ledger

## The problem

Each of 20 shards logged an entry in nearly every beat. That is about a fifth of all entries, and an entry costs five members as much as several transactions do.
Yet nobody waits for most of them. BEGIN must be durable only when the last part is staged, which takes a round too, and two trips besides: 12 ms against a round of 6. A commit's row is logged after its answer.

## The rule

A shard keeps its rounds apart by half the difference between its usual staging and its usual round, and 10 ms at most (`LedgerPace`). The first round after a pause starts at once, and so does any that an answer waits for.
Half, because staging includes the wait for BEGIN: a pace of the whole difference would feed on itself.

## Results

[The method](api-cost.md#method) is that of the calls' cost. One run switched the pace on and off every 1.5 s, and the API's beat every 3. Each figure is the median of eight such spells, without the API's beat and with it.

| | Rounds for a booking | Loops, µs | Staging, ms | A read, ms |
| --- | --- | --- | --- | --- |
| Without | 3.97, 3.94 | 167.9, 173.4 | 11.3, 11.3 | 3.0, 3.1 |
| With | 3.75, 3.69 | 167.2, 167.7 | 11.1, 11.3 | 3.0, 3.0 |

So it saves 6% of all rounds and **between 1 and 6 µs,** with no more waiting. It has not been measured by itself at 40,000 a second.

## A wrong conclusion

Separate runs said the opposite, and the pace was nearly taken out:

| | Rounds for a booking | Loops, µs | Staging, ms | A read, ms | p50, ms |
| --- | --- | --- | --- | --- | --- |
| Without | 3.88, 3.97, 3.85, 3.97 | 188, 177, 182, 174 | 12.0, 11.5, 12.1, 11.7 | 3.2, 3.0, 3.2, 3.1 | 33, 30, 34, 31 |
| With | 3.20, 3.11, 3.33 | 185, 179, 183 | 16.5, 16.8, 14.8 | 4.8, 4.7, 4.4 | 37, 42, 37 |

All three runs with it met a busier host, and reads, which never touch the ledger, slowed as much as staging. A first switching run, with the default beat, was overloaded and shed 29% of its bookings. It too was worse with the pace: 240 and 232 µs against 219 and 228, and slower staging.
**That the pace does harm when cores are short has therefore not been ruled out.**

## What it costs

A BEGIN is unlogged for up to the pace longer. If the leader dies then, its transaction is lost as `INTERRUPTED`, where a successor might have finished it, and its parts hold their keys until they are overdue.
A transaction that is staged much sooner than is usual for its shard may wait for the pace.

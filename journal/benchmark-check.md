# Checking every answer of a benchmark

**Problem.** Five minutes at 75,000 a second is 22 million bookings and 90 million parts. Every answer must be checked,
and whatever the benchmark keeps must not cause pauses, since its own lateness counts in the waits.

**Options**, compared by reasoning; only the last was built.

- Keep each booking, and read its keys back. Hundreds of bytes of live objects for each, all traced by the collector.
- Keep each outcome in arrays, and make the traffic again afterwards. Compact, but a key that is put or deleted twice
  needs the commit order anyway, and a lost booking must be looked for key by key.
- Use the commit order. Revisions have no gaps, so a landed part is one 8-byte fingerprint in an array indexed by its
  revision. Afterwards each collection's changes must match that array exactly, and a scan must match the changes.

**Chosen:** the last. A loss needs no memory, because if it landed there is a change that nobody claimed. A counter's
fingerprint holds its delta, so a lost update shows at the revision where it happened and not only in a total.

**Cost.** The check reads the run's data twice, as changes and as keys. Nothing else may write to its collections.

**Guessed wrong:** that primitive arrays would be enough to keep the default collector's pauses short. Replaying one
trace at 2,000 a second on a machine with a load average of about 50, G1's pauses had a median of 33 ms and a maximum of
64 ms. In a second replay of it ZGC's longest was 0.04 ms, so `./landfall bench` uses ZGC.

## Faster, stricter, and honest about what it could not read

**Problem.** A run whose bookings read stored records could not be scanned afterwards, and the benchmark called that a wrong answer.
A read of a value from before the run was compared only by its revision, so a record with the wrong content would have passed.
And a part with checks alone was not checked at all.

- **Unchecked is counted apart from wrong,** and fails the run too. A booking that stays pending no longer makes its change "unclaimed".
- **Loaded keys go straight from the loader into the check's table,** with their revision, transaction and a hash of their value. That
  removed the scan between loading and the run, and now the loaded data itself is checked.
- **A check alone must have held at some revision after its booking was submitted.** That is all that its outcome tells, since it lands at no revision.
- **One flat table of longs for a collection's keys** replaced two maps, one of them of boxed objects, and conditions are sorted as longs.
  The next page is fetched while one is checked, and the largest collections go first.

The time was mostly the nodes'. With values in the history, checking the 2 million shippers took 28 s on a busy machine. With values in
their rows it took 9 s on a far busier one.

## Tracing hops

**Problem.** The first account of [where a booking's time goes](../docs/reference/benchmark.md#where-the-time-goes) came from a throwaway
with 25 probes, files on each node's disk, and one machine's clock.

**Options**, compared by reasoning; only the last was built.

- Flight Recorder events. They cost nothing when off, but a recording must be started on every node, which recompiles the classes
  that are about to be measured, and its file must be fetched and parsed.
- Timestamps that travel with the messages. No clocks to compare, but every message's format changes.
- Trace by name. A node notes the hops of any transaction whose name begins with `traced-`, at the five places that all calls and
  messages already pass. There is nothing to turn on, and the protocol's core has no probe.

**Cost.** The others pay for a comparison of their first bytes. A round is one leg: splitting it would need probes in replication, where a
batch belongs to no one booking. The clocks' alignment was tried with the benchmark's clock set 5,000 s apart (`unshare --time`).

**A run on separate machines traced no booking.** A node gave all its hops in one answer of 3 MB or more, which is charged to the budget at ten times its
length. Three generators are three tenants, each may then hold 32 MiB, and the benchmark took the refusal for a node that was down. One machine
never showed it, until a second source address called the nodes meanwhile. Hops now come in pages, and the benchmark names a node that does not give them.

## Comparing the replicas

The check read only what leaders answer. A follower that stored something else went unseen until it led, and followers and leaders share less and less code.

| Option | Verdict |
| --- | --- |
| Each node's changes alone, which could already be read locally | Not enough. A counter's row is in no change |
| A digest that each node computes of its own rows | Not built. It would save the transfer, but is one more call whose answer must be trusted, and replicas may lay equal rows out differently |
| **Each voter's own changes and keys, through the public API** | Chosen. A scan gained `local`. The leader's digest is taken while it is checked against the answers |

A node that is down or behind is left out and fails nothing, since the benchmark also runs beside faults. `replicas_compared` shows that.

**Cost.** The check reads six times as much. It took 12 s for 390,000 bookings in 90 collections, on eleven cores. The ledger's replicas cannot be read locally, and are not compared.
`ReplicasTest` holds the comparison to eleven kinds of difference. No wrong replica has been planted in a real node.

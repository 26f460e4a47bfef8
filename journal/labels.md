# A transaction says what it was

## The problem, and how we knew

A tester built a booking service as a new user would, and made partials of its hold, its confirmation and its cancellation. None said which step of which order it was. A name that is to expire must be a UUIDv7,
so the name could not say either, and the tester hashed guesses to find out. A replay could not give back an invoice's number, since `transact` returned no value. And when a batch job had to be undone, nothing marked
its 29 transactions among 8,883, nor said which token had sent them.

## Where the texts live

| Option | Verdict |
| --- | --- |
| In the `TransactionHeader` | It goes to every collection and into each staged part's log entry, so a booking of three parts would log the texts four times on each replica. Not built |
| As a key that the transaction writes | An application can do that today. It lands in one part, so the partial that needs it may lack it, and it never expires with the outcome. Not built |
| In a ledger row of its own | Each of restore, import, expiry, the feed and the lasting copy of a partial would need to keep two rows in step. Not built |
| **In the `AttemptStamp`** | The stamp has the attempt's time, and BEGIN logs it so that a successor gives the same. Every path already carries it over: two rounds, a convoy, a takeover, a restore's undoing, an import's corrections |

Neither `FusedTransaction` nor any code of backup, restore, export or import had to change to carry them.

## What they cost

An outcome's first number was its kind, from 0 to 3. Adding 4 says that metadata follow. A submit and a BEGIN list at least one collection, so a count of 0 says that they come first. An earlier build fails on either, and does not misread it.

| | In the outcome's row | In BEGIN and in the submit |
| --- | --- | --- |
| Nothing given, no security | 0 bytes | 0 |
| `by` alone | 9 | 10 |
| Each text | its length, and 1 or 2 | the same |

`MetadataBytesTest` holds those. A token's ID is 8 random bytes. Numbering the tokens in the directory would make it one or two, but tokens are made offline, so each one's first call would have to wait for the directory, and a restore
would have to keep the numbers. Nine bytes are about 1% of what a Tidewell booking stores. The cost in time was not measured.

## Only a partial keeps its context

The first plan kept all four texts with every outcome. But an erasure cannot find the commits that wrote some keys: the ledger has only their revisions, and the changes may be pruned. A context is just where an application puts
the order's details, so each commit would have kept what `erase` promises to remove. A context is for a repair, and a commit needs none. So a commit drops it, a fused one never logs it, and a partial keeps it beside its missing actions, under
the sweeps that already remove those. Nothing says which keys a partial's landed part wrote, so an erasure takes the context of every closed partial with a part in its collection.

A loss drops its result too, or a caller could show the number of an invoice that never was. A landing that a restore has undone keeps it, since somebody was told.

## Content, or not

The four texts are in the submit's fingerprint, and `by` is not. Otherwise a resend with another result would be told "committed" and might believe its own. A resend with a renewed token must stay a resend.
A transaction without the texts has the fingerprint that it had, so resends work across the upgrade.

## A tenant's share of the stream

The cluster's stream needed a token that reads everything, and had no filter and no start time.

- **The filter is applied after the feeds are read, and before the changes are fetched.** So a filtered reader costs the ledger what any reader does, and costs other tenants' collections nothing. A feed for each tenant would be cheaper to read, and would cost every transaction a second copy.
- **A transaction that spans tenants is cut down, and not left out.** Leaving it out, as lists of partials do, would put a gap in the tenant's copy of its own collection. Its ID and revision are in that collection's changes anyway.
- **A tenant cannot turn the feed on,** since that costs every transaction.
- **A time is found by halving the first shard's feed,** with the question that readers already ask for the next cut. That is about 30 rounds for a day at peak, once for each reader, and needs no index and no new message.

## How it is checked

In four of seven simulated seeds, in upgrade seeds once they are finalized, and in the torture, each of the texts is given to half of the calls, and two deliveries of one request disagree. The promise `metadata` compares every final answer with the submits.

**A wrong guess.** The version was first checked against the gateway's own catalog, as that of ranges is. Two of ten upgrade seeds then told a caller that the cluster was at version 15, after the upgrade had been finalized: that node had yet to hear.
A node now asks the directory before it refuses a label.

# One commit made a log entry that could not be replicated

**How it showed.** A commit overtook about 16,300 revoked parts on a key of 1 KiB. Its collection then elected one leader after another, and committed nothing.

**Cause.** All of a commit's overtakings went into its own entry, which passed the 16 MiB of a message. Each new leader got the same COMMIT, and made the same entry.

**Fix.** Over a megabyte of overtakings are spread over several entries. The first logs that the COMMIT has arrived, so a leader that has only some of them finishes the commit, and no part is overtaken for nothing.
A watermark, the only other decision without a bound, now lists at most 250,000 tickets. The largest of the rest, by reading, are the partial of a repair and the replacement of a node with 20,000 collections, at about 5 MiB each.
`Rounds` throws rather than seal an entry of over 12 MiB. That stops the node, as any broken invariant does, and no request is known to reach it.

**Test.** `EntrySizeTest`.

**Cost.** Such a commit takes a round for each megabyte.

**A second reading.** By reading, no transaction within the limits reaches 12 MiB. Before a decision an entry holds under 1 MiB. The largest decisions are a commit with 1 MiB of overtakings, an outcome with the actions and keys of one transaction, and a watermark of 250,000 tickets.

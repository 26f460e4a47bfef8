# The shared log, the loops and the peer network

## Cheap syncs

Every consensus round waits for one `fdatasync`, and five nodes on one machine share about 300 MB/s.
Measured on ext4: 500 writes of 30 KB, each synced, three times over, on a machine busy with builds.

| File | p50 | p99 |
| --- | --- | --- |
| growing | 499-550 µs | 695-1,019 µs |
| written over | 157-174 µs | 265-408 µs |

So trimmed segments are renamed and written over. Filling new segments with zeros first was not tried: it writes every
byte twice, and delays a new node's start. A young log therefore pays the higher price until its first trim.
(Later, busy logs did get zeros, and syncs a pace: see [speed.md](speed.md).)

Writing over old bytes means that the end of the log is not the end of the file. Each block's checksum covers its
position and a random salt of its segment, so neither an old block nor a client's value can pass for a new block.

## Torn tail, or damage

A bad last block looks the same whether power failed during its write or a bit flipped after its sync. Only the second
loses something that was promised. The log alone cannot tell, so the decision rests on the note in `/dev/shm`: the
log is *current* only if replay passes the noted position with the noted digest of all checksums and salts, and still
holds the noted start. Anything else is unconfirmed or damaged, and peers must confirm it.

- A position alone is not enough: a copy from another history can be longer. Nor are checksums: two runs from one
  copy may write the same bytes. Every run starts a segment with a new salt, which also cuts off a torn tail without
  truncating anything.
- A run that starts unconfirmed erases the note first. Otherwise the disk that it replaced would still pass later.
- The note has two slots and a selector, since `kill -9` can land between two stores.

## Turns

A loop with work left yields through a timer of zero, because Netty reads its sockets before it runs timers, but not
between plain tasks. A turn ends after 2 ms; that figure is a guess, and was not tuned.

## Connections

Each loop has its own connection to each peer, so sending takes no lock, and the receiver moves the connection to its
loop of the same number. Only outgoing connections raise the "disconnected" hint, and only when closed or refused by
the peer: silence may be this side's fault, and an idle connection is closed on purpose.

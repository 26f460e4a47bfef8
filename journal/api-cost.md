# What a call costs outside its groups

## The problem

A booking makes two reads and a submit. In a profile of five nodes, their way from the socket to a leader and back took about 115 of 430 µs: 33 in protobuf and the checks, 34 in HTTP/2 and sockets,
24 in the gateway and its messages, and 25 in the coordinator. A session decoded each call into protobuf objects, walked them for unknown fields, measured them twice, and built the protocol's objects from them, only to encode those.

**The floor,** estimated. A booking's calls are about 900 bytes and its answers 450. Read once, hashed and copied twice, that is 2 to 3 µs. Its twelve messages between groups and its ticket need about 30 cold cache lines, or 4 µs.
A session's thread must wake, read and write once in a beat. On this virtual machine each of those system calls takes about 15 µs, which is 10 µs for a booking at the rate below, and less at any higher one. So the floor is near 17.

## Method

Five nodes and the benchmark shared eleven cores, with other work on the host: 9,000 bookings a second over 90 collections, `--beat 3`, fsync on, every answer checked. That gives each group the load of 30,000 over 300.
Figures are µs for a booking over all nodes, from 12 s of a CPU profile. **Totals of two runs of one build differ by up to a tenth,** so each change is judged by its own frames, or was switched on and off within one run.

## What each change gained

| Change | Frames | Before | After |
| --- | --- | --- | --- |
| Submits and reads are checked from their encoding | a session's decoding and checks | 30.2 | 15.4, 14.1 |
| Their answers are written without objects | the gateway's answering | 7.3 | 3.3, and 5.2 on a busier host |
| | a session's serializing | 4.6 | 2.5 |
| Small answers leave a loop together, at the end of its turn | a session's sending, with the line above | 21.6 | 11.7, 12.9 |
| The API's threads take the loops' beat | all of the API's threads | 70 | 59, 60, 61, 61 |
| | the same with the default beat of 1 ms | 92 | 79 |
| Tickets and calls in rings (`SequenceMap`) | finding a ticket | 1.3 | 0.5 |
| | **all of the coordinator** | 16.5 | **17.1: no gain shown** |
| One-byte numbers on a path short enough to inline | encoding and decoding messages | 5.1 | 4.7, within the noise |
| [The ledger's pace](ledger-pace.md) | the loops | 168, 173 | 167, 168 |
| An outcome is logged without its key | bytes in the ledger's log, reckoned from the encoding | 150 | 116 |

The first column's run was overloaded, so its batches were larger, and it understates the old cost. The nodes allocated 65 KB for a booking, and then 60.

Switched on and off every 3 s within one run, the API's beat took its threads from 90 and 87 µs to 62, and the client from 103 and 96 to 92. Staging took as long as before.
A run like that with the default beat was overloaded, and showed no gain: 75 and 81 µs with the beat, and 65 and 83 without.

**At 40,000 a second on 32 cores,** with default settings, one profile before all of this and one after:

| | Before | After |
| --- | --- | --- |
| The API's threads | 48.2 | 27.5 |
| The gateway, starting calls and answering them | 10.9 | 8.1 |
| The coordinator, with what it sends | 21.2 | 20.2 |
| Decoding messages | 5.8 | 5.9 |
| **Together** | **86** | **62** |

## One path for three interfaces

`GivenTransaction` and `GivenRead` read the encoding with protobuf's own `CodedInputStream`, and `RequestMapper` makes each check once. HTTP encodes its parsed JSON and goes the same way.
A body must stay byte for byte what it was, because stored fingerprints are of it. `EncodedCallsTest` holds it to that, and holds 40,000 damaged encodings to what protobuf makes of them: repeats merge, a wrong wire type is an unknown field, and text must be UTF-8.

In one thread, the best of five runs on a busy host, in µs:

| Checking or answering | Before | Session | Unary gRPC, first version | Unary gRPC |
| --- | --- | --- | --- | --- |
| A submit of three small parts | 5.7 to 6.8 | 4.7 | 7.2 | 2.8 |
| Of 10,000 keys | 7,500 | 5,600 | 9,900 | 5,100 |
| Of one megabyte | 3,500 | 1,700 | 6,500 | 1,700 |
| A page of 10,000 entries | 2,100 to 2,500 | 1,000 | **10,300** | 1,700 |
| A page of one megabyte | 370 | 280 | **7,300** | 460 |

**The first version made unary calls slower.** It decoded the encoded answer, on the loop, for gRPC to encode again. They now stay encoded (`EncodedBodies`). HTTP still pays the first version's price, on its own thread.

## What failed, and wrong guesses

- **The coordinator's cost is not its lookup.** The ring took 0.8 µs from finding a ticket, and the same misses reappeared at the transaction's first field. Of its 17 µs, 3.6 send messages and about 2.2 are first touches of the transaction and its participants.
  No other frame has more than 0.7. Participants as rows of one array could save only part of those 2.2, and would put every rule of the commit behind an index. That was not built.
- **Reading a `PartReply` in place** could save at most its 0.5 µs of decoding. Not built.
- **Handing Armeria plain bytes** was slower than handing it a message: it copies any other type through a new block of 8 KiB. Encoded answers therefore travel as unknown fields of an `Answers`.
- **The compilers were suspected,** since they were still busy. Only 7% of the API's samples were in code that C2 had not compiled.
- [From the client to a leader](client-path.md) rejected handing answers over at the end of a turn, because of the packets that would remain. With the encoded answers, it halves the cost of sending all the same.

## What it costs

An answer waits for the end of its loop's turn. A call on a busy node waits up to a beat, and 2 ms at most, to be read, and so may its answer. A node with time to spare has no beat. A socket whose read filled its buffer is read again at once, so uploads keep their rate.
A short submit or read is charged by its length alone.

## What is left

**The aim of 45 µs was missed:** this path has 62 at 40,000 a second, and about 90 at 9,000. At the lower rate, checking takes 14, where a warm thread needs 4. Armeria and Netty take about 20 and the kernel 15, nearly all for each message and not for each call,
so they shrink as the rate rises. Two things were not tried: a client that lingers for the node's whole beat, and framing the session ourselves below Armeria's gRPC layer, which has about 5.

# A porter that could not send was never passed over

**How it showed.** Ten nodes relayed, and one could be called but could send nothing. Four sound nodes could not use some collections for as long as that lasted.

**Cause.** `Relay` tested only the link *to* the next stop, which answers pings on the caller's own connection.

**Fix.** `Neighbours` pings each stop that is in use, once a second. The stop answers over a connection of its own, as it would pass a message on, and is passed over if nothing has come from it a second later.
Sending only a gateway's resends directly would have left every call slow, and the nodes' reports lost.

**Test.** `aPorterThatCanBeCalledButCannotSendIsPassedOverWithinTwoSeconds` fails without it.

**Cost.** Only above `--relay-above`: two frames of one byte a second on each link in use, and a lookup for each hop. Neither was measured. The ping is new in version 5 of the wire.

**A second reading.** By reading, a lost ping or answer passes a sound porter over only until the next.

## A porter that reached the node before it, and none after it

It answered every ping, and lost every message. It cannot tell its own fault from a dead destination, and need not: a stop that reaches no later one now also returns the message to the node before it,
which sends it straight to the destination. A returned message is never returned again. That mends the sibling too, a porter that reaches every machine but its own.

**Tests.** `aPorterThatReachesNoOtherMachineIsPassedOverByItsOwn` and `soIsOneThatReachesEveryMachineButItsOwn` fail without it.

**Cost.** While the fault lasts, the other nodes of that machine each connect to every node that they call. A message for a dead node makes one more hop, and that node is dialled by a column of porters and not by one.
A message may arrive twice, which the network has always allowed. The mark of a returned message is new in version 6 of the wire.

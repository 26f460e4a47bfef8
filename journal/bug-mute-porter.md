# A porter that could not send was never passed over

**How it showed.** Ten nodes relayed, and one could be called but could send nothing. Four sound nodes could not use some collections for as long as that lasted.

**Cause.** `Relay` tested only the link *to* the next stop, which answers pings on the caller's own connection.

**Fix.** `Neighbours` pings each stop that is in use, once a second. The stop answers over a connection of its own, as it would pass a message on, and is passed over if nothing has come from it a second later.
Sending only a gateway's resends directly would have left every call slow, and the nodes' reports lost.

**Test.** `aPorterThatCanBeCalledButCannotSendIsPassedOverWithinTwoSeconds` fails without it.

**Cost.** Only above `--relay-above`: two frames of one byte a second on each link in use, and a lookup for each hop. Neither was measured. The ping is new in version 5 of the wire.

**Left.** A porter that reaches the node before it and none after it is not noticed. The README lists that, and `RelayTest` has a test of it that is expected to fail.

**A second reading.** By reading, a lost ping or answer passes a sound porter over only until the next. What was left is now shown by a test, and is not fixed: a porter cannot tell its own fault from a dead destination.

# Forged tokens and handshakes took the API's threads

A review of the memory budget found it. One turn of a connection's input could hold hundreds of requests, each with a signature to check, and handshakes took the same turns as honest callers at their address.

Now a connection takes the strangers' turns until it has shown a good token. Those get half of a thread, shared by address and then by connection.
After one forged token, each token on that connection that the node does not remember waits for such a turn, and the connection's next input waits behind them.

A first version let eight wait and gave the rest 429, which broke the promise that a forged token gets 401. A limit for each address would have locked out honest callers who share it.

The cost: a crowd of new connections gets only half of each thread. Behind a proxy that shares a connection with a forger, calls wait for its checks.
A request that waits is charged to its address, so a flood can fill that address's share with fewer connections, and its connections are then closed.

`TokenChecksTest.afterAForgedTokenNoSignatureIsCheckedAheadOfAKnownCaller` failed before. `StandingTest` has the shares, on a clock of its own. No flood of a real node has been measured.

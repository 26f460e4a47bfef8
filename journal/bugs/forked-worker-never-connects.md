# A Python worker that was forked after a refused connection never connected

**Found by** a tester of the clients, on grpcio 1.71.

**How it showed.** A client was given `localhost`, whose IPv6 address refuses, made one call, and forked. About one worker in four got only pending outcomes.

**The cause.** gRPC's reconnect timer of 0.8 to 1.2 s kept its threads alive, and a fork waits only a second for them to end.

**The fix.** That timer is 100 ms. The client makes a new channel for each session, so it never relied on it.

**Test.** `test_grpc_has_stopped_by_the_time_of_a_fork_that_follows_a_refused_connection`.

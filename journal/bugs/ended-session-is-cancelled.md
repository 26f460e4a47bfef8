# A session with an expired token ended as `CANCELLED`

**Found by** a tester of the clients.

**How it showed.** A stock grpcio caller often saw only "Received RST_STREAM with error code 8", and was not told to renew its token.

**The cause.** After the status, Armeria resets a stream whose caller is still sending, with `CANCEL`. RFC 9113 gives `NO_ERROR` for that, and grpcio can report any other code in place of the status.

**The fix.** On a connection that has opened a session, the node resets such a stream first, with `NO_ERROR`.

**What failed.** Resetting when Armeria logs the response's end came after its own reset.

**Cost.** One comparison of a path for each request.

**Test.** `SessionResetTest`. Both cases failed before.

# A Node.js call failed while its token file was missing

**Found by** a tester of the clients, as a lead.

**How it showed.** A call ended in a bare `ENOENT`, where Java and Python went on.

**The cause.** It reads the file for each call, and they for each connection.

**The fix.** It uses the last token that it could read. With none, the error is `UNAUTHENTICATED`.

**Cost.** One `stat` for each call.

**Test.** A case of `security.test.ts`.

# A CA file that was a named pipe blocked the clients

**Found by** a tester, as a lead about the Node.js client. Java and Python had the same mistake.

**How it showed.** The first connection never opened.

**The cause.** The clients [read the file again for each connection](node-reads-its-ca-once.md). A pipe gives its content once, and opening it again waits for a writer.

**The fix.** Only a regular file is read again.

**Cost.** One `stat` for each connection.

**Test.** `security.test.ts` and `test_new_authority.py`.

**A token file** had the same mistake in Java and Python, and is now also read once if it is a pipe. The known issue named Node.js too, which was already right, and only lacked a test. Java's is in `CredentialsTest`.

# `set-aside` denied that a file of log entries was a collection's

**How it showed.** A tester damaged a node's state. The node set aside a file with no rows and a collection's log entries, a confirmed write among them.
`set-aside` called it "not a copy of a collection", and did not mention the entries.

**The cause.** A collection is known by its revision row, and the command returned before it looked at the entries.

**The fix.** It says that such a file has no rows and may be any group's, and it mentions log entries in every kind of file. It still cannot list them.

**Test.** `SetAsideWithoutRowsTest`, which fails without the fix.

**Cost.** None.

# Nothing could read the log entries in a set-aside file

**How it showed.** A review of the manual listed it. After more than two bad disks, a confirmed write could be only in the entries of a `.rows` file, and an outcome only in a ledger shard's. `set-aside` showed neither.

**Cause.** It read only a collection's saved changes.

**Fix.** `set-aside --transactions` lists each part in a collection's entries with its actions and its end, and each outcome in a shard's rows and entries. Nodes pay nothing for it.
It is an option because programs that read the changes expect every line to be one.

**What would not do.** Applying the entries, as `export` does. A file from a damaged state has no rows to apply them to, so the entries are decoded by themselves.
Such a file does not say which kind of group it is of, so the operator does.

**Test.** `SetAsideEntriesTest`.

# Journal

One entry for each key decision: the problem and how we knew, the options with their numbers, why we chose, and what
failed or was guessed wrong. Entries are history; [the design](../docs/design.md) says how things stand.

| Entry | Subject |
| --- | --- |
| [The job and the target](job-and-target.md) | Whose traffic, which number, and what etcd and Ignite reach on it |
| [The Raft library](raft-library.md) | Three libraries measured; MicroRaft's 14 defects and their guards |

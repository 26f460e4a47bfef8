# `resume` said that a half-dead cluster served

**Who found it.** A tester of `resume`.

**How it showed.** With the directory's whole cell off, it printed "The cluster serves" and exited with 0.

**Cause.** A short cut for the timer looked only at the states of the nodes that answered.

**Fix.** It judges as `status` does. **Cost.** Each run lists every node's groups. **Test.** None in the suite.

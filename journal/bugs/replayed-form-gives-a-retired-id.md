# A copy of the first `Form` gave out a retired ID

**Who found it.** A reader of the code that forms a cluster. `FormingTest` then showed it.

**How it showed.** Node 6 had taken a retired founder's address, and lost its disk. An exact copy of the first `Form` made it node 5, so it had to be emptied again.

**Cause.** A node found itself in the request by its address alone.

| Rule | Verdict |
| --- | --- |
| Members refuse to found with a retired founder | The empty node would have to ask them, and one with an old catalog would agree |
| The node refuses an ID other than the one that its cluster calls it by | Does nothing before the first call |
| **The request must name this process's run** | Chosen. One comparison, with no peer, clock or catalog. The request already carries each run, for the first groups' birth |

**Cost.** A founder that restarts between `init`'s two steps makes that `init` fail, with advice to repeat it. It loses nothing: the birth never confirmed such a process, and its peers tell it who it is.

**Test.** `FormingTest`.

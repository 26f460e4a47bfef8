# Leases let a former cluster start beside empty disks

**Who found it.** Five slow clocks were a known issue. A reviewer noted that two lagging followers had never been examined, and a tester of former clusters made them fork in the simulator, 6 of 6.

**How it showed.** One restored disk, two empty ones and five clocks that hid the outage started the founders' cluster again.
So did two restored and three empty disks with right clocks, after two followers had left a group while their logs showed the newcomers only as learners.

**Cause.** A cold start with a lost disk went on if enough members' leases lasted. That rested on clocks, and on rules for witnesses that nobody could show to be whole.

**Fix.** It no longer looks at leases. It goes on only if a majority has forgotten nothing, the directory answers, or the operator gives an order.
A member that is confirmed but below its floor does not count as one of that majority: a restored disk that the present leader has just confirmed could otherwise join two former members that were only killed.
`cluster up` gives the order itself, if the cluster lists every node of `cluster.json`.

**Cost.** A short power cut that costs the directory a disk now needs a command. [The design](../cold-start-orders.md) lists those starts, and a cheaper rule that failed.

**Tests.** In `FormerClusterTest`: `fiveClocksThatAreBehind…`, `twoLaggingFollowersThatLeft…` and `aConfirmedDiskThatHasYetToCatchUp…`. The last also passes without the floor, so `OldDiskRuleTest` checks that by itself.

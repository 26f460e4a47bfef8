# Three slow clocks let one restored disk start a former cluster

**How it showed.** It was a known issue, thought to have [no fix](../former-cluster-limits.md#why-no-fix-exists). Machines that were down for an hour may all have lost their time, and a cold start judged leases by the median of five clocks.
With three behind, two founders that had long been replaced seemed to have leases. Beside two empty disks and one restored, they denied every later write.

**The wrong guess.** The proof assumed that two wrong clocks must not cost a start with no command. P50 promises only that they make no answer wrong.

**Fix.** The start asks if the leases have ended by the median *or* by the latest clock. So one right clock is enough. The median stays, since a date far ahead of it shows that most clocks were set back.

**Cost.** One clock that is ahead makes a cold start with a lost disk need `proceed-without --unlisted`: by ten minutes with one lost disk, and by 30 s with two. A start with no lost disk never looks at a clock.

**Tests.** `FormerClusterTest` has three and four slow clocks, and an expected failure for five. `LeaseTest` has the cost.

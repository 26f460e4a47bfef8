# A group without a majority waited for the rate for copies

**How it showed.** A new side load made one simulated seed fail. After a power cut two voters were empty and a third was far behind, so two groups could commit nothing until a copy had arrived.
That seed allows copies 32 KiB a second, eight copies shared it, and after two minutes each had a dozen pages. At the default rate, a node that must send 100 GB in this way keeps such groups down for 25 minutes.

**Wrong guesses.** Both groups were the new load's, so its lapses were suspected first, and then a leader that could not open a copy before its first commit. The groups were only the largest.

**Fix.** A leader ignores the rate for a voter's copy while too few voters that answer hold the copy's last entry. Catching up from the log already did that. The test there, that nothing has committed lately, would also have freed every idle group's copy, and so every move of a quiet collection.

With that the groups served, but their other members were still being copied when the run's minute was up. The load had padded its keys to make long timers. It now uses more adds for that, sets half as many rings, and cancels at most half as often.

**Was a fault left?** No. A tester ran the padded load again, logged every page, and let the wait run on. The only intact node sent 3.6 MB at the seed's 32 KiB a second, which is 111 s,
and later moves took 1.2 MB more from another, which is 38 s. The cluster was whole 150 s after the first copy began, so the rate accounts for all of it. Every group served meanwhile, and every promise was kept.
The test was wrong: its minute allows one node 1.9 MB of copies, and the padding alone made two collections of over 500 KB, each copied five times. **Any side load that grows that large can fail such a seed.**

With the first rates of rings and cancellations, and no padding, 41 of the 42 seeds that CI runs with side loads passed. In the other an erasure waited for a node that was sending 1.9 MB, which is 58 s,
and then for logs to be trimmed. With a longer wait it too kept every promise.

**The first weight, tried again.** With the padding and the first rates, one of the 42 seeds failed on an erasure. It passed once [an erasure ended soon after its copies](../convoys-by-default.md#the-late-erasure) and convoys were the default, but then another ran out of its minute.
Both of the load's collections were still being copied there. So that weight still does not fit.

**Open.** So the load is still lighter than it was written, and the margin of the seeds with the low rate is thin. A sound test would add to its minute the time that the rate needs for the copies that were made.
That was not done, since it would lengthen the limit of every such seed, and would have hidden the fault above.

**Test.** `CopyRateTest`.

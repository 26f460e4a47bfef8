# A group without a majority waited for the rate for copies

**How it showed.** A new side load made one simulated seed fail. After a power cut two voters were empty and a third was far behind, so two groups could commit nothing until a copy had arrived.
That seed allows copies 32 KiB a second, eight copies shared it, and after two minutes each had a dozen pages. At the default rate, a node that must send 100 GB in this way keeps such groups down for 25 minutes.

**Wrong guesses.** Both groups were the new load's, so its lapses were suspected first, and then a leader that could not open a copy before its first commit. The groups were only the largest.

**Fix.** A leader ignores the rate for a voter's copy while too few voters that answer hold the copy's last entry. Catching up from the log already did that. The test there, that nothing has committed lately, would also have freed every idle group's copy, and so every move of a quiet collection.

With that the groups served, but their other members were still being copied when the run's minute was up. The load had padded its keys to make long timers. It now uses more adds for that, and sets half as many rings.

**Test.** `CopyRateTest`.

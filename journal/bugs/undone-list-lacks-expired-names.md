# A restore undid commits without listing them

**Found by** a tester of backups, by reading.

**How it showed.** A commit landed after one full backup, and its outcome expired before the next. A restore of the older backup undid it, and `undone.jsonl` had only the commits around it.

**Cause.** The list came from the older chain's feed, which ended before the commit, and the later one's rows, which had dropped it.

**Fix.** Under a retention of outcomes, a new full backup first copies the feeds into the chain before it. If those have been pruned too, no outcome of it is left to copy.
A restore then counts it: each revision between the cut and the later backup belongs to a commit, so `UnnamedCommits` takes away those that are listed. The count goes into the file and the result.

| Not chosen | Why |
| --- | --- |
| Bring the older chain up to date | Its latest cut would move, and an operator who restores yesterday's folder would get today's data |
| Name them by the later backup's keys | Those have only each key's last writer, so the count is needed anyway |
| Keep the feed until a backup has copied it | A backup that was stopped for good would then fill the disks, and keep names for longer than the operator's retention allows. A longer `--feed` does the same within a bound |

**Cost.** The older folder grows by the outcomes since its end. `undone.jsonl` can have lines with no `id`.

**Tests.** `ExpiredBetweenBackupsTest`. `RestoreModel` excused expired names, and now requires each undone commit to be listed or counted.

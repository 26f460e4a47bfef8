# Machines that are unequal

**Replaced** by [one planner](leader-plan.md).

**The problem.** A booking needs five of thirty leaders, so each machine is in a sixth of all bookings, and the worst one sets p99. On virtual machines two to five of thirty lose two cores or more at any time, and which ones changes within half a minute.
[The sittings](thirty-machines.md) have the runs. Each option had one, on other hosts, so only the figures by node can be trusted, and not a comparison of the waits.

| Option | At 200,000 bookings a second | Kept |
| --- | --- | --- |
| Shun a node whose mean round trip is 10 ms late, and four times the others' | It took 5 to 15 s to find a node with a steal of 2.5 to 4 cores, and never found some | Yes. A node that is 45% busy bears 40 ms |
| Give a late node a smaller share, step by step | **Worse.** The good nodes went from 40% busy to between 60 and 75, and were then as late as the bad ones. Those still led 30 groups each, and so were in one booking of twenty | Only while no node of the cell is 30% busy |
| Shun by steal, while the rest would stay under 60% busy | Most cells lost two leaders. When a third host grew busy there was no room left, and 3.5% of bookings were not served | With 43% after taking out the steal, and for a steal of 35% in place of 30 |

## What we had guessed wrong

- **That lateness shows steal.** A node that lost 2.4 cores had round trips 6.1 ms late, and its peers 4.5 to 5.4. The harm is in rare stops, which a mean hides. The kernel's count shows it within a second, so nodes now tell it to each other (`MachineLoad`).
- **That a smaller share helps p99.** It helps the median. For p99 a bad machine must lead nothing.
- **That leaders can always go elsewhere.** A round took 5 ms at 40% busy and 9 at 60. Each handover also starts with cold caches: at 70 a second, misses had doubled.

## The rules

- A symptom that is mild, or has gone, keeps a node shunned only while the others have room. A sick node is shunned whatever the load, and takes a mild one's place at once.
  Room must be lacking for six seconds. With 1.5, the backlog from a third bad host got the two worst of five machines readmitted three times in ten seconds. A node that loses clearly more now also takes a lesser one's place.
- A leader that is half busy returns groups to a readmitted node without the half minute of warming up.
- In a busy cell the directory only evens out the loops' time, and a node with time to spare regains a tenth of its share at each weighing.
- A [gathered](gathered-leaders.md) node that is late or shunned is replaced by another. Before, its whole cell was spread, and on busy hosts no cell stayed gathered.

**What it costs.** Two more numbers with each probe, and a read of `/proc/stat` four times a second. A node that was shunned in a light cell takes seven minutes to regain its share. If three machines of a cell are bad, nothing here helps: a majority needs one of them.

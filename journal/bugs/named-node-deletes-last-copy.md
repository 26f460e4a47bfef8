# A node that `proceed-without` had named deleted the last copy of a write

**How it showed.** A tester found it with real processes. Three nodes confirmed a write. Two came back from a power cut with older disks, and the order named the third. That loses the write, and is beyond the promise.
But the named node's groups then moved, and when it started, it dropped its copy. It set nothing aside, and `status` warned of nothing.

**Cause.** A member learns of a fork from a leader's entries, and no leader sends any to a member that was removed. Only a snapshot had a guard for a named node.

**Fix.** A named node writes its copy to `set-aside/` before it gives up anything (`Member.pausesToKeepACopy`). These are all the places where a member does so:

| Place | Before | Now |
| --- | --- | --- |
| It retires | no guard | keeps a copy |
| A snapshot replaces its state | kept a copy, but `status` was silent | also warns |
| A leader replaces its uncommitted entries. The last confirmed write is often among them, since only the next entry records a commit. | no guard | keeps a copy |
| It skips to a point that its own state has reached, and drops its log | no guard | keeps a copy |
| It finds a fork, or a state that is older than its log | set aside | the same |

In the first two it cannot compare entries. The fences hold the best log that each node has reported in a probe, so it warns unless one from before the order reaches its own last committed entry (`copies_unmatched`).

**Tests.** In `LostDisksTest`: `itDoesSoAlsoBeforeItRetires…`, `aNamedNodeThatWasReplaced…` and `aNamedNodeKeepsItsCopyBeforeALeaderReplacesItsLastEntry` failed before. The fourth row is by reading, and has no test.

**Cost.** After a harmless order too, a named node that was replaced, or that had logged an entry which nobody else got, needs the time and the room for one copy of each such group.
Replaced entries bring a line in the log and no warning in `status`, since most were never confirmed. No format has changed.

**A false alarm, since mended.** Only a member that asks in a probe reports its log, so a harmless order could bring the warning. Each member now notes in its fences the last entry that it applied
before a leap of the term, and the named node compares with that.

**A second reading of that.** The risk of such a fix is a missed warning. On real processes, a named node was replaced and then started. After a harmless order, with two holders that never rebooted, it kept its copies and warned of nothing.
After an order beside two restored disks, which lost ten writes, its log and `status` both warned. By reading:

- A note of a leap travels in the fences, which come with the very answer or offer that makes the named node compare. So it cannot be late.
- A later leap does not excuse an earlier loss, because it begins from a term that has itself leapt.
- It still says nothing of a confirmed write that the named node's own log does not show as committed. That write is in the copy that it keeps.
- A group that went on under format 6 has no note. A node that was named then, and starts only now, warns whether or not anything was lost.
- Two orders, with disks from before the first restored in between, can leap to nearly the same term and hide each other. That takes more than two bad disks.

# Slow followers blocked their application's large writes

**How it showed.** A tester had sixteen followers read at 80 kB a second, from a node with a heap of 512 MiB. All 15 of that application's puts of 200 kB, to another collection, got 429.

**Cause.** An unread page was charged to the same share as large calls. A call gives its memory back within moments, but a slow reader always holds a page, and takes the next as soon as there is room.

**The fix has two parts.** Large pages have their own use, `STREAMS`, under the same rule as the others, so the total stays bounded and a write always finds room. And `PageSizer` lowers the limit of a reader that has taken a second for a page,
so that more followers fit in that share. It remembers this for 30 s. Growing again after one quick page would not work: the socket's buffer takes several small pages at once, however slow the reader is.

Small pages stay with the small calls. In `STREAMS`, a follower that keeps up would wait behind those that do not.

**What is left.** A first page has its full size, so a new follower can get 429 while slow ones fill the share. Sizes are guessed from the page before, since a request limits entries and not bytes.
The clients follow through their sessions, whose unread answers still count as large calls. They read whatever they have asked for at once, so that matters only on a slow link.

**Tests.** `StreamPumpTest` and `PageSizerTest`.

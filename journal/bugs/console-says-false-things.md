# The console said false things

A tester saw each of these in a browser. The tests are in `ConsoleWordsTest` and `ConsolePartialTest`, and the demo's in `DemoTest`.

| It showed | Cause | Fix |
| --- | --- | --- |
| Dropped collections as serving, and a new `carts` as `carts#40` | The overview listed every group that has members, by the label that tells namesakes apart | It lists only collections that exist, by their names |
| A new collection's key as that of a partial's dropped one, and advice for a repair that gets 400 | The page read the key by the collection's name | It says that the collection was dropped, and reads nothing. A change counts as evidence only if this transaction made it |
| An erased value on an open page, and "deleted" after a reload | Changes were cached for good. An erasure leaves a delete in each write's place | Each refresh reads them again. A delete that lacks its old value, in a change that cannot be undone, is called "erased, or else deleted long ago", since the history cannot tell those apart |
| "5 of 5 up" for 10 s while its node was frozen | The page dimmed only when a call failed | It dims once an answer is 2 s late |
| Nothing, in the demo, with node 0 frozen | The demo tried node 0 first, for longer than the page waits | It first asks the node's `/livez`, for a second |
| Another attempt than the one asked for, with no word | A name stands for its deciding attempt, and the first attempt's ID is the name | A line above says so |
| "It had only checks" of a part that deleted an empty range | Both landed with no revision | It names both. An empty range delete takes a revision from cluster version 17 on, but older outcomes are still shown |
| A long context off the page. A word of Arabic as all escapes. A newline like a typed `\u000a` | No wrapping. One letter in an unusual form escaped the whole text | It wraps. Only that letter's marks are escaped, and an escape is outlined |

**Cost.** An open transaction's page makes two more calls for each landed part every 2 s.

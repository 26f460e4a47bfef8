# Four fixes that are not yet checked

Each has a test that failed before it. None has had the system tests, the seeds or a tester. Apply them in order with `git am -3`.

| Patch | What is left |
| --- | --- |
| 1, a shortened retention | `formats.md` lacks the new number in the row `ages` |
| 2, a very large partial | It leaves the part's own collection out of `onExpiry`, which a program may rely on |
| 3, a cancelled expiry | The checker's `Rules` still demands an exact revision. `formats.md` lacks the row `quiet run` |
| 4, forged tokens | A burst of them on one connection gets 429, where 401 is promised. Its test needs a second reader |

# Frequent forks ended a Python follower

**Found by** a tester of the clients.

**How it showed.** Beside a `multiprocessing.Pool(maxtasksperchild=1)`, followers of a healthy, idle cluster died of `DEADLINE_EXCEEDED`.

**The cause.** Each fork closes every session. A page waits a second for news, and each resend began that second anew.

**The fix.** A page whose session broke is asked for again without a wait. The next page waits as before.

**Test.** `test_a_stream_goes_on_though_no_session_lasts_as_long_as_a_page_waits`.

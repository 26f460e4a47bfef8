# A change of members that never committed stopped a cold start

**How it showed.** A busy leader lost its majority, appended a change of members, and went down. The others finished the move in fewer entries. After a power cut
the collection refused work for good, and named a node that had left. After three moves it took no bad disk at all.

**Cause.** `ProbeAnswers` kept every uncommitted configuration whose index was above the committed one's, although a later term had overruled it. Its members that had
since retired counted as lost disks.

**Fix.** A configuration is dropped once every log that ends in it is behind a committed entry that another log has reached. Such a log can win no election.

**Test.** `FormerMembersTest` fails in nine cases of ten without it. [retirement.pml](../../testing/models/retirement.pml) has the rule.

**Cost.** None.

**A second reading.** By reading: a configuration is dropped only for an entry that one log has both applied and reached, so none that could still win is lost. Nothing was found.

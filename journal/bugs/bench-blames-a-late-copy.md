# In an overload, `bench` judged a resent booking by what the wrong copy had read

**How it showed.** With no fault, an overloaded run of a trace that repeats IDs reported "a read or check saw something else than the key held",
or "was refused, but not for any of its operations". The cluster and the client had answered rightly.

**The cause.** A copy that is still pending after 10 s is resolved by its ID after the run. That lookup belongs to no call, so its outcome is never marked as a replay,
and the copy passed for the one that had decided the name.

- A copy sent after the booking had landed reads its checks anew. Those readings were claimed for the revision at which the first copy landed, which is wrong if the key has been written since.
- Of two pending copies, the first to be resolved had to explain a decline, even if it had read nothing and the other had given up.
- Only the first copy was listed as under way. Once that was shed, a third did not know of the second.

**The fix.** A pending copy claims no checks for a landing that has been reported already. Any of the overlapping copies may explain a decline, unless the decliner is known; one must have given up, and its reason must have been true.
All open copies are listed. Twins date their refusal from the first of them, and no longer from the start of the run, which is stricter.

**Test.** In `AuditTest`, `whatALateCopyReadIsNotHeldAgainstTheCopyThatLanded`, `aCopyThatWasPendingNeedNotKnowWhyItsTwinDeclined` and their neighbours.

**Cost.** A list for each open booking of a workload that may repeat IDs.

## A second reading

Each change was read for a wrong answer that the old judge caught and the new one passes. None was found.

| Change | Why it hides nothing |
| --- | --- |
| A pending copy claims no checks for a landing that was reported | With a twin it claimed none before either. Without one, the landing was reported before this copy began, so it is not the one that landed. The two outcomes must still be equal |
| A twin may explain a decline | Only for a copy that was pending or replayed, and that did not give up itself. The twin's `rmw` must still have been impossible at some revision since the first copy began |
| A refusal dates from the first overlapping copy | It is stricter, and cannot be too strict: an earlier copy that was refused has already been judged, and later refusals are then not |

**On real processes.** A scripted scene, which left three copies pending and read the data independently, passed. So did three drawn traces of about 9,000 lines, with 40% resends up to 20 s late, `rmw`, `add` and `check` on 25 hot keys,
answers withheld for 11 s and all nodes frozen for 11 s. Each had about 1,700 starved copies, 2,400 repeats and 800 refusals, and nothing wrong or unchecked.
Those traces are a weak attack: the old judge passed the first of them too.

**Left,** by reading alone, and [mended later](bench-skips-the-checks-of-twins.md):

- If the copy that landed was pending and had a twin, nobody's checks are judged. That was so before. It would take a claim that one of several readings held.
- A pending copy may have given up on a staged value that was then lost, while its twin declined for another `rmw`. That would be a false alarm, and hides nothing.

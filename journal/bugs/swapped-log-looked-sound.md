# A node whose log folder was swapped looked sound

- **Found by:** a tester of known issues.
- **Symptom:** `log/` was moved away under a running node, and a copy put in its place. `status` counted the node until its scrub came round, while it wrote to files that no start would read.
- **Cause:** only the scrub compared a segment's name with the file that is open.
- **Fix:** the writer does so for the newest segment after each fsync, and the scrub's thread four times a second. The node then heals from its memory, and is not counted meanwhile.
- **A sibling:** an older copy brings back segments that were trimmed. Healing left them, so the next start stopped at their gap. They are now set aside.
- **Not chosen:** stopping the node. If the folders of three nodes were swapped, that would make three old disks of sound members.
- **Cost:** one `stat` for each fsync of the log. A busy node stops if `log/` is absent even for a moment, with all that it confirmed in the folder that was moved.
- **Tests:** `theFirstWriteFindsThatTheFolderWasReplaced` and `healingRidsTheFolderOfSegmentsThatAnOldCopyBroughtBack`, in `LogScrubTest`.

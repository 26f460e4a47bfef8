# `export` called a restored collection dropped

**Found by** a tester.

**How it showed.** A collection was dropped and created again, and the cluster was restored to before the drop. Every later export said "no keys, since it was dropped", and exited with 0.

**Cause.** The restore leaves the live collection with a lower number than the placeholder of its successor. `StoppedNode` and `ExportedDrops` each took the highest number of a name for its holder.

**Fix.** `Namesakes` gives the order in which collections had a name: placeholders first, and then by number. Export, import and `restore --collection` all ask it. An export now gives a placeholder's drop as revision 0, which is what tells it from a real one.

Ignoring every dropped group would have been simpler. But the file of a later, dropped namesake proves that a lagging node's copy was dropped too, and a test holds `import` to that.

**Tests.** `ImportDropsTest.aCollectionThatARestoreBroughtBackIsExported`, and `ExportSetTest.aCollectionThatARestoreBroughtBackBeatsThePlaceholderOfItsSuccessor`.

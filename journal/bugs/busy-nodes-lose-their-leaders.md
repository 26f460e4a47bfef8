# A busy or cold node lost its leaders with no fault

**Who found it.** A tester, after a restart of all nodes under load. [Tests that failed by chance](../chance-failures.md) had pointed to it.

**How it showed.** Five cold nodes won 569 elections for 61 groups. Each change of a shard's leader lost the plain submits that were being staged, as `INTERRUPTED`.

**The causes.**

- A node whose loops were a quarter of a second behind left its probes unanswered, and was found silent.
- One that was further behind missed its heartbeats.
- On machines of under four cores, the first collections met memory that had never been touched, and stopped the process for 200 to 360 ms.

**The fix.** A thread of its own answers the probes, and says when the loops are behind. Voters then wait for 3 s. A node with a machine to itself touches its heap at the start. [The options, the runs and the cost](../busy-is-not-sick.md) have their own page.

A process that stops altogether for a quarter of a second is still replaced, whatever stopped it. Five cold nodes on three cores had collections of up to 900 ms, and were given up for those. The run with 569 elections was not repeated.

**Tests.** `ShunningTest.nodesThatAreBehindWithTheirWorkKeepTheirLeaders` fails without the fix. `aLeaderWhoseLoopsHangIsReplacedThoughItAnswersProbes` bounds the patience, and the tests of frozen, killed and cut-off leaders are unchanged. `NodeJvmTest` has the heap.

# Three restored disks brought back a former cluster

**Who found it.** A tester of recovery. A reviewer then showed that it needs no power cut, and that it has a fix.

**How it showed.** Four of five founders were replaced. Three founders were then rebooted from old copies, and the other two started, while the newer nodes were silent. Only one present member was bad.
The five served, missed a confirmed write, and called its ID lost. Retired machines that started with old data could do the same.

**Cause.** A probe looked for a later configuration only if it knew of a lost disk. A restored disk shows no loss.

**Fix.** With no intact majority, a group waits for the directory, and the directory for `resume` with the operator's list of nodes. [The design](../cold-start-orders.md) has the options, and the cheaper one that lost writes.

**Cost.** Every power cut needs that command, which a timer can give. [The full list](../cold-start-orders.md#the-cost).

**What we got wrong on the way.** The first order learned from each status's groups who held the directory. A secured node hides those until it has reached two peers, so it would have passed for holding nothing. It is now a field of its own.

**Tests.** `FormerClusterTest.threeRestoredDisks…`, of which the first was the expected failure; `fiveRetiredMachines…`, `aTrueListWaits…` and `anOrderWaitsForAMember…`; `NodeListCheckTest`; `ColdStartTest`; the model `cold-start-order`, and the planted bugs of that name.

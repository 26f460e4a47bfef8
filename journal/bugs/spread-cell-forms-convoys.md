# A dead collection stopped others in a cell whose leaders were spread

- **Found by** a review of the design, and shown by a tester. After a power cut damaged one collection on three nodes, a collection and a shard that had shared its leader served nothing.
- **Cause.** Any node formed a convoy of the groups that it happened to lead. In a spread cell those fused about 1% of the transactions, and still waited for each other after a crash.
- **Fix.** A group joins a convoy only while the directory means it to be gathered. A convoy that is running goes on until its first handover.
- **Cost.** That 1% takes two rounds.
- **Left.** In a gathered cell a dead group still stops the others, which is among the known issues.
- **Test:** `ConvoyTest.aCellWhoseLeadersAreSpreadFormsNoConvoy`. `ConvoyRecoveryTest` and `ConvoyNeighboursTest` had relied on such convoys, and now gather their cell.

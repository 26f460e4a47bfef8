# Four ways in which a worker or a stream stopped

A tester found the first, and suspected the others. None lost anything.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The Node.js error for pruned changes had no `prunedThrough` | `LandfallError` left the field out | It has it, and the client's README says how to recover | `connections.test.ts` |
| `repair` threw `OUT_OF_RANGE` if a partial that was older than the retention had been acknowledged. Its message advised a new ID | Such a partial expires when it is closed | Both clients ask once more, and give a loss for `PARTIAL_CLOSED`. The ledger's message no longer advises a new ID | Three cases in `retry-cases.json` |
| Tidewell's `CreditNotes` threw at every try if the invoice was the missing part | It credited an invoice that did not exist | It leaves that partial to a person, as the manual's worker does | `RepairTest.theTidewellWorkerLeavesAPartialWithoutAnInvoiceToAPerson` |
| A Java stream ended when the client had `withMaxOpenCalls` calls open | Its next page was refused like any call | A page is not refused for that. It still waits in the window | `LandfallTest.aStreamGoesOnWhileTheClientHasAsManyCallsOpenAsItMay` |

Each test fails without its fix.

The ledger itself cannot answer `PARTIAL_CLOSED` for an expired name: once the rows are pruned, it does not know whether there was a partial. The caller of `repair` does.
So over plain HTTP such a repair still gets `OUT_OF_RANGE`. [Ageing](../../docs/ageing.md#outcomes) has always said so: a partial is kept only until it is acknowledged, and an expired name gives that answer to every submit, and is never called lost (P47).
The reference's row for a repair lacked that exception, and now links to it.

**Cost.** One more lookup for such a repair. Open calls can pass the bound by one for each stream.

# Five small faults of the clients, a command and the manual

A tester found these. Only the last needs a fault.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A Java `transact` with a fixed, stale `expect` made 68 attempts in 28 s, and then blamed rivals | Only `giveUp` and a throw noticed a check that failed twice | The second such loss is returned, as `STALE` | `ChecksByHandTest.aWriteOnAFixedRevision…` |
| Two inserts of one key both passed, and the first was dropped | `insert` looked only for the transaction's own delete | It throws if the transaction already writes the key | "a second insert of one key" in `retry-cases.json` |
| `submit --id ""` committed under a random ID, so running it again applied it twice | Empty stood for not given | `--id`, `--fingerprint` and a token's `--ids` refuse an empty value | `RepairTest.theCommandLineDropsAndChangesNothing`, `EmptyOptionsTest` |
| By reading: under a retention, the transactions that confirm a function's reads were kept for ever | Their IDs had no time | They are UUIDv7s with the name's time, unless the token refuses that | "the checks of a name that can expire" in `retry-cases.json` |
| The manual's worker credited an invoice that had not landed | It did not look at what had landed | It does | `GuideTest`, which runs it as printed. It now has a partial whose invoice is missing |

**A second tester** found that `expectCollection(c, 0)`, and a stale `expect` of a key that was read with checks of whole collections, still ran to the deadline. And the checks of a UUID in mixed case expired,
although that name does not. All three are mended, and have tests.

The tests of `--fingerprint`, `--ids`, the worker and that stale `expect` (`ChecksByHandTest.soDoesOneOnAKeyThatWasRead…`) came later. Each fails with its fix taken out.

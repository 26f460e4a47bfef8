# `bench` replayed a malformed trace as something else

**How it showed.** With 10 in stock, `"delta": -2.9` took 2, `"delta": -20, "Min": 0` left -10, and `"amount": -2` took nothing. Each run said that every answer was right.

**The cause.** The parser cut fractions off, skipped unknown fields, and gave absent ones a default.

**The whole kind.** The same happened to a fraction in a bound, a size or a load; a `put` without `bytes`; a load without a key or a value, or with two values; a bound on a `put`;
a field given twice; a line with both `get` and `parts`, whose booking was dropped; `"id": null`, which became the name "null"; and a negative or infinite `at`. The peers' reader had the faults of the operations and loads too.

**The fix.** All those are refused, with the line's number. An operation takes only its own fields. Unknown fields of a line are still skipped: every field that matters there is required, so a misspelt one shows as missing.
`2.0`, `1e3`, `null` for an absent field, a byte order mark and CRLF are taken, since tables and editors write them.

**Not refused.** Lines out of order are sent late, and their wait counts from `at`, as the format says.

**Test.** `TrafficTest.anOperationIsNeverReplayedAsSomethingElse` and `norIsALine`. All 23 cases failed before. The peers' reader has no test.

**Cost.** A set of field names for each object with over two fields.

**A null delta.** A trace's `"delta": null` was suspected, and is refused as a missing one. The HTTP API did take it for 0, as protobuf's JSON mapping says, and JavaScript writes `NaN` so. It is now refused there too.
An absent `delta` is still 0, because protobuf's printers leave a 0 out.

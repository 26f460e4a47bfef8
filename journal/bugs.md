# Bugs

Each was found by a test, a fuzzer, a model or a simulation.

## An ID with a semicolon named another transaction

- **Symptom:** in a test of IDs in paths, `GET /v1/transactions/a;b` looked up `a`. A resolve would have made `a` lost.
- **Cause:** Armeria takes `;b` for a path parameter, and drops it.
- **Fix:** a URL with a bare `;` is a 400 that says to write `%3B`.
- **Test:** `HttpApiTest.otherMistakesAreExplained`.

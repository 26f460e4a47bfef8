# Any token's status named other tenants' collections

**How it showed.** A tester gave one tenant's collection a retention of its own. Another tenant's token was shown its name in `/v1/status`.

**Cause.** The retentions of single collections were added to the status after the rule that cuts it down had been written.

**Fix.** The status has only those that the token may read, and none while the node may be unaware of a revocation. No other field that a narrow token is shown names a collection.

**Test.** `PermissionsTest.aStatusNamesTheRetentionsOnlyOfCollectionsThatTheTokenMayRead`.

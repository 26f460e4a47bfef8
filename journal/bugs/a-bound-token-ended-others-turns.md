# A token that was bound to some IDs could end the turns of others

**How it showed.** A tester read it in the code, and a test then showed it: a token made with `--ids` took and released turns under any name.

**Cause.** `Permissions` checked the IDs of submits, resolves and declines. A turn's name is an ID too, and whoever gives it can end that turn, or take its place in the key's line.

**Fix.** A read with a turn gets 403 if its name is outside the token's prefix. Tokens with the default IDs are not checked, since two that write one collection share the names that begin as it does.

**Test.** `PermissionsTest.aTokenThatIsBoundToSomeIdsTakesAndEndsTurnsOnlyUnderThose`.

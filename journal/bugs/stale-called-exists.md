# A stale `expect` of a key that had been read was declined as `EXISTS`

**How it showed.** A tester's Java function read a key, and expected it at an older revision that its caller had given. The name was declined, as it should be, but for the reason "checked to be absent, and exists". Every lookup repeated that.

**Cause.** The reason was chosen by what was read, and not by what was expected.

**Fix.** It is `EXISTS` only if revision 0 was expected, and otherwise `STALE`. The Node.js client has no `expect`.

**Test.** `ChecksByHandTest.onlyAKeyThatWasWantedAbsentIsSaidToExist` failed before. The tester's program now passes. The fix costs nothing.

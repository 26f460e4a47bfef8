# A Java stream ended when its token was replaced

**How it showed.** A tester replaced the token's file and then revoked the old token, as the manual says. `followChanges` threw `UNAUTHENTICATED` in four changes of five.

**Cause.** A page that has waited is checked against its session's token again. That refusal is the call's, and not the session's, and the client took it for final.

**Fix.** The call is sent again. The node then ends the session, and the client connects with the new token. If that is refused too, the call fails as before.

**Test.** `LandfallTest.aCallWhoseTokenRunsOutWhileItWaitsIsSentAgain`.

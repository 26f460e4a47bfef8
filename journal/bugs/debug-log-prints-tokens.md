# gRPC's debug log printed tokens

**Found by** the developer who mended [another leak of tokens](token-is-logged.md).

**How it showed.** With logging at the level `debug`, each call of a command or a Java program printed its `authorization` header.

**The cause.** gRPC logs every frame, and has no setting to hide a header.

**The fix.** Credentials with a token wrap the logger factory of gRPC's shaded Netty, and the logger of frames then prints `Bearer [a secret]`.

**Not chosen.** Setting that logger's level would mend the command and not the applications, and would take away the rest of the log.

**Cost.** It uses an internal class of Netty. An application's other gRPC clients have their bearer tokens hidden too.

**Test.** `SecuredConformanceTest.theDebugLogPrintsNoToken`, which was an expected failure.

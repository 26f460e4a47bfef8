# A token with a line break was printed whole

**How it showed.** A token's file had been wrapped by an editor, or had a note on a second line. Any command, and any Java program, then printed the whole token as decimal bytes.

**The cause.** gRPC logs a header that it cannot send. The Java client passed on whatever the file held.

**The kind.** Each path from a secret to a message was tried.

| Where the secret was put | Before | Now |
| --- | --- | --- |
| a file, variable or supplier with more than the token | logged by gRPC | refused, and the file is named |
| `--token TOKEN`, or any other wrong argument | quoted by the parser | `[a secret]` |
| in place of a file's name, such as `--ca` or `LANDFALL_CA` | quoted, in Java and in Node.js | refused without its cause |
| `init --hosts admin.token`, or `--cluster TOKEN` | sent to the name server, and logged with each failure | refused before any look-up |
| a wrong `Authorization` header, or a damaged key on a node | not repeated | the same |

The fourth was not foreseen: the test for the second found it.

**The fix.** `Credentials` lets only a well-formed token reach gRPC. The command passes every error, and the trace of `LANDFALL_DEBUG`, through `Secrets.redact`.

**Not chosen.** Joining wrapped lines would guess, and cannot tell a note from the token's end. Silencing gRPC's logger would mend the command and not the applications.

**What is left.** A secret that is given as a key, a value or an ID is data, and is stored and shown as such.

**The tests.** `CredentialsTest`, `SecretArgumentsTest` and the Node.js client's `security.test.ts`.

# A read or a transaction of exactly 1 MiB was refused

**How it showed.** Two testers tried each limit. A read of 1,024 keys of 1,024 bytes got 400, and so did the Java client's `submit` of a transaction of exactly 1 MiB.

**Cause.** The node measured the whole read and not its keys, and counted the five bytes of `call_id` that the client adds.

**Fix.** It counts what [the limits](../../docs/reference/limits.md) name.

**Test.** Both tests of `RequestLimitsTest` failed before, and the testers' requests are now accepted. A read may be up to 30 KB larger than before.

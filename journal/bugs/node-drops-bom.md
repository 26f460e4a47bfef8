# The Node.js client dropped a leading byte order mark

**How it showed.** A key or a text that began with U+FEFF was stored whole and read back without it. A scan showed two keys as one, and a read-modify-write committed the changed text.

**Cause.** `@bufbuild/protobuf` decodes strings with a default `TextDecoder`, which strips the mark.

**Fix.** `decodeExactly` decodes answers with `ignoreBOM`. The library has only a process-wide setting, so it is set for that synchronous call and put back.

**Tests.** "a byte order mark is kept, and the application's own decoding is left as it was" in `connections.test.ts`, and one in `cluster.test.ts`.

**Cost.** None.

**What failed.** The first fix set the decoder once. That changed the application's own decoding, and an application that set its own would have brought the bug back.

**A second reading.** By reading, every answer is decoded in that one place, and encoding keeps the mark. Nothing was found.

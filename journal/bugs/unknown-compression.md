# An unknown gRPC compression got `INTERNAL`

**How it showed.** A tester of the API sent a call with `grpc-encoding: deflate`. gRPC prescribes `UNIMPLEMENTED`.

**Cause.** Armeria takes an unknown encoding for none, and then fails at the first compressed frame.

**Fix.** `GrpcApi.explainBadInput` turns that failure into `UNIMPLEMENTED`, with advice. Refusing on the header alone would also refuse calls that work: a caller may name an encoding and leave small messages uncompressed.

**Test.** `GrpcApiTest.anUnknownCompressionIsUnimplemented`.

# Clients that can be installed, and one suite for all of them

**Problem.** No document said how to depend on the Java client, and its pom needed the server's parent and five imported BOMs. The Node.js client could not be installed from git.
The `.proto` files imported `google/api/annotations.proto`, which was not shipped, so `protoc` refused them. Each client had its own tests against a cluster, which checked different things.

## The `.proto` files

| Option | Why not, or why |
| --- | --- |
| Ship Google's two files beside them | Whoever compiles the folder generates `google.api` a second time, which clashes with the real one in Go and Python. The Python client would need `googleapis-common-protos` |
| Move the routes into Java | The `.proto` files would no longer say where a method is served |
| **Define the one option ourselves** | `landfall.proto` needs only protobuf's own files, and Node's build lost a package. A transcoding gateway no longer finds routes there, but nodes serve HTTP themselves |

## OpenAPI

A hand-written file falls behind, and the usual generators are protoc plugins in Go that need Google's annotations. So a node makes the description from the routes that it serves, when it is first asked.
The comments come from a descriptor set that the build saves, 74 kB. `OpenApiTest` has a parser judge it, sends every operation with every parameter, and validates a message with every field set against each schema.
Describing 64-bit numbers as integers fails two of its four tests. It is version 3.0, which more generators read than 3.1. It needs no token, as the console's files do not.

## Packages

- **Maven.** The three published poms are flattened, and have sources beside them. The test deletes the parent before it resolves them again. It installs into a private repository, and reads the user's own only as a cache.
- **npm** installs a git URL only from its root, so there is a second, small `package.json` there, and a test keeps the two in step. Moving the only manifest to the root would have put `node_modules` and `"type": "module"` over the whole tree.
- **Python.** The generated code is committed. Generating it in the build would need `grpcio-tools`, whose code refuses any protobuf older than itself. That of protoc 25 has no such check.
  A test fails if a generated field disagrees with the `.proto` file. A new field that the client does not use needs no new code.

Each test runs the example from the manual, so that is held true too.

## The conformance suite

Three copies of the same tests would drift apart, and a table of cases cannot kill a node. So the tests are in JUnit, and each client has a driver of under 200 lines.
All four (Python counts twice) play each scene at once. A fault is then paid for once, and clients meet each other: one replays another's name, and of all their repairs one lands.
`retry-cases.json` stays for what only a scripted node can show. The Python client failed one of its 67 cases at first, on the wording of a decline.

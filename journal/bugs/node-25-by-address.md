# On Node 25, the Node.js client could not reach a secured cluster by its IP address

**How it showed.** Every call to `127.0.0.1:7400` ran until its deadline, while `localhost:7400` worked. Older Nodes only printed a deprecation warning.

**Cause.** grpc-js 1.14 sends the target's host as the TLS server name, even if it is an address. RFC 6066 forbids that, and Node 25 refuses it.

**Fix.** The client already wraps gRPC's connector. It now moves an address from `servername` to `host`, against which Node verifies the certificate.
Only deleting the name would have verified it against `localhost`. `grpc.ssl_target_name_override` would have sent a false name to proxies.

**Tests.** In `security.test.ts`, one that no address is sent as a name, which failed before and runs on any Node, and one that a certificate for another address is refused. Both were also run on Node 25.

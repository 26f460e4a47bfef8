# The API and the process

**HTTP/JSON has its own few routes,** read from the annotations in the `.proto` files. Armeria's transcoder was not
tried. We wanted our own words in every error, `curl -d` without a content type, and one path for gRPC and JSON.

**JSON is checked strictly before protobuf's parser sees it.** That parser guesses. A misspelt or repeated field in a
transaction could drop a check without a word, so each is a 400.

**A `;` in a path is refused.** A test found that Armeria drops it and the rest of the segment, so resolving `a;b` would
have made `a` lost.

**An oversized gRPC message is `INVALID_ARGUMENT`.** gRPC's own code for it means overload here, which clients resend.

**A session has one budget** for calls that are unanswered and answers that are unsent. Each call is charged its share
of its message, so that one slow call does not hold a whole message's worth.

**Every stop is a crash.** SIGTERM hands over leaderships and then halts, without closing the log or the store. There is
one way to start, and every test uses it.

**Damage costs the whole disk.** When RocksDB finds corruption, the state and the log are set aside together, and the
node heals as an empty one. Repairing one group would copy less, but a table file mixes hundreds of them.

**The node restarts itself for that.** At first it exited, and healed only under a supervisor. Nothing in a node can be
closed, so it calls `execv` on its own command line, which keeps the pid that `cluster.json` and any supervisor know.
A child process would not. Three restarts in a row are the limit, since each costs the peers a full copy.

# Ordinary hosts, proxies, files and clients stopped or misled a node

Users of similar systems have reported each of these. We tried each, and then its neighbours.

## A JVM that prints something

The launcher asked a small JVM for a node's flags, and took all of its output. With `-Xlog:gc` set for the host, or any warning, the node did not start. That line is now marked.
Silencing the JVM was not chosen, since agents and `-XX:+PrintCommandLineFlags` print too.

Three neighbours: a collector that was named for all JVMs clashed with ours, and stopped every command; an `-Xmx` in `_JAVA_OPTIONS` fell below our `-Xms`; and the JVM's warnings went into a command's JSON. `JvmOptionsTest` has all four.

## A name that gets a new address

The JVM remembers an address for 30 s, and a missing name for 10 s. In a rolling restart in which each name moved, nodes passed `/healthz` after 28, 5, 27, 3 and 3 s with the first of those times, and after 3 s each with both at one second.
With no cache at all, a dead peer would cost five look-ups a second. The Node.js client's gRPC waited 30 s between look-ups, and now waits one; that has no test. The Java client leaves its application's JVM alone, and the manual says what to set. `NameCacheTest`.

## Containers that see the host's processes

A node pins its loops only if it can see its neighbours, and took the kernel's threads as proof. With the host's PIDs and its own `/dev/shm`, each of two nodes saw the threads, thought itself alone, and took the same cores.
It now also compares its `/dev/shm` with the first process's, through `mountinfo`. Comparing mount namespaces would have unpinned the systemd unit, and `/proc/1/root` needs privileges. `ColocatedNodesTest`.

## A proxy before the console

The node worked out its own origin from its scheme and the `Host`, so behind a proxy that ends TLS it refused its own scripts. It now believes the browser's `Sec-Fetch-Site: same-origin`, which no page can set.
That also serves proxies that change the `Host`. `X-Forwarded-Proto` would not, and would need a list of trusted proxies. The check against DNS rebinding still comes first. The console's paths are now relative. `HostileClientsTest`, `HttpApiTest`.

## A read of over 4 MiB

The limit of 3 MiB counted values and IDs, but not keys or framing. A generated stub then failed with `RESOURCE_EXHAUSTED`, which says to try again. The unary method now refuses such an answer as invalid.
Lowering the limit at the leader would have refused reads that work through the clients and HTTP. The largest pages of scans and changes were already short enough. `StockGrpcClientTest`.

## Files from Windows

A byte order mark spoiled transactions, hosts files, exports, keys and certificates, each with a message about something else. It is now skipped. UTF-16 is refused with the words "UTF-8", and never guessed at.
Of 57 variants of a transaction and a hosts file, as editors and people write them, each gave the plain file's result, was taken for the other content that it had, or was refused for its cause. A space after the comma in `--cluster` was not, and is now dropped. `WindowsFilesTest`.

## A supervisor that undoes a stop

A node stops after three restarts in a row, so that a bad disk does not keep its peers copying. `Restart=always` started it again with the count at 0. That stop now has exit code 74, which the unit does not restart.
Code 70 could not serve, because a node with a full disk must come back by itself. A count on the disk would trust the part that is failing. `RestartTest` ties the code to the unit, which was not run under systemd.

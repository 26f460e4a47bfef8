# What later releases of the libraries have mended

Two of the worst bugs were RocksDB's, and one had been mended upstream. So the libraries' histories were read, up to the end of 2026. None is upgraded for it, except [Netty](bugs/netty-allocator-race.md).

## RocksDB 11.8.1

No later Java build was to be had. Every entry under "Bug Fixes" from 11.9 to the unreleased ones was compared with `RocksOptions`.

| Fix | Here |
| --- | --- |
| An atomic flush ends early (`7510773057`) | [Guarded against](bugs/flush-returned-early.md) |
| Three in recovery from background errors | Resumption is off, there is no write-ahead log, and a node stops at the first such error |
| A hang or corrupt memory once the manifest's sanity checks have failed | Takes a store that is damaged already. No guard |
| Atomic flush while a family is dropped | None is ever dropped |
| Two losses with `min_tombstones_for_range_conversion` | Not set |
| Blob garbage collection reports a wrong path | `SpaceReclaimer` uses it. On a local disk it only miscounts space |
| Direct blob writes, `reuse_manifest_on_open`, `async_io` | Not set |
| Ingestion, clipping, secondaries, remote compaction, checkpoints, custom indexes, `MultiGet`, `MultiScan` | Not used |

The first is not among those entries, so they cannot be taken for complete.

## Armeria 1.35.0

The subjects of all later commits to the server, the common code and gRPC were read, and the descriptions of these.

| Fix | Here |
| --- | --- |
| `3da7d5378d`: data for a closed HTTP/2 request leaks window | Can stall a connection, and alters no message. No guard |
| `b045629f23`: `onReady` is called within other callbacks | A session only wakes itself in that, and a stream's next page is a new task of its loop |
| `1be57ba786`: a `.` segment passes by a decorator under a path | Tokens and admission are decorators of the whole server |
| `0539ff4c21`: invalid UTF-8 in a query becomes lone surrogates | The fix makes it U+FFFD, so it would refuse nothing more |
| `5814c4cbfe`, `d787534451`: a leak and an exception when a pipelined HTTP/1 connection is reset | That connection is ending anyway. The leak costs memory. No guard |
| `66cb982995`, `9a81241ad0`: wrong routes from the cache | No route has a predicate. The other turns a refused `OPTIONS` into a 500 |
| `e018bdfe91`, and the advisories on SAML, xDS, CORS and listings | Not used |

An upgrade to 1.43.0, with gRPC 1.85.1 and protobuf 3.25.9, did not build. Maven Central gave its `armeria-grpc`, but not its `armeria-bom`, `armeria-grpc-protocol` or `armeria-protobuf`.
Whoever tries again should know that it replaces the HTTP/1 codec (`550ed08107`) and moves gRPC's decoding to other threads (`0b498f241a`), and the API's accounts of memory rest on both. No fix above touches stored data.

## grpc-java 1.78.0

Judged by the subjects of its commits. Only clients use its transport. The fixes are to picking an address (`b59fb880bf`, `6a64565ea0`), to retries, which are turned off (`b73115867a`, `73abb48547`), and to streams that stall (`19bd6ee272`, `b3ae8010c9`).
None alters a message, and a call that stalls is safe to send again.

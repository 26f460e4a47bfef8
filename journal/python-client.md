# The Python client

**Problem.** A new user's booking service needed its own Python client. `transact` has 67 cases to get right, and Python needs it twice: blocking, and for asyncio.

## Writing the logic once

| Option | Cost |
| --- | --- |
| Two copies, or one generated from the other | Two things to read, and to get wrong |
| All on `grpc.aio`, with an event loop in a thread for blocking callers | The function belongs on its caller's thread, so every read crosses to the loop and back. A channel is tied to one loop |
| **Coroutines that wait only on a mailbox** | A blocking mailbox never suspends, so the blocking client runs a coroutine to its end with one `send`. `_waiting.py` is all that differs |

Both use grpcio's threaded API, with one `Session` stream to one node. A message takes all the calls that have queued since the last.

## Forking

A client that had been used before a fork, as under `gunicorn --preload`, hung in every child, and the children took the parent's answers: its next call waited 2.3 s.

- Closing every connection before the fork, and waiting for the client's own threads, still left about one child in three hanging. gRPC stops its threads in the background.
- Sleeping 0.3 s more cured it, by luck. It now waits until those threads have left `/proc/self/task`, which takes about 10 ms. Where there is no such list it waits a second.

Every call is safe to repeat, so the parent's open calls only reconnect.

# Trying it as a new user

Someone who had not seen the code followed the README from a fresh clone, with an empty Maven cache, and then `docs/`.
It was one busy 32-core machine with a fast link to the Maven repository. The cache grew to 240 MB, so a slow link will
add minutes.

| Step | Result |
| --- | --- |
| `./landfall demo` | Bookings flowed after 30 s, the build included. |
| Both stories, in Chromium | The partial was on the screen about a minute after the clone. Its page names the key and the rival. |
| The curl examples, and the Node.js one from its packed package | They gave the answers shown. |
| The Java example, and Tidewell | **The Java one did not compile** (below). With the right JDK, both gave the answers shown. |
| The command line | Exit codes 0 to 6 were each seen. A second repair was told the first one's outcome. |
| The tarball | Built in 105 s. Five secured nodes ran from it. A token failed out of its scope, and once revoked. |
| Restarting all five, joining a sixth, draining one | Under 300 bookings a second with TLS, all 30,165 committed. The longest wait was 265 ms. No node logged a warning. |

## What got in the way

- **The `java` on the path was 17.** `./landfall` finds a JDK 25 by itself, so the demo worked, and then the README's
  `java -cp …` gave 12 syntax errors. With JDK 25 it printed eight warnings before its one line of output. The test
  had missed it by putting its own JDK in front of the command. Now there is `./landfall java FILE`, and the test
  runs the README's command as it stands.
- **A node that got SIGHUP said that it stopped "as asked"**, though nobody had asked. It now lists the signals that stop
  it. A local cluster's nodes did outlive their terminal.
- The rolling restart said to wait for words that `status` does not print.

Not tried: the systemd unit under a running systemd, a secured cluster on several machines, and any system but Linux.

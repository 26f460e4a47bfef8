# Training a node's JVM before it serves

**The problem.** A JVM compiles only the branches that it has seen. A node's first failure takes new ones, so the survivors throw their busiest code away, and run it in the profiling tier while they have most to do.
On one-core nodes half of their CPU went to the compilers, and a process's third failure cost a sixth of its first. [A cold start](cold-start.md) has the same cause.

**The choice.** JDK 25 can keep classes and method profiles from a training run, and compile from those at once. `NodeTraining` loads five small nodes, freezes two, freezes the recorded one, and kills two others.

## What it gains

One 32-core machine, alternately with the commit before, and nothing else changed. The load generator is cold in both. Each figure is a p99 in ms, and every answer was right.

`tools/measure.sh --rate 30000 --seconds 18 --warmup 12 --timeline`, with no ramp:

| | The first five seconds | Under 100 from second | Shed | CPU ms after 12 s | Steal, cores |
| --- | --- | --- | --- | --- | --- |
| Cold | 1,147, 1,155, 946, 506, 45 | 5 | 0 | 0.32 | 0.05 |
| | 4,293, 4,424, 4,145, 3,916, 187 | 8 | 30 | 0.35 | 0.45 |
| | 2,900, 3,113, 2,884, 438, 144 | 6 | 0 | 0.36 | 0.10 |
| Trained | 610, 561, 132, 48, 35 | 4 | 0 | 0.31 | 0.00 |
| | 967, 938, 791, 406, 38 | 5 | 0 | 0.31 | 0.17 |
| | 778, 811, 635, 203, 36 | 5 | 0 | 0.29 | 0.07 |

`tools/faults.py freeze:34 --warmup 20 --step 18 -- --rate 30000`, in the same runs:

| | Seconds over 100 while two are frozen | After their return | p99 of all 18 s | Longest wait |
| --- | --- | --- | --- | --- |
| Cold | 3, 3, 2 | 2, 3, 4 | 419, 403, 461 | 998, 857, 751 |
| Trained | 1, 3, 2 | 1, 3, 2 | 329, 411, 322 | 694, 1,071, 629 |

**The cold start gains clearly, and the failure little.** The survivors here can compile on the cores that the frozen nodes leave, so this machine hides most of that cost. The ranges overlap.
An earlier prototype on one core for each node went from 7 to 11 slow seconds down to 3. That was not measured again.

## When to train

A cache fits one JDK build and one set of jars, so a tarball cannot carry it.

| Option | Verdict |
| --- | --- |
| In the checkout's build | Every edit would cost a minute |
| In the background, after the node has started | It helps only the next start, which is usually the next upgrade, with other jars. And five more nodes would share the serving node's cores and disk |
| Wait only if the data folder is new | No node would have a cache after its first upgrade |
| Let a serving node record itself | The same delay of one life, and its first failure is the one that matters |
| Warm the code inside the node, with the simulator | Its own network and disk would fill the type profiles with classes that production never uses. Not tried |
| **The first start of a build waits** | **Chosen.** It took 50 s on a quiet machine. An image does it in its build |

The cost is that minute in each step of a rolling upgrade, and once after a JDK's update, which may be in an outage. `LANDFALL_TRAINING=off` skips it.

### Later: only when asked

A review of the design found two ways in which training could hurt the node that it was meant to help, and both were removed.

- **A start waited for it.** That was 124 to 227 s and 3 GB on machines of two cores, and an unattended update of the JDK would bring it into the next outage. Now only `landfall train` and the image's build train. The price is that an operator who leaves the command out has the cold figures above.
- **A serving node initialized the training's 6,100 classes,** one each millisecond, so that [a convoy's deputy](convoy-failover.md#a-warm-deputy) would compile a leader's code early. It swallowed every `LinkageError`. An initializer that failed by chance, for want of a file descriptor say, would leave its class dead until a restart, and two threads that enter a cycle of initializers from both ends deadlock. Nobody saw either happen.

| For those classes | Verdict |
| --- | --- |
| Initialize them before any other thread runs | No deadlock, but the start waits, the libraries are not yet configured, and most methods then never reached C2 |
| Only the project's own | Their initializers call the libraries' |
| **Initialize none** | **Chosen.** With [spread leaders](two-rounds-by-default.md) every node runs a leader's code from its start. A deputy under `--convoys` is cold again: its worst second after a takeover had a p99 of 709 and 2,392 ms, against 342 and 434 |

The training now runs with the default settings, so its profiles have no convoy in them. The new profiles have not been timed against the old.

## What it does not cover

The training has no TLS, no HTTP, no backup and no move of a member, so those paths are as cold as before.

**A trap.** The launcher named each cache after the output of `ls -l`, which shows a file's time differently once it is six months old, and begins with a count of blocks that depends on the file system.
An image would have lost its cache on that day. It now lists the jars alone, with their times in seconds.

## A tester's check

| Tried | Found |
| --- | --- |
| A cache whose path has a space | `landfall node` did not start at all, since the launcher split its flags at spaces. They now come one to a line |
| `kill -9` of the start's process group | The five nodes ran on. The trainer now has a session of its own, and it and its caller each clean up after the other |
| A collector in `JAVA_TOOL_OPTIONS` | By reading, the step that writes the cache still got that variable, and would have failed for good. It now gets the training's environment |
| Two first starts at once, with the Helm chart's variables and the tarball's layout; Ctrl-C | One training. No process was left, and nothing in `/tmp` or `/dev/shm` |
| A heap of 256 MiB; the parallel collector; Shenandoah | They start, and map the cache |
| ZGC; no compact headers | They start without it |
| `-Xshare:off` | The JVM refuses that beside a cache, and says so. Not mended |

Not tried: a real image or systemd, and a full disk.

## A cache from another processor

At 30,000 bookings a second on five machines, two nodes died with an illegal instruction just after another zone had returned. Their cache had been trained on a processor with AVX-512, which theirs lacked.
JDK 25 stores its call adapters in the cache as machine code, and does not compare processors when it loads them. The faulting instruction saved register `xmm16`, on a path that is taken only when a call site must be patched.
Twenty earlier runs with such a cache on the same machines had not met it. An image is trained where it is built, so any user of the image could have.

Caches are now made with `-XX:-AOTAdapterCaching`, and hold no machine code. That goes for the caches of `landfall dev` and of the short commands too. We did not put the processor in the cache's name, since an image would then train again at every start on other hardware.

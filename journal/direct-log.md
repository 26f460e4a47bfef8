# Writing the log past the page cache

## The problem

The five logs' threads cost 32 µs a booking at 10,000 a second, nearly all in the kernel: copying into the page cache, and then finding and writing those pages at each sync.
Each node also kept a gigabyte of log in the cache, which only a follower that has fallen behind ever reads.

## The options

One thread wrote 400 times and synced each write, on ext4 over a virtual disk. µs of CPU, and of waiting, for each; two runs.

| | 8 KiB | 32 KiB | 128 KiB |
| --- | --- | --- | --- |
| Buffered, over zeros | 25, 24 (82, 121) | 22, 28 (80, 99) | 52, 36 (1,723, 128) |
| **Direct, over zeros** | **11, 12 (56, 53)** | **10, 14 (62, 64)** | **16, 15 (109, 112)** |
| Direct with `O_DSYNC` | 11, 12 (54, 54) | 13, 12 (72, 65) | 14, 13 (112, 109) |
| Buffered, growing the file | 26, 38 (109, 128) | 41, 41 (168, 172) | 73, 72 (295, 256) |
| Direct, growing the file | 20, 27 (83, 116) | 24, 21 (119, 115) | 30, 31 (178, 178) |

`O_DSYNC` adds nothing, since this disk needs a flush either way. Growing a file still doubles the wait, so a young log keeps its spares of zeros, and those are now written directly too.

No stored byte changes. A write begins with what its first block already held, as the page cache's would, and ends with zeros. Reads stay buffered: a direct read would lose the kernel's read-ahead, which catching up needs.
Linux drops the cached pages that a direct write covers, and `DiskContractTest` reads the same block between writes. A file system that takes no direct writes, or only in blocks over 4 KiB, is written as before.

## What it gained

At 40,000 bookings a second on 32 cores, in [the same runs as the tail](follower-tail.md), the logs' threads took 23, 24 and 24 µs a booking, against 37, 25 and 26. The 37 had steal.

**That is 2 µs on a quiet host, where the table promised 10.** Probably a quicker sync is followed by another with less in it, since nothing limits their number. We did not count them. It stays for the shorter sync, and for the cache that it leaves to the store.

## What it costs

A follower's catch-up, and a restart, now read the log from the disk and not from memory. Neither was timed by itself.

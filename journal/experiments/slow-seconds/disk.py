#!/usr/bin/env python3
"""What a disk sustains: disk.py FOLDER SECONDS MB_OVERWRITTEN MB_NEW MB_NEW_BUFFERED, each a second, over five threads.

Prints for every two seconds the MB/s of the three kinds, and the longest write with its sync, in ms.
"""

import mmap
import os
import sys
import tempfile
import threading
import time

PIECE = 256 << 10
seconds = int(sys.argv[2])
done = [[0.0] * 4 for _ in range(seconds // 2 + 30)]
start = time.time()


def write(folder: str, kind: int, number: int, rate: float) -> None:
    file = os.open(f"{folder}/{kind}-{number}", os.O_CREAT | os.O_WRONLY | (os.O_DIRECT if kind < 2 else 0))
    piece = mmap.mmap(-1, PIECE)
    piece.write(os.urandom(PIECE))
    written, due = 0, time.time()
    while (began := time.time()) < start + seconds:
        written += os.pwrite(file, piece, written % (1400 << 20) if kind == 0 else written)
        os.fdatasync(file)
        now = time.time()
        row = done[int(now - start) // 2]
        row[kind] += PIECE / 2e6
        row[3] = max(row[3], 1000 * (now - began))
        due = max(due + PIECE / rate, now - 0.1)
        time.sleep(max(0, due - now))
    os.close(file)


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
    threads = [threading.Thread(target=write, args=(name, kind, number, float(rate) * 1e6 / 5))
               for kind, rate in enumerate(sys.argv[3:]) if float(rate) for number in range(5)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
print(sys.argv[2:], *("{:.0f}+{:.0f}+{:.0f}({:.0f})".format(*row) for row in done[:seconds // 2]))

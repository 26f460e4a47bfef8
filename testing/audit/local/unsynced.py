"""Takes from a stopped node's files what no fsync had covered, by the journal of `unsynced.c`. Names are never lost."""

import os
import struct
from collections import defaultdict

NOTE = struct.Struct("6q")
SECTOR_BYTES = 512


def unsynced_writes(journal):
    """By inode, oldest first."""
    writes, position = defaultdict(list), 0
    while position + NOTE.size <= len(journal):
        is_sync, inode, at, length, old_size, saved = NOTE.unpack_from(journal, position)
        start, position = position, position + NOTE.size + saved
        if is_sync:
            writes[inode] = [write for write in writes[inode] if write[0] >= at]
        elif position <= len(journal):
            writes[inode].append((start, at, length, old_size, journal[position - saved:position]))
    return writes


def lose(folder, random, torn):
    """Undoes every such write, or with `torn` about half of their sectors. Returns how many bytes that was."""
    lost = 0
    for inode, writes in unsynced_writes((folder / "journal").read_bytes()).items():
        kept = folder / str(inode)
        if not writes or not kept.exists() or kept.stat().st_nlink == 1:
            continue
        survives = defaultdict(lambda: torn and random.random() < 0.5)
        with open(kept, "r+b", buffering=0) as file:
            for _, at, length, old_size, old in reversed(writes):
                size = os.fstat(file.fileno()).st_size
                old, end = old.ljust(length, b"\0"), min(at + length, size)
                for sector in range(at // SECTOR_BYTES, -(-end // SECTOR_BYTES)):
                    first, last = max(at, sector * SECTOR_BYTES), min(end, (sector + 1) * SECTOR_BYTES)
                    if first < last and not survives[sector]:
                        lost += os.pwrite(file.fileno(), old[first - at:last - at], first)
                if not torn and old_size < size:
                    file.truncate(old_size)
    for path in folder.iterdir():
        path.unlink()
    return lost

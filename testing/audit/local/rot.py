"""Damages one file of a stopped node."""

KINDS = ["log/*.log", "log/*.log", "state/*.sst", "state/*.sst", "state/*.blob", "state/MANIFEST-*", "state/CURRENT", "identity"]


def spoil(folder, random):
    """Flips a bit, zeroes a sector or cuts the file short. Returns what it did."""
    files = [path for path in sorted(folder.glob(random.choice(KINDS))) if path.stat().st_size]
    if not files:
        return "nothing to spoil"
    path, how = random.choice(files), random.choice(["flipped", "zeroed", "cut"])
    content = path.read_bytes()
    # A segment of the log may end in zeros that nothing reads.
    at = random.randrange(max(1, len(content.rstrip(b"\0"))))
    with open(path, "r+b") as file:
        file.seek(at)
        if how == "cut":
            file.truncate()
        else:
            file.write(bytes([content[at] ^ 1]) if how == "flipped" else bytes(min(4096, len(content) - at)))
    return f"{path.relative_to(folder)} {how} at {at}"

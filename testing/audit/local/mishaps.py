"""A node that finds damage heals itself under the same pid, so only its log tells."""

import re
from pathlib import Path

MISHAP = re.compile("this node is restarting|is damaged|has lost its beginning")


def mishaps_in(log: Path) -> list[str]:
    return [line for line in log.read_text(errors="replace").splitlines() if MISHAP.search(line)]

"""A place in one collection's changes, written COLLECTION:REVISION@CLUSTER, with a dot for the ID's `#`."""

import re

from landfall._errors import Code, LandfallError

_CURSOR = re.compile(r"([^:]+):([0-9]{1,18})@(.+)[.#]([0-9a-f]+)")


def cursor_of(collection: str, revision: int, cluster_id: str) -> str:
    return f"{collection}:{revision}@{cluster_id.replace('#', '.')}"


def parse_cursor(text: str, collection: str) -> tuple[int, str]:
    """Gives the revision and the cluster's ID."""
    if not (parts := _CURSOR.fullmatch(text)):
        raise LandfallError(
            Code.INVALID_ARGUMENT,
            "that is not the cursor of a change, which is COLLECTION:REVISION@CLUSTER; a revision alone is not enough",
        )
    if parts[1] != collection:
        raise LandfallError(Code.INVALID_ARGUMENT, "the cursor is from another collection")
    return int(parts[2]), f"{parts[3]}#{parts[4]}"

"""Names that end in a UUIDv7, and so can expire. docs/concepts/ids.md has the rule, which every client follows."""

import hashlib
import re
import secrets
import time

_TIMED = re.compile(r"(?ai)([^~]*)([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}")


def fresh_name() -> str:
    return _uuid(f"{time.time_ns() // 1_000_000:012x}", secrets.token_hex(9))


def name_of_step(request: str, step: str) -> str:
    if not (parts := _TIMED.fullmatch(request)) or not step:
        raise ValueError("Give a request's name that ends in a UUIDv7, as name() makes, and a step.")
    return parts[1] + _uuid((parts[2] + parts[3]).lower(), hashlib.sha256(f"{request}~{step}".encode()).hexdigest())


def _uuid(millis: str, digits: str) -> str:
    return f"{millis[:8]}-{millis[8:]}-7{digits[:3]}-8{digits[3:6]}-{digits[6:18]}"

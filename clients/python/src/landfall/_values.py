"""What collections hold, and the checks that keep a mistaken argument from being stored as something else."""

from collections.abc import Iterable
from datetime import datetime, timezone
from typing import NamedTuple, TypeAlias, cast

from landfall.v1 import landfall_pb2 as pb

Value: TypeAlias = str | bytes | int
"""Text, bytes, or a signed 64-bit integer."""


class ExpiryAdd(NamedTuple):
    """What is added to another key when one expires."""

    collection: str
    key: str
    delta: int


class KeyExpiry(NamedTuple):
    """When a key expires, and what it then gives back."""

    ttl: float
    """In seconds, as it was put."""
    deadline: datetime | None
    """The key is deleted soon after this. Time without a leader moves it later."""
    on_expiry: tuple[ExpiryAdd, ...]
    withheld_adds: int
    """How many more adds there are, in collections that this token may not read."""


class Entry(NamedTuple):
    """An absent key has no value, and revision 0."""

    key: str
    value: Value | None
    revision: int
    transaction: str
    """The ID of the transaction that last wrote the key."""

    @property
    def expiry(self) -> KeyExpiry | None:
        """None if the key does not expire. It is no part of the tuple, since two reads may differ in the deadline."""
        return getattr(self, "_expiry", None)


class _ExpiringEntry(Entry):
    _expiry: KeyExpiry


class Reading(NamedTuple):
    """Keys as they were at one revision of their collection."""

    revision: int
    entries: list[Entry]
    """One for each key asked for, in the same order."""


class Change(NamedTuple):
    """One committed part. Revisions count up from 1 without gaps."""

    revision: int
    transaction: str
    writes: dict[str, Value | None]
    """What each key became. An add shows the sum, and a delete None."""

    @property
    def cursor(self) -> str:
        """Resumes after this change. Save it once the change has been dealt with. It is no part of the tuple."""
        return cast("_GivenChange", self)._cursor

    @property
    def expiries(self) -> dict[str, KeyExpiry]:
        """Of those keys that were put with a ttl. As with `Entry.expiry`, it is no part of the tuple."""
        return getattr(self, "_expiries", {})

    @property
    def erased_prefix(self) -> str:
        """If it is not empty, this change marks an erasure of the keys with that prefix. It is no part of the tuple."""
        return getattr(self, "_erased_prefix", "")


class _GivenChange(Change):
    _cursor: str
    _expiries: dict[str, KeyExpiry]
    _erased_prefix: str

    def __repr__(self) -> str:
        return repr(Change(*self))


def value_of(message: pb.Entry | pb.Write | pb.Put) -> Value | None:
    kind = message.WhichOneof("value")
    return None if kind is None or kind == "deleted" else getattr(message, kind)


def entries_of(entries: Iterable[pb.Entry]) -> list[Entry]:
    return [entry_of(each, each.revision, each.transaction) for each in entries]


def entry_of(found: pb.Entry | pb.Write, revision: int, transaction: str) -> Entry:
    if not found.HasField("expiry"):
        return Entry(found.key, value_of(found), revision, transaction)
    entry = _ExpiringEntry(found.key, value_of(found), revision, transaction)
    entry._expiry = expiry_of(found.expiry)
    return entry


def expiry_of(expiry: pb.KeyExpiry) -> KeyExpiry:
    deadline = expiry.deadline.ToDatetime(timezone.utc) if expiry.HasField("deadline") else None
    adds = tuple(ExpiryAdd(add.collection, add.key, add.delta) for add in expiry.on_expiry)
    return KeyExpiry(expiry.ttl.ToMilliseconds() / 1000, deadline, adds, expiry.withheld_adds)


def change_of(change: pb.Change, cursor: str) -> Change:
    given = _GivenChange(change.revision, change.transaction, {write.key: value_of(write) for write in change.writes})
    given._cursor, given._erased_prefix = cursor, change.erased_prefix
    given._expiries = {write.key: expiry_of(write.expiry) for write in change.writes if write.HasField("expiry")}
    return given


def require_text(what: str, text: object) -> str:
    """Protobuf would take None for an empty string, and bytes for text.

    Use the result, which is a plain str: a subclass, such as an enum, may format or compare as something else.
    """
    if type(text) is not str:
        if not isinstance(text, str):
            raise TypeError(f"{what} must be a str, not {type(text).__name__}.")
        text = str.__str__(text)
    if not text.isascii():
        try:
            text.encode()
        except UnicodeEncodeError:
            raise ValueError(f"{what} has half a surrogate pair, which UTF-8 cannot hold.") from None
    return text


def require_keys(keys: Iterable[str]) -> list[str]:
    if isinstance(keys, (str, bytes)):
        raise TypeError("The keys must be a list of str, not one string.")
    return [require_text("A key", key) for key in keys]


def require_integer(what: str, number: object) -> int:
    """As with `require_text`, the result is a plain int."""
    if type(number) is not int:
        if not isinstance(number, int) or isinstance(number, bool):
            raise TypeError(f"{what} must be an int, not {type(number).__name__}.")
        number = int.__int__(number)
    if not -(2**63) <= number < 2**63:
        raise ValueError(f"{what} does not fit in 64 bits.")
    return number


def require_revision(revision: object) -> int:
    number = require_integer("The revision", revision)
    if number < 0:
        raise ValueError("The revision must not be negative.")
    return number


def require_limit(limit: object) -> int:
    number = 2**63 if limit is None else require_integer("The limit", limit)
    if number < 0:
        raise ValueError("The limit must not be negative.")
    return number


def require_value(value: object) -> Value:
    """A buffer is copied, since its owner may change it before it is sent."""
    if isinstance(value, str):
        return require_text("The text", value)
    if isinstance(value, (bytes, bytearray, memoryview)):
        return bytes(value)
    if isinstance(value, int) and not isinstance(value, bool):
        return require_integer("The value", value)
    raise TypeError(f"A value must be a str, bytes or an int, not {type(value).__name__}.")


def as_int(key: str, value: Value | None) -> int:
    if value is not None and not isinstance(value, int):
        raise TypeError(f"{key} does not hold an integer.")
    return value or 0


def as_text(key: str, value: Value | None) -> str | None:
    if value is not None and not isinstance(value, str):
        raise TypeError(f"{key} does not hold text.")
    return value

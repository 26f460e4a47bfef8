"""Calls that were refused, or got no answer."""

from enum import IntEnum

from landfall._outcomes import Fate, LockedKey, Outcome, fate_of, locked_key_of, outcome_of
from landfall.v1 import landfall_pb2 as pb


class Code(IntEnum):
    """The gRPC status codes."""

    CANCELLED = 1
    """The client was closed."""
    UNKNOWN = 2
    INVALID_ARGUMENT = 3
    DEADLINE_EXCEEDED = 4
    """No node answered in time."""
    NOT_FOUND = 5
    ALREADY_EXISTS = 6
    PERMISSION_DENIED = 7
    RESOURCE_EXHAUSTED = 8
    FAILED_PRECONDITION = 9
    ABORTED = 10
    OUT_OF_RANGE = 11
    UNIMPLEMENTED = 12
    INTERNAL = 13
    UNAVAILABLE = 14
    DATA_LOSS = 15
    UNAUTHENTICATED = 16


class LandfallError(Exception):
    """A call that was refused or got no answer. No error ever means that a transaction is lost."""

    def __init__(self, code: Code, message: str, proto: pb.Failure | None = None) -> None:
        super().__init__(code, message, proto)
        self.code = code
        self.message = message
        self.proto = pb.Failure() if proto is None else proto

    def __str__(self) -> str:
        return f"{self.code.name}: {self.message}"

    @property
    def first(self) -> Outcome | None:
        """For an ID that was reused with other content: the outcome of the transaction that has it."""
        return outcome_of(self.proto.first) if self.proto.HasField("first") else None

    @property
    def other_request(self) -> bool:
        """For ALREADY_EXISTS: whether the name belongs to a request with another fingerprint."""
        return self.proto.other_request

    @property
    def fate(self) -> Fate | None:
        """For an ID or a name that was reused, is unknown or has expired: what has become of the name."""
        holder = self.proto if self.proto.HasField("fate") else self.proto.first
        return fate_of(holder.fate) if holder.HasField("fate") else None

    @property
    def saturated_key(self) -> tuple[str, str] | None:
        """For RESOURCE_EXHAUSTED: the collection and the key that more transactions want than it can serve."""
        key = self.proto.saturated_key
        return (key.collection, key.key) if self.proto.HasField("saturated_key") else None

    @property
    def disk_full(self) -> bool:
        """For FAILED_PRECONDITION: whether the cluster's disks are too full for the call. Its name is still open."""
        return self.proto.disk_full

    @property
    def locked(self) -> LockedKey | None:
        """For DEADLINE_EXCEEDED: the key that an atomic transaction kept the call from, and what that waits for."""
        return locked_key_of(self.proto)

    @property
    def pruned_through(self) -> int | None:
        """For changes that are past their retention: the last revision that has been pruned."""
        return self.proto.pruned_through or None


def failed_with(error: BaseException, *codes: Code) -> bool:
    return isinstance(error, LandfallError) and error.code in codes


def is_unanswered(error: BaseException) -> bool:
    """Whether the call may have been carried out all the same."""
    return failed_with(error, Code.DEADLINE_EXCEEDED, Code.CANCELLED)


def is_passing(error: BaseException) -> bool:
    """Whether it comes of silence or of general overload, and so says only that the call should be made again."""
    if isinstance(error, LandfallError) and error.code is Code.RESOURCE_EXHAUSTED:
        return error.saturated_key is None
    return is_unanswered(error)

"""A typed client for Landfall, with safe retry: `Landfall` blocks, and `AsyncLandfall` is for asyncio."""

from landfall._asyncio import AsyncLandfall, AsyncTx
from landfall._blocking import Landfall, Tx
from landfall._cuts import Landed, Range, Resolved, Snapshot, Write
from landfall._draft import Draft
from landfall._errors import Code, LandfallError
from landfall._outcomes import (
    Add,
    Attempt,
    Committed,
    Delete,
    Fate,
    FateState,
    FollowedPartial,
    LockedKey,
    Lost,
    Outcome,
    Partial,
    PartOutcome,
    PartState,
    Pending,
    Put,
    Reason,
)
from landfall._values import Change, Entry, ExpiryAdd, KeyExpiry, Reading, Value

__all__ = [
    "Add",
    "AsyncLandfall",
    "AsyncTx",
    "Attempt",
    "Change",
    "Code",
    "Committed",
    "Delete",
    "Draft",
    "Entry",
    "ExpiryAdd",
    "Fate",
    "FateState",
    "FollowedPartial",
    "KeyExpiry",
    "Landed",
    "Landfall",
    "LandfallError",
    "LockedKey",
    "Lost",
    "Outcome",
    "PartOutcome",
    "PartState",
    "Partial",
    "Pending",
    "Put",
    "Range",
    "Reading",
    "Reason",
    "Resolved",
    "Snapshot",
    "Tx",
    "Value",
    "Write",
]

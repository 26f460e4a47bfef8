"""Tells whether only tracebacks keep an object.

An exception that is kept, as by a log record, keeps the variables of each call in its traceback. A call that has ended
can never use them, so it is no holder of a `tx`.
"""

import gc
import sys
import weakref
from collections import Counter
from types import AsyncGeneratorType, CoroutineType, FrameType, GeneratorType, ModuleType
from typing import Protocol

# Each link is a walk of the whole heap, whose cost grows with the number of objects that are looked for.
_MOST_LINKS = 8
_MOST_OBJECTS = 256
_RESUMABLE = (CoroutineType, GeneratorType, AsyncGeneratorType)


class Owner(Protocol):
    """It has slots, so that it refers to its `tx` directly."""

    @property
    def tx(self) -> object: ...


def only_tracebacks_share(owner: Owner) -> bool:
    """Whether every other way to the owner's `tx` leads through a call that has ended. False if that is not certain."""
    between: list[object] = [object(), owner.tx]
    ends: list[object] = [owner]
    if not _gather_referrers(between, ends):
        return False
    # A running call shows only in the counts. Other threads may move references meanwhile, so the counts are taken
    # in one step, and a link explains one only if it was there both before and after.
    links = _links_from(between, ends)
    counts = list(map(sys.getrefcount, between))
    links &= _links_from(between, ends)
    unheld = counts[0]
    return all(
        count - unheld == links[id(each)] and not weakref.getweakrefcount(each)
        for each, count in zip(between, counts, strict=True)
    )


def _gather_referrers(between: list[object], ends: list[object]) -> bool:
    """Adds all that leads to `between`, as closures and helpers do, as far as the calls that have ended."""
    seen = {id(between), id(ends), *map(id, between), *map(id, ends)}
    targets = tuple(between)
    for _ in range(_MOST_LINKS):
        found = [each for each in gc.get_referrers(*targets) if id(each) not in seen and each is not targets]
        if len(seen) + len(found) > _MOST_OBJECTS or any(_is_alive(each) for each in found):
            return False
        seen.update(map(id, found))
        ends += [each for each in found if type(each) is FrameType]
        targets = tuple(each for each in found if type(each) is not FrameType)
        del found
        if not targets:
            return True
        between += targets
    return False


def _is_alive(referrer: object) -> bool:
    if type(referrer) is FrameType and sys.version_info < (3, 11):  # Later, only an ended frame has its variables.
        return any(type(each) in _RESUMABLE for each in gc.get_referrers(referrer))
    return type(referrer) in (ModuleType, *_RESUMABLE)


def _links_from(between: list[object], ends: list[object]) -> Counter[int]:
    return Counter(map(id, gc.get_referents(*between, *ends)))

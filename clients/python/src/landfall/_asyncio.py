"""The client for asyncio. `Landfall` and `Tx` describe each call."""

import inspect
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from typing import Any, TypeVar

from landfall._client import BaseClient, Pages
from landfall._cuts import Landed, Range, Resolved, Snapshot
from landfall._draft import Draft
from landfall._outcomes import Fate, FollowedPartial, Outcome, Partial
from landfall._run import BaseTx
from landfall._values import Change, Entry, Reading, Value, as_int, as_text
from landfall._waiting import AsyncioMailboxes, Mailboxes

T = TypeVar("T")


class AsyncTx(BaseTx):
    """As `Tx`, but reads are awaited, and several may be gathered. Writes are not awaited."""

    def read(self, collection: str, key: str) -> Coroutine[Any, Any, Value | None]:
        return self._read(collection, (key,), lambda values: values[0])

    def read_int(self, collection: str, key: str) -> Coroutine[Any, Any, int]:
        return self._read(collection, (key,), lambda values: as_int(key, values[0]))

    def read_text(self, collection: str, key: str) -> Coroutine[Any, Any, str | None]:
        return self._read(collection, (key,), lambda values: as_text(key, values[0]))

    def read_many(self, collection: str, keys: Iterable[str]) -> Coroutine[Any, Any, list[Value | None]]:
        return self._read(collection, keys, lambda values: values)

    def confirm(self, collection: str, key: str) -> Coroutine[Any, Any, int]:
        return self._confirm(collection, key)

    def release(self, collection: str, key: str) -> Coroutine[Any, Any, int]:
        return self._release(collection, key)


class AsyncLandfall(BaseClient):
    """As `Landfall`, but calls are awaited, and streams are for `async for`.

    A call that is cancelled may still land. Call again with the same name to learn its outcome.
    """

    async def __aenter__(self) -> "AsyncLandfall":
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def transact(self, name: str, function: Callable[[AsyncTx], object], *, fingerprint: str = "") -> Outcome:
        """As `Landfall.transact`. A function that reads nothing need not be async."""

        async def run(tx: AsyncTx) -> None:
            if inspect.isawaitable(result := function(tx)):
                await result

        return await self._transact(name, fingerprint, AsyncTx, run)

    async def repair(self, partial: Partial, function: Callable[[AsyncTx], object]) -> Outcome:
        return await self.transact(partial.repair_name, function)

    async def submit(self, id: str, draft: Draft, *, fingerprint: str = "") -> Outcome:
        return await self._submit(id, draft, fingerprint)

    async def get(self, collection: str, key: str) -> Value | None:
        return (await self._read(collection, (key,))).entries[0].value

    async def read(self, collection: str, keys: Iterable[str]) -> Reading:
        return await self._read(collection, keys)

    def scan(
        self,
        collection: str,
        *,
        prefix: str = "",
        start: str = "",
        end: str = "",
        reverse: bool = False,
        limit: int | None = None,
    ) -> AsyncIterator[Entry]:
        return _items(self._scan(collection, prefix, start, end, reverse=reverse, limit=limit))

    def changes(self, collection: str, after: int = 0, *, cluster_id: str = "") -> AsyncIterator[Change]:
        return _items(self._changes(collection, after, follow=False, cluster_id=cluster_id))

    def follow_changes(self, collection: str, after: int = 0, *, cluster_id: str = "") -> AsyncIterator[Change]:
        return _items(self._changes(collection, after, follow=True, cluster_id=cluster_id))

    async def cluster_id(self) -> str:
        return await self._cluster_id()

    async def snapshot(self, ranges: Iterable[str | Range], *, follow: bool = False) -> Snapshot:
        return await self._snapshot(ranges, follow)

    def follow_cluster(self, cursor: str = "") -> AsyncIterator[Landed | Resolved]:
        return _items(self._follow_cluster(cursor))

    def partials(self) -> AsyncIterator[Partial]:
        return _items(self._partials())

    def follow_partials(self, cursor: str = "") -> AsyncIterator[FollowedPartial]:
        return _items(self._follow_partials(cursor))

    async def acknowledge(self, id: str, note: str = "") -> Partial:
        return await self._acknowledge(id, note)

    async def fate(self, name: str) -> Fate | None:
        return await self._fate(name)

    async def decline(self, name: str, why: str) -> Outcome:
        return await self._decline(name, why)

    async def lookup(self, id: str) -> Outcome | None:
        return await self._lookup(id)

    async def resolve(self, id: str) -> Outcome:
        return await self._resolve(id)

    async def create_collection(self, name: str) -> None:
        await self._create_collection(name)

    async def list_collections(self) -> list[str]:
        return await self._list_collections()

    @staticmethod
    def _mailboxes() -> Mailboxes:
        return AsyncioMailboxes()


async def _items(pages: Pages[T]) -> AsyncIterator[T]:
    async for page in pages:
        for item in page:
            yield item

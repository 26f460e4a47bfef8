"""The writes and checks of one transaction, as they are gathered."""

from landfall._expiry import ExpiryAdds, Reservation, Ttl, checked_put, encode_expiry
from landfall._outcomes import Action, Add, Delete, PartOutcome, Put
from landfall._values import Value, require_integer, require_revision, require_text
from landfall.v1 import landfall_pb2 as pb


class PartDraft:
    __slots__ = ("actions", "checks", "inserts", "revision")

    def __init__(self) -> None:
        self.actions: dict[str, Action] = {}
        self.checks: dict[str, int] = {}
        self.inserts: dict[str, int] = {}
        """The checks that inserts imply. Each is 0."""
        self.revision: int | None = None


class Writes:
    """What a `Draft` and the argument of a `transact` function have in common."""

    def __init__(self) -> None:
        self._parts: dict[str, PartDraft] = {}
        self._atomic = False

    def atomic(self) -> None:
        """It is then never partial, and is answered after one round instead of two, without revisions.

        That is not the default, because its keys stay locked, to readers too, while a group that it needs has no
        majority. Choose it if a partial could not be repaired, or if rounds are slow. See docs/concepts/atomic.md and
        journal/atomic.md.
        """
        self._atomic = True

    def put(
        self, collection: str, key: str, value: Value, *, ttl: Ttl | None = None, on_expiry: ExpiryAdds = ()
    ) -> None:
        """With a `ttl` the key expires, and the adds are then made exactly once. Any later write cancels that."""
        action = checked_put(key, value, ttl, on_expiry)
        self._part(collection).actions[action.key] = action

    def insert(
        self, collection: str, key: str, value: Value, *, ttl: Ttl | None = None, on_expiry: ExpiryAdds = ()
    ) -> None:
        """A put that is valid only if the key is absent, or this transaction has deleted it."""
        action = checked_put(key, value, ttl, on_expiry)
        key, part = action.key, self._part(collection)
        earlier = part.actions.get(key)
        if earlier is None:
            self._expect_absent(collection, part, key)
        elif not isinstance(earlier, Delete):
            raise ValueError(f"This transaction already writes {key}, so it cannot insert it.")
        part.actions[key] = action

    def delete(self, collection: str, key: str) -> None:
        action = Delete(require_text("The key", key))
        self._part(collection).actions[action.key] = action

    def add(self, collection: str, key: str, delta: int, *, min: int | None = None, max: int | None = None) -> None:
        """Adds to an integer, or to 0, if the sum stays within the bounds. It needs no read, so rivals do not queue."""
        action = Add(
            require_text("The key", key),
            require_integer("The delta", delta),
            None if min is None else require_integer("The min", min),
            None if max is None else require_integer("The max", max),
        )
        key, actions = action.key, self._part(collection).actions
        if key in actions:
            raise ValueError(f"This transaction already writes {key}. Make it one action.")
        actions[key] = action

    def reserve(self, collection: str, key: str, counter: str, amount: int, ttl: Ttl) -> None:
        """Takes an amount from a counter, if it has that much, and records that under a new key of its collection.

        Unless that key is confirmed or released in time, it expires, and the counter gets the amount back.
        """
        counter, amount = require_text("The counter", counter), require_integer("The amount", amount)
        if amount <= 0:
            raise ValueError("The amount must be more than 0.")
        put = checked_put(key, Reservation(amount, counter).text(), ttl, [(collection, counter, amount)])
        self._add_to(collection, counter, -amount, 0)
        self.insert(collection, key, put.value, ttl=put.ttl, on_expiry=put.on_expiry)

    def redo(self, missing: PartOutcome) -> None:
        """Takes on the adds of a partial's part that did not land. Their bounds apply again, but not its checks.

        It raises if the part puts or deletes, or if a check of it failed: ask the partial's `can_be_redone` first.
        """
        if obstacle := missing.obstacle_to_redo():
            raise ValueError(
                f"The part in {missing.collection} cannot be redone, because {obstacle}."
                " Read the keys again and say what to write, or acknowledge the partial."
            )
        for action in missing.actions:
            if isinstance(action, Add):
                self.add(missing.collection, action.key, action.delta, min=action.min, max=action.max)

    def _add_to(self, collection: str, counter: str, delta: int, least: int | None) -> None:
        """Several reservations of one counter make one add, whose bounds hold for their sum."""
        actions = self._part(collection).actions
        if isinstance(earlier := actions.get(counter), Add):
            least = max((bound for bound in (least, earlier.min) if bound is not None), default=None)
            actions[counter] = Add(counter, require_integer("The sum", earlier.delta + delta), least, earlier.max)
        else:
            self.add(collection, counter, delta, min=least)

    def _expect_absent(self, collection: str, part: PartDraft, key: str) -> None:
        raise NotImplementedError

    def _part(self, collection: str) -> PartDraft:
        collection = require_text("The collection", collection)
        part = self._parts.get(collection)
        if part is None:
            part = self._parts[collection] = PartDraft()
        return part


class Draft(Writes):
    """A transaction for `submit`, whose checks are made by hand. `transact` makes them for you, and retries."""

    def expect(self, collection: str, key: str, revision: int) -> None:
        """Valid only while the key is at this revision. 0 means absent."""
        key, revision = require_text("The key", key), require_revision(revision)
        if self._part(collection).checks.setdefault(key, revision) != revision:
            raise ValueError(f"This transaction already expects {key} to be at another revision.")

    def expect_collection(self, collection: str, revision: int) -> None:
        """Valid only while the whole collection is at this revision."""
        revision = require_revision(revision)
        part = self._part(collection)
        if part.revision not in (None, revision):
            raise ValueError(f"This transaction already expects {collection} to be at another revision.")
        part.revision = revision

    def _expect_absent(self, collection: str, part: PartDraft, key: str) -> None:
        self.expect(collection, key, 0)


def encode(writes: Writes, transaction: pb.Transaction) -> None:
    """Fills the message in place: building its pieces apart would copy each of them once for every level."""
    transaction.atomic |= writes._atomic
    for collection, draft in writes._parts.items():
        part = transaction.parts.add(collection=collection, revision=draft.revision)
        for key, revision in (draft.inserts | draft.checks).items():
            part.checks.add(key=key, revision=revision)
        new_action = part.actions.add
        for action in draft.actions.values():
            if isinstance(action, Put):
                put = new_action().put
                put.key, value, ttl, on_expiry = action
                if ttl is not None:
                    encode_expiry(ttl, on_expiry, put)
                if isinstance(value, str):
                    put.text = value
                elif isinstance(value, int):
                    put.int = value
                else:
                    put.bytes = value
            elif isinstance(action, Add):
                add = new_action().add
                add.key, add.delta, least, most = action
                if least is not None:
                    add.min = least
                if most is not None:
                    add.max = most
            else:
                new_action().delete.key = action.key

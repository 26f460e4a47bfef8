"""Walks through a name's IDs, `name`, `name~2` and so on, until the ledger has an outcome for the name.

Invariant: it moves on only once the present ID is known to be lost, and the ledger advises a retry. Each loss is
read with its name's fate, so a later call with the same name, which begins at 1 again, finds whichever attempt landed.

Nothing is asked after the deadline. What the ledger has not confirmed by then is reported as pending.
"""

import re

from landfall._errors import Code, LandfallError, failed_with, is_passing, is_unanswered
from landfall._ledger import Ledger, holder_of, pending
from landfall.v1 import landfall_pb2 as pb

_LOST = pb.Outcome.LOST
_PENDING = pb.Outcome.PENDING


class NameWithheldError(LandfallError):
    """An attempt that the token may not see holds the name."""


class NameWalk:
    """Its methods give the name's outcome, or None if the function is to run again, under the present ID."""

    def __init__(self, ledger: Ledger, name: str, deadline: float) -> None:
        self.is_repair = "~" in name
        if not name or (self.is_repair and not re.fullmatch("[^~]+(~repair)+", name)):
            raise ValueError("A name must not be empty or contain '~', which numbers its attempts.")
        self._ledger = ledger
        self._name = name
        self._deadline = deadline
        self.number = 1
        self.locked: pb.LockedKey | None = None
        """What kept its latest attempt or read from a key, in case time runs out."""

    @property
    def id(self) -> str:
        return self._name if self.number == 1 else f"{self._name}~{self.number}"

    async def on_taken(self, first: pb.Outcome) -> pb.Outcome | None:
        """An earlier call took the present ID, so its outcome stands for this attempt."""
        if self.is_repair:
            return await self.skip_lost_repairs()
        return await self.on_known(await self._when_final(first))

    async def on_known(self, outcome: pb.Outcome) -> pb.Outcome | None:
        """Either this attempt's outcome is the name's, or another attempt's is, or it moves on to the next attempt."""
        while outcome.outcome == _LOST and _is_name_held(outcome):
            if not outcome.fate.HasField("outcome"):
                if outcome.fate.attempt == outcome.id:
                    return outcome
                raise NameWithheldError(Code.PERMISSION_DENIED, outcome.message)
            holder = holder_of(outcome.fate)
            ended = await self._when_final(holder)
            if holder.outcome != _PENDING or ended.outcome != _LOST:
                return ended
            # The open attempt lost too, so the ledger is asked afresh what this loss means.
            outcome = await self._ledger.resolve(outcome.id, self._deadline)
        if outcome.outcome != _LOST:
            return outcome
        if outcome.retryable:
            self._move_past(outcome)
            return None
        if outcome.fate.final_loss in ("", outcome.id):
            return outcome
        return await self._follow_final_loss(outcome.fate)

    async def skip_lost_repairs(self) -> pb.Outcome | None:
        """A booking that was refused stays refused. A partial still needs its repair, so this finds an unused ID."""
        try:
            while (known := await self._next_visible_repair()) is not None:
                outcome = await self._when_final(known)
                if outcome.outcome != _LOST or outcome.reason == pb.PARTIAL_CLOSED:
                    return outcome
                self._move_past(outcome)
        except LandfallError as error:
            if is_unanswered(error):
                return pending(self.id, f"{error.message} Call again.")
            raise
        return None

    async def _next_visible_repair(self) -> pb.Outcome | None:
        """Only the refusal to show a lost repair comes with a fate."""
        while True:
            try:
                return await self._ledger.lookup(self.id, self._deadline)
            except LandfallError as error:
                if error.code is not Code.PERMISSION_DENIED or not error.proto.HasField("fate"):
                    raise
                self.number += 1

    async def decline(self, why: pb.Declined) -> pb.Outcome:
        """The ledger answers with whatever decided the name, which may be an earlier or a racing call."""
        if self.is_repair:  # Its partial still needs a repair, so the name must stay open.
            return await self.settle(self.loss(why.cause or pb.DECLINED, why.note))
        return await self._ledger.decline(self._name, why, self._deadline, unless_final=True)

    async def fail_unless_decided(self, failure: Exception) -> pb.Outcome:
        """An earlier call that landed has changed what the function reads, which may be just why it now fails."""
        if is_passing(failure):
            raise failure
        while True:
            try:
                fate = await self._ledger.fate(self._name, self._deadline, past_hidden_loss=True)
            except LandfallError as why:
                if is_passing(why):
                    message = f"This call failed ({failure!r}), but an earlier one may have landed. {why.message}"
                    return pending(self.id, f"{message} Call again.")
                if why.code is not Code.INVALID_ARGUMENT:
                    raise why from failure
                fate = None  # Only a name that cannot even be asked about is sure not to have landed.
            if fate is not None and fate.final_loss and (loss := await self._follow_final_loss(fate)) is not None:
                return loss
            if fate is None or fate.state == pb.Fate.LOST:
                raise failure
            if not fate.HasField("outcome"):
                message = "The name belongs to a transaction that this token may not see. Never send it again."
                raise NameWithheldError(Code.PERMISSION_DENIED, message)
            ended = await self._when_final(holder_of(fate))
            if fate.outcome.outcome != _PENDING or ended.outcome != _LOST:
                return ended

    async def settle(self, loss: pb.Outcome) -> pb.Outcome:
        """Reports a loss that the ledger did not decide, once no earlier call with this name has landed or still can.

        It follows that call's attempts, and shuts out the first one that the ledger has not seen.
        """
        try:
            while True:
                known = await self._ledger.lookup(self.id, self._deadline)
                resolved = await self._when_final(pending(self.id) if known is None else known)
                is_open = not _is_name_held(resolved) and not resolved.fate.final_loss
                if known is None and resolved.reason == pb.RESOLVED and is_open:
                    return loss
                step = self.on_taken if known is not None and resolved.outcome == _LOST else self.on_known
                if (outcome := await step(resolved)) is not None:
                    return outcome
        except LandfallError as error:
            if is_unanswered(error):
                return pending(self.id, f"{loss.message} {error.message} Call again.")
            raise

    async def has_expired(self) -> bool:
        """The ledger refuses a new repair's ID as expired only if its partial was acknowledged, and is now pruned."""
        try:
            await self._ledger.lookup(self.id, self._deadline)
        except LandfallError as error:
            return failed_with(error, Code.OUT_OF_RANGE)
        return False

    def loss(self, reason: pb.Reason, message: str) -> pb.Outcome:
        return pb.Outcome(id=self.id, outcome=_LOST, reason=reason, retryable=reason == pb.TIMED_OUT, message=message)

    def timed_out(self, why: str) -> pb.Outcome:
        loss = self.loss(pb.TIMED_OUT, why)
        if (lock := self.locked) is not None:
            loss.locked.CopyFrom(lock)
            holder = f"the atomic transaction '{lock.transaction}'"
            awaited = f", which waits for '{lock.group}'" if lock.group else ""
            loss.message = f"Key '{lock.key}' of '{lock.collection}' stayed locked by {holder}{awaited}."
        return loss

    async def _when_final(self, so_far: pb.Outcome) -> pb.Outcome:
        """The final outcome, or a pending one if the deadline comes first."""
        return await self._ledger.resolve(so_far.id, self._deadline) if so_far.outcome == _PENDING else so_far

    async def _follow_final_loss(self, fate: pb.Fate) -> pb.Outcome | None:
        return await self.on_known(await self._ledger.recall(fate.final_loss, self._deadline))

    def _move_past(self, loss: pb.Outcome) -> None:
        """Skips the losses of earlier calls. Unless the advice is to retry, it stops at the last, which decides."""
        lost = len(loss.fate.attempts) + loss.fate.unlisted if loss.fate.state == pb.Fate.LOST else 0
        self.number = max(self.number + 1, lost + 1 if loss.retryable else lost)


def _is_name_held(loss: pb.Outcome) -> bool:
    return loss.HasField("fate") and loss.fate.state != pb.Fate.LOST


def is_lost_for_good(loss: pb.Outcome) -> bool:
    """Whether every attempt is lost, and the ledger advises against another."""
    return loss.fate.state == pb.Fate.LOST and not loss.retryable

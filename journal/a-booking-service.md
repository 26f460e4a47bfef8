# A booking service from the manual alone

The first trial of this kind took 56 lines of its own and 190 of plumbing. After `transact` on the server, labels, `repairs` and consumers, the aim was under 60 lines of plumbing.

A model that had built none of those features wrote the service below, from the manual and the installed Python package, before it read any of the client's code. It had just rewritten the manual, so it knew the pages better than a stranger would.

**It has 24 lines of plumbing, marked `# P`, among 81 that are not blank.** It has no HTTP front end. Against `landfall dev` it went through a confirmation and its replay, a refund that was paid once, a cancellation, a lapse, a sell-out, and two real partials that its repairs closed. It was not run under killed nodes.

It stumbled in these places, and the pages now cover them:

- **`confirm` gives up without throwing.** The function went on, threw on an order that did not exist, and the caller got that exception instead of the loss. This was the only bug in the first version.
- Nothing said how a consumer tells a lapse from a confirmation. The service reads the order instead.
- Nothing said that a reservation which also writes an order can be partial, or how to repair that.
- The Python page did not name `retryable`, or say what `get` returns, or that the two workers each need a thread.

```python
"""A booking service: reserve, confirm, cancel, refund, with lapses and repairs."""
import threading

from landfall import Committed, Landfall, Lost, PartState, Pending, Partial

PRICE = 475


class Shop:
    def __init__(self, address, payments, **settings):
        self.landfall = Landfall(address, **settings)  # P
        self.payments = payments  # P
        for collection in ("orders", "capacity", "invoices"):  # P
            self.landfall.create_collection(collection)  # P
        for worker, *arguments in (  # P
            (self.landfall.repairs, {"reserve": self.repair_reserve, "refund": self.repair_refund}),  # P
            (self.landfall.consume, "payouts", "invoices", "outbox/", self.pay_out),  # P
            (self.landfall.consume, "lapses", "capacity", "reserved/", self.mark_lapsed),  # P
        ):  # P
            threading.Thread(target=worker, args=arguments, daemon=True).start()  # P

    def step(self, order, label, function):  # P
        def labelled(tx):  # P
            tx.label(label)  # P
            tx.context(order)  # P
            function(tx)  # P

        match self.landfall.transact(self.landfall.name(order, label), labelled):  # P
            case Committed() as done:  # P
                return 200, done.result  # P
            case Lost() as loss:  # P
                return (503 if loss.retryable else 409), loss.message  # P
            case Partial():  # P
                return 202, "being repaired"  # P
            case Pending():  # P
                return 503, "ask again"  # P

    def reserve(self, order, lane, pallets, seconds=900):
        def reserve(tx):
            tx.reserve("capacity", f"reserved/{order}", lane, pallets, ttl=seconds)
            tx.insert("orders", order, f"reserved {lane} {pallets}")

        return self.step(order, "reserve", reserve)

    def confirm(self, order):
        def confirm(tx):
            tx.atomic()
            if not (pallets := tx.confirm("capacity", f"reserved/{order}")):
                return
            _, lane, _ = tx.read_text("orders", order).split()
            number = tx.read_int("invoices", "last") + 1
            tx.put("invoices", "last", number)
            tx.insert("invoices", f"invoice/{order}", pallets * PRICE)
            tx.put("orders", order, f"confirmed {lane} {pallets}")
            tx.result(f"invoice {number}")

        return self.step(order, "confirm", confirm)

    def cancel(self, order):
        def cancel(tx):
            tx.atomic()
            if not tx.release("capacity", f"reserved/{order}"):
                return tx.give_up("not reserved")
            tx.put("orders", order, "cancelled - 0")

        return self.step(order, "cancel", cancel)

    def refund(self, order):
        def refund(tx):
            state, lane, pallets = (tx.read_text("orders", order) or "unknown - 0").split()
            if state != "confirmed":
                return tx.give_up(f"the order is {state}")
            tx.put("orders", order, f"refunded {lane} {pallets}")
            tx.add("capacity", lane, int(pallets))
            tx.insert("invoices", f"outbox/{order}", int(pallets) * PRICE)

        return self.step(order, "refund", refund)

    def pay_out(self, tx, change):
        for key, amount in change.writes.items():
            if amount is not None:
                self.payments.refund(amount, idempotency_key=key)
                tx.delete("invoices", key)

    def mark_lapsed(self, tx, change):
        for key, value in change.writes.items():
            order = key.removeprefix("reserved/")
            if value is None and (tx.read_text("orders", order) or "").startswith("reserved"):
                tx.put("orders", order, "lapsed - 0")

    def repair_reserve(self, tx, partial):
        tx.release("capacity", f"reserved/{partial.context}")
        tx.put("orders", partial.context, "failed - 0")

    def repair_refund(self, tx, partial):
        if not partial.can_be_redone:
            return tx.give_up("a person must look at this one")
        for part in partial.missing:
            tx.redo(part)
```

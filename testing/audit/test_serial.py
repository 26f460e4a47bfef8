#!/usr/bin/env python3
"""Small records in which every collection alone is right, and only an order across them can be wrong."""

import unittest

from judging.outcomes import checks_held, true_outcomes, true_reasons
from judging.partials import partials_need_a_rival
from judging.record import Record
from judging.serial import serializable

PUT = {"actions": [{"put": {"key": "k", "int": "1"}}]}
PUT_ANOTHER = {"actions": [{"put": {"key": "other", "int": "1"}}]}
DELETE = {"actions": [{"delete": {"key": "k"}}]}
ADD = {"actions": [{"add": {"key": "k", "delta": "1"}}]}


def saw(revision):
    return {"checks": [{"key": "k", "revision": str(revision)}]}


def record_of(submits, **orders):
    """`submits` are (id, start, end, part in a, part in b). A part with actions that is in no order was overtaken."""
    def call(kind, request, answer, start, end, **more):
        return {"call": kind, "request": request, "answer": answer, "status": 200, "start": start, "end": end, **more}

    def said(id, part):
        order = orders[part["collection"]]
        if "actions" in part and id not in order:
            return {"collection": part["collection"], "state": "NOT_LANDED", "reason": "OVERTAKEN", "key": "k"}
        return {"collection": part["collection"], "state": "LANDED",
                "revision": str(order.index(id) + 1 if id in order else 0)}

    lines, writes = [{"about": {"prefix": ""}}], {}
    for id, start, end, *shares in submits:
        parts = [{"collection": name, **share} for name, share in zip("ab", shares) if share]
        answers = [said(id, part) for part in parts]
        wrote = any(id in order for order in orders.values())
        kind = "COMMITTED" if all(answer["state"] == "LANDED" for answer in answers) else "PARTIAL" if wrote else "LOST"
        lines.append(call("submit", {"id": id, "parts": parts}, {"id": id, "outcome": kind, "parts": answers}, start, end))
        for part in parts:
            writes[id, part["collection"]] = [
                action.get("put") or {"key": "k", **({"deleted": True} if "delete" in action else {"int": "1"})}
                for action in part.get("actions", [])]
    for name, order in orders.items():
        changes = [{"revision": str(at + 1), "transaction": id, "writes": writes[id, name]} for at, id in enumerate(order)]
        lines.append(call("changes", {"collection": name}, {"revision": str(len(order)), "changes": changes}, 30, 31,
                          final=True))
    return Record(lines)


def race(ada, bob):
    return record_of([("ada", 0, 20, ada, ada), ("bob", 11, 12, bob, bob)], a=["ada", "bob"], b=["bob", "ada"])


def overtaken_beside(rival, at):
    return record_of([("victim", 0, 20, PUT, PUT), ("rival", at, at + 1, None, rival)],
                     a=["victim"], b=["rival"] if "actions" in rival else [])


class SerialOrder(unittest.TestCase):
    def assert_cycle(self, record, expected=True):
        self.assertFalse(any(checks_held(record)) or any(true_outcomes(record)))
        self.assertEqual(any(serializable(record)), expected)

    def test_write_skew_is_found(self):
        self.assert_cycle(record_of([("open", 0, 1, None, PUT), ("close", 2, 20, saw(0), PUT), ("book", 13, 14, PUT, saw(1))],
                                    a=["book"], b=["open", "close"]))

    def test_two_writers_that_each_win_one_key_are_found(self):
        self.assert_cycle(race(PUT, PUT))

    def test_a_reader_that_sees_half_of_a_writer_is_found(self):
        self.assert_cycle(record_of([("w", 0, 20, PUT, PUT), ("r", 11, 12, saw(1), saw(0))], a=["w"], b=["w"]))

    def test_a_check_of_a_whole_collection_depends_on_every_write(self):
        self.assert_cycle(record_of([("w", 0, 20, PUT, PUT), ("r", 11, 12, {"revision": "1"}, {"revision": "0"})],
                                    a=["w"], b=["w"]))

    def test_an_order_that_contradicts_real_time_is_found(self):
        self.assert_cycle(record_of([("w", 0, 20, PUT, PUT), ("saw", 11, 12, saw(1), None), ("missed", 13, 14, None, saw(0))],
                                    a=["w"], b=["w"]))

    def test_adds_commute_only_with_adds(self):
        self.assert_cycle(race(ADD, ADD), False)
        self.assert_cycle(race(ADD, PUT))

    def test_writers_of_different_keys_may_land_in_either_order(self):
        self.assert_cycle(race(PUT, PUT_ANOTHER), False)

    def test_a_key_that_was_absent_twice_may_have_been_seen_either_time(self):
        self.assert_cycle(record_of([("insert", 1, 2, PUT, None), ("delete", 3, 4, DELETE, PUT),
                                     ("early", 0, 20, saw(0), saw(0)), ("late", 0, 20, saw(0), saw(1))],
                                    a=["insert", "delete"], b=["delete"]), False)

    def test_only_a_conflicting_rival_after_the_hold_overtakes_a_part(self):
        for check in partials_need_a_rival, true_reasons:
            self.assertFalse(any(check(overtaken_beside(PUT, 11))))
            self.assertFalse(any(check(overtaken_beside(saw(0), 11))))
            self.assertTrue(any(check(overtaken_beside(PUT, 8))))
            self.assertTrue(any(check(overtaken_beside(saw(0), 8))))
            self.assertTrue(any(check(overtaken_beside(PUT_ANOTHER, 11))))

    def test_a_check_makes_a_partial_only_if_its_transaction_landed(self):
        submits = [("victim", 0, 20, PUT, PUT), ("rival", 11, 12, PUT_ANOTHER, saw(0))]
        self.assertFalse(any(partials_need_a_rival(record_of(submits, a=["victim", "rival"], b=[]))))
        self.assertTrue(any(partials_need_a_rival(record_of(submits, a=["victim"], b=[]))))


if __name__ == "__main__":
    unittest.main()

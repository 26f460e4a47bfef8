"""Another cluster comes to answer at the client's address. Each has five revisions, and gives one to a page."""

import unittest

from scripted import PONG, ScriptedNode

from landfall import Code, Landfall, LandfallError


class ReplacedClusterTest(unittest.TestCase):
    def setUp(self):
        self.cluster = "old#1"
        self.listings = 0
        self.landfall = Landfall(ScriptedNode(self, self.answer).address)
        self.addCleanup(self.landfall.close)

    def answer(self, call):
        match call.WhichOneof("request"):
            case "list_collections":
                self.listings += 1
                return {"collections": {"cluster": self.cluster}}
            case "scan":
                told, self.cluster = self.cluster if call.scan.HasField("cluster") else "", "new#2"
                return {"scan": {"revision": 3, "cluster": told}}
            case "cut" if call.cut.cluster in ("", self.cluster):
                return {"cut": {"cursor": self.cluster, "collections": [{"collection": "c", "through": 5}]}}
            case "changes" if call.changes.cluster in ("", self.cluster):
                changes = [{"revision": call.changes.after + 1}]
                return {"changes": {"cluster": self.cluster, "revision": 5, "changes": changes}}
            case "catch_up" if call.catch_up.cluster == self.cluster:
                return {"catchUp": {"done": True}}
            case "changes" | "cut" | "catch_up":
                return {"failure": {"code": Code.OUT_OF_RANGE}}
        return PONG

    def assert_refused(self, call, *args):
        self.assertRaisesRegex(LandfallError, "OUT_OF_RANGE", call, *args)

    def test_an_old_cursor_is_refused_though_another_follower_begins_anew_at_the_same_revision(self) -> None:
        saved = next(begun := self.landfall.changes("c", "c:2@old.1")).cursor
        self.cluster = "new#2"
        anew = self.landfall.current_cursor("c")
        self.assertEqual((saved, anew), ("c:3@old.1", "c:3@new.2"))
        self.assertEqual([change.cursor for change in self.landfall.changes("c", anew)], ["c:4@new.2", "c:5@new.2"])
        self.assert_refused(next, self.landfall.follow_changes("c", saved))
        self.assertEqual(len(list(self.landfall.changes("c"))), 5)
        self.assert_refused(next, self.landfall.follow_changes("c", saved))
        self.assert_refused(next, begun)
        self.assertEqual(len(list(self.landfall.changes("c", 2, cluster_id="new#2"))), 3)

    def test_a_stream_from_the_start_stays_with_its_first_cluster(self) -> None:
        next(begun := self.landfall.follow_changes("c"))
        self.cluster = "new#2"
        self.assert_refused(next, begun)

    def test_a_snapshot_is_of_one_cluster(self):
        self.assert_refused(self.landfall.snapshot, ["c"])
        self.assertEqual(self.landfall.snapshot(["c"], follow=True).cursor, "new#2")
        self.assertEqual(self.listings, 0, "calls that need the directory")

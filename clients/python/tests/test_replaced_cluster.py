"""Another cluster comes to answer at the client's address. Each has five revisions, and gives one to a page."""

import unittest

from scripted import PONG, ScriptedNode

from landfall import Code, Landfall, LandfallError


class ReplacedClusterTest(unittest.TestCase):
    def setUp(self):
        self.cluster = "old"
        self.listings = 0
        self.landfall = Landfall(ScriptedNode(self, self.answer).address)
        self.addCleanup(self.landfall.close)

    def answer(self, call):
        match call.WhichOneof("request"):
            case "list_collections":
                self.listings += 1
                return {"collections": {"cluster": self.cluster}}
            case "scan":
                told, self.cluster = self.cluster if call.scan.HasField("cluster") else "", "new"
                return {"scan": {"revision": 3, "cluster": told}}
            case "read":
                return {"read": {"revision": 3}}
            case "cut" if call.cut.cluster in ("", self.cluster):
                return {"cut": {"cursor": self.cluster, "collections": [{"collection": "c", "through": 5}]}}
            case "changes" if call.changes.cluster in ("", self.cluster):
                changes = [{"revision": call.changes.after + 1}]
                return {"changes": {"cluster": self.cluster, "revision": 5, "changes": changes}}
            case "changes" | "cut":
                return {"failure": {"code": Code.OUT_OF_RANGE}}
        return PONG

    def assert_refused(self, call, *args):
        self.assertRaisesRegex(LandfallError, "OUT_OF_RANGE", call, *args)

    def test_a_bare_revision_is_refused_however_often_it_is_given_and_whatever_else_is_read(self):
        next(begun := self.landfall.changes("c", 2))
        self.cluster = "new"
        for _ in range(2):
            self.assert_refused(next, self.landfall.follow_changes("c", 2))
        self.assertEqual(len(list(self.landfall.changes("c"))), 5)
        self.assert_refused(next, self.landfall.follow_changes("c", 2))
        self.assert_refused(next, begun)
        self.assertEqual(len(list(self.landfall.changes("c", 2, cluster_id="new"))), 3)

    def test_a_refused_follower_goes_on_from_a_new_revision_and_no_other_does(self):
        next(self.landfall.changes("c", 2))
        for cluster in ("new", "third"):
            self.cluster = cluster
            self.landfall.read("c", [])
            self.assert_refused(next, self.landfall.follow_changes("c", 3))
            revision = self.landfall.read("c", []).revision
            self.assert_refused(next, self.landfall.follow_changes("c", 2))
            self.assertEqual(next(self.landfall.follow_changes("c", revision)).revision, 4)
            self.assertEqual(next(self.landfall.follow_changes("c", 4)).revision, 5)
            for stale in (2, 3, 4):
                self.assert_refused(next, self.landfall.follow_changes("c", stale))

    @unittest.expectedFailure
    def test_an_old_revision_is_refused_though_it_equals_a_new_starting_point(self):
        """The known issue "Two clusters' revisions can be the same number"."""
        old = next(self.landfall.changes("c", 2)).revision
        self.cluster = "new"
        self.assert_refused(next, self.landfall.follow_changes("c", 2))
        self.landfall.read("c", [])
        self.assert_refused(next, self.landfall.follow_changes("c", old))

    def test_a_snapshot_is_of_one_cluster(self):
        self.assert_refused(self.landfall.snapshot, ["c"])
        self.assertEqual(self.landfall.snapshot(["c"], follow=True).cursor, "new")
        self.assertEqual(self.listings, 0, "calls that need the directory")

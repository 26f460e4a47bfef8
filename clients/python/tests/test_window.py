"""The limit on how many calls run at once. Time is counted, not measured."""

import unittest
from time import monotonic

from landfall._window import Limit


class LimitTest(unittest.TestCase):
    def test_a_swamped_node_gets_what_it_has_lately_ended_and_its_allowance_back_slowly(self):
        limit, now = Limit(), monotonic()

        def review(swamped, times=1):
            nonlocal now
            for _ in range(times):
                for _ in range(20):
                    limit.count_end()
                now += 0.1
                limit.review(now, limit.size, limit.size, 2560, swamped)
            return limit.size

        self.assertEqual(review(False), 2560)
        self.assertIn(review(True, 100), range(350, 401), "200 a second for 2 s")
        self.assertLess(review(False), 450)
        self.assertGreaterEqual(review(False, 40), 2560)

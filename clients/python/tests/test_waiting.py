import threading
import unittest

from landfall._waiting import BlockingMailbox, finish


class WaitingTest(unittest.TestCase):
    def test_a_wait_whose_time_runs_out_at_once_still_ends(self):
        def wait_briefly():
            for step in range(20_000):
                finish(BlockingMailbox().get(step % 20 * 1e-7))

        waiter = threading.Thread(target=wait_briefly, daemon=True)
        waiter.start()
        waiter.join(120)

        self.assertFalse(waiter.is_alive())

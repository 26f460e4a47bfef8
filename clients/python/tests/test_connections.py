"""What the client does when a connection or a node is bad."""

import asyncio
import gc
import os
import socket
import subprocess
import sys
import traceback
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import grpc
from scripted import PONG, Link, ScriptedNode, eventually, sound

from landfall import AsyncLandfall, Code, Draft, Landfall, LandfallError, Pending

# With these, a call succeeds only if it leaves a node before its try is over.
endless_tries = mock.patch("landfall._nodes._TRY_SECONDS", 600)
# On a busy machine, a sound node may seem to have fallen silent.
never_quiet = mock.patch("landfall._fitness._QUIET_SECONDS", 600)


def waiting(unfit):
    return lambda call: None if call.WhichOneof("request") else {**PONG, "route": {"unfit": unfit}}


class ConnectionsTest(unittest.TestCase):
    def client(self, *nodes, **settings):
        """It begins at the first."""
        with mock.patch("random.SystemRandom.sample", lambda _, all, count: all):
            landfall = Landfall([node.address for node in nodes], **settings)
        self.addCleanup(landfall.close)
        return landfall

    def assert_fails(self, code, call):
        with self.assertRaises(LandfallError) as raised:
            call()
        self.assertEqual(raised.exception.code, code)

    @endless_tries
    @never_quiet
    def test_a_node_that_says_it_is_unfit_is_left_and_not_asked_again(self):
        unfit = ScriptedNode(self, waiting(unfit=True))
        landfall = self.client(unfit, ScriptedNode(self))
        for _ in range(3):
            self.assertIsNone(landfall.get("c", "k"))
        self.assertEqual(len(unfit.requests("read")), 1)

    @endless_tries
    def test_a_node_that_falls_silent_is_left(self):
        link = Link(self, ScriptedNode(self))
        landfall = self.client(link, ScriptedNode(self))
        landfall.get("c", "k")
        link.forget()
        self.assertIsNone(landfall.get("c", "k"))

    @never_quiet
    def test_a_call_that_waits_at_a_fit_node_stays_there(self):
        landfall = self.client(ScriptedNode(self, waiting(unfit=False)), ScriptedNode(self), deadline=2)
        self.assert_fails(Code.DEADLINE_EXCEEDED, lambda: landfall.get("c", "k"))

    @endless_tries
    @never_quiet
    def test_nodes_without_a_majority_are_asked_once(self):
        cut_off = [ScriptedNode(self, lambda _: {"failure": {"code": Code.UNAVAILABLE}}) for _ in range(2)]
        landfall = self.client(*cut_off, ScriptedNode(self))
        for _ in range(5):
            landfall.get("c", "k")
        self.assertEqual([len(node.requests("read")) for node in cut_off], [1, 1])

    def test_a_connection_that_a_firewall_forgot_is_replaced(self):
        node = ScriptedNode(self)
        link = Link(self, node)
        landfall = self.client(link)
        landfall.get("c", "k")
        link.forget()
        self.assertIsNone(landfall.get("c", "k"))
        self.assertEqual(node.sessions, 2)

    def test_nodes_that_are_all_further_away_than_a_first_try_allows_are_still_heard(self):
        link = Link(self, ScriptedNode(self), delay=0.8)
        self.assertIsNone(self.client(link, link, link).get("c", "k"))

    def test_one_node_that_refuses_the_credentials_fails_no_call(self):
        refusing = ScriptedNode(self, lambda _: grpc.StatusCode.UNAUTHENTICATED)
        self.assertIsNone(self.client(refusing, ScriptedNode(self)).get("c", "k"))
        self.assert_fails(Code.UNAUTHENTICATED, lambda: self.client(refusing, refusing).get("c", "k"))

    def test_a_session_whose_token_runs_out_is_opened_again(self):
        node = ScriptedNode(self, lambda call: grpc.StatusCode.UNAUTHENTICATED if len(node.calls) == 2 else sound(call))
        landfall = self.client(node)
        self.assertEqual([landfall.get("c", "k"), landfall.get("c", "k")], [None, None])

    def test_a_call_that_is_too_large_fails_alone(self):
        node, draft = ScriptedNode(self), Draft()
        draft.put("c", "k", bytes(5 << 20))
        self.assert_fails(Code.INVALID_ARGUMENT, lambda: self.client(node).submit("b", draft))
        self.assertEqual(node.calls, [])

    def test_closing_ends_open_calls(self):
        node = ScriptedNode(self, waiting(unfit=False))
        landfall = self.client(node, deadline=600)
        with ThreadPoolExecutor() as pool:
            read = pool.submit(landfall.get, "c", "k")
            booking = pool.submit(landfall.transact, "b", lambda tx: tx.add("c", "k", 1))
            eventually(lambda: node.requests("read") and node.requests("submit"))
            landfall.close()
            self.assert_fails(Code.CANCELLED, read.result)
            self.assertIsInstance(booking.result(), Pending)
        eventually(lambda: node.open_sessions == 0)

    def test_a_client_that_is_dropped_hangs_up(self):
        node = ScriptedNode(self)
        Landfall(node.address).get("c", "k")
        gc.collect()
        eventually(lambda: node.open_sessions == 0)

    def test_a_client_serves_an_exit_handler_that_is_older_than_it(self):
        program = """if True:
            import atexit, sys
            atexit.register(lambda: print(landfall.transact("last", lambda tx: tx.put("c", "k", 1)).committed))
            from landfall import Landfall
            landfall = Landfall(sys.argv[1])
            landfall.get("c", "k")
        """
        command = [sys.executable, "-c", program, ScriptedNode(self).address]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)
        self.assertEqual(ended.stdout, "True\n", ended.stderr)

    def test_one_client_serves_one_event_loop_after_another(self):
        landfall = AsyncLandfall(ScriptedNode(self).address)
        self.addCleanup(landfall.close)
        self.assertEqual([asyncio.run(landfall.get("c", "k")) for _ in range(2)], [None, None])

    @unittest.skipUnless(hasattr(os, "fork"), "this system has no fork")
    def test_a_client_in_use_serves_the_parent_and_its_forked_children(self):
        program = """if True:
            import os, signal, sys, threading
            from landfall import Landfall
            landfall = Landfall(sys.argv[1])
            def keep_reading():
                while True:
                    landfall.get("c", "busy")
            busy = threading.Thread(target=keep_reading, daemon=True)
            busy.start()
            for _ in range(10):
                landfall.get("c", "parent")
                if (child := os.fork()) == 0:
                    signal.alarm(40)
                    landfall.get("c", "child")
                    os._exit(0)
                assert os.waitpid(child, 0)[1] == 0 and busy.is_alive()
        """
        node = ScriptedNode(self)
        for own_support in ("0", "1"):
            environment = {**os.environ, "GRPC_ENABLE_FORK_SUPPORT": own_support}
            subprocess.run([sys.executable, "-c", program, node.address], env=environment, check=True, timeout=120)
        self.assertGreaterEqual(sum(read.keys == ["child"] for read in node.requests("read")), 20)

    @unittest.skipUnless(os.path.isdir("/proc/self/task"), "this system lists no threads")
    def test_grpc_has_stopped_by_the_time_of_a_fork_that_follows_a_refused_connection(self):
        """Of so many default timers, one always outlasts the wait. A busy machine may too, so one fork must succeed."""
        program = """if True:
            import sys, time
            from landfall import _forks
            from landfall._credentials import Credentials
            from landfall._session import Session
            def stops():
                sessions = [Session(sys.argv[1], Credentials(None, None)) for _ in range(40)]
                while not all(session.error for session in sessions):
                    time.sleep(0.001)
                _forks._before()
                stopped = not _forks._grpc_may_run()
                _forks._after()
                return stopped
            assert any(stops() for _ in range(10))
        """
        with socket.socket() as refusing:
            refusing.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{refusing.getsockname()[1]}"
            subprocess.run([sys.executable, "-c", program, address], check=True, timeout=120)

    def test_a_stream_goes_on_though_no_session_lasts_as_long_as_a_page_waits(self):
        def answer(call):
            if call.changes.wait.seconds:
                return grpc.StatusCode.UNAVAILABLE
            return (
                {"changes": {"changes": [{"revision": call.changes.after + 1}]}} if call.HasField("changes") else PONG
            )

        node = ScriptedNode(self, answer)
        with Landfall(node.address) as landfall:
            stream = landfall.follow_changes("c")
            self.assertEqual([next(stream).revision for _ in range(2)], [1, 2])
        self.assertIn((1, 1), [(each.after, each.wait.seconds) for each in node.requests("changes")])

    def test_no_error_repeats_a_token(self):
        secret, address = "eyJ.secret", ScriptedNode(self).address
        mistakes = [{"LANDFALL_CA": secret}, {"LANDFALL_TOKEN_FILE": secret}, {"LANDFALL_TOKEN": f"{secret}\n{secret}"}]
        for environment in mistakes:
            with self.subTest(list(environment)), mock.patch.dict(os.environ, environment):
                with self.assertRaises((OSError, LandfallError)) as raised, Landfall(address) as landfall:
                    landfall.get("c", "k")
                self.assertNotIn(secret, "".join(traceback.format_exception(raised.exception)))

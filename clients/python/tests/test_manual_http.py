"""The `transact` that docs/transact.md prints, against answers that the conformance suite's cluster never gives."""

import json
import re
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

PAGE = Path(__file__).parents[3] / "docs" / "transact.md"


class FullDisks(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response_only(507)
        self.end_headers()
        self.wfile.write(json.dumps({"code": 9, "message": "the disks are too full", "diskFull": True}).encode())


class ManualHttpTest(unittest.TestCase):
    def test_full_disks_are_a_refusal_and_no_unknown_outcome(self) -> None:
        manual: dict[str, Any] = {}
        exec(re.findall("```python\n(.*?)```", PAGE.read_text("utf-8"), re.DOTALL)[0], manual)
        with HTTPServer(("127.0.0.1", 0), FullDisks) as node:
            threading.Thread(target=node.serve_forever).start()
            try:
                with self.assertRaisesRegex(manual["Refused"], "too full"):
                    manual["transact"]([f"127.0.0.1:{node.server_port}"], "b", lambda *_: {"c": []})
            finally:
                node.shutdown()

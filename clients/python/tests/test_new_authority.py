"""The CA file is replaced while the client runs."""

import os
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

from landfall._credentials import Credentials


def certificate(body: bytes) -> bytes:
    return b"-----BEGIN CERTIFICATE-----\n" + body + b"\n-----END CERTIFICATE-----\n"


class NewAuthorityTest(unittest.TestCase):
    def test_both_certificates_are_kept_however_they_were_joined(self) -> None:
        old, new = certificate(b"old"), certificate(b"new")
        with mock.patch("landfall._credentials.grpc") as grpc, tempfile.TemporaryDirectory() as folder:
            for between in ("", "\n", " ", "\r\n\ufeff", "\nsubject=CN=next\n"):
                (ca := Path(folder, "ca.crt")).write_bytes(old.strip() + between.encode() + new)
                Credentials(ca, "token").channel_to("127.0.0.1:1")
                grpc.ssl_channel_credentials.assert_called_with(old + new)

    def test_a_file_that_is_cut_anywhere_in_a_certificate_is_refused(self) -> None:
        old, new = certificate(b"old"), certificate(b"new").strip()
        with tempfile.TemporaryDirectory() as folder:
            for length in range(1, len(new)):
                (ca := Path(folder, "ca.crt")).write_bytes(old + new[:length])
                self.assertRaisesRegex(ValueError, "CA file .* cut short", Credentials, ca, "token")

    def test_each_connection_trusts_the_last_file_that_could_be_read(self):
        old, new = certificate(b"old"), certificate(b"new")
        with mock.patch("landfall._credentials.grpc") as grpc, tempfile.TemporaryDirectory() as folder:
            ca = Path(folder, "ca.crt")
            ca.write_bytes(old)
            credentials = Credentials(ca, "token")
            for change in (lambda: ca.write_bytes(new), lambda: ca.write_bytes(old + new[:40]), ca.unlink):
                change()
                credentials.channel_to("127.0.0.1:1")
                grpc.ssl_channel_credentials.assert_called_with(new)

    def test_a_pipe_is_read_once(self):
        pem = certificate(b"piped")
        with mock.patch("landfall._credentials.grpc") as grpc, tempfile.TemporaryDirectory() as folder:
            os.mkfifo(ca := Path(folder, "ca.crt"))
            threading.Thread(target=ca.write_bytes, args=[pem], daemon=True).start()
            connecting = threading.Thread(target=Credentials(ca, "token").channel_to, args=["127.0.0.1:1"], daemon=True)
            connecting.start()
            connecting.join(60)
            grpc.ssl_channel_credentials.assert_called_with(pem)

    def test_so_is_a_token_in_a_pipe(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            os.mkfifo(pipe := Path(folder, "token"))
            threading.Thread(target=pipe.write_text, args=["piped"], daemon=True).start()
            with mock.patch.dict(os.environ, LANDFALL_TOKEN_FILE=str(pipe)):
                credentials = Credentials(None, None)
            first = credentials.headers()
        self.assertEqual([first, credentials.headers()], [[("authorization", "Bearer piped")]] * 2)

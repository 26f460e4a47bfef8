"""The cluster's `revoked.txt`, and the handshake that checks a node against it."""

import contextlib
import re
import socket
import ssl
import threading
from datetime import datetime
from pathlib import Path
from typing import Any

from landfall._errors import Code, LandfallError

_LINE = re.compile(r"(\S+)\s+(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(\.\d+)?Z")
_HANDSHAKE_SECONDS = 5


class RevokedList:
    """Each line has a host and a time, and covers the certificates whose first name is that host, and which began by
    then. It only grows, so a file that is read in the middle of a copy lets nobody back in.
    """

    def __init__(self, ca_file: Path) -> None:
        self._file = ca_file.with_name("revoked.txt")
        self._latest_starts: dict[str, float] = {}
        self._lock = threading.Lock()
        self._read()

    def has_any(self) -> bool:
        """Reads the file again first."""
        with contextlib.suppress(OSError, ValueError):  # The file is being replaced.
            self._read()
        return bool(self._latest_starts)

    def vet(self, address: str, ca: bytes) -> tuple[str, bytes]:
        """Gives the IP address and port that answered, and its certificate, which is not revoked.

        grpcio lets nobody see a server's certificate. So this makes a handshake of its own, and gRPC must then trust
        that one certificate in place of the authority.
        """
        host, _, port = address.rpartition(":")
        host = host.strip("[]")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # As gRPC does.
        context.load_verify_locations(cadata=ca.decode())
        context.set_alpn_protocols(["h2"])
        try:
            with (
                socket.create_connection((host, int(port)), _HANDSHAKE_SECONDS) as plain,
                context.wrap_socket(plain, server_hostname=host) as secured,
            ):
                ip = secured.getpeername()[0]
                fields: dict[str, Any] = secured.getpeercert() or {}
                encoded = secured.getpeercert(binary_form=True) or b""
        except ssl.SSLCertVerificationError as error:
            raise LandfallError(Code.UNAUTHENTICATED, f"TLS failed: check the CA and the host. {error}") from None
        except OSError as error:
            raise LandfallError(Code.UNAVAILABLE, f"{address}: {error}") from None
        first = next((name.lower() for _, name in fields.get("subjectAltName", ())), "")
        if ssl.cert_time_to_seconds(fields["notBefore"]) <= self._latest_starts.get(first, float("-inf")):
            # Another node may serve the call.
            raise LandfallError(Code.UNAVAILABLE, f"{address}: the key of {first} is revoked in revoked.txt")
        return f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}", ssl.DER_cert_to_PEM_cert(encoded).encode()

    def _read(self) -> None:
        if not self._file.exists():
            return
        for line in filter(None, map(str.strip, self._file.read_text("utf-8-sig", "replace").splitlines())):
            if not (words := _LINE.fullmatch(line)):
                raise ValueError("The revoked.txt beside the CA file is damaged. Copy it again.")
            host, latest = words[1].lower(), datetime.fromisoformat(words[2] + "+00:00").timestamp()
            with self._lock:
                self._latest_starts[host] = max(latest, self._latest_starts.get(host, latest))

"""TLS, and the token that is only ever sent over it."""

import contextlib
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import TypeAlias

import grpc

from landfall._errors import Code, LandfallError
from landfall._revoked import RevokedList

Token: TypeAlias = str | Callable[[], str]
File: TypeAlias = str | os.PathLike[str]

_CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
    # After a refused connection this timer keeps gRPC's threads alive, and a fork must wait for those to end.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
    # Or a new channel would take over the connection of the one that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_receive_message_length", 256 << 20),
]

_BLOCK = re.compile(rb"-----BEGIN ([A-Z0-9 ]{1,40})-----[A-Za-z0-9+/=\s]*-----END \1-----")
# What is left of a mark. Other text between blocks is a comment, as OpenSSL writes them.
_FRAGMENT = re.compile(rb"-----[BE]|-\Z|(BEGIN|END) [A-Z0-9 ]{0,40}CERTIFICATE")


class Credentials:
    def __init__(self, ca_file: File | None, token: Token | None) -> None:
        if token is not None and not isinstance(token, str) and not callable(token):
            raise TypeError("The token must be a str, or a function that gives one.")
        if ca_file is None:
            ca_file = os.environ.get("LANDFALL_CA") or None
        self._token = _token_from_environment() if token is None else token
        self._ca_file = ca_file
        self._ca = None if ca_file is None else _read_ca(ca_file)
        self._revoked = None if ca_file is None else RevokedList(Path(ca_file))

    def channel_to(self, address: str) -> grpc.Channel:
        target = f"dns:///{address}"  # Or a host named "unix" would be taken for a scheme.
        if self._ca is None and self._token is None:
            return grpc.insecure_channel(target, _CHANNEL_OPTIONS)
        if self._ca_file is not None and os.path.isfile(self._ca_file):  # A pipe would block a second reader.
            with contextlib.suppress(OSError, ValueError):  # The file is being replaced, or was a temporary one.
                self._ca = _read_ca(self._ca_file)
        if self._ca is not None and self._revoked is not None and self._revoked.has_any():
            answered, certificate = self._revoked.vet(address, self._ca)
            options = [*_CHANNEL_OPTIONS, ("grpc.default_authority", address)]
            return grpc.secure_channel(f"dns:///{answered}", grpc.ssl_channel_credentials(certificate), options)
        return grpc.secure_channel(target, grpc.ssl_channel_credentials(self._ca), _CHANNEL_OPTIONS)

    def headers(self) -> list[tuple[str, str]]:
        """No error repeats the token, as gRPC's own complaint about it would."""
        if self._token is None:
            return []
        try:
            token = (self._token if isinstance(self._token, str) else self._token()).strip("\ufeff \t\r\n")
        except Exception as error:
            why = error.strerror if isinstance(error, OSError) else type(error).__name__
            raise LandfallError(Code.UNAUTHENTICATED, f"The token could not be read: {why}") from None
        if not re.fullmatch(r"[!-~]+", token):
            raise LandfallError(Code.UNAUTHENTICATED, "The token is empty, or has characters that no token has.")
        return [("authorization", f"Bearer {token}")]


def _read_ca(file: File) -> bytes:
    """No error repeats the file's name, which may be a token that was put in the wrong place."""
    try:
        pem = Path(file).read_bytes()
    except OSError as error:
        raise OSError(error.errno, f"The CA file (ca_file, or LANDFALL_CA) cannot be read: {error.strerror}") from None
    if b"-----BEGIN CERTIFICATE-----" not in pem:
        raise ValueError("The CA file (ca_file, or LANDFALL_CA) holds no certificate. Give the cluster's ca.crt.")
    if _FRAGMENT.search(_BLOCK.sub(b"\n", pem)):
        raise ValueError(
            "The CA file (ca_file, or LANDFALL_CA) has a certificate that is cut short or damaged. Copy it again."
        )
    # gRPC would skip a block whose marks share a line.
    return b"".join(
        line.strip() + b"\n" for block in _BLOCK.finditer(pem) for line in block[0].splitlines() if line.strip()
    )


def _token_from_environment() -> Token | None:
    if file := os.environ.get("LANDFALL_TOKEN_FILE"):
        if Path(file).is_fifo():  # A pipe gives its content once, and then blocks whoever opens it.
            return Path(file).read_text("utf-8")
        return lambda: Path(file).read_text("utf-8")
    return os.environ.get("LANDFALL_TOKEN") or None

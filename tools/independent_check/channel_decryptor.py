"""Decrypts the captured packets of channels, with the key log of the cluster's servers."""

import contextlib
from collections import defaultdict
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

CONNECT, SEALED, SEALED_REPLY, PRIORITY_SEALED = 0x53, 0x54, 0x5A, 0x66
HEADER_SIZES = {CONNECT: 98, SEALED: 17, SEALED_REPLY: 10, PRIORITY_SEALED: 17}
FRAGMENT_HEADER_SIZE = 5
MAX_FRAGMENT_SIZE = 1024


def remove_credential_fragment(plaintext: bytes) -> bytes:
    remaining_size = int.from_bytes(plaintext[2:4]) - plaintext[4] * MAX_FRAGMENT_SIZE
    return plaintext[FRAGMENT_HEADER_SIZE + min(MAX_FRAGMENT_SIZE, max(0, remaining_size)) :]


class ChannelDecryptor:
    def __init__(self, key_log_path: Path) -> None:
        # By connection id: the client's key and the server's.
        self.keys: dict[bytes, list[bytes]] = {}
        for line in key_log_path.read_text().splitlines():
            connection_id, *keys = map(bytes.fromhex, line.split())
            self.keys[connection_id] = keys
        # By (client, server), oldest first. A server's packet names no connection id.
        self.connection_ids: dict[tuple[str, str], list[bytes]] = defaultdict(list)

    def is_channel_unopened(self, datagram: bytes) -> bool:
        """A server logs a channel's keys only when it accepts a connect packet."""
        return datagram[0] != SEALED_REPLY and datagram[1:9] not in self.keys

    def decrypt_message(self, client: str, server: str, datagram: bytes) -> bytes:
        """The type of `datagram` must be in HEADER_SIZES. Raises ValueError if no key fits."""
        is_reply = datagram[0] == SEALED_REPLY
        connection_ids = self.connection_ids[client, server]
        if not is_reply and datagram[1:9] in self.keys and datagram[1:9] not in connection_ids:
            connection_ids.append(datagram[1:9])
        header = datagram[: HEADER_SIZES[datagram[0]]]
        nonce = bytes(4) + header[-8:][::-1]
        for connection_id in reversed(connection_ids):
            cipher = ChaCha20Poly1305(self.keys[connection_id][is_reply])
            with contextlib.suppress(InvalidTag):
                plaintext = cipher.decrypt(nonce, datagram[len(header) :], header)
                is_connect = datagram[0] == CONNECT
                return remove_credential_fragment(plaintext) if is_connect else plaintext
        raise ValueError(
            f"no logged key decrypts packet type {datagram[0]:#x} between {client} and {server}"
        )

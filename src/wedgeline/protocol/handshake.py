"""Mutual challenge and response, in three messages of fixed size.

    client: magic, version, role, client nonce
    server: magic, version, server nonce, server proof
    client: client proof

A proof is an HMAC, under the role's key, of the prover's side, both nonces and the name of the node that the client
means to reach. An address that leads to another node of the same cluster therefore fails too.
"""

import hmac
import os
import struct

from wedgeline.config import Credential, Role
from wedgeline.errors import AuthenticationError, ProtocolError

MAGIC = b"WDGL"
PROTOCOL_VERSION = 8
NONCE_SIZE = PROOF_SIZE = 32
GREETING = struct.Struct(f"<4sHH{NONCE_SIZE}s")
CHALLENGE = struct.Struct(f"<4sH{NONCE_SIZE}s{PROOF_SIZE}s")


def _compute_proof(credential: Credential, side: bytes, greeting: bytes, server_nonce: bytes, node_name: str) -> bytes:
    return hmac.digest(credential.key, side + greeting + server_nonce + node_name.encode(), "sha256")


class ClientHandshake:
    def __init__(self, credential: Credential, node_name: str) -> None:
        self._credential = credential
        self._node_name = node_name
        self.greeting = GREETING.pack(MAGIC, PROTOCOL_VERSION, credential.role, os.urandom(NONCE_SIZE))

    def answer_challenge(self, challenge: bytes) -> bytes:
        """Verify the server's proof and return the client's."""
        magic, version, nonce, proof = CHALLENGE.unpack(challenge)
        if magic != MAGIC:
            raise ProtocolError(f"the program at the address of {self._node_name} is not wedgeline")
        if version != PROTOCOL_VERSION:
            raise ProtocolError(f"{self._node_name} uses protocol version {version}, expected {PROTOCOL_VERSION}")
        if not hmac.compare_digest(
            proof, _compute_proof(self._credential, b"S", self.greeting, nonce, self._node_name)
        ):
            raise AuthenticationError(
                f"the node at the address of {self._node_name} has another name or another secret; "
                "check credential_file and the addresses in the cluster file"
            )
        return _compute_proof(self._credential, b"C", self.greeting, nonce, self._node_name)


class ServerHandshake:
    """`challenge` is sent for any protocol version, so that the client can name a mismatch."""

    def __init__(self, admin_credential: Credential, node_name: str, greeting: bytes) -> None:
        magic, self._version, role, _ = GREETING.unpack(greeting)
        if magic != MAGIC or role not in tuple(Role):
            raise ProtocolError("the peer is not a wedgeline client")
        self._credential = admin_credential.derive(Role(role))
        nonce = os.urandom(NONCE_SIZE)
        proof = _compute_proof(self._credential, b"S", greeting, nonce, node_name)
        self.challenge = CHALLENGE.pack(MAGIC, PROTOCOL_VERSION, nonce, proof)
        self._expected_proof = _compute_proof(self._credential, b"C", greeting, nonce, node_name)

    def verify_proof(self, proof: bytes) -> Role:
        if self._version != PROTOCOL_VERSION:
            raise ProtocolError(f"the peer uses protocol version {self._version}, expected {PROTOCOL_VERSION}")
        if not hmac.compare_digest(proof, self._expected_proof):
            raise AuthenticationError("the peer did not prove the cluster secret")
        return self._credential.role

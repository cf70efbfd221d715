import pytest

from wedgeline.config import Credential, Role
from wedgeline.errors import AuthenticationError, ProtocolError
from wedgeline.protocol.handshake import ClientHandshake, ServerHandshake

ADMIN = Credential(Role.ADMIN, bytes(range(32)))


def start_handshake(credential):
    client = ClientHandshake(credential, "node")
    return client, ServerHandshake(ADMIN, "node", client.greeting)


@pytest.mark.parametrize("role", Role)
def test_each_role_is_recognized(role):
    client, server = start_handshake(ADMIN.derive(role))
    assert server.verify_proof(client.answer_challenge(server.challenge)) == role


def test_worker_key_does_not_prove_the_admin_role():
    client, server = start_handshake(Credential(Role.ADMIN, ADMIN.derive(Role.WORKER).key))
    with pytest.raises(AuthenticationError):
        client.answer_challenge(server.challenge)


def test_reflected_and_replayed_proofs_are_refused():
    client, server = start_handshake(ADMIN)
    with pytest.raises(AuthenticationError):
        server.verify_proof(server.challenge[-32:])
    with pytest.raises(AuthenticationError):
        ServerHandshake(ADMIN, "node", client.greeting).verify_proof(client.answer_challenge(server.challenge))


def test_other_version_is_named():
    client, server = start_handshake(ADMIN)
    with pytest.raises(ProtocolError, match="version 9, expected 8"):
        client.answer_challenge(server.challenge[:4] + b"\x09\x00" + server.challenge[6:])


def test_key_is_not_printed():
    assert repr(ADMIN) == "Credential(ADMIN)"

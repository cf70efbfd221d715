"""A coordinator that is reverted with its memory issues the lost positions again, and still halts for a witness."""

import pytest

from tests.unit.registry.harness import Harness
from wedgeline.config import Role
from wedgeline.protocol import control
from wedgeline.registry import position_proofs
from wedgeline.registry.core import Phase


def create_witness(role):
    """Return a client that has seen a lost write, of a registry that has passed the position of that write since."""
    newest, reverted = Harness(), Harness()
    reverted.now += 1e-6
    newest.create_client().create_run("lost")
    newest_client = newest.create_client("witness", role)
    newest_client.call(control.GetMembership())
    reverted.advance_time(30)
    witness = reverted.create_client("witness", role)
    witness.registry_id, witness.seen_position = newest_client.registry_id, newest_client.seen_position
    witness.position_proof = newest_client.position_proof
    assert reverted.active_node.core.machine.state.history.has_position(witness.seen_position)
    return witness


@pytest.mark.parametrize("role", [Role.ADMIN, Role.WORKER])
def test_witness_halts_a_reverted_coordinator_that_has_issued_its_position_again(role):
    witness = create_witness(role)
    assert witness.send(control.GetMembership()).reply is None
    assert witness.harness.nodes[0].core.phase == Phase.HALTED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A takeover forgets the nonces of the positions")
def test_witness_halts_the_successor_of_a_reverted_coordinator():
    witness = create_witness(Role.ADMIN)
    witness.harness.restart_coordinator()
    assert witness.send(control.GetMembership()).reply is None


@pytest.mark.parametrize("role", [Role.ADMIN, Role.WORKER])
def test_changed_or_absent_proof_halts_nothing(harness, role):
    client = harness.create_client("client", role)
    for change_proof in (lambda proof: bytes([proof[0] ^ 1]) + proof[1:], lambda proof: proof[:9], lambda _: b""):
        client.call(control.GetMembership())
        client.position_proof = change_proof(client.position_proof)
        assert isinstance(client.call(control.GetMembership()), control.MembershipReply)


def test_proof_whose_nonce_is_forgotten_halts_nothing(harness, monkeypatch):
    monkeypatch.setattr(position_proofs, "MAX_NONCE_COUNT", 8)
    clients = [harness.create_client() for _ in range(20)]
    for client in (*clients, *reversed(clients)):
        assert isinstance(client.call(control.GetMembership()), control.MembershipReply)

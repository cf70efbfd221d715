"""The proofs with which a client shows that a coordinator has issued a position, and in which history.

A proof is a nonce and a message authentication code. The code keeps a worker from halting the registry with a position
that it has invented. The nonce tells two histories apart that have the same position, which happens when a virtual
machine is reverted together with the coordinator's memory. A random generator would be reverted too, so the nonce is a
hash of the clocks, whose last digits differ between any two executions.

No halt is false: within its epoch, only this object issues proofs, and it records each nonce before the proof leaves.
"""

import array
import bisect
import hashlib
import hmac

import xxhash

from wedgeline.protocol.messages import Position
from wedgeline.registry.clock import Clock
from wedgeline.registry.schema import Head

NONCE_SIZE = 8
CODE_SIZE = 16
MAX_NONCE_COUNT = 1 << 19  # At this count the older half is forgotten. The rest covers over an hour of the main job.


class PositionProofs:
    def __init__(self, head: Head, admin_key: bytes, clock: Clock) -> None:
        self._head = head
        self._admin_key = admin_key
        self._clock = clock
        # The arrays hold the number and the nonce of each batch of this epoch that has had an answer, oldest first.
        self._batch_numbers, self._nonces = array.array("Q"), array.array("Q")
        self._first_known_batch = 0  # The nonces of lower batch numbers are forgotten.
        self._latest_proof = b""

    def issue_proof(self, position: Position) -> bytes:
        """`position` is in this coordinator's epoch, and is not below that of any earlier call."""
        if not self._batch_numbers or self._batch_numbers[-1] != position.batch:
            if len(self._batch_numbers) >= MAX_NONCE_COUNT:
                del self._batch_numbers[: MAX_NONCE_COUNT // 2], self._nonces[: MAX_NONCE_COUNT // 2]
                self._first_known_batch = self._batch_numbers[0]
            nonce = xxhash.xxh3_64_digest(f"{self._clock.monotonic} {self._clock.wall}".encode())
            self._batch_numbers.append(position.batch)
            self._nonces.append(int.from_bytes(nonce))
            self._latest_proof = self._create_proof(position, nonce)
        return self._latest_proof

    def _create_proof(self, position: Position, nonce: bytes) -> bytes:
        message = f"position {self._head.registry_id} {position.epoch} {position.batch} {nonce.hex()}".encode()
        return nonce + hashlib.blake2s(message, digest_size=CODE_SIZE, key=self._admin_key).digest()

    def is_authentic(self, position: Position, proof: bytes) -> bool:
        """Return whether some coordinator of this registry has issued `proof` for `position`."""
        return hmac.compare_digest(proof, self._create_proof(position, proof[:NONCE_SIZE]))

    def is_of_other_history(self, position: Position, proof: bytes) -> bool:
        """Return whether `proof` was issued in this epoch, but not by this execution of the coordinator."""
        if position.epoch != self._head.position.epoch or position.batch < self._first_known_batch:
            return False
        index = bisect.bisect_left(self._batch_numbers, position.batch)
        is_answered = index < len(self._batch_numbers) and self._batch_numbers[index] == position.batch
        is_issued = is_answered and self._nonces[index] == int.from_bytes(proof[:NONCE_SIZE])
        return not is_issued and self.is_authentic(position, proof)

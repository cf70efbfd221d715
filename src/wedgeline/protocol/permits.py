"""The permit with which the worker credential writes a result to a receiver.

The coordinator issues one only to the holder of a lease, and for one content in the whole life of that lease. So the
worker credential can write no other object, and can never give the address of its own result a second content.
A permit names the registry id, because a new registry issues the same tokens again.
"""

import hmac

from wedgeline.protocol.records import ObjectPointer


def compute_write_permit(admin_key: bytes, registry_id: str, pointer: ObjectPointer) -> bytes:
    message = f"write {registry_id} {pointer.collection_id} {pointer.object_id} {pointer.size} {pointer.checksum.hex()}"
    return hmac.digest(admin_key, message.encode(), "sha256")


def is_write_permitted(admin_key: bytes, registry_id: str, pointer: ObjectPointer, permit: bytes) -> bool:
    return hmac.compare_digest(permit, compute_write_permit(admin_key, registry_id, pointer))

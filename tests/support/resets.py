"""Resets the registry of a local cluster, and reads what its receivers keep of an earlier one."""

import contextlib

import wedgeline
from tests.support import run_cli
from wedgeline.rpc.stored_records import StoredRecordClient


def reset_registry(cluster):
    """Return the id of the new registry."""
    run_cli("registry", "reset", "--force", cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        return client.registry.registry_id


def iter_listings(client, config, registry_id):
    """Yield (receiver, collection id, records) for each segment of `registry_id`."""
    for receiver in config.receivers:
        for collection_id in client.list_collections(receiver, registry_id):
            for listing in client.iter_listings(receiver, registry_id, collection_id):
                assert listing.problems == []
                yield receiver, collection_id, listing.records


def read_stored_frames(config, registry_id, frame_set_id):
    """Return, by frame number, the payload of each copy that the receivers have under `registry_id`."""
    copies = {}
    with contextlib.closing(StoredRecordClient(config.load_credential())) as client:
        for receiver, collection_id, records in iter_listings(client, config, registry_id):
            if collection_id == frame_set_id:
                frames = records[records["origin"] >> 32 > 0]
                payloads = client.read_records(receiver, registry_id, collection_id, frames)
                for number, payload in zip(frames["number"].tolist(), payloads, strict=True):
                    copies.setdefault(number, []).append(payload)
    return copies


def read_stored_payloads(config, registry_id):
    """Return the set of the payloads of all records that the receivers have under `registry_id`."""
    with contextlib.closing(StoredRecordClient(config.load_credential())) as client:
        return {
            payload
            for receiver, collection_id, records in iter_listings(client, config, registry_id)
            for payload in client.read_records(receiver, registry_id, collection_id, records)
        }


def purge_stored_records(config, registry_id):
    with contextlib.closing(StoredRecordClient(config.load_credential())) as client:
        for receiver, collection_id, records in iter_listings(client, config, registry_id):
            client.purge_records(receiver, registry_id, collection_id, records)
        for receiver in config.receivers:
            client.purge_empty_segments(receiver, registry_id)

"""Connections to a receiver, for tests that send its messages themselves."""

from wedgeline.cluster import probes
from wedgeline.config import Role
from wedgeline.rpc.connection_pool import open_data_connection


def get_registry_id(config):
    """Return the id of the registry that the first receiver belongs to."""
    return probes.get_receiver_report(config.receivers[0], config.load_credential(), timeout=60).registry_id


def connect_to_receiver(config, role=Role.ADMIN, timeout=60):
    """Return a connection to the first receiver, on which its present registry is selected."""
    credential = config.load_credential().derive(role)
    return open_data_connection(config.receivers[0], credential, get_registry_id(config), timeout)

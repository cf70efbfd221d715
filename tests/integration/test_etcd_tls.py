"""Both ports of etcd require a client certificate from the cluster's own authority."""

import contextlib
import http.client
import ssl

import pytest

from wedgeline.cluster.credentials import create_certificates


def fetch_version(config, port_key, client_tls_directory):
    node = config.registry_nodes[0]
    context = ssl.create_default_context(cafile=config.etcd.tls_directory / "ca.pem")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT  # A default since Python 3.13, which etcd and gRPC do not share.
    if client_tls_directory:
        context.load_cert_chain(client_tls_directory / "member.pem", client_tls_directory / "member.key")
    connection = http.client.HTTPSConnection(node.host, getattr(node, port_key), timeout=60, context=context)
    with contextlib.closing(connection):
        connection.request("GET", "/version")
        return connection.getresponse().read()


@pytest.mark.parametrize("port_key", ["etcd_client_port", "etcd_peer_port"])
def test_etcd_refuses_a_client_without_its_certificate(shared_cluster, tmp_path, port_key):
    config = shared_cluster.config
    assert b"etcdserver" in fetch_version(config, port_key, config.etcd.tls_directory)
    create_certificates(tmp_path, [config.registry_nodes[0].host])  # Those of another cluster.
    for client_tls_directory in (None, tmp_path):
        # In TLS 1.3 the refusal follows the client's handshake, so a reset can overtake the alert.
        with pytest.raises((ssl.SSLError, ConnectionError)):
            fetch_version(config, port_key, client_tls_directory)

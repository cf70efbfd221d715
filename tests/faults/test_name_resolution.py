"""A slow or failing name server costs time, and never a connection or an exit status."""

import socket
import subprocess
import sys
import threading

import msgspec
import pytest

import wedgeline
from tests.support import wait_until
from wedgeline.client import client as client_module
from wedgeline.config import load_config
from wedgeline.rpc.registry_client import RegistryClient
from wedgeline.transport import resolver

# Its lookups take longer than a probe's timeout, and that of the last registry node never ends.
SLOW_RESOLVER_PROGRAM = """
import socket, sys, threading, time, msgspec, wedgeline
from wedgeline.config import load_config

def resolve_slowly(host, *arguments, resolve=socket.getaddrinfo, **options):
    if host.endswith(".invalid"):
        time.sleep(3600 if host == "2.invalid" else 3)
    return resolve("127.0.0.1", *arguments, **options)

socket.getaddrinfo = resolve_slowly
config = load_config(sys.argv[1])
for index, node in enumerate(config.registry_nodes):
    msgspec.structs.force_setattr(node, "host", f"{index}.invalid")
with wedgeline.Client(config) as client:
    print(len(client.get_status(timeout=60).receivers))
"""


def test_client_connects_and_exits_with_a_slow_name_server(shared_cluster):
    command = [sys.executable, "-c", SLOW_RESOLVER_PROGRAM, shared_cluster.config_path]
    assert subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=120, check=True).stdout == "3\n"


def test_last_answer_serves_until_a_lookup_gives_another(monkeypatch):
    answer, is_answering = None, threading.Event()

    def look_up_host(*_, **__):
        assert is_answering.wait(60)
        if answer is None:
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (answer, 0))]

    monkeypatch.setattr(resolver, "_lookups", {})
    monkeypatch.setattr(resolver.socket, "getaddrinfo", look_up_host)
    is_answering.set()
    with pytest.raises(socket.gaierror):
        resolver.resolve_host("node.invalid")
    answer = "127.0.0.2"
    assert resolver.resolve_host("node.invalid") == ["127.0.0.2"]
    answer = None
    assert resolver.resolve_host("node.invalid") == ["127.0.0.2"]
    is_answering.clear()
    answer = "127.0.0.3"
    assert resolver.resolve_host("node.invalid") == ["127.0.0.2"]
    is_answering.set()
    wait_until(lambda: resolver.resolve_host("node.invalid") == ["127.0.0.3"])


def test_timeout_of_connect_starts_after_the_first_lookup(shared_cluster, monkeypatch):
    is_resolved, resolve = threading.Event(), socket.getaddrinfo

    def resolve_slowly(host, *arguments, **options):
        if not is_resolved.wait(1):
            is_resolved.set()
        return resolve("127.0.0.1", *arguments, **options)

    config = load_config(shared_cluster.config_path)
    for node in config.registry_nodes:
        msgspec.structs.force_setattr(node, "host", "registry.invalid")
    states = []
    monkeypatch.setattr(resolver, "_lookups", {})
    monkeypatch.setattr(socket, "getaddrinfo", resolve_slowly)
    monkeypatch.setattr(client_module, "load_config", lambda _: config)
    monkeypatch.setattr(RegistryClient, "get_membership", lambda *_: states.append(is_resolved.is_set()))
    wedgeline.connect().close()
    assert states == [True]


def test_timeout_of_connect_ends_the_wait_for_the_first_lookup(shared_cluster, monkeypatch):
    is_released, is_answered = threading.Event(), threading.Event()

    def block_lookup(*_, **__):
        is_released.wait(60)
        is_answered.set()
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    config = load_config(shared_cluster.config_path)
    for node in config.registry_nodes:
        msgspec.structs.force_setattr(node, "host", "registry.invalid")
    monkeypatch.setattr(resolver, "_lookups", {})
    monkeypatch.setattr(socket, "getaddrinfo", block_lookup)
    monkeypatch.setattr(client_module, "load_config", lambda _: config)
    try:
        with pytest.raises(wedgeline.UnavailableError, match=r"lookup of registry\.invalid did not end within 0\.1 s"):
            wedgeline.connect(timeout=0.1)
        assert not is_answered.is_set()
    finally:
        is_released.set()

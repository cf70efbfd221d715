import pytest

from wedgeline.config import load_config
from wedgeline.errors import ConfigurationError, InvalidRequestError
from wedgeline.units import parse_duration, parse_size

CLUSTER_FILE = """credential_file = "admin.key"
[[registry]]
name = "registry-0"
host = "alpha"
port = 1
etcd_client_port = 2
etcd_peer_port = 3
guard_port = 4
data_directory = "registry"
[[receiver]]
name = "receiver-0"
host = "beta"
port = 1
data_directories = ["frames"]
buffer_pool = "1.5 GiB"
"""


@pytest.mark.parametrize(("encoding", "newline"), [("utf-8", "\n"), ("utf-8-sig", "\r\n")])
def test_file_is_read_as_editors_save_it(tmp_path, encoding, newline):
    (tmp_path / "cluster.toml").write_text(CLUSTER_FILE, encoding, newline=newline)
    (receiver,) = load_config(tmp_path / "cluster.toml").receivers
    assert (receiver.buffer_pool, receiver.data_directories, receiver.domain) == (
        3 << 29,
        [tmp_path / "frames"],
        "beta",
    )


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("buffer_pool", "bufer_pool", "unknown field `bufer_pool`"),
        ("1.5 GiB", "plenty", "'plenty' is not a size"),
        ("guard_port = 4", "guard_port = 70000", "guard_port"),
        ('"beta"', '"alpha"', "alpha:1 is used 2 times"),
        ('"receiver-0"', '"registry-0"', "registry-0 is used 2 times"),
        ('["frames"]', "[7]", "data_directories"),
        ('"alpha"', "alpha", "line 4"),
        ('"1.5 GiB"', "2GiB", "line 15.*need quotes"),
        ('"beta"', '"beta..example"', "host 'beta..example' must be"),
        ('"beta"', '"beta:7400"', "without a port"),
        ('"beta"', '"beta"\nlisten_host = "0.0.0.0 "', "listen_host '0.0.0.0 ' must be"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, old, new, expected):
    (tmp_path / "cluster.toml").write_text(CLUSTER_FILE.replace(old, new))
    with pytest.raises(ConfigurationError, match=expected):
        load_config(tmp_path / "cluster.toml")


@pytest.mark.parametrize("host", ["daq-1.example.org.", "10.0.0.7", "::", "2001:db8::7", "fe80::1%eth0"])
def test_host_names_and_addresses_are_accepted(tmp_path, host):
    (tmp_path / "cluster.toml").write_text(CLUSTER_FILE.replace("beta", host))
    assert load_config(tmp_path / "cluster.toml").receivers[0].host == host


def test_quantities():
    assert [parse_size(text) for text in (7, "9MB", "2GiB", "1.1 kb")] == [7, 9_000_000, 2 << 30, 1100]
    assert [parse_duration(text) for text in (0.5, "500ms", "20min")] == [0.5, 0.5, 1200]
    for text in ("", "-1", "1,5MB", "9 frames", "nan"):
        with pytest.raises(InvalidRequestError):
            parse_size(text)

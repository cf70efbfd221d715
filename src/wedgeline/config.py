"""The cluster configuration file and the credential that it names.

Relative paths are resolved against the directory of the configuration file.
"""

import enum
import hmac
import os
import re
import sysconfig
import tomllib
from collections import Counter
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec

from wedgeline.errors import ConfigurationError
from wedgeline.units import parse_duration, parse_size

CLUSTER_VARIABLE = "WEDGELINE_CLUSTER"
IS_FREE_THREADED = bool(sysconfig.get_config_var("Py_GIL_DISABLED"))

_HOST = re.compile(r"([\w-]{1,63}\.)*[\w-]{1,63}\.?|([0-9A-Fa-f]{0,4}:){2,7}[0-9A-Fa-f.]*(%[\w.-]+)?", re.ASCII)

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class ByteCount(int):
    """A size that the file may give with a unit."""


class Seconds(float):
    """A duration that the file may give with a unit."""


class Role(enum.IntEnum):
    ADMIN = 1
    WORKER = 2  # A worker may read, claim and commit. It may not write frames, or create, finish or delete runs.


class Credential(msgspec.Struct, frozen=True):
    role: Role
    key: bytes

    def __repr__(self) -> str:
        return f"Credential({self.role.name})"

    def derive(self, role: Role) -> "Credential":
        """Return the credential for `role`. The worker key is a one-way function of the admin key."""
        return self if role == self.role else Credential(role, hmac.digest(self.key, role.name.encode(), "sha256"))

    def format_file(self) -> str:
        return f"{self.role.name.lower()}:{self.key.hex()}\n"


class _Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class NodeConfig(_Section, frozen=True, kw_only=True):
    name: str
    host: str
    port: Port
    listen_host: str | None = None  # The default is `host`.
    metrics_port: Port | None = None

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}", self.name):
            raise ValueError(f"name {self.name!r} must be an ASCII letter or digit, then up to 63 of those, . _ or -")
        for key, host in (("host", self.host), ("listen_host", self.bind_host)):
            if not _HOST.fullmatch(host):
                raise ValueError(f"{key} {host!r} must be a host name or an IP address, without a port or brackets")

    @property
    def bind_host(self) -> str:
        return self.listen_host or self.host


class RegistryNodeConfig(NodeConfig, frozen=True, kw_only=True):
    """One etcd member, its launch guard and one coordinator, which listens on `port`."""

    data_directory: Path
    etcd_client_port: Port
    etcd_peer_port: Port
    guard_port: Port


class ReceiverConfig(NodeConfig, frozen=True, kw_only=True):
    data_directories: Annotated[list[Path], msgspec.Meta(min_length=1)]
    failure_domain: str | None = None  # The default is the machine, under the `host` of one of its receivers.
    buffer_pool: ByteCount | None = None  # The default is a share of the host's memory.
    result_reserve: ByteCount = ByteCount(1 << 30)  # Frames may not use this much of the free space in each directory.
    # This limits the bytes stored in each directory. The default is the capacity of the file system.
    capacity: ByteCount | None = None
    scrub_rate: ByteCount = ByteCount(50_000_000)  # The rate is in bytes per second. 0 disables the background scrub.

    @property
    def domain(self) -> str:
        return (self.failure_domain or self.host).casefold().removesuffix(".")


class EtcdConfig(_Section, frozen=True, kw_only=True):
    binary: Path | None = None
    quota: ByteCount = ByteCount(8 << 30)  # The quota limits the size of each member's database.
    # The directory holds ca.pem, member.pem and member.key. The worker's cluster file omits it.
    tls_directory: Path | None = None


class ClusterConfig(_Section, frozen=True, kw_only=True):
    credential_file: Path
    repair_delay: Seconds = Seconds(10)  # A receiver is down for this long before its copies are made again.
    pack_delay: Seconds = Seconds(60)  # A run is idle for this long before its tail is packed.
    etcd: EtcdConfig = EtcdConfig()
    registry_nodes: Annotated[list[RegistryNodeConfig], msgspec.Meta(min_length=1)] = msgspec.field(name="registry")
    receivers: list[ReceiverConfig] = msgspec.field(name="receiver", default_factory=list)

    def __post_init__(self) -> None:
        nodes = [*self.registry_nodes, *self.receivers]
        for label, values in (
            ("node name", [node.name for node in nodes]),
            ("address", [f"{node.host}:{node.port}" for node in nodes]),
        ):
            value, use_count = Counter(values).most_common(1)[0]
            if use_count > 1:
                raise ValueError(f"{label} {value} is used {use_count} times")

    def get_path(self) -> Path | None:
        """Return the absolute path of the cluster file, if `load_config` has read this configuration."""
        return None

    def get_receiver(self, name: str) -> ReceiverConfig:
        return _get_node(self.receivers, name, "receiver")

    def get_registry_node(self, name: str) -> RegistryNodeConfig:
        return _get_node(self.registry_nodes, name, "registry node")

    def load_credential(self) -> Credential:
        match = re.fullmatch(
            r"(admin|worker):([0-9a-f]{64})", read_text_file(self.credential_file, "credential").strip()
        )
        if match is None:
            raise ConfigurationError(f"{self.credential_file} is not a credential file; copy it again from its source")
        return Credential(Role[match[1].upper()], bytes.fromhex(match[2]))


class _LoadedConfig(ClusterConfig, frozen=True, kw_only=True):
    path: Path

    def get_path(self) -> Path:
        return self.path


_Node = TypeVar("_Node", bound=NodeConfig)


def _get_node(nodes: list[_Node], name: str, kind: str) -> _Node:
    for node in nodes:
        if node.name == name:
            return node
    raise ConfigurationError(f"no {kind} is named {name!r}; the names are {', '.join(node.name for node in nodes)}")


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def read_text_file(path: Path, kind: str) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise ConfigurationError(f"cannot read {kind} file {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigurationError(f"{kind} file {path} is not UTF-8 text; save it as UTF-8") from None


_Schema = TypeVar("_Schema")


def load_toml(path: Path, schema: type[_Schema], kind: str) -> _Schema:
    """Read the TOML file at `path` as `schema`, whose fields may be `Path`, `ByteCount` or `Seconds`."""

    def convert_value(value_type: type, value: Any) -> Any:
        if value_type is ByteCount:
            return ByteCount(parse_size(value))
        if value_type is Seconds:
            return Seconds(parse_duration(value))
        return path.absolute().parent / os.path.expanduser(value)

    try:
        return msgspec.convert(tomllib.loads(read_text_file(path, kind)), schema, dec_hook=convert_value)
    except tomllib.TOMLDecodeError as error:
        raise ConfigurationError(
            f'invalid {kind} file {path}: {error}; in TOML, text and values with a unit need quotes, as in "2GiB"'
        ) from None
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"invalid {kind} file {path}: {error}") from None


def get_cache_directory() -> Path:
    directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "wedgeline"
    directory.mkdir(parents=True, exist_ok=True)
    return directory


def resolve_config_path(path: str | os.PathLike[str] | None) -> Path:
    path = path or os.environ.get(CLUSTER_VARIABLE)
    if not path:
        raise ConfigurationError(f"no cluster file was given; pass --cluster FILE or set ${CLUSTER_VARIABLE}")
    return Path(path)


def load_config(path: str | os.PathLike[str] | None = None) -> ClusterConfig:
    """Read the cluster file at `path`, or at `$WEDGELINE_CLUSTER` if `path` is None."""
    config_path = resolve_config_path(path)
    config = load_toml(config_path, ClusterConfig, "cluster")
    return _LoadedConfig(**msgspec.structs.asdict(config), path=config_path.absolute())

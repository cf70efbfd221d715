"""A directory for each role, with only the files and secrets that its hosts need."""

from collections.abc import Iterator
from pathlib import Path

from wedgeline.cluster import layout
from wedgeline.cluster.files import write_file
from wedgeline.cluster.service_files import write_service_files
from wedgeline.errors import ConfigurationError

ROLES_DIRECTORY = "roles"

_ADMIN_FILES = (layout.CONFIG_FILE, layout.ADMIN_CREDENTIAL_FILE)
_TLS_FILES = tuple(f"{layout.TLS_DIRECTORY}/{name}" for name in ("ca.pem", "member.pem", "member.key"))
_ROLE_FILES = {
    "registry": (*_ADMIN_FILES, *_TLS_FILES, layout.BOOTSTRAP_MARKER),
    "receiver": _ADMIN_FILES,
    "sender": _ADMIN_FILES,
    "archive": _ADMIN_FILES,
    "worker": (layout.WORKER_CONFIG_FILE, layout.WORKER_CREDENTIAL_FILE),
}


def get_role_directory(directory: Path, role: str) -> Path:
    return directory.absolute() / ROLES_DIRECTORY / role


def is_cluster_directory(directory: Path) -> bool:
    """Return whether `directory` has the files of every role, as the one that `cluster init` wrote does."""
    return all((directory / name).exists() for name in (*_ADMIN_FILES, *_TLS_FILES, *_ROLE_FILES["worker"]))


def _iter_link_chain(path: Path) -> Iterator[Path]:
    """Yield `path`, and then each target of the chain of symbolic links that starts there."""
    yield path
    if path.is_symlink() and path.exists():  # `exists` is False for a cycle of links.
        yield from _iter_link_chain(path.parent / path.readlink())


def resolve_original_config(config_path: Path) -> Path:
    """Return the cluster directory's file that `config_path` links to or is a role's copy of, or else `config_path`."""
    for path in _iter_link_chain(config_path):
        parent = path.parent.resolve()
        if path.name == layout.CONFIG_FILE and is_cluster_directory(parent):
            return path if path == config_path else parent / path.name
        directory, role = parent.parent.parent, parent.name
        if path.name in _ROLE_FILES.get(role, ()) and parent == get_role_directory(directory, role):
            if not is_cluster_directory(directory):
                raise ConfigurationError(
                    f"{config_path} is the copy of the {role} role; run this on the host of the directory that "
                    "`wedgeline cluster init` wrote"
                )
            return directory / path.name
    return config_path


def write_role_directories(directory: Path) -> None:
    """Create or update them from the files in the cluster directory `directory`."""
    layout.record_receiver_names(directory / layout.CONFIG_FILE)
    for role, names in _ROLE_FILES.items():
        role_directory = get_role_directory(directory, role)
        for name in names:
            if (source := directory / name).exists():
                write_file(role_directory / name, source.read_bytes(), source.stat().st_mode & 0o777)
            else:
                (role_directory / name).unlink(missing_ok=True)
        write_service_files(role_directory, [role])

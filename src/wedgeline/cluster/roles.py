"""A directory for each role, with only the files and secrets that its hosts need."""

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


def resolve_original_config(config_path: Path) -> Path:
    """Return the cluster file of which `config_path` is a role's copy, or `config_path` if it is no such copy."""
    role_directory = config_path.resolve().parent
    directory, role = role_directory.parent.parent, role_directory.name
    if config_path.name not in _ROLE_FILES.get(role, ()) or role_directory != get_role_directory(directory, role):
        return config_path
    if not is_cluster_directory(directory):
        raise ConfigurationError(
            f"{config_path} is the copy of the {role} role; run this on the host of the directory that "
            "`wedgeline cluster init` wrote"
        )
    return directory / config_path.name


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

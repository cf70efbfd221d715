"""The choice between a cluster and an archive, for the commands that only read."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from cyclopts import Parameter

import wedgeline
from wedgeline.errors import InvalidRequestError

if TYPE_CHECKING:
    from wedgeline.client.archive import Archive
    from wedgeline.client.client import Client

ArchiveDirectory = Annotated[
    Path | None,
    Parameter(name="--archive", help="Read this archive, export or run directory instead of a cluster."),
]
GroupKeys = Annotated[
    list[str] | None,
    Parameter(
        name="--group-by",
        help="A key of the frames' metadata, in place of the run's group_by. Repeat the option for several keys.",
    ),
]


def open_source(archive: Path | None, cluster: Path | None, connect_timeout: float) -> "Client | Archive":
    if archive is None:
        return wedgeline.connect(cluster, connect_timeout)
    if cluster is not None:
        raise InvalidRequestError("--archive and --cluster are two sources of runs; give only one of them")
    return wedgeline.open_archive(archive)

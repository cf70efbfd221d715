"""What a `Client` and an `Archive` have in common."""

from collections.abc import Mapping, Sequence
from typing import Protocol

from wedgeline.client.readable_run import ReadableRun


class RunSource(Protocol):
    def get_run(self, name: str) -> ReadableRun: ...

    def list_runs(self, *, where: Mapping[str, str] | None = None) -> Sequence[ReadableRun]: ...

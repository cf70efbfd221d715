"""Settings that a synthetic run keeps in its metadata, so that any process can recompute its frames and results."""

from collections.abc import Mapping
from typing import Any, ClassVar, Literal, Self, TypeAlias

import msgspec

from wedgeline.errors import InvalidRequestError

# What a synthetic JUNGFRAU measures.
AcquisitionKind: TypeAlias = Literal["beam", "dark-g0", "dark-g1", "dark-g2", "pedestal"]


class RunSettings(msgspec.Struct, frozen=True):
    METADATA_KEY: ClassVar[str]

    def to_metadata(self) -> dict[str, Any]:
        return {self.METADATA_KEY: msgspec.to_builtins(self)}

    @classmethod
    def from_metadata(cls, metadata: Mapping[str, Any]) -> Self:
        try:
            return msgspec.convert(metadata.get(cls.METADATA_KEY, {}), cls)
        except msgspec.ValidationError as error:
            raise InvalidRequestError(f"run metadata {cls.METADATA_KEY} is invalid: {error}") from None

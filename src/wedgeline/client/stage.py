"""The description of a stage, for `Client.create_run`."""

from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass
from typing import Any

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import validate_name, validate_optional_mappings
from wedgeline.protocol.records import Payload


@dataclass(frozen=True)
class Stage:
    """A run `PARENT.NAME` in which `processor` gets the hits of each result of the parent.

    `attachments` and `metadata` add to and override those of the parent.
    """

    name: str
    processor: str
    _: KW_ONLY
    attachments: Mapping[str, Payload] | None = None
    metadata: Mapping[str, Any] | None = None

    def __post_init__(self) -> None:
        validate_name("stage name", self.name)
        if not isinstance(self.processor, str) or not self.processor:
            raise InvalidRequestError(f"the processor of stage {self.name} is {self.processor!r:.200}, expected a name")
        validate_optional_mappings(attachments=self.attachments, metadata=self.metadata)

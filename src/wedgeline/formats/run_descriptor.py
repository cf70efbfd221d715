"""The descriptor of a run: all that is needed, besides its records, to read the run without a registry.

The receivers store it as an object, and a run directory has it in its manifest. It is one JSON object with a format
version and a checksum, and it has only what is fixed when the run is created. docs/registry-loss.md lists the fields.
"""

from typing import Any, Self

import msgspec

from wedgeline.formats.json_checksum import decode_with_checksum, encode_with_checksum
from wedgeline.protocol.control import GapPolicy, RunInfo
from wedgeline.protocol.groups import GroupBy
from wedgeline.protocol.limits import validate_name
from wedgeline.protocol.records import ObjectPointer

FORMAT_VERSION = 1


class AttachmentEntry(msgspec.Struct, frozen=True):
    """An object in the collection of the run. `checksum` is its XXH3-64, in hexadecimal."""

    object_id: int
    size: int
    checksum: str


class OriginalRun(msgspec.Struct, frozen=True):
    """The run that stored the frames. The wedge files have its name and its wedge size."""

    name: str
    wedge_size: int


class RunDescriptor(msgspec.Struct, frozen=True, kw_only=True):
    """`registry_id` and `run_id` together identify a run, because a registry never issues an id twice."""

    format_version: int = FORMAT_VERSION
    name: str
    registry_id: str
    run_id: int
    frame_set_id: int
    creation_time: float
    processor: str | None
    wedge_size: int
    metadata: dict[str, Any]
    attachments: dict[str, AttachmentEntry]
    expected_frame_count: int | None = None
    on_gap: GapPolicy = "wait"
    group_by: GroupBy = None
    original_run: OriginalRun | None = None  # The original run is None if this run stored the frames.
    source_run_id: int | None = None  # The run that this run reprocesses.
    parent_run_id: int | None = None  # The run of which this run is a stage.
    stage_names: list[str] = []
    # The name may have been stored before the registry checked it, and `run_id` does not show the age of the run.
    has_granted_ids: bool = False
    initial_labels: dict[str, str] = {}  # The run was created with these labels. A manifest has the current ones.
    import_origin: str | msgspec.UnsetType = msgspec.UNSET  # See `RunInfo`. It is unset before 0.4.2.
    # A reprocessed run began with these exclusions, as roaring bitmaps by reason. Only its creator's descriptor on the
    # receivers has them, since 0.4.3, because the registry does not keep them apart from later ones.
    initial_exclusions: dict[str, bytes] | msgspec.UnsetType = msgspec.UNSET

    @classmethod
    def create(cls, registry_id: str, info: RunInfo, creation_time: float) -> Self:
        return cls(
            name=info.name,
            registry_id=registry_id,
            run_id=info.run_id,
            frame_set_id=info.frame_set_id,
            creation_time=creation_time,
            processor=info.processor,
            wedge_size=info.wedge_size,
            metadata=_decode_metadata(info.metadata_json),
            attachments={
                name: AttachmentEntry(pointer.object_id, pointer.size, pointer.checksum[::-1].hex())
                for name, pointer in info.attachments.items()
            },
            expected_frame_count=info.expected_frame_count,
            on_gap=info.on_gap,
            group_by=info.group_by,
            original_run=OriginalRun(*info.original_run) if info.original_run else None,
            source_run_id=info.source_run_id,
            parent_run_id=info.parent_run_id,
            stage_names=info.stage_names,
            has_granted_ids=info.has_granted_ids,
            initial_labels=info.initial_labels,
            import_origin=msgspec.UNSET if info.import_origin is None else info.import_origin,
        )

    def to_run_info(self) -> RunInfo:
        """Return the run as the registry would describe it, but without `primaries`, which only placement needs."""
        return RunInfo(
            run_id=self.run_id,
            frame_set_id=self.frame_set_id,
            name=self.name,
            processor=self.processor,
            wedge_size=self.wedge_size,
            primaries=[],
            metadata_json=msgspec.json.encode(self.metadata),
            attachments={
                name: ObjectPointer(self.run_id, entry.object_id, entry.size, bytes.fromhex(entry.checksum)[::-1])
                for name, entry in self.attachments.items()
            },
            expected_frame_count=self.expected_frame_count,
            original_run=(self.original_run.name, self.original_run.wedge_size) if self.original_run else None,
            on_gap=self.on_gap,
            group_by=self.group_by,
            source_run_id=self.source_run_id,
            parent_run_id=self.parent_run_id,
            stage_names=self.stage_names,
            has_granted_ids=self.has_granted_ids,
            initial_labels=self.initial_labels,
            import_origin=None if self.import_origin is msgspec.UNSET else self.import_origin,
        )

    def validate_names(self) -> None:
        """Raise `InvalidRequestError` unless every name that becomes part of a path is safe as a file name."""
        validate_name("run name", self.name)
        if self.original_run:
            validate_name("run name", self.original_run.name)
        for name in self.attachments:
            validate_name("attachment name", name)


def _decode_metadata(metadata_json: bytes) -> dict[str, Any]:
    """The registry stores any bytes, such as JSON that is nested too deeply for a decoder. Those are kept as text."""
    try:
        return msgspec.json.decode(metadata_json or b"{}", type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return {"undecodable_metadata": metadata_json.decode(errors="backslashreplace")}


def encode_descriptor(descriptor: RunDescriptor) -> bytes:
    return encode_with_checksum(descriptor)


def decode_descriptor(payload: bytes) -> RunDescriptor:
    """Raise `StorageError` if `payload` is damaged, or has a format version that this version cannot read."""
    descriptor = decode_with_checksum(payload, RunDescriptor, FORMAT_VERSION, "a run descriptor")
    descriptor.validate_names()
    return descriptor

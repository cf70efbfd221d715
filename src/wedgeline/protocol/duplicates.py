"""The facts by which a gateway and the registry find two runs of one acquisition of a JUNGFRAU."""

from collections.abc import Sequence

DUPLICATE_REASON = (
    "two gateways were running, and the other one's run {} has the same first frameNumber; if "
    "that is the same acquisition, delete one of the two runs, or exclude the frames that both have"
)
# In the metadata of a run, this list has by port index the checksum of the port's first piece of the acquisition, or
# None if the gateway lacked that when it described the run. The noise of the pixels differs in each exposure.
FIRST_CHECKSUMS_KEY = "first_piece_checksums"

FirstChecksums = Sequence[str | None]


def compare_first_pieces(first: FirstChecksums, second: FirstChecksums) -> bool | None:
    """Return whether two runs begin with the same piece, or None if no port's first piece is known for both."""
    return next((own == other for own, other in zip(first, second, strict=False) if own and other), None)


def is_duplicate_reason(reason: str) -> bool:
    return reason.startswith(DUPLICATE_REASON.partition("{}")[0])

"""Decides whether a result accounts for every frame of its wedge. Only a *complete* result makes a frame a non-hit.

Rules:
- A processor *declares* the frames that it processed in `Wedge.processed_frames`. `--format` counts them in the
  program's output, and any other program lists them in its {report}.
- A declaration that differs from the frames of the wedge fails the attempt. Any other proves the result complete.
- Without a declaration, a result is complete only if the processor's return is evidence of its own: every thread was
  traced, no other process or hidden handler could have taken a signal (see interruption.py), and the processor did
  not stop reading frames before the last one. One that reads no frame and marks `hit_frames` must name a hit, because
  an empty set is also what a hit finder returns after an error in its set-up.
- A processor can read a frame and yet not examine it, so that inference only selects the frames of stages and of
  `reprocess --hits-only`, which destroys nothing. `archive --keep hits` needs a declaration. The registry ignores the
  inference in a run that has a declared result, because the processor has then examined no frame of this wedge.
"""

from pyroaring import BitMap

from wedgeline.client.validation import encode_frame_numbers
from wedgeline.errors import WedgelineError
from wedgeline.protocol.records import decode_bitmap, format_numbers
from wedgeline.worker.wedge import Wedge


class IncompleteResultError(WedgelineError):
    """The frames that a processor declared are not those of its wedge."""


def verify_declaration(wedge: Wedge) -> bool:
    """Return whether the processor declared its frames. Raises `IncompleteResultError` if it declared other ones."""
    if (marked_frames := wedge.processed_frames.get_marked_frames()) is None:
        return False
    declared_frames = decode_bitmap(encode_frame_numbers("processed_frames", marked_frames))
    expected_frames = BitMap(wedge.frame_numbers)
    # A program that reads all of {input_file} also sees the masked images of the excluded frames.
    if other_frames := declared_frames - expected_frames - BitMap(wedge.excluded_frames):
        raise IncompleteResultError(
            f"processed_frames has {format_numbers(other_frames)}, "
            f"expected the frame numbers {format_numbers(expected_frames)}"
        )
    if missing_frames := expected_frames - declared_frames:
        raise IncompleteResultError(
            f"the result is partial and is discarded: processed_frames lacks frames {format_numbers(missing_frames)}"
        )
    return True

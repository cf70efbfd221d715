"""The saved frames and the accepted results of a run, as its read-back defines them."""

import math

import numpy as np
from pyroaring import BitMap

from wedgeline.qualification import history
from wedgeline.qualification.evidence import Sends, unpack_bitmap, unpack_numbers


class FinalState:
    def __init__(self, created: history.RunCreated, audit: history.Audited, sends: Sends) -> None:
        self._created = created
        self.excluded_frames = unpack_bitmap(audit.excluded_frames)
        self.released_frames = unpack_bitmap(audit.released_frames)
        self.discarded_frames = unpack_bitmap(audit.discarded_frames)
        self.results = {result.wedge_index: result for result in audit.results}
        # A frame that is discarded and released cannot be read back. Its first send has its true bytes.
        removed_frames = self.released_frames & self.discarded_frames
        self.saved_frames = unpack_bitmap(audit.numbers) | removed_frames
        self.digests = np.full(created.frame_count, -1, np.int64)  # The digests are indexed by frame number.
        sends = sends[np.isin(sends["number"], list(removed_frames))]
        sends = sends[np.argsort(sends["send_time"], kind="stable")]
        numbers, first_indexes = np.unique(sends["number"], return_index=True)
        self.digests[numbers] = sends["digest"][first_indexes]
        self.digests[unpack_numbers(audit.numbers)] = unpack_numbers(audit.digests)
        self.saved_wedges = BitMap()  # These wedges must get a result.
        self.skipped_wedges = BitMap()
        for index in range(math.ceil(created.frame_count / created.wedge_size)):
            if (frames := self.get_included_frames(index)) <= self.saved_frames:
                (self.saved_wedges if frames else self.skipped_wedges).add(index)

    def get_wedge_frames(self, wedge_index: int) -> BitMap:
        wedge_size = self._created.wedge_size
        return BitMap(range(self._created.frame_count)[wedge_index * wedge_size :][:wedge_size])

    def get_included_frames(self, wedge_index: int) -> BitMap:
        return self.get_wedge_frames(wedge_index) - self.excluded_frames

    def compute_digest(self, frames: BitMap) -> int:
        digests = self.digests[list(frames)].astype("<u4").tobytes()
        return history.compute_wedge_digest(history.pack_numbers(frames), digests)

    def find_matching_frames(self, numbers: bytes, digests: bytes) -> BitMap:
        """Return those of `numbers` whose entry in `digests` is that of the saved frame."""
        frames = unpack_numbers(numbers)
        return BitMap(frames[self.digests[frames] == unpack_numbers(digests)].tolist())

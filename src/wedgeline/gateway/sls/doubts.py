"""The reasons why the frames of an acquisition may have pieces of several exposures. Any of them pauses its run."""

from wedgeline.gateway.run_pause import RunPause
from wedgeline.gateway.sls.messages import ExposureReport
from wedgeline.protocol.records import format_numbers

REPEAT_REMEDY = "let frameNumber continue, give each acquisition its own rx_jsonpara value, or supply bunch ids"
REPEAT_REASON = (
    "frameNumber was set back, and another acquisition has the same headers, so only the order of each port has joined "
    f"the pieces; that is right unless a port has missed an acquisition or lags by one; to avoid this, {REPEAT_REMEDY}"
)
UNEQUAL_COUNTS_REASON = (
    "frameNumber was set back, and the ports have delivered different numbers of acquisitions with the same headers, "
    f"so frames probably have pieces of two acquisitions; do not resume this run; to avoid this, {REPEAT_REMEDY}"
)
CONFLICT_REASON = (
    "the ports have the same frame numbers with different rx_jsonpara values or armed counts, as after a module has "
    "missed every trigger of an acquisition, so frames probably have pieces of two acquisitions; do not resume this run"
)
SHIFT_REASON = (
    "the timestamps of the ports {} disagree with those of the others, as after a missed trigger, so the first frame "
    "that names a port in other_exposure_ports and every later frame may have pieces of two exposures; if it follows a "
    "loss of thousands of frames, the drift of the clocks may be the cause; otherwise exclude it and every later frame"
)
OFFSET_REASON = (
    "the ports {} have started at another frameNumber than the others, so they have lost their first frames or count "
    "differently; in the second case, each frame has pieces of two exposures"
)
COUNTER_REASON = (
    "the ports {} have started at another frameNumber than the others, and their timestamps or last numbers show that "
    "they count differently, so each frame has pieces of two exposures"
)
BEHIND_REASON = (
    "the ports {} lack the last frames, and their timestamps are later than the others' by as many frame periods, so "
    "they have probably missed the first exposures, and each frame has pieces of two; if their modules were started "
    "that much earlier, resume this run"
)
TRAILING_REASON = (
    "the ports {} have delivered these frame numbers when the others delivered a later acquisition, and lack the last "
    "acquisition, so their modules have probably missed a whole one, and each frame has pieces of two; if these ports "
    "were only slow, resume this run"
)
OTHER_PARAMETERS_REASON = (
    "the gateway started during this acquisition, whose numbers continue an earlier run with other rx_jsonpara values; "
    "if that is another acquisition, resume this run, and otherwise compare timestamp_offsets across the restart"
)
UNREAD_FRAMES_REASON = (
    "the gateway started during this acquisition, and could not read its earlier frames in time, so it does not know "
    "whether a module has missed a trigger; compare timestamp_offsets in the frames before and after the restart"
)


class Doubts:
    def __init__(self) -> None:
        self.pause = RunPause()
        self.is_repeated = self._has_unequal_counts = self._has_conflict = False
        self._shifted_ports: set[int] = set()
        # These ports have another origin than the acquisition. The verified ones are known to count like the others.
        self._offset_ports: set[int] = set()
        self._verified_ports: set[int] = set()
        self._refuted_ports: set[int] = set()  # These are known to count differently.
        self._behind_ports: set[int] = set()  # `counters.py` defines the terms of these two sets.
        self._trailing_ports: set[int] = set()

    def record_repeat(self, has_unequal_counts: bool) -> None:
        self.is_repeated, self._has_unequal_counts = True, has_unequal_counts
        self._update_pause()

    def record_conflict(self) -> None:
        self._has_conflict = True
        self._update_pause()

    def record_report(self, report: ExposureReport) -> None:
        """Call before the frame of `report` reaches its writer."""
        self._shifted_ports.update(report.shifted_ports)
        self._offset_ports.update(report.unverified_ports)
        self._verified_ports.update(report.verified_ports)
        self._refuted_ports.update(report.refuted_ports)
        self._update_pause()

    def record_end(self, aligned_ports: set[int], offset_ports: set[int]) -> None:
        """The last numbers have shown that `aligned_ports` count like the others, and that `offset_ports` do not."""
        self._verified_ports |= aligned_ports
        self._refuted_ports |= offset_ports
        self._update_pause()

    def record_behind_ports(self, port_indexes: set[int]) -> None:
        """A port stays behind, because further triggers can complete its count without correcting any frame."""
        self._behind_ports |= port_indexes
        self._update_pause()

    def record_trailing_port(self, port_index: int) -> None:
        self._trailing_ports.add(port_index)
        self._update_pause()

    def _update_pause(self) -> None:
        reason = None
        if self._has_unequal_counts:
            reason = UNEQUAL_COUNTS_REASON
        elif self._has_conflict:
            reason = CONFLICT_REASON
        elif self._shifted_ports:
            reason = SHIFT_REASON.format(format_numbers(sorted(self._shifted_ports)))
        elif self._refuted_ports:
            reason = COUNTER_REASON.format(format_numbers(sorted(self._refuted_ports)))
        elif self._behind_ports:
            reason = BEHIND_REASON.format(format_numbers(sorted(self._behind_ports)))
        elif self._trailing_ports:
            reason = TRAILING_REASON.format(format_numbers(sorted(self._trailing_ports)))
        elif ports := self._offset_ports - self._verified_ports:
            reason = OFFSET_REASON.format(format_numbers(sorted(ports)))
        elif self.is_repeated:
            reason = REPEAT_REASON
        if reason != self.pause.reason:
            self.pause.set_reason(reason)

"""The findings for what a gateway has recorded about a series."""

from collections.abc import Iterator

from wedgeline.health.findings import StorageStatus, format_reprocess_command
from wedgeline.protocol.records import format_ranges
from wedgeline.protocol.status import UNVERIFIED_EXPOSURE_REASON, Finding, Health, RunStatus
from wedgeline.units import format_count


def describe_lost_series(series_ids: list[tuple[int, int]]) -> Finding:
    ranges = format_ranges(range(first_id, last_id + 1) for first_id, last_id in series_ids)
    detail = (
        f"no run has the series with series_id {ranges}, because a gateway ended before it had saved them or was not "
        "connected; repeat those that you need"
    )
    return Finding(Health.WARNING, "Earlier series lost", detail)


def check_series(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    """A stage shares these facts with its parent, which reports them."""
    if run.parent:
        return
    if run.settings_error:
        detail = (
            f"{run.settings_error}. This run has the gateway's options, but may be their series; check its labels, "
            "geometry and processor"
        )
        yield Finding(Health.WARNING, "Settings lost", detail)
    if run.attachment_error:
        detail = (
            f"the run has no processor, because {run.attachment_error}; process it with "
            f"`{format_reprocess_command(run)} --processor NAME --attach NAME=FILE`"
        )
        yield Finding(Health.WARNING, "Attachment missing", detail)
    if run.unprocessed_reason:
        detail = (
            f"the run has no processor, because {run.unprocessed_reason}; check its images, and process them with "
            f"`{format_reprocess_command(run)} --processor NAME`"
        )
        yield Finding(Health.WARNING, "Images not processed", detail)
    if UNVERIFIED_EXPOSURE_REASON in (run.finish_reason or ""):
        detail = (
            "a module lacks the last frames, and its timestamps do not show whether it has lost those or has missed "
            "earlier triggers; in the second case, frames have pieces of two exposures, so check that the spots of "
            "the last whole frames fit one lattice; the finish reason names the ports"
        )
        yield Finding(Health.WARNING, "Exposures not verified", detail)
    if run.lost_series_ids:
        yield describe_lost_series(run.lost_series_ids)
    if run.is_short_of_armed_count:
        armed_frames = format_count(run.expected_frame_count or 0, "armed frame")
        detail = (
            f"the series ended after {run.frame_count:,} of {armed_frames}, "
            "so the detector was stopped early or has dropped the rest; if it was stopped, confirm that with "
            f"`wedgeline run finish {run.owner or run.name} --frame-count {run.frame_count}`"
        )
        yield Finding(Health.WARNING, "Fewer frames than armed", detail)

"""Checks that no frame leaves the receivers, by a release or a deletion, unless it is archived or discarded."""

from collections.abc import Iterator

from pyroaring import BitMap

from wedgeline.qualification import history
from wedgeline.qualification.evidence import RunEvidence, report_numbers, unpack_bitmap
from wedgeline.qualification.final_state import FinalState


def check_archive(run: RunEvidence, state: FinalState) -> Iterator[str]:
    # A run that reprocesses another excludes the frames that were discarded and released before it began.
    inherited_non_hits = state.excluded_frames & state.released_frames if run.source else BitMap()
    if run.parent:  # The check of the parent covers the frames that its stage excludes.
        inherited_non_hits = state.excluded_frames
    non_hits = inherited_non_hits.copy()
    for index, result in state.results.items():
        if result.hit_frames is not None:
            non_hits |= state.get_included_frames(index) - BitMap(result.hit_frames)
    discarded_frames = state.discarded_frames.copy()
    for release in run.list_events(history.ReleaseObserved):
        discarded_frames |= unpack_bitmap(release.discarded_frames)
        yield from report_numbers(
            "frames {} were released, but were neither in an archive file nor listed as discarded",
            unpack_bitmap(release.released_frames)
            - unpack_bitmap(release.discarded_frames)
            - state.find_matching_frames(release.numbers, release.digests),
        )
        if not release.has_result:  # An unprocessed wedge may be released, but only whole.
            yield from report_numbers(
                "frames {} were discarded before their wedge had a result",
                unpack_bitmap(release.discarded_frames) - inherited_non_hits,
            )
    for deletion in run.list_events(history.RunDeleted):
        listed_frames = unpack_bitmap(deletion.discarded_frames)
        discarded_frames |= listed_frames
        yield from report_numbers(
            "the run was deleted without force, but frames {} are neither in an archive file nor listed as discarded",
            state.saved_frames - listed_frames - state.find_matching_frames(deletion.numbers, deletion.digests),
        )
        yield from report_numbers(
            "the run was deleted without force, but the archive lacks the results of wedges {}",
            BitMap(i for i, result in state.results.items() if deletion.result_digests.get(i) != result.digest),
        )
    yield from report_numbers(
        "frames {} were discarded, but no result marks them as no hit", discarded_frames - non_hits
    )

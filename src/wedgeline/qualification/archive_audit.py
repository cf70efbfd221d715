"""Reads the files of the archive directly, after a release and after a deletion."""

import time
from collections.abc import Iterable

from pyroaring import BitMap

from wedgeline import PreconditionError, Run, UnavailableError
from wedgeline.formats.export_layout import ExportLayout, remove_run_directory
from wedgeline.formats.result_file import read_index
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap
from wedgeline.qualification import history
from wedgeline.qualification.context import Context, poll_until_no_error, retry_call


def get_removed_frames(context: Context, run: Run) -> tuple[BitMap, BitMap]:
    """Return the released frames and the discarded frames."""
    exports = retry_call(lambda: context.client.registry.call(control.GetExports(run.info.run_id), control.ExportList))
    return decode_bitmap(exports.released_frames), decode_bitmap(exports.discarded_frames)


def _read_archived_frames(context: Context, run: Run, wedge_indexes: Iterable[int]) -> tuple[bytes, bytes]:
    from wedgeline.formats.wedge_file import iter_intact_frames  # Importing h5py would slow the start of each client.

    layout = ExportLayout(context.archive_directory / run.name, run.name)
    paths = map(layout.get_wedge_path, wedge_indexes)  # Like a user, it follows link files.
    return history.digest_frames(frame for path in paths if path.exists() for frame in iter_intact_frames(path))


def _read_archived_results(context: Context, run: Run) -> dict[int, int]:
    path = context.archive_directory / run.name / f"{run.name}_results.bin"
    if (index := read_index(path)) is None:
        return {}
    data = path.read_bytes()
    return {
        part.wedge_index: history.compute_result_digest(data[part.offset : part.offset + part.size])
        for part in index.results
    }


def observe_latest_release(context: Context, run: Run) -> None:
    released_frames, discarded_frames = get_removed_frames(context, run)
    wedge_index = released_frames.max() // run.wedge_size
    frames = released_frames & BitMap(range(wedge_index * run.wedge_size, released_frames.max() + 1))
    numbers, digests = _read_archived_frames(context, run, [wedge_index])
    has_result = run.get_result(wedge_index) is not None
    packed_frames = history.pack_numbers(frames), history.pack_numbers(frames & discarded_frames)
    context.recorder.record(
        history.ReleaseObserved(run.name, wedge_index, has_result, *packed_frames, numbers, digests)
    )


def delete_run(context: Context, run: Run) -> None:
    """Delete `run`, with `force` only if there is no archive and the deletion was refused without it."""
    has_archive = context.scenario.archivers.count > 0
    timeout = context.scenario.checks.timeout if has_archive else 0

    def describe_backlog() -> str | None:
        status = retry_call(lambda: run.get_status(0))
        frame_count = status.saved_frame_count - status.archived_frame_count - status.discarded_frame_count
        return f"{frame_count} frames are neither archived nor discarded" if frame_count else None

    def try_deletion() -> str | None:
        try:
            retry_call(run.delete)
        except PreconditionError as error:
            return str(error)
        return None

    if has_archive and (backlog := poll_until_no_error(describe_backlog, timeout)):
        raise UnavailableError(f"run {run.name} is not archived after {timeout:g} s: {backlog}")
    status = retry_call(lambda: run.get_status(0))
    discarded_frames = history.pack_numbers(get_removed_frames(context, run)[1])
    context.recorder.record(history.RunDeleting(run.name, time.time()))
    refusal = poll_until_no_error(try_deletion, 0 if status.lost_result_count else timeout)
    if refusal is None:
        frames = _read_archived_frames(context, run, range(status.wedge_count))
        results = _read_archived_results(context, run)
        context.recorder.record(history.RunDeleted(run.name, discarded_frames, *frames, results))
    elif has_archive and not status.lost_result_count:
        raise UnavailableError(f"{timeout:g} s after its frames were archived, {refusal}")
    else:
        retry_call(lambda: run.delete(force=True))
    remove_run_directory(context.archive_directory, run.name)

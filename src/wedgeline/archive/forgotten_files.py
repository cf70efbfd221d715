"""Keeps an adoption from ending without the forgotten frames of a wedge file that is absent or has damaged metadata.

A run job reports only the frames of readable wedge files, and replaces the master file, which is the only other record
of them. So it first writes a damaged file again if the master file confirms its frames, and fails for any other
frame that the master file lists. Only that list blocks the adoption, so ending it never requires moving a wedge file.
"""

from pyroaring import BitMap

from wedgeline.archive.rewritten_files import find_copied_frames
from wedgeline.archive.run_files import RunFiles
from wedgeline.client.export_audit import read_intact_rows
from wedgeline.errors import StorageError
from wedgeline.formats.master_file import FrameLists, read_frame_lists
from wedgeline.formats.wedge_file import read_contents
from wedgeline.protocol.records import find_wedges, format_numbers
from wedgeline.storage.fenced_file import name_path_in_errors


def require_forgotten_files(files: RunFiles) -> None:
    """Call before a run job of the archive replaces the master file."""
    if not (status := files.run.get_status(0)).awaits_adoption:
        return
    directory, writer, wedge_size = files.directory, files.master_writer, files.run.info.file_wedge_size
    lists = read_frame_lists(directory.master_path) or FrameLists()
    frames = lists.exported_frames
    writer.scan_wedge_files()
    for wedge_index in sorted(set(directory.list_wedge_indexes()).difference(writer.wedge_indexes)):
        if read_contents(path := directory.get_wedge_path(wedge_index)) is None:
            with name_path_in_errors("read", path):
                rows = read_intact_rows(path)
            frame_numbers = range(wedge_index * wedge_size, (wedge_index + 1) * wedge_size)
            if lists.has_wedge_rows(wedge_index, rows):
                files.add_outcome(files.exporter.export_wedge(wedge_index, frame_numbers, BitMap()))
    frames -= writer.list_frames() | writer.list_stub_frames()
    if frames and status.frame_count is not None:
        frames &= BitMap(range(status.frame_count))
    if frames:
        frames -= find_copied_frames(files.run, directory)
    for wedge_index in find_wedges(frames, wedge_size):
        frame_numbers = range(wedge_index * wedge_size, (wedge_index + 1) * wedge_size)
        absent_frames = (frames & BitMap(frame_numbers)) - files.exporter.fetch_saved_frames(frame_numbers)
        if absent_frames := absent_frames - files.earlier_frames.locate_forgotten_frames(wedge_index, frame_numbers)[0]:
            raise StorageError(
                f"the registry has forgotten frames {format_numbers(absent_frames):.200} of run {files.run.name}, and "
                f"their file {directory.get_wedge_path(wedge_index)} is absent, damaged or lacks them; put back a "
                'version that has them, or see "After a registry restore" in docs/archive.md'
            )

"""`worker --try`: one wedge through the processor, without a lease or a commit."""

import contextlib

from wedgeline.client.client import Client
from wedgeline.client.run import BULK_READ_PRIORITY, Run
from wedgeline.errors import IncompleteRunError, InvalidRequestError
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_range
from wedgeline.protocol.records import ROW
from wedgeline.worker import messages
from wedgeline.worker.process import ChildProcess, Output
from wedgeline.worker.settings import WorkerSettings


def try_wedge(client: Client, settings: WorkerSettings, run_name: str, wedge_index: int) -> Output | messages.Failed:
    """The run may name any processor, and its fingerprint is neither checked nor pinned."""
    run = client.get_run(run_name)
    grant = control.Grant(run.info.run_id, wedge_index, BULK_READ_PRIORITY, 0, _fetch_table(client, run, wedge_index))
    credential = client.registry.credential
    with contextlib.closing(ChildProcess(settings.processor, credential, settings.scratch_directory)) as child:
        child.wait_for_reply(lambda: False)
        child.receive_fingerprint()
        child.send_message(messages.Job(run.info, grant, client.registry.get_membership()))
        child.wait_for_reply(lambda: False)
        return child.receive_output()


def _fetch_table(client: Client, run: Run, wedge_index: int) -> bytes:
    validate_range("the wedge index", wedge_index, 0, (MAX_FRAME_COUNT - 1) // run.wedge_size)
    status = run.get_status(gap_limit=0)
    frame_numbers = range(wedge_index * run.wedge_size, (wedge_index + 1) * run.wedge_size)
    if status.frame_count is not None:
        frame_numbers = range(status.frame_count)[frame_numbers.start : frame_numbers.stop]
    if not frame_numbers:
        raise InvalidRequestError(f"run {run.name} has {status.wedge_count} wedges, so it has no wedge {wedge_index}")
    request = control.GetFrameTable(run.info.run_id, frame_numbers.start, len(frame_numbers))
    table = client.registry.call(request, control.FrameTable).table
    if len(table) // ROW.size < len(frame_numbers):
        raise IncompleteRunError(
            f"wedge {wedge_index} of run {run.name} has {len(table) // ROW.size} of its {len(frame_numbers)} frames; "
            "try another wedge"
        )
    return table

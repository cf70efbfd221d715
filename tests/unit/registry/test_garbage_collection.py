"""The coordinator scans no object twice, so only the state machine as a whole may become cyclic garbage."""

import gc
import subprocess
import sys

from tests.unit.registry.test_retention import release_frames
from wedgeline.protocol import control

PROGRAM = """
import gc, weakref
from wedgeline.registry import garbage_collection

class Machine:
    pass

garbage_collection.limit_collections()
machine = Machine()
machine.state = [[machine] for _ in range(1_000_000)]
assert len(gc.get_objects()) < 2 * garbage_collection.ALLOCATION_THRESHOLD
reference = weakref.ref(machine)
del machine
garbage_collection.collect_frozen_cycles()
assert reference() is None
"""


def test_collection_scans_only_new_objects_until_the_machine_is_discarded():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)


def test_deleted_runs_and_closed_connections_leave_no_cycle(harness, admin):
    run = admin.call(admin.format_staged_run())
    admin.save_frames(run, range(30))
    admin.finish_run(run)
    worker = harness.create_client()
    worker.release_lease(worker.claim_wedge(), "an error")
    worker.complete_wedges()
    release_frames(harness)
    second_run = admin.create_run("second", source=run)
    worker.claim_wedge()
    worker.send(control.ListResults(second_run.run_id, 0, wait_seconds=600))
    admin.open_session(admin.create_run("open"))
    admin.get_cluster_status()
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        worker.disconnect()
        for run_id in sorted(harness.active_node.core.machine.state.runs, reverse=True):
            admin.wait_for_reply(control.DeleteRun(run_id, force=True))
        harness.advance_time(5)
        gc.collect()
        garbage_types = {type(each) for each in gc.garbage}
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert [each for each in garbage_types if each.__module__.startswith("wedgeline.registry")] == []

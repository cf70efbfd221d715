"""The demand that `wedgeline autoscale` reads, from a real coordinator on a virtual clock."""

from tests.unit.registry.test_stages import commit_hits
from wedgeline.protocol import control
from wedgeline.protocol.demand import GetWorkerDemand, WorkerDemand


def get_demand(beamline, processor="processor"):
    return beamline.admin.call(GetWorkerDemand(processor))


def test_first_frames_need_one_slot_of_their_processor(beamline):
    assert get_demand(beamline) == WorkerDemand(0, 0, [], [])
    beamline.start_run(wedge_rate=0.1)
    beamline.advance_time(3)
    assert get_demand(beamline) == WorkerDemand(1, 0, [], [])
    assert get_demand(beamline, "other") == WorkerDemand(0, 0, [], [])


def test_demand_is_the_number_that_status_asks_for(beamline):
    beamline.get_duration = lambda grant: 4
    beamline.add_workers(3)
    beamline.start_run(wedge_rate=2)
    beamline.advance_time(12)
    demand = get_demand(beamline)
    assert (len(demand.busy_worker_ids), demand.idle_worker_ids) == (3, [])
    beamline.kill_workers(3)
    status = beamline.advance_time(4)[-1]
    assert get_demand(beamline).needed_slot_count == status.additional_worker_count > 8


def test_runs_add_up_and_paused_or_drained_ones_need_nothing(beamline):
    beamline.add_workers(12)
    for name in ("first", "second"):
        beamline.start_run(wedge_rate=4, name=name)
    beamline.advance_time(12)
    demand = get_demand(beamline)
    assert 8 <= demand.needed_slot_count <= 11
    assert len({*demand.busy_worker_ids, *demand.idle_worker_ids}) == 12
    beamline.finish_run()
    beamline.admin.call(control.SetPaused(beamline.senders[0].run.run_id, True))
    beamline.advance_time(5)
    demand = get_demand(beamline)
    assert (demand.needed_slot_count, demand.queued_wedge_count, len(demand.idle_worker_ids)) == (0, 0, 12)


def test_time_for_reads_is_no_demand(beamline):
    beamline.get_duration = lambda grant: 5
    beamline.get_read_seconds = lambda grant: 4
    beamline.add_workers(4)
    beamline.start_run(wedge_rate=2)
    beamline.advance_time(15)
    assert get_demand(beamline).needed_slot_count <= 4


def test_stage_needs_a_slot_once_its_parent_has_a_hit(beamline):
    admin = beamline.admin
    admin.save_frames(admin.call(admin.format_staged_run()), range(20))
    commit_hits(admin, [])
    beamline.harness.advance_time(2)
    assert get_demand(beamline, "index") == WorkerDemand(0, 0, [], [])
    commit_hits(admin, [12])
    assert get_demand(beamline, "index") == WorkerDemand(1, 1, [], [])


def test_wedges_whose_frames_are_unreachable_need_no_slot(beamline):
    beamline.start_run()
    beamline.advance_time(3)
    beamline.finish_run()
    beamline.advance_time(15)
    assert get_demand(beamline).needed_slot_count == 1
    for receiver in beamline.harness.receivers[:2]:
        receiver.stop()
    beamline.advance_time(1)
    assert get_demand(beamline) == WorkerDemand(0, 0, [], [])


def test_idle_slots_that_a_run_with_work_refuses_are_listed(beamline):
    beamline.add_workers(1)
    beamline.start_run(wedge_rate=0.25)
    beamline.advance_time(7)
    worker = beamline.harness.create_client()
    worker.send(worker.format_claim(wait_seconds=60, fingerprint="old"))
    demand = get_demand(beamline)  # The queue is empty between two wedges.
    assert (demand.queued_wedge_count, len(demand.idle_worker_ids)) == (0, 2)
    assert demand.refused_worker_ids == [worker.client_id]
    beamline.kill_workers(1)
    beamline.finish_run()
    assert get_demand(beamline).refused_worker_ids == [worker.client_id]
    beamline.admin.call(control.SetPaused(beamline.run.run_id, True))
    assert get_demand(beamline).refused_worker_ids == []

"""After a restore, the frames that only the archive holds return, whatever else happens to their run."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.registry.harness import REPAIR_DELAY, create_rows
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archiving import list_held_frames
from tests.unit.registry.test_retention import delete_run, release_frames, restore_registry
from wedgeline.client.run import Run
from wedgeline.errors import InvalidRequestError, PreconditionError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer, Series, decode_bitmap, pack_rows
from wedgeline.registry.dump import update_digest
from wedgeline.registry.replicas.orphans import TOMBSTONE_SECONDS
from wedgeline.registry.schema import MembershipRecord, decode_stored, encode_stored


def forget_released_frames(harness, admin, run, dump, numbers):
    session_id = admin.save_frames(run, numbers)
    harness.advance_time(1)
    archiver = release_frames(harness)
    harness.wait_until(lambda: not list_held_frames(harness))
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY)
    return archiver, session_id


def complete_adoption(harness, archiver):
    for _ in range(3):
        archiver.complete_jobs()
        harness.advance_time(11)


def test_finish_and_exclusion_wait_for_the_frames_in_the_archive(harness, admin, run):
    ModelArchiver(harness)
    admin.save_frames(run, [29])
    archiver, _ = forget_released_frames(harness, admin, run, dict(harness.store.values), [*range(29), *range(30, 40)])
    finish = harness.create_client().send(control.FinishRun(run.run_id, None))
    exclusion = harness.create_client().send(control.ExcludeFrames(run.run_id, None, "missing"))
    harness.advance_time(70)
    assert (finish.reply, exclusion.reply) == (None, None)
    complete_adoption(harness, archiver)
    assert (admin.get_status(run).frame_count, list(decode_bitmap(exclusion.reply.frames))) == (40, [])


def test_finish_waits_although_the_empty_directory_of_a_reprocessed_run_is_adopted(harness, admin, run):
    ModelArchiver(harness)
    reprocessed_run = admin.create_run("reprocessed", source=run)
    archiver, _ = forget_released_frames(harness, admin, run, dict(harness.store.values), range(10))
    archiver.commit_job(archiver.claim_job())  # The scan job.
    second_archiver = ModelArchiver(harness)
    source_job, reprocessed_job = archiver.claim_job(), second_archiver.claim_job()
    assert (source_job.run_id, reprocessed_job.run_id) == (run.run_id, reprocessed_run.run_id)
    empty_commit = replace(second_archiver.write_files(reprocessed_job), frames=BitMap().serialize())
    second_archiver.client.wait_for_reply(empty_commit)
    finish = harness.create_client().send(control.FinishRun(run.run_id, None))
    assert finish.reply is None
    archiver.commit_job(source_job)
    complete_adoption(harness, archiver)
    assert admin.get_status(run).frame_count == 10


@pytest.mark.parametrize("error_seconds", [5, 15])
def test_frame_count_includes_a_quarantined_forgotten_frame(harness, admin, run, error_seconds):
    dump = dict(harness.store.values)
    series = Series(run.frame_set_id, admin.save_frames(run, range(3)))
    for receiver in harness.receivers[:2]:
        receiver.quarantined[series] = BitMap([3])
    restore_registry(harness, dump)
    finish = harness.create_client().send(control.FinishRun(run.run_id, None))
    harness.advance_time(error_seconds)
    harness.store_frames(run, series.origin, [3], holders=[0, 1])
    harness.wait_until(lambda: finish.reply)
    harness.advance_time(1)
    status = admin.get_status(run)
    assert (status.frame_count, status.saved_frame_count) == (4, 4)


@pytest.mark.parametrize("on_gap", ["wait", "exclude"])
def test_quarantined_unreported_frame_is_a_gap_until_it_is_readable(harness, admin, on_gap):
    run, sender = admin.create_run("gaps", on_gap=on_gap), harness.create_client()
    series = Series(run.frame_set_id, sender.open_session(run))
    harness.store_frames(run, series.origin, range(3))
    for receiver in harness.receivers[:2]:
        receiver.quarantined[series] = BitMap([3])
    sender.disconnect()
    harness.advance_time(60)
    with pytest.raises(InvalidRequestError, match="frame 3 of run gaps is quarantined; pass at least 4"):
        admin.wait_for_reply(control.FinishRun(run.run_id, 3))
    admin.wait_for_reply(control.FinishRun(run.run_id, None, stopped_early=True))
    admin.complete_wedges()
    status = admin.get_status(run)
    assert (status.frame_count, status.excluded_frame_count, status.completed_wedge_count) == (4, 0, 0)
    assert [(gap.first_frame, gap.last_frame) for gap in status.gaps] == [(3, 3)]
    harness.store_frames(run, series.origin, [3], holders=[0, 1])
    assert admin.claim_wedge(wait_seconds=5).table == pack_rows(create_rows(range(4)))


def test_new_session_does_not_wait_for_an_archiver(harness, admin, run):
    ModelArchiver(harness)
    forget_released_frames(harness, admin, run, dict(harness.store.values), range(10))
    assert isinstance(admin.call(admin.format_open(run)), control.SessionOpened)


@pytest.mark.parametrize("dumped_archive", [None, "forgotten", "at another path"])
def test_finish_waits_for_an_archive_that_only_the_receivers_remember(harness, admin, run, dumped_archive):
    if dumped_archive:
        path = control.HostPath("host", b"/archive" if dumped_archive == "forgotten" else b"/earlier")
        admin.call(control.OpenArchive(path, "marker" if dumped_archive == "forgotten" else "earlier", False, False))
    if dumped_archive == "forgotten":
        admin.call(control.ForgetArchive(path))
    archiver, _ = forget_released_frames(harness, admin, run, dict(harness.store.values), range(10))
    finish = harness.create_client().send(control.FinishRun(run.run_id, None))
    harness.advance_time(70)
    assert (finish.reply, admin.get_status(run).findings[0].title) == (None, "Awaiting the archive")
    assert admin.get_cluster_status().archive.directory == "/archive"
    complete_adoption(harness, archiver)
    status = admin.get_status(run)
    assert (status.frame_count, status.saved_frame_count, status.is_frame_count_uncertain) == (10, 10, False)


def test_receivers_do_not_register_an_archive_again_after_it_is_forgotten(harness, admin, run):
    forget_released_frames(harness, admin, run, dict(harness.store.values), range(10))
    admin.call(control.ForgetArchive(control.HostPath("host", b"/archive")))
    restore_registry(harness, dict(harness.store.values), 2000)
    harness.advance_time(REPAIR_DELAY)
    assert admin.get_cluster_status().archive is None


def test_finish_waits_for_two_absent_domains_that_may_hold_forgotten_frames(harness, admin, run):
    dump = dict(harness.store.values)
    admin.save_frames(run, range(10))
    for receiver in harness.receivers[:2]:
        receiver.stop()
    restore_registry(harness, dump)
    finish = harness.create_client().send(control.FinishRun(run.run_id, None))
    harness.advance_time(70)
    assert finish.reply is None
    for receiver in harness.receivers[:2]:
        receiver.start()
    harness.wait_until(lambda: finish.reply)
    assert admin.get_status(run).frame_count == 10


def test_frames_past_a_count_that_was_fixed_without_the_archive_are_reported(harness, admin, run):
    """Receivers of version 0.2.0 store no registration."""
    dump = dict(harness.store.values)
    archiver, _ = forget_released_frames(harness, admin, run, dump, range(10))
    for receiver in harness.receivers:
        receiver.archive = None
    restore_registry(harness, dump, 2000)
    admin.finish_run(run)
    complete_adoption(harness, archiver)
    assert admin.get_status(run).is_frame_count_uncertain


@pytest.mark.parametrize("obstacle", ["unreadable copy", "object with the same number"])
def test_frame_returns_although_a_receiver_lists_its_number(harness, admin, run, obstacle):
    archiver, session_id = forget_released_frames(harness, admin, run, dict(harness.store.values), range(10))
    if obstacle == "unreadable copy":
        harness.receivers[0].quarantined[Series(run.frame_set_id, session_id)] = BitMap([3])
    else:
        harness.store_object(ObjectPointer.create(run.frame_set_id, 1 << 32 | 3, b"a forgotten part"))
    harness.advance_time(1)
    complete_adoption(harness, archiver)
    assert admin.get_status(run).saved_frame_count == 10


def restore_with_wrong_run_id(harness, admin):
    """Return the archiver, and the id of an archived run that the placeholder of another frame set has guessed."""
    archiver, dump = ModelArchiver(harness), dict(harness.store.values)
    other_id, run_id = (admin.call(control.ReserveRun(name, 0)).run_id for name in ("other", "run"))
    other_run, run = (
        admin.call(control.CreateRun(key, name, "processor", 10, b"{}", {}))
        for key, name in ((other_id, "other"), (run_id, "run"))
    )
    admin.save_frames(run, range(10))
    archiver.complete_jobs()
    del archiver.files.runs[other_id]
    admin.save_frames(other_run, range(5))
    harness.store_object(ObjectPointer.create(run_id, 1 << 32 | 100, b"a forgotten result"))
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY)
    assert admin.call(control.GetRun(run_id)).frame_set_id == other_run.frame_set_id
    return archiver, run_id


def test_parked_finish_of_a_recovered_run_does_not_finish_the_run_that_takes_its_id(harness, admin):
    archiver, run_id = restore_with_wrong_run_id(harness, admin)
    frame_set_id = admin.call(control.GetRun(run_id)).frame_set_id
    finish = admin.send(control.FinishRun(run_id, 20, frame_set_id=frame_set_id))
    complete_adoption(harness, archiver)
    assert finish.reply.error_type == "PreconditionError"
    assert not admin.get_status(admin.call(control.GetRun("run"))).is_finished


@pytest.mark.parametrize(
    "call_method",
    [
        lambda run: run.finish(20),
        lambda run: run.delete(force=True),
        lambda run: run.exclude_frames([3], "reason"),
        lambda run: run.pause(),
        lambda run: run.set_priority(5),
        lambda run: run.reprocess("again", "processor"),
        lambda run: run.get_status(),
        lambda run: run.read_frame(3),
    ],
)
def test_handle_of_a_recovered_run_does_not_reach_the_run_that_took_its_id(harness, admin, call_method):
    archiver, run_id = restore_with_wrong_run_id(harness, admin)
    handle = create_run_handle(admin, admin.call(control.GetRun(run_id)))
    complete_adoption(harness, archiver)
    with pytest.raises(PreconditionError, match="belongs to run run,"):
        call_method(handle)
    status = admin.get_status(admin.call(control.GetRun("run")))
    assert (status.is_finished, status.is_paused, status.priority, status.excluded_frame_count) == (False, False, 1, 0)
    assert len(admin.call(control.ListRuns()).runs) == 2


def create_run_handle(admin, info):
    return Run(SimpleNamespace(call=lambda request, *_: admin.wait_for_reply(request)), None, info)


def restore_without_the_run(harness, admin):
    """Return the archiver, the forgotten run, and its placeholder, which has a new id."""
    archiver, dump = ModelArchiver(harness), dict(harness.store.values)
    run_id = admin.call(control.ReserveRun("run", 0)).run_id
    run = admin.call(control.CreateRun(run_id, "run", "processor", 10, b"{}", {}))
    admin.save_frames(run, range(10))
    archiver.complete_jobs()
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY)
    (placeholder,) = admin.call(control.ListRuns()).runs
    assert placeholder.run_id != run_id
    return archiver, run, placeholder


def test_replaced_placeholder_is_not_reported_as_deleted(harness, admin):
    archiver, run, placeholder = restore_without_the_run(harness, admin)
    finish = admin.send(control.FinishRun(placeholder.run_id, 20, frame_set_id=run.frame_set_id))
    complete_adoption(harness, archiver)
    assert finish.reply.error_type == "PreconditionError"
    harness.restart_coordinator()
    with pytest.raises(PreconditionError, match="its frames belong to run run;"):
        create_run_handle(admin, placeholder).delete(force=True)
    assert admin.get_status(run).saved_frame_count == 10


def test_forgotten_run_whose_frames_have_a_placeholder_is_not_reported_as_deleted(harness, admin):
    _, run, placeholder = restore_without_the_run(harness, admin)
    with pytest.raises(PreconditionError, match=f"its frames belong to run {placeholder.name};"):
        create_run_handle(admin, run).delete(force=True)


@pytest.mark.parametrize("is_released", [True, False])
@pytest.mark.parametrize("force", [True, False])
def test_forgotten_run_whose_frames_have_no_run_is_not_reported_as_deleted(harness, admin, is_released, force):
    archiver = ModelArchiver(harness) if is_released else None
    dump = dict(harness.store.values)
    run = admin.create_run("run")
    if is_released:
        archiver, _ = forget_released_frames(harness, admin, run, dump, range(10))
    else:
        admin.save_frames(run, range(10))
        for receiver in harness.receivers:
            receiver.stop()
        restore_registry(harness, dump)
        harness.advance_time(REPAIR_DELAY)
    assert admin.call(control.ListRuns()).runs == []
    with pytest.raises(PreconditionError, match="may still hold its frames"):
        create_run_handle(admin, run).delete(force=force)
    if is_released:
        complete_adoption(harness, archiver)
        assert admin.get_status(run).saved_frame_count == 10


def test_repeated_deletion_after_a_restore_succeeds_with_and_without_a_tombstone(harness, admin, run):
    admin.save_frames(run, range(10))
    handle = create_run_handle(admin, run)
    handle.delete(force=True)
    restore_registry(harness, dict(harness.store.values))
    handle.delete(force=True)
    assert run.run_id in harness.active_node.core.machine.state.tombstones
    harness.advance_time(2 * TOMBSTONE_SECONDS + REPAIR_DELAY)
    assert not harness.active_node.core.machine.state.tombstones
    handle.delete(force=True)


@pytest.mark.parametrize("is_reprocessed", [True, False])
def test_repeated_deletion_of_a_placeholder_with_a_guessed_id_succeeds(harness, admin, is_reprocessed):
    _, run_id = restore_with_wrong_run_id(harness, admin)
    handle = create_run_handle(admin, admin.call(control.GetRun(run_id)))
    if is_reprocessed:  # That needs an archive that is scanned, or none.
        admin.call(control.ForgetArchive(control.HostPath("host", b"/archive")))
        new_run_id = admin.call(control.ReserveRun("again", 0)).run_id
        admin.call(control.CreateRun(new_run_id, "again", "processor", 10, b"{}", {}, None, run_id))
        ModelArchiver(harness)
    handle.delete(force=True)
    handle.delete(force=True)
    assert run_id not in [run.run_id for run in admin.call(control.ListRuns()).runs]


def test_run_returns_although_a_recovered_run_has_guessed_its_id(harness, admin):
    archiver, _ = restore_with_wrong_run_id(harness, admin)
    complete_adoption(harness, archiver)
    harness.restart_coordinator()
    counts = {each.name: admin.get_status(each).saved_frame_count for each in admin.call(control.ListRuns()).runs}
    assert counts == {"run": 10, "recovered-1-3": 5}


@pytest.mark.parametrize("is_archive_registered", [True, False])
def test_deletion_of_a_recovered_run_keeps_the_run_whose_id_it_guessed(harness, admin, is_archive_registered):
    archiver, run_id = restore_with_wrong_run_id(harness, admin)
    if not is_archive_registered:
        archiver.client.disconnect()
        harness.advance_time(40)
        admin.call(control.ForgetArchive(control.HostPath("host", b"/archive")))
    admin.call(control.DeleteRun(run_id, force=True))
    harness.restart_coordinator()
    harness.advance_time(70)
    assert harness.list_holders(Series(run_id, 1), 100) == [0, 1]
    complete_adoption(harness, ModelArchiver(harness))
    counts = {each.name: admin.get_status(each).saved_frame_count for each in admin.call(control.ListRuns()).runs}
    assert counts == {"run": 10}


@pytest.mark.parametrize("is_released", [True, False])
def test_archived_version_replaces_an_unreported_one(harness, admin, run, is_released):
    archiver, dump = ModelArchiver(harness), dict(harness.store.values)
    first_series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    second_series = Series(run.frame_set_id, admin.save_frames(run, []))
    harness.advance_time(1)
    if is_released:
        release_frames(harness)
        harness.wait_until(lambda: not list_held_frames(harness))
    archiver.complete_jobs()
    harness.store_frames(run, second_series.origin, [3], salt=1)
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY + 5)
    read = harness.create_client().send(control.GetFrameTable(run.run_id, 3, 1))
    assert read.reply is None
    complete_adoption(harness, archiver)
    assert read.reply.table == pack_rows(create_rows([3]))
    for _ in range(2):
        assert admin.wait_for_reply(control.GetFrameTable(run.run_id, 0, 10)).table == pack_rows(create_rows(range(10)))
        assert admin.call(control.GetConflictingFrames(run.run_id, 0)).table == pack_rows(create_rows([3], salt=1))
        status = admin.get_status(run)
        assert (status.lost_frames, status.released_frame_count) == ([], 10 if is_released else 0)
        assert harness.list_holders(first_series, 3) == ([] if is_released else [0, 1])
        assert harness.list_holders(second_series, 3) == [0, 1]
        harness.restart_coordinator()
        harness.advance_time(REPAIR_DELAY + 5)
    assert list(archiver.files.rows[run.frame_set_id].values()) == create_rows(range(10))


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("is_archived", [True, False])
def test_unreported_frame_is_withheld_until_its_archived_version_is_known(
    harness, admin, run, is_archived, has_takeover
):
    archiver, dump = ModelArchiver(harness), dict(harness.store.values)
    admin.save_frames(run, range(10))
    session_id = admin.save_frames(run, [])
    harness.advance_time(1)
    if is_archived:
        archiver.complete_jobs()
    harness.store_frames(run, session_id, [3], salt=1)
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY + 5)
    admin.save_frames(run, range(10, 20))
    grant = admin.claim_wedge()
    assert grant.wedge_index == 1
    admin.commit_result(grant)
    for job_type in (control.ScanJob, control.RunJob):
        assert isinstance(admin.claim_wedge(wait_seconds=1), control.NoWork)
        assert admin.get_status(run).findings[0].title == "Awaiting the archive"
        job = archiver.claim_job()
        assert isinstance(job, job_type)
        archiver.commit_job(job)
    if has_takeover:
        harness.restart_coordinator()
    read = harness.create_client().send(control.GetFrameTable(run.run_id, 0, 10))
    worker = harness.create_client()
    claim = worker.send(worker.format_claim(wait_seconds=10))
    harness.advance_time(1)
    assert (read.reply is None, claim.reply is None) == (is_archived, is_archived)
    complete_adoption(harness, archiver)
    rows = [*create_rows(range(3)), *create_rows([3], salt=0 if is_archived else 1), *create_rows(range(4, 10))]
    assert (read.reply.table, claim.reply.table) == (pack_rows(rows), pack_rows(rows))


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("is_file_damaged", [False, True])
def test_lost_unreported_frame_stays_withheld_after_the_adoption(harness, admin, run, is_file_damaged, has_takeover):
    archiver, reported_frames = ModelArchiver(harness), [*range(3), *range(4, 10)]
    admin.save_frames(run, reported_frames)
    dump = dict(harness.store.values)
    admin.save_frames(run, [3])
    series = Series(run.frame_set_id, admin.save_frames(run, []))
    harness.advance_time(1)
    archiver.complete_jobs()
    harness.store_frames(run, series.origin, [3], salt=1)
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY + 5)
    archiver.commit_job(archiver.claim_job())  # The scan job.
    for receiver in harness.receivers[:2]:
        del receiver.rows[series][3]
        receiver.quarantined[series] = BitMap([3])
    harness.advance_time(REPAIR_DELAY + 15)
    run_job = archiver.claim_job()
    assert isinstance(run_job, control.RunJob)
    archiver.commit_job(run_job)
    assert not admin.get_status(run).awaits_adoption

    harness.store_frames(run, series.origin, [3], holders=[0, 1], salt=1)
    if has_takeover:
        harness.restart_coordinator()
    harness.advance_time(1)
    read = harness.create_client().send(control.GetFrameTable(run.run_id, 0, 10))
    worker = harness.create_client()
    claim = worker.send(worker.format_claim(wait_seconds=10))
    harness.advance_time(1)
    assert (read.reply, claim.reply) == (None, None)
    assert admin.call(control.GetFrameTable(run.run_id, 4, 6)).table == pack_rows(create_rows(range(4, 10)))

    if is_file_damaged:
        del archiver.files.rows[run.frame_set_id][3]
        archiver.commit_job(archiver.claim_wedge(), frames=reported_frames)
        harness.advance_time(1)
    else:
        complete_adoption(harness, archiver)
    rows = [*create_rows(range(3)), *create_rows([3], salt=int(is_file_damaged)), *create_rows(range(4, 10))]
    assert (read.reply.table, claim.reply.table) == (pack_rows(rows), pack_rows(rows))


def test_replacement_of_an_archived_version_is_reported_without_a_commit(harness, admin, run):
    ModelArchiver(harness)
    archiver, _ = forget_released_frames(harness, admin, run, dict(harness.store.values), range(10))
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, range(10), salt=1)
    admin.report_frames(session_id, range(10), salt=1, is_final=True)
    harness.advance_time(1)
    archiver.write_files(archiver.claim_wedge())
    harness.restart_coordinator()
    assert [(gap.first_frame, gap.last_frame) for gap in admin.get_status(run).conflicting_frames] == [(0, 9)]
    assert admin.wait_for_reply(control.GetFrameTable(run.run_id, 3, 1)).table == pack_rows(create_rows([3], salt=1))


def test_deletion_waits_for_receivers_whose_first_sync_the_dump_lacks(harness, admin, run):
    dump = dict(harness.store.values)
    membership = decode_stored(dump[MembershipRecord.format_key()], MembershipRecord)
    dump[membership.key] = encode_stored(MembershipRecord(1, [(info, None) for info, _ in membership.receivers[1:]]))
    dump = update_digest(dump)
    admin.save_frames(run, range(10))
    for receiver in harness.receivers[:2]:
        receiver.stop()
    restore_registry(harness, dump)
    with pytest.raises(PreconditionError, match="receiver-1, receiver-0 may hold frames"):
        delete_run(admin, run)
    for receiver in harness.receivers[:2]:
        receiver.start()
    harness.wait_until(lambda: admin.get_status(run).saved_frame_count == 10)
    assert admin.get_cluster_status().writable_domain_count == 3


def test_described_placeholder_does_not_return_beside_the_run_that_replaced_it(harness, admin):
    archiver, dump = ModelArchiver(harness), dict(harness.store.values)
    run = admin.create_run()
    admin.save_frames(run, range(10))
    archiver.complete_jobs()
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY)
    [placeholder] = admin.call(control.ListRuns()).runs
    archiver.files.runs[run.run_id + 5] = replace(placeholder, run_id=run.run_id + 5)
    complete_adoption(harness, archiver)
    assert [each.name for each in admin.call(control.ListRuns()).runs] == ["run"]


def test_placeholder_is_not_reprocessed_until_the_archive_is_scanned(harness, admin):
    archiver, run, placeholder = restore_without_the_run(harness, admin)
    with pytest.raises(UnavailableError, match="start `wedgeline archive`"):
        admin.create_run("again", source=placeholder)
    complete_adoption(harness, archiver)
    assert admin.create_run("again", source=run).file_run_name == run.name


@pytest.mark.timeout(300)
def test_placeholder_that_is_reprocessed_while_the_archive_is_forgotten_is_archived(harness, admin):
    _, run, placeholder = restore_without_the_run(harness, admin)
    admin.call(control.ForgetArchive(control.HostPath("host", b"/archive")))
    reprocessed_run = admin.create_run("again", source=placeholder, processor=None)
    complete_adoption(harness, archiver := ModelArchiver(harness))
    admin.save_frames(run, range(10, 20))
    written_frames = set()
    while job := archiver.claim_wedge():
        archiver.commit_job(job)
        if job.run_ids == [reprocessed_run.run_id]:  # Its files have another wedge size, so it cannot share a job.
            written_frames.update(decode_bitmap(job.frames))
    assert written_frames == set(range(20))

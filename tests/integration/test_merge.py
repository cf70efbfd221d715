import json
import uuid
from unittest.mock import Mock

import gemmi
import msgspec
import pytest
from msgspec.structs import replace

from tests.support import run_cli
from tests.support.crystals import create_random_crystals, encode_stream
from wedgeline import Stage, open_archive
from wedgeline.client.archive_reader import ArchiveReadError
from wedgeline.client.commits import Commit
from wedgeline.errors import InvalidRequestError, StorageError, UnavailableError
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.merging import Merger, follow_runs

WEDGE_SIZE = 4


@pytest.fixture
def create_run(client):
    def create(wedge_count, group_by=None, create_frame=lambda number: b"frame"):
        """Return a finished run, and a lease for each of its wedges."""
        name = f"merge-{uuid.uuid4().hex}"
        run = client.create_run(name, processor=name, wedge_size=WEDGE_SIZE, group_by=group_by)
        with run.open_sender() as sender:
            for number in range(wedge_count * WEDGE_SIZE):
                sender.send_frame(number, create_frame(number))
        run.finish()
        return run, [client.claim_wedge(name, timeout=60, lease_duration=600) for _ in range(wedge_count)]

    return create


@pytest.fixture
def merge(shared_cluster):
    return lambda *arguments, **keywords: run_cli(
        "merge", *arguments, "--space-group", "P43212", cluster=shared_cluster, **keywords
    )


def commit_crystals(lease, seed):
    first_frame = lease.wedge_index * WEDGE_SIZE
    lease.commit(encode_stream(create_random_crystals(range(first_frame, first_frame + WEDGE_SIZE), seed)))


def test_following_merge_grows_and_ends_with_the_figures_of_a_new_merge(client, create_run, merge, tmp_path):
    (first_run, first_leases), (second_run, second_leases) = create_run(2), create_run(2)
    reports = follow_runs(client, [first_run.name, second_run.name], Merger("P43212"))
    assert next(reports).total.crystal_count == 0
    for count, lease in enumerate([second_leases[1], first_leases[0], second_leases[0], first_leases[1]], 1):
        commit_crystals(lease, count)
        statistics = next(reports)
        assert statistics.total.crystal_count == count * WEDGE_SIZE
    statistics = [statistics, *reports][-1]
    assert [point.total.crystal_count for point in statistics.history] == [4, 8, 12, 16]
    assert statistics.history[-1].total.cc_half == statistics.total.cc_half
    output = merge(second_run.name, first_run.name, "--json", "--output", tmp_path / "out.mtz").stdout
    assert json.loads(output) == json.loads(msgspec.json.encode(statistics)) | {"history": []}
    assert gemmi.read_mtz_file(str(tmp_path / "out.mtz")).nreflections == statistics.total.unique_count
    lines = merge(first_run.name, second_run.name, "--follow").stdout.splitlines()
    assert lines[-1].split()[:3] == ["total", "16", str(statistics.total.observation_count)]


def test_run_that_is_not_drained_is_merged_with_a_worker_credential(shared_cluster, create_run, merge):
    run, leases = create_run(2)
    commit_crystals(leases[0], 0)
    credential_path = shared_cluster.config_path.with_name("worker.toml")
    assert f"more results are expected from {run.name}" in merge(run.name, "--cluster", credential_path).stdout


def test_merge_continues_after_an_outage_in_the_middle_of_a_read(client, create_run, monkeypatch):
    run, leases = create_run(3)
    for seed, lease in enumerate(leases):
        commit_crystals(lease, seed)
    (expected,) = follow_runs(client, [run.name], Merger("P43212"), follow=False)
    read_payloads = type(run).read_payloads

    def read_first_wedge(self, entries, timeout):
        for entry in entries:
            if entry.wedge_index != leases[0].wedge_index:
                raise UnavailableError("no receiver answers")
            yield from read_payloads(self, [entry], timeout)

    monkeypatch.setattr(type(run), "read_payloads", read_first_wedge)
    reports = follow_runs(client, [run.name], Merger("P43212"))
    statistics = next(report for report in reports if report.warnings)
    assert statistics.total.crystal_count == WEDGE_SIZE and "waits for the cluster" in statistics.warnings[0]
    monkeypatch.undo()
    assert msgspec.structs.replace(list(reports)[-1], history=[]) == expected


def test_archive_that_is_not_mounted_is_an_error_and_no_loss(client, create_run, monkeypatch):
    run, (lease,) = create_run(1)
    commit_crystals(lease, 0)
    monkeypatch.setattr(type(run), "read_payloads", Mock(side_effect=ArchiveReadError("mount the archive")))
    with pytest.raises(StorageError, match="on this host: mount the archive"):
        list(follow_runs(client, [run.name], Merger("P43212")))


def test_run_and_its_import_are_refused(client, shared_cluster, create_run, merge, tmp_path):
    run, (lease,) = create_run(1, create_frame=lambda number: b"frame %d" % number)
    commit_crystals(lease, 0)
    run_cli("export", "frames", run.name, tmp_path, cluster=shared_cluster)
    run_cli("run", "import", tmp_path, "--name", f"{run.name}-b", cluster=shared_cluster)
    commit_crystals(client.claim_wedge(run.processor, timeout=60), 0)
    assert "have the same frames" in merge(run.name, f"{run.name}-b", expected_status=2).stderr


def test_partial_copy_that_arrives_during_a_merge_is_refused(client, create_run):
    run, leases = create_run(2, create_frame=lambda number: b"frame %d" % number)
    for seed, lease in enumerate(leases):
        commit_crystals(lease, seed)
    copy_run = client.create_run(f"{run.name}-b", f"{run.name}-b", wedge_size=1)
    merger = Merger("P43212")
    reports = follow_runs(client, [run.name, copy_run.name], merger)
    assert next(reports).total.crystal_count == 2 * WEDGE_SIZE
    with copy_run.open_sender() as sender:
        for number in (2, 7):
            sender.send_frame(number, b"frame %d" % number)
    commit_crystals(client.claim_wedge(copy_run.processor, timeout=60), 0)
    with pytest.raises(InvalidRequestError, match="have the same frames"):
        next(reports)
    assert merger.crystal_count == 2 * WEDGE_SIZE


def test_runs_with_equal_blank_frames_are_merged(client, create_run):
    names = []
    for seed, frames in enumerate([[b"dark", b"flat", b"a", b"b"], [b"dark", b"flat", b"c", b"d"], [b"dark"] * 4]):
        run, (lease,) = create_run(1, create_frame=frames.__getitem__)
        commit_crystals(lease, seed)
        names.append(run.name)
    (statistics,) = follow_runs(client, names, Merger("P43212"), follow=False)
    assert statistics.total.crystal_count == 3 * WEDGE_SIZE


def test_merge_continues_after_the_deletion_of_a_drained_run(client, create_run):
    (first_run, (first_lease,)), (second_run, (second_lease,)) = create_run(1), create_run(1)
    commit_crystals(first_lease, 0)
    reports = follow_runs(client, [first_run.name, second_run.name], Merger("P43212"))
    assert next(reports).runs[first_run.name].is_drained
    first_run.delete(force=True)
    commit_crystals(second_lease, 1)
    assert list(reports)[-1].total.crystal_count == 2 * WEDGE_SIZE


def test_invalid_input_is_refused(create_run, merge, tmp_path):
    run, (lease,) = create_run(1)
    lease.commit(b"hit list")
    assert f"wedge 0 of run {run.name} cannot be merged" in merge(run.name, expected_status=1).stderr
    other_run = run.reprocess(f"{run.name}-b")
    assert "have the same frames" in merge(run.name, other_run.name, expected_status=2).stderr
    grouped_names = [create_run(0, key)[0].name for key in ("laser_on", "delay")]
    assert "groups cannot be merged" in merge(*grouped_names, expected_status=2).stderr
    assert "at least one run" in merge(expected_status=2).stderr
    assert "ends in .mtz" in merge(run.name, "--output", tmp_path / "run.h5", expected_status=2).stderr


@pytest.mark.parametrize("is_during_last_poll", [False, True])
def test_merge_includes_later_results_of_a_drained_run(client, create_run, monkeypatch, is_during_last_poll):
    def complete_first_run():
        first_run.exclude_gaps("not sent")
        commit_crystals(client.claim_wedge(first_run.processor, timeout=60), 0)

    def add_result(run, result):
        if is_during_last_poll and run.name == second_run.name:
            complete_first_run()
        Merger.add_result(merger, run, result)

    second_run, (second_lease,) = create_run(1)
    first_run = client.create_run(f"{second_run.name}-a", f"{second_run.name}-a", wedge_size=WEDGE_SIZE + 1)
    with first_run.open_sender() as sender:
        sender.send_frames(0, [b"other"] * WEDGE_SIZE)
    first_run.finish(WEDGE_SIZE + 1)
    merger = Merger("P43212")
    monkeypatch.setattr(merger, "add_result", add_result)
    reports = follow_runs(client, [first_run.name, second_run.name], merger)
    assert next(reports).runs[first_run.name].is_drained
    if not is_during_last_poll:
        complete_first_run()
    commit_crystals(second_lease, 1)
    assert list(reports)[-1].total.crystal_count == 2 * WEDGE_SIZE


def test_copy_with_one_frame_in_each_comparison_window_is_refused(client):
    names = [f"merge-{uuid.uuid4().hex}" for _ in range(2)]
    for name in names:
        with client.create_run(name, name, wedge_size=1).open_sender() as sender:
            for number in (0, 1000):
                sender.send_frame(number, b"frame %d" % number)
        for seed in range(2):
            lease = client.claim_wedge(name, timeout=60)
            lease.commit(encode_stream(create_random_crystals([lease.wedge_index], seed)))
    with pytest.raises(InvalidRequestError, match="have the same frames"):
        list(follow_runs(client, names, Merger("P43212"), follow=False))


def test_slow_poll_reports_before_its_last_result(client, create_run, monkeypatch):
    monkeypatch.setattr("wedgeline.merging.following.BACKLOG_REPORT_INTERVAL", -1)
    run, leases = create_run(2)
    for seed, lease in enumerate(leases):
        commit_crystals(lease, seed)
    crystal_counts = [report.total.crystal_count for report in follow_runs(client, [run.name], Merger("P43212"))]
    assert (crystal_counts[0], crystal_counts[-1]) == (WEDGE_SIZE, 2 * WEDGE_SIZE)


def test_drained_runs_do_not_delay_an_outage_warning(client, create_run, monkeypatch):
    names = []
    for seed in range(3):
        run, (lease,) = create_run(1)
        commit_crystals(lease, seed)
        names.append(run.name)
    reports = follow_runs(client, [*names, create_run(1)[0].name], Merger("P43212"))
    next(reports)
    monkeypatch.setattr(type(run), "get_status", get_status := Mock(side_effect=UnavailableError("timeout")))
    next(reports)
    assert get_status.call_count == 2


@pytest.mark.parametrize("shared_count", [WEDGE_SIZE, WEDGE_SIZE + 1])
def test_equal_frames_are_duplicates_only_if_one_has_a_crystal(client, create_run, shared_count, monkeypatch):
    monkeypatch.setattr("wedgeline.merging.duplicates.COMPARISON_MARGIN", 0)
    names = []
    for seed, wedge_count in enumerate([3, 2]):
        run, leases = create_run(wedge_count, create_frame=lambda n, seed=seed: b"%d %d" % (n, seed * (n >= 8)))
        for lease in leases:
            first_frame = lease.wedge_index * WEDGE_SIZE
            frames = {1: range(first_frame, shared_count), 2: [first_frame]}.get(lease.wedge_index, [])
            lease.commit(encode_stream(create_random_crystals(frames, seed)))
        names.append(run.name)
    reports = follow_runs(client, names, Merger("P43212"), follow=False)
    if shared_count > WEDGE_SIZE:
        with pytest.raises(InvalidRequestError, match="have the same frames"):
            next(reports)
    else:
        assert next(reports).total.crystal_count == 1


def test_import_is_refused_in_an_archive_without_pixels(client, shared_cluster, create_run, tmp_path, monkeypatch):
    def export_run(run, lease):
        commit_crystals(lease, 0)
        run_cli("export", "frames", run.name, tmp_path / run.name, cluster=shared_cluster)
        run_cli("export", "results", run.name, tmp_path / run.name / "results.stream", cluster=shared_cluster)
        return run.name

    def import_run(source_name):
        run_cli("run", "import", tmp_path / source_name, "--name", f"{source_name}-b", cluster=shared_cluster)
        (run := client.get_run(f"{source_name}-b")).finish()
        return export_run(run, client.claim_wedge(run.processor, timeout=60))

    def merge_runs(*names):
        return next(follow_runs(open_archive(tmp_path), names, Merger("P43212"), follow=False))

    runs = [create_run(1, create_frame=lambda number, seed=seed: b"%d %d" % (number, seed)) for seed in range(2)]
    name, other_name = (export_run(run, lease) for run, (lease,) in runs)
    second_import_name = import_run(import_run(name))
    for path in list(tmp_path.rglob("*.h5")):
        path.unlink()
    with pytest.raises(InvalidRequestError, match="have the same frames"):
        merge_runs(name, second_import_name)
    statistics = merge_runs(name, other_name)
    assert (statistics.total.crystal_count, statistics.warnings) == (2 * WEDGE_SIZE, [])
    to_run_info = RunDescriptor.to_run_info
    monkeypatch.setattr(RunDescriptor, "to_run_info", lambda self: replace(to_run_info(self), import_origin=None))
    assert "cannot be compared" in merge_runs(name, second_import_name).warnings[0]


def test_result_that_appears_with_an_earlier_cursor_is_merged(client, create_run, monkeypatch):
    run, leases = create_run(3)
    for seed, lease in enumerate(leases[:2]):
        commit_crystals(lease, seed)
    list_results = type(run).list_accepted_results
    with monkeypatch.context() as patch:
        patch.setattr(type(run), "list_accepted_results", lambda self, after=0: list_results(self, after=max(after, 1)))
        reports = follow_runs(client, [run.name], Merger("P43212"))
        assert next(reports).total.crystal_count == WEDGE_SIZE
    commit_crystals(leases[2], 2)
    assert list(reports)[-1].total.crystal_count == 3 * WEDGE_SIZE


@pytest.fixture
def mixed_parent(client, monkeypatch):
    """A finished run with the stage `index`. Each commit of its two wedges will report another digest."""

    def create_commit(request, *arguments):
        return Commit(replace(request, observed_digests={"finder": bytes([request.wedge_index])}), *arguments)

    monkeypatch.setattr("wedgeline.client.lease.Commit", create_commit)
    name = uuid.uuid4().hex
    run = client.create_run(name, name, WEDGE_SIZE, stages=[Stage("index", f"{name}-index")])
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 2 * WEDGE_SIZE)
    run.finish()
    return run


def test_merge_of_a_stage_warns_of_the_mixed_code_of_its_parent(client, mixed_parent):
    run, name = mixed_parent, mixed_parent.name
    reports = follow_runs(client, [f"{name}.index"], Merger("P43212"))
    for _ in range(2):
        assert not any("two programs" in warning for warning in next(reports).warnings)
        lease = client.claim_wedge(name, timeout=60, lease_duration=600)
        lease.commit(b"hits", hit_frames=lease.frame_numbers)
    (warning,) = [warning for warning in next(reports).warnings if "two programs" in warning]
    assert warning.startswith(f"the parent of run {name}.index") and warning.endswith("earlier ones in the finder")
    run.delete(force=True)
    assert warning in next(reports).warnings


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the parent's record has the mark")
def test_merge_of_a_stage_warns_of_the_mixed_code_of_a_deleted_parent(client, mixed_parent):
    for _ in range(2):
        lease = client.claim_wedge(mixed_parent.processor, timeout=60, lease_duration=600)
        lease.commit(b"hits", hit_frames=lease.frame_numbers)
    mixed_parent.delete(force=True)
    statistics = next(follow_runs(client, [f"{mixed_parent.name}.index"], Merger("P43212")))
    assert any("two programs" in warning for warning in statistics.warnings)


@pytest.mark.parametrize("labeled_suffix", ["", ".index"])
def test_excluded_run_takes_its_stages_with_it(client, labeled_suffix):
    prefix = uuid.uuid4().hex
    for name in (f"{prefix}-bad", f"{prefix}-bad.1"):
        client.create_run(name, prefix, stages=[Stage("index", f"{prefix}-index")])
        client.get_run(name + labeled_suffix).set_labels({"sample": prefix})
    reports = follow_runs(client, [], Merger("P43212"), False, where={"sample": prefix}, exclude=["*-bad", "typo"])
    statistics = next(reports)
    assert list(statistics.runs) == [f"{prefix}-bad.1.index"]
    assert [warning.partition(",")[0] for warning in statistics.warnings] == ["--exclude typo omits nothing"]

"""Data directories across resets of the registry: which id each record has, and which registries they follow."""

import errno
import itertools
import os
import shutil
from pathlib import Path

import pytest
from pyroaring import BitMap

from tests.unit.storage.harness import FRAMES, RecordingStore, create_records, read_stored_records
from wedgeline.errors import ConfigurationError, RegistryMismatchError, StorageError
from wedgeline.protocol.control import KnownDisks, RegistryIdentity
from wedgeline.protocol.known_disks import UNKNOWN_DISK_ID
from wedgeline.protocol.messages import Position
from wedgeline.storage import files
from wedgeline.storage.directory import METADATA_NAME

FIRST, SECOND, THIRD = RegistryIdentity("first"), RegistryIdentity("second", 20), RegistryIdentity("third", 30)
FIRST_RECORDS = create_records(range(4))
SECOND_RECORDS = {number: payload[::-1] for number, payload in FIRST_RECORDS.items()}  # At the same addresses.


def open_store(*directories, cluster_id="cluster"):
    return RecordingStore(*directories, cluster_id=cluster_id)


def create_directory(directory, identity=FIRST, cluster_id="cluster"):
    with open_store(directory, cluster_id=cluster_id) as store:
        store.binding.bind_registry(identity)
        store.write_records(FRAMES, FIRST_RECORDS)
        store.binding.known_disks = KnownDisks(store.mount_points)
        store.binding.save_position(Position(9, 9))
    return directory


def follow_registry(directory, identity):
    with open_store(directory) as store:
        store.binding.validate_registry(identity)
        store.binding.follow_registry(identity)


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_records_at_one_address_keep_their_registry_through_resets_and_restarts(tmp_path):
    follow_registry(create_directory(tmp_path), SECOND)
    with open_store(tmp_path) as store:
        assert (store.binding.registry_id, store.binding.seen_position) == ("second", Position())
        assert not store.get_inventory()
        store.write_records(FRAMES, SECOND_RECORDS)
    follow_registry(tmp_path, THIRD)
    for _ in range(2):
        with open_store(tmp_path) as store:
            store.delete_collection(FRAMES.collection_id)
            assert read_stored_records(store, "first") == FIRST_RECORDS
            assert read_stored_records(store, "second") == SECOND_RECORDS
            assert read_stored_records(store, "third") == {}
            sizes = store.segment_files.get_earlier_sizes()
            assert list(sizes) == ["first", "second"]
            assert store.get_space().used_bytes == sum(sizes.values()) > 2 * 4 * 5000


def test_crash_at_any_step_of_a_reset_gives_no_record_to_the_new_registry(tmp_path, monkeypatch):
    template = create_directory(tmp_path / "template")
    with open_store(template) as store:
        store.write_records(FRAMES, create_records([4]))
        store.drop_records(FRAMES, BitMap([0]), store.disk_ids)
    expected_records = create_records(range(1, 5))

    class Crash(BaseException):
        pass

    for step_count in itertools.count():
        directory, steps = shutil.copytree(template, tmp_path / str(step_count)), itertools.count()
        follow_registry(directory, SECOND)

        def wrap_step(function, steps=steps, step_count=step_count):
            def run_step(*arguments, **options):
                if next(steps) == step_count:
                    raise Crash
                return function(*arguments, **options)

            return run_step

        with monkeypatch.context() as patch:
            for owner, name in ((Path, "rename"), (Path, "replace"), (Path, "mkdir"), (files, "sync_directory")):
                patch.setattr(owner, name, wrap_step(getattr(owner, name)))
            try:
                open_store(directory).close()
                break
            except Crash:
                pass
        with open_store(directory) as store:
            assert not store.get_inventory()
            assert not store.get_quarantined()
            assert read_stored_records(store, "first") == expected_records
    assert step_count > 8


def test_directory_that_was_absent_during_two_resets_follows_the_others(tmp_path):
    present, late = create_directory(tmp_path / "present"), tmp_path / "late"
    with open_store(present, late):
        pass
    with open_store(late) as store:
        store.write_records(FRAMES, create_records([4]))
    for identity in (SECOND, THIRD):
        follow_registry(present, identity)
    with open_store(late, present) as store:
        assert (store.binding.registry_id, store.binding.seen_position) == ("third", Position())
        assert not store.get_inventory()
        assert read_stored_records(store, "first") == create_records(range(5))
    with open_store(late) as store:
        assert store.binding.registry_id == "third"


def test_read_only_directory_keeps_its_records_under_the_earlier_registry(tmp_path, monkeypatch):
    healthy, read_only = create_directory(tmp_path / "healthy"), create_directory(tmp_path / "read-only")
    follow_registry(healthy, SECOND)
    open_file = os.open

    def refuse_writes(path, flags, *arguments):
        if flags & os.O_WRONLY and Path(path).parent == read_only:
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        return open_file(path, flags, *arguments)

    monkeypatch.setattr(os, "open", refuse_writes)
    with open_store(healthy, read_only) as store:
        assert not store.get_inventory()
        assert len(store.segment_files.list_segments("first", None)[0]) == 2
        assert store.segment_files.list_segments("second", None)[0] == []


@pytest.mark.parametrize("has_other_directory", [False, True])
def test_records_without_readable_metadata_never_join_a_registry_that_a_reset_started(tmp_path, has_other_directory):
    directories = [create_directory(tmp_path / "corrupt")]
    (directories[0] / METADATA_NAME).write_bytes(bytes(8192))
    if has_other_directory:
        follow_registry(create_directory(tmp_path / "healthy"), SECOND)
        directories.append(tmp_path / "healthy")
    with open_store(*directories) as store:
        if not has_other_directory:
            store.binding.bind_registry(SECOND)
        assert not store.get_inventory()
        assert "has segments, but no metadata" in store.segment_files.list_problems()[0]
    assert list(directories[0].glob("*.segment"))


@pytest.mark.parametrize(
    "identity", [FIRST, SECOND, RegistryIdentity("bootstrapped")], ids=["earlier", "skipped", "never reset"]
)
def test_directory_follows_no_registry_without_a_later_reset(tmp_path, identity):
    follow_registry(create_directory(tmp_path), THIRD)
    with (
        open_store(tmp_path) as store,
        pytest.raises(RegistryMismatchError, match="no later `wedgeline registry reset"),
    ):
        store.binding.validate_registry(identity)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The id of a cluster is a digest of its secret")
def test_directory_of_another_cluster_with_the_same_secret_is_refused(tmp_path):
    with open_store(create_directory(tmp_path)) as store, pytest.raises(RegistryMismatchError):
        store.binding.validate_registry(RegistryIdentity("other-second", 20, ["other-first"]))


@pytest.mark.parametrize("stored_cluster_id", ["other", None], ids=["0.4", "0.3"])
def test_directory_of_another_cluster_is_refused_and_unchanged(tmp_path, stored_cluster_id):
    with open_store(
        create_directory(tmp_path / "a", cluster_id=stored_cluster_id), cluster_id=stored_cluster_id
    ) as store:
        store.write_records(FRAMES, create_records([4]))
        directory = store.copy_open_directory(tmp_path / "copy")
    (directory / "ballast").unlink()
    contents = read_files(directory)
    with open_store(directory) as store:
        assert store.binding.is_of_other_cluster == (stored_cluster_id is not None)
        with pytest.raises(RegistryMismatchError, match="another cluster"):
            store.binding.validate_registry(SECOND)
        with pytest.raises(StorageError, match="until the registry has confirmed"):
            store.write_records(FRAMES, create_records([5]))
    follow_registry(create_directory(tmp_path / "own", RegistryIdentity("own")), SECOND)
    with pytest.raises(ConfigurationError, match="different registries"):
        open_store(tmp_path / "own", directory)
    assert read_files(directory) == contents


@pytest.mark.parametrize("identity", [FIRST, RegistryIdentity("second", 20, ["first"])], ids=["same id", "reset"])
@pytest.mark.parametrize("stored_cluster_id", [None, "earlier secret"])
def test_registry_confirms_a_directory_without_the_id_of_the_cluster(tmp_path, stored_cluster_id, identity):
    follow_registry(create_directory(tmp_path, cluster_id=stored_cluster_id), identity)
    with open_store(tmp_path) as store:
        assert store.binding.is_confirmed
        assert store.get_space().problem is None
        assert store.binding.seen_position == (Position(9, 9) if identity is FIRST else Position())
        assert read_stored_records(store, "first") == FIRST_RECORDS


def test_position_of_the_earlier_registry_is_not_stored_under_the_new_id(tmp_path):
    with open_store(create_directory(tmp_path)) as store:
        store.binding.follow_registry(SECOND)
        with pytest.raises(StorageError, match="replaced by a reset"):
            store.binding.sync_position(Position(10, 1))
    with open_store(tmp_path) as store:
        assert (store.binding.registry_id, store.binding.seen_position) == ("second", Position())


def test_known_disks_come_from_a_late_directory_if_the_other_was_empty_at_the_reset(tmp_path):
    late = create_directory(tmp_path / "late")
    with open_store(late) as store:
        expected_disks = store.binding.known_disks = KnownDisks(store.mount_points | {"absent": "/mnt/absent"})
        store.binding.save_position(Position(9, 10))
    with open_store(tmp_path / "empty") as store:
        store.binding.bind_registry(SECOND)
        store.binding.known_disks = KnownDisks({UNKNOWN_DISK_ID: ""}, [UNKNOWN_DISK_ID])
        store.binding.save_position(Position(1, 1))
    with open_store(tmp_path / "empty", late) as store:
        assert store.binding.known_disks == expected_disks
        assert store.segment_files.list_problems() == [
            "disk absent, last mounted on /mnt/absent, is absent; check its mount point"
        ]

"""Deliberate bugs in the product, and the check that must catch each one."""

from typing import NamedTuple


class Replacement(NamedTuple):
    path: str  # Relative to the package.
    old_text: str  # Occurs exactly once in the file.
    new_text: str


class Mutation(NamedTuple):
    check: str  # A scenario in scenarios/ or in the package, or a pytest node id.
    expected_failure: str  # A regular expression. Any other failure, such as a timeout, does not count as a catch.
    replacements: list[Replacement]


SKIP_ADOPTION = [
    Replacement("registry/frame_sets/sealing.py", "if not self._is_adoptable(series):", "if True:"),
    # Otherwise sealing waits for the frames, and nothing is lost.
    Replacement(
        "registry/frame_sets/sealing.py", "(is_listed and not self.find_blocking_frames(session))", "is_listed"
    ),
]

GATEWAY_SCHEDULES = "tests/unit/gateway/test_schedules.py::test_random_schedules_keep_the_invariants"

MUTATIONS = {
    "write-hdf5-structures-without-checksums": Mutation(
        "tests/unit/formats/test_pixel_checksums.py::test_flipped_bit_gives_the_right_pixels_or_an_error",
        r"AssertionError: \d+ assert",
        [Replacement("formats/hdf5.py", '("v110", "v110")', '("earliest", "v110")')],
    ),
    "read-a-damaged-file-without-its-frame-map": Mutation(
        "tests/unit/formats/test_damaged_files.py::test_flipped_bit_outside_a_frame_costs_no_record",
        r"AssertionError: \d+ assert",
        [Replacement("formats/wedge_file.py", "is ChecksumState.INVALID else None", "is None else None")],
    ),
    "migrate-shared-files-separately": Mutation(
        "tests/compatibility/test_migration.py::test_linked_files_stay_shared_and_each_directory_is_whole",
        r"assert \d+ == 9",
        [Replacement("migration/wedges.py", "for other in written_wedges:", "for other in []:")],
    ),
    "remove-an-old-file-with-a-corrupt-frame": Mutation(
        "tests/compatibility/test_damaged_migration.py::test_corrupt_pixels_cost_only_their_frame",
        r"lists the frames 5",
        [Replacement("migration/wedges.py", "if absent_rows:", "if False:")],
    ),
    "pass-all-frames-to-stage": Mutation(
        "stages",
        "promise 3: .*other frames than the hits of the parent's result",
        [
            Replacement(
                "registry/runs/stages.py", "(state.batches, non_hits, BitMap(),", "(state.batches, BitMap(), BitMap(),"
            )
        ],
    ),
    "acknowledge-one-copy": Mutation(
        "lost-disk",
        r"promise 1: .*(are lost|without a copy|[1-9]\d* have none)",
        [Replacement("sender/failover.py", "COPY_COUNT = 2", "COPY_COUNT = 1")],
    ),
    "ignore-unreported-single-copies": Mutation(
        "unreported-losses",
        "promise 1: .*acknowledged frames .* are lost",
        [
            Replacement(
                "registry/replicas/unreported.py", '"""Update `Locations.unreported_single_copies`."""', "return"
            )
        ],
    ),
    "skip-sync": Mutation(
        "tests/faults/test_receiver_protocol.py::test_acknowledgment_waits_for_fdatasync_of_each_copy",
        "acknowledged before fdatasync returned",
        [Replacement("storage/segment.py", "files.sync_file(self._descriptor)", "pass")],
    ),
    "delete-before-the-position-is-synced": Mutation(
        "tests/faults/test_reset_receivers.py::test_receiver_has_stored_the_position_of_a_deletion_when_it_executes_it",
        "assert Position",
        [
            Replacement("receiver/registry_link.py", "self._binding.sync_position(position)", "pass"),
            # Otherwise the periodic save can coincide with the deletion.
            Replacement("receiver/registry_link.py", "POSITION_SAVE_INTERVAL = 5.0", "POSITION_SAVE_INTERVAL = 3600.0"),
        ],
    ),
    "follow-an-earlier-registry": Mutation(
        "tests/unit/storage/test_binding.py::test_directory_follows_no_registry_without_a_later_reset",
        "DID NOT RAISE",
        [Replacement("storage/binding.py", "if identity.generation <= self.generation:", "if False:")],
    ),
    "skip-directory-sync": Mutation(
        "tests/unit/storage/test_io_errors.py::test_failure_is_not_retried_and_fails_directory",
        "DID NOT RAISE",
        [Replacement("storage/segment.py", "files.sync_directory(self.segment.directory.path)", "pass")],
    ),
    "acknowledge-before-sync": Mutation(
        "tests/faults/test_receiver_protocol.py::test_acknowledgment_waits_for_fdatasync_of_each_copy",
        "acknowledged before fdatasync returned",
        [
            Replacement(
                "receiver/ingest.py",
                "context.store.append(batch.series,",
                "stream.send_outcome(batch.batch_id, context.name, context.store.disk_ids[0], None); "
                "context.store.append(batch.series,",
            )
        ],
    ),
    "store-result-once": Mutation(
        "tests/faults/test_receiver_protocol.py::test_acknowledgment_waits_for_fdatasync_of_each_copy",
        "acknowledged before fdatasync returned",
        [Replacement("rpc/object_upload.py", "COPY_COUNT = 2", "COPY_COUNT = 1")],
    ),
    "ignore-seals": Mutation(
        "tests/faults/test_receiver_protocol.py::test_receiver_refuses_frames_of_an_ended_session",
        "refusal of the ended session",
        [Replacement("receiver/admission.py", "series.origin not in open_session_ids", "False")],
    ),
    "skip-seal-check-after-sync": Mutation(
        "tests/faults/test_receiver_protocol.py::test_session_that_ends_during_fdatasync_gets_no_acknowledgment",
        "acknowledged after the end of the session",
        [Replacement("receiver/ingest.py", "context.admission.check_write(entry.series) or outcome", "outcome")],
    ),
    "skip-adoption": Mutation(
        "unreported-frames",
        "acknowledged frames .* are lost",
        SKIP_ADOPTION,
    ),
    "skip-adoption-before-gaps-are-filled": Mutation(
        "refilled-frames",
        "acknowledged frames .* are lost, and were sent again",
        SKIP_ADOPTION,
    ),
    "accept-conflicting-duplicate": Mutation(
        # If the same session has already saved the original, the registry refuses the other version too.
        "tests/integration/test_main_job.py::test_conflicting_duplicate_is_refused[next session]",
        "DID NOT RAISE",
        [Replacement("sender/core.py", "if row == pinned_row else", "if True else")],
    ),
    "skip-read-checksums": Mutation(
        "flipped-bits",
        "other frames than were read back|other bytes than were read back",
        [
            Replacement(
                "storage/reader.py", "Mask = is_read & verify_payloads(locations, buffer, offsets)", "Mask = is_read"
            ),
            Replacement("rpc/block_fetch.py", "map(compute_checksum, views)", "list_checksums(table)"),
        ],
    ),
    "skip-client-checksum": Mutation(
        "tests/faults/test_receiver_protocol.py::test_reader_rejects_a_copy_that_is_corrupted_in_transit",
        "read with corrupt bytes",
        [Replacement("rpc/block_fetch.py", "map(compute_checksum, views)", "list_checksums(table)")],
    ),
    "skip-repair": Mutation(
        "lost-disk",
        r"promise 1: .* [1-9]\d* records have one copy",
        [Replacement("receiver/repair.py", "self._copy_records(task)", "pass")],
    ),
    "skip-sync-under-load": Mutation(
        "calm",
        "acknowledged without a synced copy on two receivers",
        [Replacement("storage/segment.py", "files.sync_file(self._descriptor)", "pass")],
    ),
    "deny-unreported-frames": Mutation(
        "calm",
        "that acknowledged frame .* is unsaved",
        [Replacement("registry/frame_sets/report_barrier.py", "    return late_sessions\n", "    return []\n")],
    ),
    "discard-hits": Mutation(
        "archive-release",
        "were discarded, but no result marks them as no hit",
        [Replacement("registry/retention/discards.py", "(wedge_index) - kept_frames", "(wedge_index)")],
    ),
    "skip-token-check": Mutation(
        "leases",
        "was accepted, but",
        [
            Replacement(
                "registry/runs/scheduler.py",
                "self._find_lease(pointer.collection_id, wedge_index, pointer.object_id)",
                "next((x for x in self.leases.values() if x.wedge.wedge_index == wedge_index), None)",
            ),
            # Otherwise an inline result is still refused, because its client is not the holder.
            Replacement("registry/runs/scheduler.py", "if lease.terms.client_id != client_id:", "if False:"),
        ],
    ),
    "restart-tokens-at-takeover": Mutation(
        "unreported-frames",
        "had the greater token|was granted . times",
        [
            Replacement(
                "registry/runs/scheduler.py",
                "token = self._state.allocate_id()",
                "token = self._state.allocate_id() & 0xFFFFFF",  # Removes the epoch.
            )
        ],
    ),
    "answer-when-deposed": Mutation(
        "tests/integration/test_registry.py::test_deposed_coordinator_wakes_and_confirms_nothing",
        r"Done\(\) == NotActive\(\)",
        [
            Replacement(
                "registry/core.py",
                "if result.value != in_flight.transaction.new_head:",
                "if result.value != in_flight.transaction.new_head and in_flight.batch is None:",
            )
        ],
    ),
    "answer-reads-before-confirmation": Mutation(
        "tests/unit/registry/test_takeover.py::test_status_shows_a_change_only_after_etcd_has_confirmed_it",
        "the status showed an unconfirmed change",
        [
            Replacement(
                "registry/core.py",
                "elif call.registry_id is not None and not",
                """elif (
            type(request).__name__.startswith(("Get", "List"))
            and not getattr(request, "wait_seconds", 0)
            and not isinstance(request, control.GetRegistryIdentity)  # A receiver needs this answer to start.
        ):
            from types import SimpleNamespace
            pending_call = SimpleNamespace(deadline=0, arrival_time=0, position=Position())
            try:
                reply = self.machine._handlers[type(request)](pending_call, request)
            except WedgelineError as error:
                reply = Failure.create(error)
            self._answer_at_once(connection_id, call.call_id, reply)
        elif call.registry_id is not None and not""",
            )
        ],
    ),
    "omit-short-last-wedge": Mutation(
        "leases",
        "have all their frames and no result",
        [Replacement("registry/model/frame_set.py", " | bitmaps.create_range(frame_count, stop)", "")],
    ),
    "advance-watermark-past-hole": Mutation(
        "overflow",
        "the final watermark is",
        [
            Replacement(
                "registry/model/run.py",
                "if wedge.wedge_index == self.watermark:\n            self.advance_watermark()",
                "self.watermark = self.completed.max() + 1",
            )
        ],
    ),
    "drop-refused-frame-silently": Mutation(
        "overflow",
        "neither an acknowledgment nor an error",
        [
            Replacement(
                "sender/intake.py",
                "return FrameFuture(outcome, 0)",
                "return FrameFuture(BatchOutcome(), 0)",
            )
        ],
    ),
    "omit-refused-frames-from-gaps": Mutation(
        "overflow",
        "neither saved nor reported as gaps",
        [
            Replacement(
                "registry/model/frame_set.py",
                "groups = [(reason, False, missing & self.failures[reason]) for reason in sorted(self.failures)]",
                "groups = []",
            )
        ],
    ),
    "release-unverified-frames": Mutation(
        "tests/unit/registry/test_archiving.py::test_frame_that_the_file_has_lost_is_not_released",
        "released without a verified copy",
        [
            Replacement(
                "registry/retention/last_copy.py", "return (numbers & evidence.verified) | non_hits", "return numbers"
            )
        ],
    ),
    "release-leased-wedge": Mutation(
        "tests/unit/registry/test_retention.py::test_leased_wedge_is_not_released",
        "released under a worker",
        [Replacement("registry/retention/policy.py", "lease.start_time > oldest_start_time", "False")],
    ),
    "drop-repeats": Mutation(
        "tests/unit/registry/test_retention.py::test_repeat_in_the_session_that_stored_the_frame_is_a_new_record",
        "an acknowledged repeat was dropped",
        [Replacement("registry/model/replica_policy.py", " if series in self.reported_series else BitMap()", "")],
    ),
    "drop-repaired-repeats": Mutation(
        "tests/unit/registry/test_retention.py::test_repair_whose_source_is_quarantined_drops_no_repeat",
        "the last readable copy of a repeat was dropped",
        [Replacement("registry/replicas/copying.py", "task.repeats | ", "")],
    ),
    "drop-quarantined-repeats": Mutation(
        "tests/unit/registry/test_retention.py::test_repeat_that_is_quarantined_before_any_inventory_is_kept",
        "a quarantined repeat was dropped",
        [
            Replacement(
                "registry/replicas/reconciler.py",
                "receiver.droppable_quarantined.items()",
                "self._locations.iter_unreadable_repeats(receiver)",
            )
        ],
    ),
    "drop-quarantined-repeats-unverified": Mutation(
        "tests/unit/registry/test_retention.py::test_quarantined_repeat_is_dropped_only_after_its_file_is_verified",
        "assert 0 == 2",
        [Replacement("registry/model/inventory.py", "frames & verified_frames", "frames")],
    ),
    "drain-quarantined-unreported-frames": Mutation(
        "tests/unit/registry/test_repair.py::"
        "test_drain_keeps_a_receiver_with_the_quarantined_last_copy_of_an_unreported_frame",
        "RETIRED",
        [Replacement("registry/replicas/draining.py", "series not in locations.reported_series", "False")],
    ),
    "cancel-release-with-one-copy": Mutation(
        "tests/unit/registry/test_retention.py::test_late_copy_cancels_a_release_only_with_a_second_copy",
        "a release was cancelled with one copy",
        [
            Replacement(
                "registry/frame_sets/sealing.py",
                "frames -= copies.find_lost_frames()",
                "frames &= copies.discarded.numbers",
            )
        ],
    ),
    "keep-archive-lease-after-deletion": Mutation(
        "tests/unit/registry/test_retention.py::"
        "test_deletion_revokes_the_archive_lease_of_a_wedge_that_another_run_shares",
        "DID NOT RAISE",
        [
            Replacement(
                "registry/archive/scheduler.py", "self._has_other_owner(key := slot.job.key, slot.job.is_copy)", "False"
            )
        ],
    ),
    "discard-without-metadata": Mutation(
        "tests/unit/registry/test_retention.py::test_frame_whose_metadata_the_file_lacks_is_not_discarded",
        "discarded without its metadata",
        [Replacement("registry/retention/last_copy.py", "(numbers & evidence.described)", "numbers")],
    ),
    "discard-run-without-hits": Mutation(
        "tests/unit/registry/test_retention.py::test_run_without_a_hit_is_archived_whole_with_a_warning",
        "discarded without a hit",
        [Replacement("registry/retention/discards.py", "has_known_hit(run.hit_frame_count, run.counters)", "True")],
    ),
    "release-with-free-space": Mutation(
        "tests/unit/registry/test_archiving.py::test_release_needs_the_option_and_a_lack_of_space",
        "released while there was space",
        [Replacement("registry/retention/policy.py", "self._find_fullest_receiver()[0] > RELEASE_THRESHOLD", "True")],
    ),
    "publish-rewritten-wedge-under-its-primary-name": Mutation(
        "tests/unit/archive/test_backups.py::test_copying_any_earlier_snapshot_loses_no_record",
        "copy_snapshot",
        [Replacement("archive/wedge_store.py", "is_whole and not has_link)", "is_whole)")],
    ),
    "reuse-names-of-wedge-files": Mutation(
        "tests/unit/archive/test_random_schedules.py::test_no_schedule_loses_a_released_frame",
        "copy_snapshot|no copy of .* is reachable",
        [
            Replacement(
                "archive/wedge_store.py",
                "else create_unique_name(WEDGE_SUFFIX))",
                "else next(f'{n}.h5' for n in range(99) if not (data_directory / f'{n}.h5').exists()))",
            )
        ],
    ),
    "release-by-stale-archiver": Mutation(
        "tests/unit/registry/test_archiving.py::test_paused_archiver_releases_nothing_when_it_wakes",
        "DID NOT RAISE",
        [Replacement("registry/archive/scheduler.py", "slot.deadline > state.clock.service and ", "")],
    ),
    "discard-unmarked-frames": Mutation(
        "tests/unit/registry/test_archiving.py::test_only_frames_that_a_result_classified_are_discarded",
        "discarded without a classification",
        [
            Replacement(
                "registry/retention/discards.py", "BitMap() if kept_frames is None", "frames if kept_frames is None"
            )
        ],
    ),
    "discard-during-reprocess": Mutation(
        "tests/unit/registry/test_archiving.py::test_reprocess_that_begins_during_a_release_keeps_the_frames",
        "discarded before every run had classified",
        [Replacement("registry/retention/last_copy.py", "self._discards.find_non_hits(frame_set, ", "(")],
    ),
    "keep-discards-after-reprocess": Mutation(
        "tests/unit/registry/test_archiving.py::test_new_run_classifies_discarded_frames_again_until_they_are_released",
        "a hit of the new run stayed discarded",
        [Replacement("registry/retention/policy.py", "self._discards.cancel_discards(source.frame_set)", "pass")],
    ),
    "export-only-the-frames-of-the-dump": Mutation(
        "tests/faults/test_reset_property.py::test_export_and_archive_have_every_acknowledged_frame[1]",
        r"acknowledged frames \[.+\] of run-\d+ are in no directory",
        [
            Replacement(
                "cluster_export/frames.py",
                "if version_counts[row[0]] == 1 and",
                "if version_counts[row[0]] == 0 and",
            )
        ],
    ),
    "purge-without-reading-back": Mutation(
        "tests/faults/test_cluster_export.py::test_purge_frees_only_what_it_reads_back_and_names_an_absent_receiver",
        "frames 5 of run run",
        [Replacement("cluster_export/frames.py", "return task.rows & wedge.rows", "return task.rows")],
    ),
    "skip-fencing-of-writers": Mutation(
        "tests/unit/storage/test_fenced_file.py::test_paused_writer_blocks_nobody_and_replaces_no_newer_file",
        "assert 'stale",
        [Replacement("storage/fenced_file.py", "                _fence_writers(staging)\n", "")],
    ),
    "recover-from-a-minority": Mutation(
        "tests/unit/cluster/test_launch_policy.py"
        "::test_lost_nodes_are_skipped_only_with_a_majority_of_logs_and_the_most_advanced_wins",
        r"assert \(not \['c'\]\)",
        [Replacement("cluster/launch_policy.py", "if len(empty_urls) * 2 > len(voters) or (", "if (")],
    ),
    "delete-unverified-run": Mutation(
        "tests/unit/registry/test_deletion.py::test_change_during_the_verification_blocks_the_deletion",
        "DID NOT RAISE",
        [
            Replacement(
                "registry/retention/deletion.py", "if not request.force:", "if not (request.force or request.verified):"
            )
        ],
    ),
    "declare-count-while-a-connection-lags": Mutation(
        GATEWAY_SCHEDULES,
        r"seed \d+: .*(split|hidden tail|early finish):",
        [
            Replacement(
                "gateway/tracker.py",
                "if self._list_carriers(series):",
                "if self._list_carriers(series) and not series.ended_connections:",
            )
        ],
    ),
    "declare-count-after-silence": Mutation(
        GATEWAY_SCHEDULES,
        r"seed \d+: .*(split|hidden tail):",
        [Replacement("gateway/runs.py", "    frame_count = None\n", "    frame_count = extent\n")],
    ),
    "ignore-lost-last-images": Mutation(
        GATEWAY_SCHEDULES,
        r"seed \d+: .*hidden tail:",
        [
            Replacement(
                "gateway/tracker.py", "(series.interrupted_connections or may_follow_restart)", "may_follow_restart"
            )
        ],
    ),
    "ignore-last-images-of-a-killed-gateway": Mutation(
        GATEWAY_SCHEDULES,
        r"seed \d+: .*hidden tail:",
        [
            Replacement(
                "gateway/tracker.py",
                "(series.interrupted_connections or may_follow_restart)",
                "series.interrupted_connections",
            )
        ],
    ),
    "trust-the-order-of-several-connections": Mutation(
        GATEWAY_SCHEDULES,
        r"seed \d+: .*mixed:",
        [Replacement("gateway/tracker.py", "is_ordered=len(self.endpoints) == 1,", "is_ordered=True,")],
    ),
    "never-resume-a-run": Mutation(
        GATEWAY_SCHEDULES,
        r"seed \d+: .*(split|false alarm):",
        [
            Replacement(
                "gateway/runs.py",
                "may_resume = is_start_compatible and not series.follows_open_series",
                "may_resume = False",
            )
        ],
    ),
    "skip-images-of-a-lagging-connection": Mutation(
        GATEWAY_SCHEDULES,
        r"seed \d+: .*false gap:",
        [
            Replacement(
                "gateway/tracker.py",
                "series.next_ids.get(connection, 0)",
                "series.next_ids.get(connection, series.extent)",
            )
        ],
    ),
    "process-a-run-without-start-message": Mutation(
        GATEWAY_SCHEDULES,
        r"seed \d+: .*processed:",
        [Replacement("gateway/run_creation.py", 'metadata["start_message"] == START_ATTACHMENT and not', "not")],
    ),
    "drop-refused-images": Mutation(
        GATEWAY_SCHEDULES,
        r"seed \d+: .*lost:",
        [
            Replacement(
                "gateway/writer.py",
                "elif is_shed or (",
                "elif isinstance(error, FrameRefusedError | FrameConflictError) or (",
            )
        ],
    ),
}

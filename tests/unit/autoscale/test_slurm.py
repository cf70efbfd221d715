"""The names of jobs, the output of `squeue`, and the checks of the batch script and the options."""

import errno
import os
import subprocess
from pathlib import Path
from unittest.mock import Mock

import pytest

from wedgeline.autoscale.policy import Job, JobState
from wedgeline.autoscale.slurm import (
    MAX_SCRIPT_SIZE,
    SlurmError,
    SlurmPool,
    compute_name_prefix,
    parse_jobs,
    read_script,
)
from wedgeline.cli.autoscale import run_autoscaler
from wedgeline.config import Credential, Role
from wedgeline.errors import ConfigurationError, InvalidRequestError
from wedgeline.worker.slurm_job import JobSlot, get_job_suffix, parse_worker_id

CREDENTIAL = Credential(Role.ADMIN, bytes(32))
EXAMPLE_PATH = Path(__file__).parents[3] / "examples" / "slurm" / "worker.sbatch"


def test_name_prefix_depends_on_the_cluster_and_the_processor_but_not_on_the_role():
    prefix = compute_name_prefix(CREDENTIAL, "a:b")
    assert prefix.startswith("wedgeline-autoscale-a_b-")
    assert prefix == compute_name_prefix(CREDENTIAL.derive(Role.WORKER), "a:b")
    assert prefix != compute_name_prefix(CREDENTIAL, "a.b")
    assert prefix != compute_name_prefix(Credential(Role.ADMIN, b"1" * 32), "a:b")


def test_only_jobs_with_the_prefix_and_an_index_are_parsed():
    output = (
        "pool-0|7|FAILED|4|1-02:03:04|768|n1|NonZeroExitCode|/logs/a|%x-%j.out|\n"
        "pool-12|8|PENDING|2|0:00|0||Priority|/logs/%j.out|\n"
        "pool-1|9|SUSPENDED|2|INVALID|9|n2|None|/dev/null|\n"
        "pool-other|10|RUNNING|1|0:01|0|n1|None|/dev/null|\n"
        "other pool-3|11|RUNNING|1|0:01|0|n1|None|/dev/null|\n"
    )
    description = "FAILED, reason NonZeroExitCode, exit status 3, node n1, output in /logs/a|pool-0-7.out"
    assert parse_jobs(output, "pool-") == [
        Job(7, 0, JobState.ENDED, 4, 93784, description),
        Job(8, 12, JobState.PENDING, 2, 0, "PENDING, reason Priority"),
        Job(9, 1, JobState.INACTIVE, 2, 0, "SUSPENDED, signal 9, node n2, output in /dev/null"),
    ]


@pytest.mark.parametrize(
    ("exit_code", "expected"), [("0:0", ""), ("", ""), ("3:0", ", exit status 3"), ("0:9", ", signal 9")]
)
def test_exit_code_of_slurm_23_02_and_later_is_parsed(exit_code, expected):
    (job,) = parse_jobs(f"pool-0|7|FAILED|4|0:05|{exit_code}||None|/dev/null|\n", "pool-")
    assert job == Job(7, 0, JobState.ENDED, 4, 5, f"FAILED{expected}")


@pytest.mark.parametrize(
    ("states", "expected_state"),
    [
        (["PENDING", "PENDING"], JobState.PENDING),
        (["RUNNING", "REVOKED"], JobState.RUNNING),
        (["RUNNING", "PENDING"], JobState.RUNNING),
        (["REVOKED", "COMPLETED"], JobState.ENDED),
        (["REVOKED"], JobState.INACTIVE),
    ],
)
def test_copies_of_a_federated_job_are_one_job(states, expected_state):
    output = "".join(f"pool-0|67108865|{state}|4|0:05|0:0||None|/dev/null|\n" for state in states)
    assert [(job.job_id, job.state) for job in parse_jobs(output, "pool-")] == [(67108865, expected_state)]


@pytest.mark.parametrize("is_in_job", [False, True])
def test_jobs_get_no_variable_of_the_allocation_of_the_autoscaler(monkeypatch, is_in_job):
    kept = {"SLURM_CONF": "/site/slurm.conf", "SBATCH_ACCOUNT": "beamline"}
    allocated = {"SLURM_MEM_PER_CPU": "600", "SLURM_CPU_BIND": "mask_cpu:0x3", "CUDA_VISIBLE_DEVICES": "2"}
    monkeypatch.setattr(os, "environ", kept | allocated | ({"SLURM_JOB_ID": "16"} if is_in_job else {}))
    run_command = Mock(return_value=subprocess.CompletedProcess([], 0, b"17\n"))
    monkeypatch.setattr(subprocess, "run", run_command)
    assert SlurmPool("pool-", EXAMPLE_PATH, {}).submit_job(0) == 17
    assert run_command.call_args.kwargs["env"] == (kept if is_in_job else kept | allocated)


def test_autoscaler_runs_without_file_locks(monkeypatch, tmp_path, caplog):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("fcntl.flock", Mock(side_effect=OSError(errno.ENOLCK, "No locks available")))
    monkeypatch.setattr("shutil.which", str)
    monkeypatch.setattr("wedgeline.cli.autoscale.load_config", lambda _: Mock(load_credential=lambda: CREDENTIAL))
    monkeypatch.setattr("wedgeline.cli.autoscale.configure_logging", Mock())
    monkeypatch.setattr("wedgeline.cli.autoscale.Autoscaler", autoscaler_type := Mock())
    run_autoscaler(processor="p", max_job_count=2, script_path=EXAMPLE_PATH)
    autoscaler_type.return_value.run_until_signal.assert_called_once()
    assert "No locks available" in next(record.reason for record in caplog.records if record.levelname == "WARNING")


def test_unreadable_line_of_the_pool_is_an_error():
    with pytest.raises(SlurmError, match="expected the fields"):
        parse_jobs("pool-0|7|RUNNING\n", "pool-")


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_script_from_windows_reads_like_a_clean_one(tmp_path, encoding):
    (path := tmp_path / "job").write_text("\ufeff" + EXAMPLE_PATH.read_text(), encoding, newline="\r\n")
    assert read_script(path) == EXAMPLE_PATH.read_bytes()


@pytest.mark.parametrize(
    "options",
    ["--array=1-4", "-c 4 -a1-4", "-M other", "--clusters other", "--wait", "hetjob", '--comment="#1" -a 1-4'],
)
def test_directive_that_queues_no_single_local_job_is_refused(tmp_path, options):
    (path := tmp_path / "job").write_text(f"#!/bin/sh\n#SBATCH {options}\n")
    with pytest.raises(ConfigurationError, match="has the directive"):
        read_script(path)


def test_similar_directives_and_comments_are_accepted(tmp_path):
    script = b"#!/bin/sh\n# sbatch --array=1-4\n##SBATCH -a 1\n#SBATCH --wait-all-nodes=1 -A my-account # no --array\n"
    script += b"#SBATCH --comment=\"run -a 3\"\n#SBATCH --comment='run --wait'\n#SBATCH --comment=run\\ -a\n"
    (path := tmp_path / "job").write_bytes(script)
    assert read_script(path) == script


@pytest.mark.parametrize(
    ("content", "message"),
    [(None, "No such file"), (b"", "first line"), (b"#!" + bytes(MAX_SCRIPT_SIZE), "more than")],
    ids=["absent", "empty", "large"],
)
def test_invalid_script_is_refused(tmp_path, content, message):
    if content is not None:
        (tmp_path / "job").write_bytes(content)
    with pytest.raises(ConfigurationError, match=message):
        read_script(tmp_path / "job")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"min_job_count": 3}, "--min"),
        ({"max_job_count": -1}, "--max"),
        ({"processor": ""}, "--processor"),
        ({"processor": "\udcff"}, "--processor"),
        ({"poll_interval": 0}, "--poll-interval"),
    ],
)
def test_invalid_option_is_named(options, message):
    with pytest.raises(InvalidRequestError, match=message):
        run_autoscaler(**{"processor": "p", "max_job_count": 2, "script_path": EXAMPLE_PATH} | options)


def test_worker_id_names_only_a_job_of_the_autoscaler(monkeypatch):
    monkeypatch.setenv("SLURM_JOB_ID", "42")
    monkeypatch.setenv("SLURM_JOB_NAME", "wedgeline-worker")
    assert parse_worker_id(f"host:7{get_job_suffix()}/3") is None
    monkeypatch.setenv("SLURM_JOB_NAME", compute_name_prefix(CREDENTIAL, "p") + "0")
    assert parse_worker_id(f"host:7{get_job_suffix()}/3") == JobSlot(42, "host:7@42", 3)

"""A private Slurm with one node. It has its own munge key, configuration and ports, and needs no system service."""

import contextlib
import getpass
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from tests.support import allocate_port, wait_until

SEARCH_PATH = f"{os.environ['PATH']}:/usr/sbin"
PROGRAMS = ("munged", "slurmctld", "slurmd", "sbatch", "squeue", "scancel", "sinfo")
IS_SLURM_INSTALLED = all(shutil.which(program, path=SEARCH_PATH) for program in PROGRAMS)
TIMEOUT = 240

# A job in the partition `urgent` pre-empts those in `workers`. The timeouts are long enough for an overloaded host.
CONFIG = """\
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort={controller_port}
SlurmdPort={node_port}
SlurmUser={user}
SlurmdUser={user}
AuthType=auth/munge
CredType=cred/munge
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
SlurmdLogFile={log_directory}/slurmstepd.log
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
JobAcctGatherType=jobacct_gather/none
SlurmdParameters=config_overrides
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
SchedulerParameters={scheduler_parameters}
MessageTimeout={message_timeout}
TCPTimeout=30
BatchStartTimeout=600
SlurmdTimeout=0
UnkillableStepTimeout=600
MinJobAge=3600
ReturnToService=2
NodeName=node NodeHostname=localhost NodeAddr=127.0.0.1 CPUs={cpu_count}
PartitionName=workers Nodes=node Default=YES PriorityTier=1
PartitionName=urgent Nodes=node PriorityTier=2 PreemptMode=OFF
"""


class ListedJob(NamedTuple):
    job_id: int
    state: str
    name: str


class SlurmCluster:
    def __init__(self, directory, log_directory):
        self.directory, self.log_directory = directory, log_directory
        inherited = {name: value for name, value in os.environ.items() if not name.startswith(("SLURM", "SBATCH"))}
        self.environment = inherited | {"PATH": SEARCH_PATH, "SLURM_CONF": str(directory / "slurm.conf")}
        self._daemons = {}

    def start_daemon(self, *command):
        with (self.log_directory / f"{command[0]}.log").open("ab") as log:
            self._daemons[command[0]] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.environment, cwd=self.directory
            )

    def kill_daemon(self, program):
        process = self._daemons.pop(program)
        process.kill()
        process.wait()

    def run_command(self, *command, **options):
        options = {"env": self.environment, "cwd": self.log_directory, "timeout": TIMEOUT} | options
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, **options).stdout

    def submit_job(self, script, *options):
        return int(self.run_command("sbatch", "--parsable", *options, "--wrap", script))

    def list_jobs(self, name_prefix="", states="all"):
        lines = self.run_command("squeue", "--noheader", f"--states={states}", "--format=%A %T %j").splitlines()
        jobs = (ListedJob(int(job_id), state, name) for job_id, state, name in map(str.split, lines))
        return sorted(job for job in jobs if job.name.startswith(name_prefix))

    def is_node_idle(self):
        for program, process in self._daemons.items():
            assert process.poll() is None, (self.log_directory / f"{program}.log").read_text()
        with contextlib.suppress(subprocess.CalledProcessError):
            return set(self.run_command("sinfo", "--noheader", "--format=%T").split()) == {"idle"}
        return False

    def cancel_jobs(self):
        def is_queue_empty():
            subprocess.run(["scancel", "--me", "--quiet"], env=self.environment, timeout=TIMEOUT)
            return not self.list_jobs(states="PENDING,RUNNING,SUSPENDED,COMPLETING")

        wait_until(is_queue_empty, TIMEOUT, interval=0.5)

    def kill_daemons(self):
        for program in reversed(list(self._daemons)):
            self.kill_daemon(program)


@contextlib.contextmanager
def run_slurm(log_directory, cpu_count, scheduler_parameters="batch_sched_delay=0", message_timeout=100):
    # The path of a Unix socket has at most 107 bytes, which pytest's directories can exceed.
    with tempfile.TemporaryDirectory(prefix="slurm-", ignore_cleanup_errors=True) as name:
        directory = Path(name)
        for subdirectory in ("state", "spool"):
            (directory / subdirectory).mkdir()
        (directory / "munge.key").touch(0o600)
        (directory / "munge.key").write_bytes(os.urandom(128))
        ports = {"controller_port": allocate_port(), "node_port": allocate_port()}
        (directory / "slurm.conf").write_text(CONFIG.format(user=getpass.getuser(), **ports, **locals()))
        slurm = SlurmCluster(directory, log_directory)
        try:
            file_options = [f"--{kind}-file={directory}/munge.{kind}" for kind in ("key", "pid", "seed")]
            # --force accepts a directory that other users cannot enter, and --origin avoids a lookup of the host name.
            munge_options = ["--foreground", "--force", "--origin=127.0.0.1", f"--socket={directory}/munge.socket"]
            slurm.start_daemon("munged", *munge_options, *file_options)
            wait_until((directory / "munge.pid").exists, TIMEOUT)
            slurm.start_daemon("slurmctld", "-D")
            slurm.start_daemon("slurmd", "-D", "-N", "node")
            wait_until(slurm.is_node_idle, TIMEOUT, interval=0.5)
            try:
                yield slurm
            finally:
                slurm.cancel_jobs()
        finally:
            slurm.kill_daemons()

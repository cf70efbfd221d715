"""Direct access to the etcd members of a local cluster."""

import asyncio
import contextlib
import shutil
import signal

from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from tests.support import wait_until
from wedgeline.cluster import probes
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import EtcdMember, get_etcd_directory
from wedgeline.errors import UnavailableError


class EtcdMembers:
    """Members are addressed by index. The keys that tests write do not collide with the registry's."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.config = cluster.config
        self.nodes = self.config.registry_nodes

    def call(self, index, method, request):
        """Repeat the request until the member answers."""

        def attempt_call():
            try:
                member = EtcdMember(self.config, self.nodes[index])
                return [asyncio.run(member.call(rpc_pb2_grpc.KVStub, method, request))]
            except UnavailableError:
                return None

        return wait_until(attempt_call, description=f"the reply to {method} from member {index}")[0]

    def write_keys(self, index, numbers):
        for number in numbers:
            self.call(index, "Put", rpc_pb2.PutRequest(key=b"test/%d" % number))

    def count_keys(self, index):
        return self.call(index, "Range", rpc_pb2.RangeRequest(key=b"test/", range_end=b"test0", count_only=True)).count

    def read_log(self, index):
        return read_log_summary(get_etcd_directory(self.nodes[index]))

    def kill(self, *indexes):
        for index in indexes:
            self.cluster.signal_node(f"etcd-{index}", signal.SIGKILL)

    def remove_voter(self, index, peer_index):
        """Kill member `index` and remove it through `peer_index`, as a rejoin that is interrupted does."""
        member_id = self.read_log(index).member_id
        peer = EtcdMember(self.config, self.nodes[peer_index])
        self.kill(index)

        def attempt_removal():
            with contextlib.suppress(UnavailableError):
                if member_id not in [member.ID for member in asyncio.run(peer.list_members())]:
                    return True
                asyncio.run(peer.remove_member(member_id))
            return False

        wait_until(attempt_removal, description=f"the removal of member {index}")

    def raise_term(self, term):
        """Transfer the leadership, which starts a term, until every log has an entry of `term` or a later one."""

        def attempt_transfer():
            logs = [self.read_log(index) for index in range(len(self.nodes))]
            if all(log.position[0] >= term for log in logs):
                return True
            for index, report in enumerate(self.get_reports()):
                if report and report.is_leader:
                    request = rpc_pb2.MoveLeaderRequest(targetID=logs[index - 1].member_id)
                    leader = EtcdMember(self.config, self.nodes[index])
                    with contextlib.suppress(UnavailableError):
                        asyncio.run(leader.call(rpc_pb2_grpc.MaintenanceStub, "MoveLeader", request))
            return False

        wait_until(attempt_transfer, description=f"the term {term}")

    def start(self, *indexes):
        for index in indexes:
            self.cluster.start_node(f"etcd-{index}")

    def wipe(self, index):
        shutil.rmtree(self.nodes[index].data_directory)

    def copy_disk(self, index, destination):
        self.cluster.signal_node(f"etcd-{index}", signal.SIGSTOP)
        shutil.copytree(self.nodes[index].data_directory, destination)
        self.cluster.signal_node(f"etcd-{index}", signal.SIGCONT)

    def restore_disk(self, index, source):
        self.wipe(index)
        shutil.move(source, self.nodes[index].data_directory)

    def lose_disks(self, *indexes):
        """Restart the members `indexes`, by default all, on empty disks."""
        indexes = indexes or range(len(self.nodes))
        self.kill(*indexes)
        for index in indexes:
            self.wipe(index)
        self.start(*indexes)

    def get_reports(self):
        """Return the report of each guard, or None for one that is down."""
        reports = probes.probe_nodes(probes.get_guard_report, self.nodes, self.config.load_credential())
        return [reports.get(node.name) for node in self.nodes]

    def wait_for_voters(self):
        wait_until(lambda: all(report and report.is_voter for report in self.get_reports()), 120)

    def wait_for_refusal(self, index, text):
        """Wait until the guard withholds etcd for a reason that contains `text`."""
        wait_until(lambda: (report := self.get_reports()[index]).needs_operator and text in report.wait_reason)
        assert self.get_reports()[index].etcd_pid is None

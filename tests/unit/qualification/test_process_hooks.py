"""Each injected condition reaches a process that has the hooks."""

import errno
import socket
import subprocess
import sys

import pytest

from wedgeline.qualification.process_hooks import Conditions, apply_conditions, get_hook_variables


def build_command(directory, code, has_proxy=False):
    return ["env", *get_hook_variables(directory, has_proxy), sys.executable, "-u", "-c", code, "receiver-0"]


@pytest.mark.parametrize(
    ("conditions", "statement", "message"),
    [
        (Conditions(read_error_fraction=1), "os.preadv(descriptor, [bytearray(1)], 0)", "Input/output error"),
        (Conditions(write_errno=errno.EDQUOT), "os.pwritev(descriptor, [b'x'], 0)", "quota exceeded"),
        (Conditions(write_errno=errno.ENOSPC), "os.posix_fallocate(descriptor, 0, 1)", "No space left"),
        (Conditions(write_errno=errno.ENOSPC), "assert os.fstatvfs(descriptor).f_bavail", "AssertionError"),
    ],
)
def test_disk_call_fails_only_under_its_condition(conditions, statement, message, tmp_path):
    command = build_command(tmp_path, f"import os; descriptor = os.open('file', os.O_RDWR | os.O_CREAT); {statement}")
    with apply_conditions(tmp_path, "receiver-0", conditions):
        assert message in subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stderr
    subprocess.run(command, cwd=tmp_path, check=True)


def test_partition_holds_only_the_bytes_for_blocked_addresses(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as blocked, socket.create_server(("127.0.0.1", 0)) as reachable:
        addresses = [blocked.getsockname(), reachable.getsockname()]
        code = f"import socket\nfor address in {addresses}: socket.create_connection(address).sendall(b'x')\ninput()"
        with apply_conditions(tmp_path, "receiver-0", Conditions(blocked_addresses=frozenset(addresses[:1]))):
            process = subprocess.Popen(build_command(tmp_path, code, has_proxy=True), stdin=subprocess.PIPE)
            assert receive_byte(reachable, timeout=60) == b"x"
            with pytest.raises(TimeoutError):
                receive_byte(blocked, timeout=0.3)
        assert receive_byte(blocked, timeout=60) == b"x"
        process.communicate(b"\n")


def receive_byte(listener, timeout):
    listener.settimeout(timeout)
    with listener.accept()[0] as connection:
        connection.settimeout(timeout)
        return connection.recv(1)

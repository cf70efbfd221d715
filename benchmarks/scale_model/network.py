"""The hosts of a model as network namespaces of one machine, on a bridge that has a namespace too. Needs root."""

import contextlib
import os
import subprocess

MTU = 9000
FRAMING_OVERHEAD = (MTU + 14) / (MTU - 52)  # So that a cap applies to the payload.


def _run_command(command):
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def limit_link(bytes_per_second, namespace=None):
    """Cap both directions of the link of `namespace`, by default that of this process."""
    prefix, _, index = (namespace or _run_command("ip netns identify")).rpartition("-")
    queue = f"root tbf rate {round(8 * FRAMING_OVERHEAD * bytes_per_second)}bit burst 512k latency 20ms"
    _run_command(f"tc -n {prefix}-{index} qdisc replace dev link0 {queue}")
    _run_command(f"tc -n {prefix}-switch qdisc replace dev port{index} {queue}")


@contextlib.contextmanager
def create_namespaces(host_count):
    """Yield the address of each host, by the name of its namespace."""
    prefix = f"wedgeline{os.getpid()}"
    switch, addresses = f"{prefix}-switch", {f"{prefix}-{index}": f"192.0.2.{index + 1}" for index in range(host_count)}
    with contextlib.ExitStack() as namespaces:
        for name in (switch, *addresses):
            _run_command(f"ip netns add {name}")
            namespaces.callback(_run_command, f"ip netns delete {name}")
        _run_command(f"ip -n {switch} link add bridge0 up type bridge")
        for index, (name, address) in enumerate(addresses.items()):
            _run_command(f"ip -n {switch} link add port{index} mtu {MTU} type veth peer link0 mtu {MTU} netns {name}")
            _run_command(f"ip -n {switch} link set port{index} master bridge0 up")
            _run_command(f"ip -n {name} address add {address}/24 dev link0")
            for device in ("lo", "link0"):
                _run_command(f"ip -n {name} link set {device} up")
        yield addresses

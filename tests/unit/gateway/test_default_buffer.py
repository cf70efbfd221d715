import subprocess
import sys

import pytest

PROGRAM = """
import sys
from pathlib import Path
from wedgeline.transport import memory
memory.CGROUP_TABLE_PATH, memory.CGROUP_DIRECTORY = Path(sys.argv[1], "table"), Path(sys.argv[1])
memory.get_physical_memory = lambda: 256 << 30
from wedgeline.gateway.settings import GatewaySettings
print(GatewaySettings(endpoints=["tcp://detector:1"], processor="processor").buffer_bytes)
"""


@pytest.mark.parametrize(("cgroup_limit", "expected_bytes"), [("max", 128 << 30), (str(2 << 30), 1 << 30)])
def test_default_buffer_is_half_of_the_memory_limit(tmp_path, cgroup_limit, expected_bytes):
    (tmp_path / "table").write_text("0::/\n")
    (tmp_path / "memory.max").write_text(cgroup_limit)
    assert int(subprocess.check_output([sys.executable, "-c", PROGRAM, tmp_path])) == expected_bytes

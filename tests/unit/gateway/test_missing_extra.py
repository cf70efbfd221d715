import subprocess
import sys


def test_missing_extra_is_one_line(tmp_path):
    program = "import sys; sys.modules['zmq'] = None; from wedgeline.cli.main import main; main()"
    arguments = ["simulate", "--frames", "1", "--stream-v2", f"ipc://{tmp_path}/detector"]
    process = subprocess.run([sys.executable, "-c", program, *arguments], capture_output=True)
    assert process.stderr == b"error: pyzmq is not installed: run pip install 'wedgeline[gateway]'\n"

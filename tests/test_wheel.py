"""The wheel, installed where nothing else is."""

import os
import subprocess
import sys
import venv
from pathlib import Path

import pytest

from no_cloud import USERS_ENVIRONMENT

ROOT = Path(__file__).parent.parent

TRAINER = """
import importlib.metadata, importlib.resources, importlib.util, sys
import reshuffle

assert reshuffle.__file__.startswith(sys.prefix)
assert reshuffle.__version__ == importlib.metadata.version("reshuffle") == sys.argv[2]
assert importlib.util.find_spec("torch") is None
assert importlib.resources.files(reshuffle).joinpath("py.typed").is_file()
# The other tests have numpy anyway, and would not notice that ranks cannot find each other without it.
assert "numpy ; extra == 'torch'" in importlib.metadata.requires("reshuffle")
with reshuffle.connect(sys.argv[1]) as worker:
    print(sum(map(len, worker.epoch(0, timeout=120))))
"""


@pytest.mark.timeout(900)
def test_the_wheel_alone_runs_a_job(up, corpus, tmp_path):
    pip = [sys.executable, "-m", "pip"]
    # The dev profile reuses what the other tests were built from.
    build = ["wheel", "--no-deps", "--config-settings", "profile=dev", "--wheel-dir", tmp_path, ROOT]
    subprocess.run([*pip, *build], env=USERS_ENVIRONMENT, check=True)
    [wheel] = tmp_path.glob("reshuffle-*-abi3-*.whl")
    venv.create(tmp_path / "clean")
    python, program = (tmp_path / "clean/bin" / name for name in ("python", "reshuffle"))
    subprocess.run([*pip, "--python", python, "install", "--no-index", wheel], check=True)

    version = subprocess.check_output([program, "--version"], text=True).split()[1]
    assert f"\n## {version}\n" in (ROOT / "CHANGELOG.md").read_text()

    cluster = up(1, program=program)
    for node in cluster.nodes.values():
        assert os.path.samefile(f"/proc/{node['pid']}/exe", program), "a node must not run in an interpreter"
    read_bytes = subprocess.check_output([python, "-I", "-c", TRAINER, cluster.socket("w0"), version])
    assert int(read_bytes) == sum(map(len, corpus.values()))

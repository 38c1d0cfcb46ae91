"""Over a job's whole life no confirmed change is lost, no file comes twice, and no released epoch grows.

LIVES=200 draws more of them.
"""

import os
from pathlib import Path

import pytest

from lives.life import Life


@pytest.mark.parametrize("seed", range(int(os.environ.get("LIVES", "4"))))
def test_a_whole_life_keeps_the_promises(
    tmp_path: Path, folder: Path, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("RESHUFFLE_ON_DISKS_ONLY", raising=False)
    Life(tmp_path, seed).live()

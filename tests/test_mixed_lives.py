"""Whole lives of jobs under `--mix`: requeues, branches, wrong lines and takedowns, under each way to train.

MIXED_LIVES=0:200 draws those seeds, with more launches each.
"""

import os
from pathlib import Path

import pytest

from lives.mixed.life import MixedLife
from lives.mixed.plan import WAYS

ASKED = os.environ.get("MIXED_LIVES")
QUICK = range(3)
SEEDS = range(*map(int, ASKED.split(":"))) if ASKED else range(len(WAYS))


@pytest.mark.parametrize(
    "seed", [pytest.param(it, marks=[] if ASKED or it in QUICK else pytest.mark.slow) for it in SEEDS]
)
def test_a_whole_life_under_changing_mixes_keeps_the_promises(
    tmp_path: Path, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("RESHUFFLE_ON_DISKS_ONLY", raising=False)
    MixedLife(tmp_path, seed).live(launches=8 if ASKED else 4)

"""Whole lives of jobs under `--mix`: requeues, branches, wrong lines and takedowns, under each way to train.

MIXED_LIVES=0:200 draws those seeds, with more launches each.
"""

import os
from itertools import cycle, islice
from pathlib import Path

import pytest

from lives.mixed.life import MixedLife
from lives.mixed.model import READERS, Line, check_order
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
    MixedLife(tmp_path, seed).live(launches=8 if ASKED else 3)


def test_the_model_refuses_doctored_orders() -> None:
    sources = {name: [f"{name}/{it}" for it in range(10 * READERS)] for name in ("web", "math")}
    line = Line({0: {"web": 3, "math": 1}, 1: {"web": 1, "math": 1}})

    def order(rows: str, keys: dict[str, list[str]]) -> list[list[str]]:
        passes = {name[0]: cycle(it) for name, it in keys.items()}
        return [list(islice(passes[it], READERS)) for it in rows]

    first, second = "wwwm" * 3, "wm" * 6
    check_order(line, order(first + second, sources), sources)
    for doctored, breach in [
        (order(first + first, sources), "off its share after epoch 1"),
        (order(first, sources) + order(second, sources), "web repeats early, in step 12"),
        (order(first + second, sources | {"web": sources["web"][1:]}), "web repeats early"),
    ]:
        with pytest.raises(AssertionError, match=breach):
            check_order(line, doctored, sources)

"""Random lives of one manifest, as tests/manifest_lives draws them. `make manifest-lives` runs many more."""

import pytest

from manifest_lives import draw, live


@pytest.mark.parametrize("seed", range(8))
def test_a_life_misses_no_takedown_or_drop(tmp_path, seed):
    live(draw(seed), tmp_path)


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize("seed", range(100, 140))
def test_a_life_in_which_takedowns_wait_misses_none(tmp_path, seed):
    live(draw(seed, may_wait=True), tmp_path)

"""Random lives of one manifest, as tests/manifest_lives draws them. `make manifest-lives` runs many more."""

import pytest

from manifest_lives import NEVER_STRUCK, Fault, Request, draw, live, short_life


@pytest.mark.parametrize("seed", range(4, 16))
def test_a_life_misses_no_takedown_or_drop(tmp_path, seed):
    live(draw(seed), tmp_path)


@pytest.mark.parametrize(
    ("setting", "step", "what", "kind"),
    [
        ("bucket", 0, "PUT /bucket/place0/m", "lost"),
        ("bucket", 1, "PUT /bucket/place0/m.takedown-1", "lost"),
        ("bucket", 2, "GET /bucket?place0/m.takedown-", "403"),
        ("bucket", 3, "PUT /bucket/place0/m.change-1", "400"),
        ("narrow", 2, "HEAD /bucket/place0/m.takedown-1", "403"),
        ("narrow", 7, "HEAD /bucket/place0/m.change-2", "403"),
        ("cache", 2, "GET /bucket/place0/m.takedown-1", "503"),
    ],
)
def test_a_short_life_survives_a_request_that_fails(tmp_path, setting, step, what, kind):
    story = []
    try:
        live(short_life(setting, Fault(Request(step, what), kind, lasts_s=2)), tmp_path, story.append)
    finally:
        print(*story, sep="\n")
    assert NEVER_STRUCK not in story

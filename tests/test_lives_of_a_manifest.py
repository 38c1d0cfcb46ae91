"""Random lives of one manifest, as tests/manifest_lives draws them. `make manifest-lives` runs many more."""

from dataclasses import replace
from random import Random

import pytest

from manifest_lives import NEVER_STRUCK, Fault, Line, Plan, Request, begun, draw, live, short_life


@pytest.mark.parametrize("seed", range(12))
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


@pytest.fixture
def user(tmp_path):
    with begun(Plan("folder", steps=()), tmp_path) as user:
        yield user


def first_row(user):
    return {row for row in user.corpus.rows() if row.id == 0}


def test_a_move_on_new_machines_leaves_no_takedown_behind(user):
    old = user.places.all[0]
    user.launch(Line("job", old.name), user.new_disks())
    copy = user.places.copy(old)
    user.take_down(old.name, first_row(user))
    user.launch(Line("job", copy.name, moved_from=old.name), user.new_disks())


def test_a_move_leaves_no_drop_of_other_machines_behind(user):
    old, first_disks = user.places.all[0], user.new_disks()
    user.launch(Line("job", old.name), first_disks)
    copy = user.places.copy(old)
    user.launch(Line("job", old.name), user.new_disks())
    user.drop(user.running["job"], first_row(user))
    user.launch(Line("job", copy.name, moved_from=old.name), first_disks)


def test_no_advice_parts_a_job_with_a_forgotten_manifest_from_its_takedowns(user):
    name, disks = user.places.all[0].name, user.new_disks()
    user.take_down(name, first_row(user))
    user.launch(Line("job", name), disks)
    # The refusal may give a choice, so several users make it.
    for seed in range(4):
        user.stop("job")
        user.rng = Random(seed)
        user.corpus.put(replace(user.corpus.in_order()[0], edition=seed + 1))
        user.launch(Line("job", manifest=None), disks)


def test_a_view_that_was_made_through_a_link_is_at_its_target(user):
    place = user.places.all[0]
    user.places.relink(place)
    user.index(str(user.places.link), "view", first_row(user))
    assert "view" in place.views


def test_no_advice_for_a_view_leads_to_a_new_manifest_where_one_has_gone(user):
    place = user.places.all[0]
    user.index(place.name, "view", first_row(user))
    user.places.move(place)
    user.launch(Line("job", place.name, "view"), user.new_disks())

"""The rig of tests/churn: its judge, and real torchrun under the hardest of its faults."""

import pytest

from churn import judge
from churn.__main__ import main
from open_bugs import bug_shows

CHECKSUMS = {"a": 1, "b": 2}


def record(*steps, padding=()):
    """Each step is (epoch, keys), and builds on the one before."""
    events = [{"kind": "group", "group": "g", "ranks": 2}]
    events.append({"kind": "padding", "group": "g", "epoch": 0, "keys": list(padding)})
    for number, (epoch, keys) in enumerate(steps, 1):
        samples = [(key, CHECKSUMS.get(key)) for key in keys]
        place = {"id": number, "parent": number - 1, "epoch": epoch}
        events.append({"kind": "step", "group": "g", "samples": samples, **place})
    return events


@pytest.mark.parametrize(
    ("events", "breach"),
    [
        (record((0, "a"), (0, "b"), (1, "b")), None),
        (record((0, "ab"), (0, "b"), padding="b"), None),
        (record((0, "ab"), (0, "a"), padding="b"), "epoch 0 repeated 1 samples, such as a"),
        (record((0, "ab"), (0, "ab"), padding="ab"), "epoch 0 was padded with 2 samples"),
        (record((0, "a"), (1, "ab")), "epoch 0 lacks 1 samples, such as b"),
        (record((0, "ab"), (2, "ab")), "epoch 2 followed epoch 0"),
    ],
)
def test_the_judge_wants_each_sample_once_an_epoch(events, breach):
    assert list(judge.breaches(events, CHECKSUMS)) == ([breach] if breach else [])


def test_the_judge_sees_wrong_bytes_and_forgets_a_step_that_was_never_saved():
    events = record((0, "a"), (0, "b"), (0, "b"))
    events[-1]["parent"] = 1
    assert list(judge.breaches(events, CHECKSUMS)) == []
    assert list(judge.breaches(events, CHECKSUMS | {"a": 3})) == ["a had wrong bytes in epoch 0"]


@pytest.mark.parametrize(("launches", "count"), [("aabbc", 0), ("aabab", 1), ("abcca", 1)])
def test_the_judge_wants_one_launch_at_a_time(launches, count):
    assert len(list(judge.overlaps([{"t": at, "launch": it} for at, it in enumerate(launches)]))) == count


def test_the_padding_of_a_group_that_did_not_end_its_epoch_excuses_nothing():
    events = [*record((0, "ab"), (0, "b"), padding="b"), {"kind": "group", "group": "next", "ranks": 2}]
    events[-2]["group"] = "next"
    assert list(judge.breaches(events, CHECKSUMS)) == ["epoch 0 repeated 1 samples, such as b"]


@pytest.mark.parametrize(
    ("epochs", "breach"),
    [
        (["01", "2", "21", "0"], None),
        (["01", "1"], "up to epoch 1, s repeated a sample too early"),
        (["01", ""], "up to epoch 1, a pass over s lacks a sample"),
        (["012"], "up to epoch 0, s gave 3 samples for 2 places"),
    ],
)
def test_under_a_mix_the_judge_wants_each_sample_once_a_pass(epochs, breach):
    """A pass has four places, of which one is a hole."""
    steps = [(epoch, [f"s/{it}" for it in keys]) for epoch, keys in enumerate([*epochs, ""])]
    checksums, mixes = dict.fromkeys(["s/0", "s/1", "s/2"]), judge.Mixes(2, {0: {"s": 2}})
    assert next(judge.breaches(record(*steps), checksums, mixes), None) == breach


def test_the_judge_sees_a_stall_at_any_time_but_for_what_a_pause_explains():
    events = [{"kind": "step", "group": "g", "t": t} for t in (1, 61, 101)]
    faults = [(0, "launch"), (70, "pause:30 h1")]
    assert list(judge.standstills(events, faults)) == [(60, "launch"), (10, "pause:30 h1")]
    faults = [(0, "launch"), (1, "cut_a_master:20 h1")]
    assert [seconds for seconds, _ in judge.standstills(events, faults)] == [20, 40]


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    "arguments",
    [
        "--seed 1 --minutes 1",
        "--faults cut:75",
        "--faults cut_a_master:75 replace:0 -- --masters 3 --senders 3",
        "--faults displace:8 displace:8 --max-restarts 0",
        "--faults kill --in-the-fill --max-restarts 0 --pass-epochs 8",
        "--faults power_loss --in-the-fill --group-timeout-s 1800 --pass-epochs 8",
    ],
)
def test_an_elastic_torchrun_goes_on_and_commits_each_sample_once(arguments):
    """A wait for `--evict-after` would be a stall of 600 s."""
    assert main(["--stall-limit-s", "120", *arguments.split()]) == []


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_a_launch_outlasts_a_machine_that_freezes_in_a_rendezvous():
    faults = ["short_pause", "short_cut_beside_a_spare", "pause_in_a_rendezvous:20"]
    breaches = main(["--seed", "104", "--machines", "5", "--stall-limit-s", "120", "--faults", *faults])
    with bug_shows():
        assert breaches == []

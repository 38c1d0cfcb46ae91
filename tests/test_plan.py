"""`reshuffle plan`, and how well it foretells what real processes send."""

import json
import re
import time
from xml.etree import ElementTree

import pytest

from cluster import Process, family, longest_wait_for_a_core_s, run_reshuffle
from open_bugs import bug_shows

JOB = "--workers 6 --samples 1200 --sample-size 16KB"
SCHEMES = ["ring", "lookahead", "structured", "uncoded"]


def run(words):
    return run_reshuffle(*words.split())


def ask(words):
    done = run(f"{words} --json")
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def assert_at_most_half(job):
    for epoch in ask(f"bench {job}")["epochs"][1:]:
        with bug_shows():
            assert epoch["link_bytes"] <= epoch["uncoded_bytes"] / 2


def assert_forecast_at_most_half(job):
    """Over more epochs than a test can run."""
    worst = ask(f"plan {job} --epochs 300")["worst_epoch"]
    assert worst["link_bytes"] <= worst["uncoded_bytes"] / 2


@pytest.mark.parametrize(
    "flags", [*(f"--scheme {scheme}" for scheme in SCHEMES), "--sigma 1", "--disk 7MB", "--spare 0.5"]
)
def test_plan_is_within_two_percent_of_bench(flags):
    plan = ask(f"plan {JOB} {flags} --epochs 6")
    first, *later = ask(f"bench {JOB} {flags} --epochs 7")["epochs"]
    assert plan["first_epoch"]["link_bytes"] == pytest.approx(first["link_bytes"], rel=0.02)
    assert plan["link_bytes"] == pytest.approx(sum(epoch["link_bytes"] for epoch in later) / 6, rel=0.02)
    assert plan["uncoded_bytes"] == sum(epoch["uncoded_bytes"] for epoch in later) // 6


def test_plan_holds_for_trainers_that_keep_their_slices_while_the_stream_runs_ahead():
    job = "--workers 8 --samples 2400 --sample-size 4KB"
    plan = ask(f"plan {job} --epochs 4")
    _, *later = ask(f"bench {job} --epochs 5 --train-s 4")["epochs"]
    assert plan["link_bytes"] == pytest.approx(sum(epoch["link_bytes"] for epoch in later) / 4, rel=0.02)


@pytest.mark.parametrize("flags", ["--sigma 1", "--spare 0.2 --scheme ring", "--readers 6"])
def test_plan_foretells_the_bytes_between_peers(flags):
    job = f"--workers 6 --samples 12000 --sample-size 2KB --transport peers {flags}"
    plan = ask(f"plan {job} --epochs 4")
    first, *later = ask(f"bench {job} --epochs 5")["epochs"]
    assert plan["first_epoch"]["link_bytes"] == pytest.approx(first["link_bytes"], rel=0.02)
    assert plan["peer_bytes"] == pytest.approx(sum(epoch["peer_bytes"] for epoch in later) / 4, rel=0.02)
    # The master's orders and whole samples depend on how busy this machine is.
    verdict_bytes = sum(it["link_bytes"] - it["control_bytes"] - it["fetch_bytes"] for it in later) / 4
    assert max(plan["link_bytes"], verdict_bytes) < 12000 / 2, "the link carries nothing for each sample"


@pytest.mark.parametrize(
    ("network", "transport"),
    [
        ("--port-rate 1Gbit", "relay"),
        ("--can-multicast", "multicast"),
        ("--can-multicast --can-reach-peers --port-rate 1Gbit", "peers"),
        ("--can-multicast --can-reach-peers --peer-rate 10Mbit", "multicast"),
        # Its disks set the pace whatever carries the bytes, and peers leave the link free.
        ("--can-multicast --can-reach-peers --peer-rate 10Mbit --disk-rate 1Mbit --scheme uncoded", "peers"),
        ("--can-multicast --port-rate 20Mbit --max-groups 1 --relay-rate 10Gbit", "relay"),
        ("--can-multicast --port-rate 20Mbit --max-groups 1 --relay-rate 100Mbit", "multicast"),
    ],
)
def test_the_transports_are_set_side_by_side_and_the_best_for_the_network_is_named(network, transport):
    job = f"plan --workers 16 --samples 1600 --sample-size 64KB --rate 100Mbit --epochs 2 {network}"
    plan = ask(job)
    assert [row["transport"] for row in plan["transports"]] == ["peers", "multicast", "relay"]
    assert plan["recommended_transport"] == transport
    assert f"On this network, use --transport {transport}." in run(job).stdout


def test_idle_time_is_forecast_for_each_choice_of_early_start_and_discarding():
    job = "plan --workers 40 --samples 9600 --sample-size 16KB --rate 40Mbit --train-s 7.4 --train-epochs 5"
    plan = ask(job)
    idle = {(row["early_start"], row["discard"]): row for row in plan["idle"]}
    plain, both = idle[False, False], idle[True, True]
    assert plain["idle_s"] == pytest.approx(plan["first_epoch"]["period_s"] + 4 * plain["wait_s"])
    assert both["first_batch_s"] < plain["first_batch_s"] / 100
    assert both["wait_s"] == 0 < plain["wait_s"]
    assert f"{both['idle_s']:.2f} s" in run(job).stdout


def test_trainers_wait_for_a_read_back_that_outlasts_their_epoch():
    job = "plan --workers 8 --samples 800 --sample-size 1MB --train-s 600"
    waits = [
        {row["wait_s"] for row in ask(f"{job} {flags}")["idle"] if row["discard"]}
        for flags in ["--disk-rate 100KB/s", "--disk-rate 50MB/s"]
    ]
    assert min(waits[0]) >= 1000 - 600
    assert max(waits[1]) < 0.2
    assert "read back its 100 MB" in run(job).stdout


def test_a_folder_is_planned_from_its_real_sizes(tmp_path, corpus, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    plan = ask(f"plan --workers 5 --corpus {tmp_path / 'corpus'} --compare")
    assert [row["scheme"] for row in plan["schemes"]] == SCHEMES
    assert plan["first_epoch"]["payload_bytes"] == sum(map(len, corpus.values()))


def test_the_spare_for_a_target_is_enough_and_a_little_less_is_not():
    job = "plan --workers 20 --samples 4000 --sample-size 16KB --rate 8Mbit"
    spare = ask(f"{job} --target-period 14")["spare_for_target"]
    periods = [ask(f"{job} --spare {tried}")["worst_epoch"]["period_s"] for tried in (spare, spare - 0.05)]
    assert periods[0] <= 14 < periods[1]
    assert ask(f"{job} --target-period 1ms")["spare_for_target"] is None


def test_the_table_and_the_picture_show_every_scheme_and_the_limit(tmp_path):
    table = run(f"plan {JOB} --svg {tmp_path / 'plan.svg'}").stdout
    picture = "".join(ElementTree.parse(tmp_path / "plan.svg").getroot().itertext())
    for name in [*SCHEMES, "limit"]:
        assert f"\n{name} " in table
        assert name in picture


@pytest.mark.parametrize("command", ["plan", "bench --epochs 1"])
def test_a_job_that_may_not_halve_its_bytes_says_so_up_front(command):
    assert (
        "warning: samples of 20 bytes" in run(f"{command} --workers 4 --samples 400 --sample-size 20").stderr
    )
    assert "warning" not in run(f"{command} --workers 4 --samples 400 --sample-size 2000").stderr


def test_a_costly_first_epoch_is_foretold_with_its_cost():
    job = "--workers 4 --samples 4000 --sample-size 500"
    bench = run(f"bench {job} --epochs 1 --json")
    passes = json.loads(bench.stdout)["epochs"][0]["link_bytes"] / (4000 * 500)
    for done in bench, run(f"plan {job}"):
        (figure,) = re.findall(r"warning: .* a jump costs up to ([\d.]+) passes", done.stderr)
        assert float(figure) == pytest.approx(passes, abs=0.01)


@pytest.mark.parametrize("command", ["plan", "bench --epochs 1"])
def test_slices_too_short_for_ring_are_warned_of_with_the_remedy(command):
    job = f"{command} --workers 16 --samples 48 --sample-size 16KB"
    assert "use --scheme lookahead" in run(job).stderr
    assert "warning" not in run(f"{job} --scheme lookahead").stderr


def test_a_new_job_whose_spare_does_not_fit_is_refused_with_one_that_does():
    job = "bench --workers 16 --samples 3200 --sample-size 30 --disk 18kB"
    refused = run(f"{job} --spare 4 --epochs 1")
    assert (refused.returncode, len(refused.stderr.splitlines())) == (2, 1)
    (spare,) = re.findall(r"begin the job with --spare ([\d.]+)", refused.stderr)
    for epoch in ask(f"{job} --spare {spare} --epochs 6")["epochs"][1:]:
        assert epoch["link_bytes"] < epoch["uncoded_bytes"] * 0.45


@pytest.mark.parametrize(("spare", "most"), [(2, 0.25), (4, 0.35)])
def test_a_new_job_of_larger_rows_may_have_either_spare_on_such_disks(spare, most):
    job = f"bench --workers 16 --samples 3200 --sample-size 10000 --disk 6MB --spare {spare} --epochs 8"
    for epoch in ask(job)["epochs"][1:]:
        assert epoch["link_bytes"] < epoch["uncoded_bytes"] * most


def test_a_spare_that_does_not_fit_is_not_refused_while_it_keeps_under_half():
    ask("bench --workers 32 --samples 6400 --sample-size 4000 --disk 8MB --spare 16 --epochs 1")


@pytest.mark.parametrize(
    "job",
    [
        # The first epoch leaves these disks supplied for the next.
        "--workers 32 --samples 6400 --sample-size 4000 --disk 1.9MB --spare 20",
        "--workers 64 --samples 1920 --sample-size 8KB --scheme structured",
        "--workers 4 --samples 8000 --sample-size 20 --scheme lookahead",
    ],
)
def test_a_job_that_goes_over_half_late_or_under_another_scheme_is_warned_of(job):
    assert "half of uncoded" in run(f"plan {job} --epochs 1 --json").stderr


@pytest.mark.parametrize(
    "job",
    [
        "--workers 8 --samples 16000 --sample-size 32 --epochs 5",
        "--workers 8 --samples 16000 --sample-size 20 --epochs 4",
        # A lane restarts in epoch 16663, and is sent plain.
        "--workers 8 --samples 16000 --sample-size 60 --first-epoch 16660 --epochs 6",
        "--workers 4 --samples 8000 --sample-size 60 --epochs 4 --scheme lookahead",
    ],
)
def test_tiny_rows_cost_at_most_half(job):
    assert_at_most_half(job)


def test_tiny_rows_cost_at_most_half_under_multicast(tmp_path):
    """Once a node has stood still, workers fetch rows, at 200 bytes each. Only then are those left out,
    up to a tenth of uncoded in each epoch."""
    job = "--workers 8 --samples 16000 --sample-size 60 --epochs 4 --transport multicast --json"
    waits_s = [0]
    with (
        (tmp_path / "out").open("w") as out,
        Process(["reshuffle", "bench", *job.split()], stdout=out) as bench,
    ):
        while bench.poll() is None:
            waits_s += map(longest_wait_for_a_core_s, family(bench.pid))
            time.sleep(0.1)
        assert bench.returncode == 0
    for epoch in json.loads((tmp_path / "out").read_text())["epochs"][1:]:
        excused = min(epoch["fetch_bytes"], epoch["uncoded_bytes"] / 10) * (max(waits_s) > 0.1)
        assert epoch["link_bytes"] - excused <= epoch["uncoded_bytes"] / 2, f"after {max(waits_s)} s"


@pytest.mark.parametrize(
    "job", ["--workers 16 --samples 256", "--workers 8 --samples 128", "--workers 12 --samples 192"]
)
def test_samples_beyond_the_spare_cost_at_most_half_on_the_disk_that_the_warning_names(job):
    job += " --sigma 2 --sample-size 20000"
    (disk,) = re.findall(r"half of uncoded .* --disk (\d+)", run(f"plan {job}").stderr)
    assert_at_most_half(f"{job} --disk {disk} --epochs 12")
    assert_forecast_at_most_half(f"{job} --disk {disk}")
    assert "half of uncoded" not in run(f"plan {job} --disk {disk}").stderr


@pytest.mark.parametrize("command", ["plan", "bench"])
def test_the_disk_that_the_warning_names_has_room_for_validation_too(tmp_path, command):
    for split, sizes in [("train", [1000] * 120 + [100_000] * 6), ("val", [20_000] * 60)]:
        (tmp_path / split).mkdir()
        for number, size in enumerate(sizes):
            (tmp_path / split / str(number)).write_bytes(bytes(size))
    job = f"--corpus {tmp_path} --validation val --workers 6"
    (disk,) = re.findall(r"half of uncoded .* --disk (\d+)", run(f"{command} {job} --epochs 1").stderr)
    assert "half of uncoded" not in run(f"{command} {job} --disk {disk} --epochs 1").stderr
    assert_at_most_half(f"{job} --disk {disk} --epochs 12")


@pytest.mark.parametrize(
    "job",
    [
        "--workers 3 --samples 144 --sigma 1.9 --seed 9 --first-epoch 240",
        "--workers 4 --samples 152 --sigma 1.3 --seed 3 --first-epoch 152",
        "--workers 4 --samples 400 --sigma 2",
    ],
)
def test_very_uneven_samples_cost_at_most_half_on_default_disks(job):
    """The first two are those of the case shuffle/rare_epoch_over_half."""
    assert_at_most_half(f"{job} --sample-size 200000 --epochs 12")
    assert_forecast_at_most_half(f"{job.partition('--first-epoch')[0]} --sample-size 200000")


@pytest.mark.parametrize("job", ["--workers 5 --samples 100", "--workers 17 --samples 203"])
def test_other_uneven_samples_keep_the_usual_budget(job):
    forecast = ask(f"plan {job} --sigma 1 --sample-size 20000")
    assert forecast["payload_bytes"] > 0
    assert forecast["peak_disk_slices"] < 4.5


@pytest.mark.parametrize(
    "job",
    [
        "--workers 16 --samples 3200 --sample-size 10000 --disk 6MB --spare 4 --epochs 10",
        "--workers 16 --samples 3200 --sample-size 10000 --disk 6MB --spare 8 --epochs 10 --sigma 1",
        # The first epoch leaves these disks supplied for eight more.
        "--workers 32 --samples 6400 --sample-size 4000 --disk 7.2MB --spare 20 --epochs 16",
    ],
)
def test_a_spare_above_the_disk_costs_at_most_half(job):
    """The first is the case shuffle/kept_spare_above_the_disk."""
    assert_at_most_half(f"{job} --keep-spare")


def test_the_first_epoch_costs_one_pass():
    """Disks start empty, so every byte must cross the link once. The same pass fills the spare."""
    first, *later = ask("bench --workers 8 --samples 800 --sample-size 4000 --epochs 3")["epochs"]
    assert 1 <= first["link_bytes"] / (800 * 4000) <= 1.05
    assert all(epoch["link_bytes"] <= epoch["uncoded_bytes"] / 2 for epoch in later)


@pytest.mark.parametrize("disk", ["default", "1500kB"])
def test_samples_of_several_slices_cost_at_most_half(disk):
    """The case shuffle/samples_of_several_slices. No disk but its owner's has room for such a sample."""
    flags = "" if disk == "default" else f"--disk {disk}"
    assert_at_most_half(f"--workers 16 --samples 256 --sigma 2 --sample-size 20000 --epochs 30 {flags}")


def test_a_sample_of_nearly_a_slice_costs_at_most_half():
    """What is left of the case shuffle/few_workers_over_half. Such a sample overloads its lane."""
    assert_at_most_half("--workers 6 --samples 120 --sigma 1.5 --sample-size 20000 --epochs 60")


def test_rows_of_a_few_bytes_cost_at_most_half():
    """The case shuffle/rows_below_their_labels. A ring's hash alone weighs two such rows."""
    assert_at_most_half("--workers 8 --samples 16000 --sample-size 16 --epochs 4")


def test_structured_costs_at_most_half_when_it_deals_afresh():
    """The case shuffle/structured_over_half."""
    assert_at_most_half(
        "--workers 8 --samples 1600 --sample-size 20KB --first-epoch 1022 --epochs 4 --scheme structured"
    )


def test_the_part_of_a_disk_that_validation_takes_is_no_spare(tmp_path):
    for split, samples in [("train", 800), ("val", 480)]:
        (tmp_path / split).mkdir()
        for number in range(samples):
            (tmp_path / split / str(number)).write_bytes(bytes(2000))
    job = f"bench --corpus {tmp_path} --workers 16 --disk 240kB --epochs 1"
    assert "half of uncoded" in run(f"{job} --validation val").stderr
    assert "half of uncoded" not in run(f"{job} --exclude val").stderr


def test_on_disks_below_the_layout_the_forecast_is_of_a_job_that_has_settled():
    job = "plan --workers 32 --samples 6400 --sample-size 4000 --disk 8MB --spare 16"
    early, late = (epochs * ask(f"{job} --epochs {epochs}")["link_bytes"] for epochs in (26, 78))
    assert ask(job)["link_bytes"] == pytest.approx((late - early) / 52, rel=0.05)


@pytest.mark.parametrize(
    "job",
    ["--workers 16 --samples 64 --sample-size 3MB", "--workers 6 --samples 36 --sample-size 5MB --spare 0.5"],
)
def test_plan_holds_for_a_few_samples_of_several_blocks_each(job):
    """The first is the case shuffle/plan_too_low_for_large_samples."""
    plan = ask(f"plan {job} --epochs 12")
    _, *later = ask(f"bench {job} --epochs 13")["epochs"]
    assert plan["link_bytes"] == pytest.approx(sum(epoch["link_bytes"] for epoch in later) / 12, rel=0.05)


def test_the_advised_readers_cost_less_than_ring_though_sizes_are_uneven():
    job = "plan --workers 200 --samples 200000 --sample-size 100kB --sigma 1 --epochs 2"
    readers = ask(f"{job} --readers 200")["advised_readers"]
    advised = ask(f"{job} --readers {readers}")
    assert advised["link_bytes"] < advised["ring_link_bytes"]
    assert readers > 200


def test_plan_holds_for_slices_of_a_few_hundred_bytes():
    job = "--workers 16 --samples 64 --sample-size 100 --sigma 1"
    _, *later = ask(f"bench {job} --epochs 13")["epochs"]
    real = sum(epoch["link_bytes"] for epoch in later) / 12
    forecast = ask(f"plan {job} --epochs 12")["link_bytes"]
    with bug_shows():
        assert forecast == pytest.approx(real, rel=0.02)


@pytest.mark.parametrize(
    "job",
    [
        "--workers 8 --samples 240 --sigma 0.5 --scheme structured",
        "--workers 32 --samples 1600 --sigma 0.5",
        "--workers 16 --samples 256",
    ],
)
def test_samples_of_several_blocks_cost_little_more_than_small_ones(job):
    small, large = (ask(f"plan {job} --sample-size {size}") for size in ["250kB", "2500kB"])
    assert large["link_bytes"] < 1.1 * 10 * small["link_bytes"]


@pytest.mark.parametrize(
    ("flags", "remedy"),
    [
        ("--disk 1MB", "raise --disk"),
        ("--svg /missing/plan.svg", "--svg"),
        ("--repair resend", "use bench"),
        ("--transport peers --target-period 1", "leave out --target-period"),
    ],
)
def test_bad_input_gets_one_line(flags, remedy):
    done = run(f"plan {JOB} {flags}")
    assert (done.returncode, done.stdout, len(done.stderr.splitlines())) == (2, "", 1)
    assert remedy in done.stderr


@pytest.mark.parametrize(
    "job",
    [
        "--workers 3 --readers 24 --samples 2880 --sample-size 5KB --spare 0",
        "--workers 16 --readers 32 --samples 2000 --sample-size 5KB --sigma 2.5",
    ],
    ids=["no spare", "heavy samples"],
)
def test_plan_holds_under_the_grid(job):
    _, *later = ask(f"bench {job} --epochs 7")["epochs"]
    sent = sum(epoch["link_bytes"] for epoch in later) / 6
    assert ask(f"plan {job} --epochs 6")["link_bytes"] == pytest.approx(sent, rel=0.05)


def assert_plan_holds_on_disks_of(slices, flags=""):
    assert_plan_holds_for(
        f"--workers 8 --readers 16 --samples 3200 --sample-size 5000 --disk {slices * 2e6:.0f} {flags}"
    )


def assert_plan_holds_for(job):
    _, *later = ask(f"bench {job} --epochs 5")["epochs"]
    sent = sum(epoch["link_bytes"] for epoch in later) / 4
    forecast = ask(f"plan {job} --epochs 4")["link_bytes"]
    with bug_shows():
        assert forecast == pytest.approx(sent, rel=0.02)


@pytest.mark.parametrize("slices", [1.25, 2])
def test_plan_holds_under_the_grid_on_small_disks(slices):
    assert_plan_holds_on_disks_of(slices)


def test_plan_holds_under_the_grid_on_small_disks_in_rounds():
    assert_plan_holds_on_disks_of(1.25, "--rounds 2")


def test_plan_holds_under_the_grid_on_small_disks_for_many_samples():
    assert_plan_holds_for("--workers 8 --readers 16 --samples 104000 --sample-size 500 --disk 8125000")


def assert_costs_alike_for_each_sample(job, followed, more, epochs=4):
    """`job` gives the flags for so many samples. With `followed` of them, `plan` follows disks in full."""
    small, large = (ask(f"plan {job(it)} --epochs {epochs}")["link_bytes"] / it for it in (followed, more))
    with bug_shows():
        assert large == pytest.approx(small, rel=0.02)


def test_plan_holds_for_a_fractional_repeat_of_many_samples():
    job = "--workers 8 --readers 8 --spare 0 --transport relay --repeat a=1.2 --source a=synthetic:size=1000"
    assert_costs_alike_for_each_sample(lambda samples: f"{job},samples={samples}", 20_000, 1_000_000)


@pytest.mark.slow
def test_a_large_job_with_a_fractional_repeat_sends_what_plan_says():
    source = "--repeat a=1.2 --source a=synthetic:samples=104000,size=1000"
    assert_plan_holds_for(f"--workers 8 --readers 8 --spare 0 --transport relay {source}")


def test_plan_holds_under_the_grid_on_small_disks_for_many_workers():
    job = "--workers 200 --readers 200 --sample-size 500"
    assert_costs_alike_for_each_sample(
        lambda samples: f"{job} --samples {samples} --disk {samples * 25 // 8}", 100_000, 104_000
    )


@pytest.mark.parametrize(("workers", "readers"), [(100, 100), (100, 110)])
def test_a_few_disks_stand_for_those_of_many_workers(workers, readers):
    job = f"--workers {workers} --readers {readers} --sample-size 500"
    slice_bytes = 500 * -(-readers // workers) / readers
    assert_costs_alike_for_each_sample(
        lambda samples: f"{job} --samples {samples} --disk {samples * slice_bytes * 1.25:.0f}",
        100_000,
        104_000,
        epochs=10,
    )


def test_plan_holds_under_the_grid_on_small_disks_for_many_rounds():
    """Disks are followed through the rounds of four epochs, but not of forty."""
    job = "--workers 4 --readers 4 --rounds 8 --repeat a=1.5 --source a=synthetic:samples=2000,size=2000"
    followed, summed = (ask(f"plan {job} --disk 2MB --epochs {epochs}") for epochs in (4, 40))
    assert followed["workers_followed"] == 4
    with bug_shows():
        assert summed["link_bytes"] == pytest.approx(followed["link_bytes"], rel=0.02)


@pytest.mark.parametrize(
    "flags", ["--repeat a=1.5", "--repeat a=0.5 --source b=synthetic:samples=400,size=5000,seed=1"]
)
def test_plan_holds_for_an_uncoded_mixture(flags):
    source = "--source a=synthetic:samples=400,size=5000"
    job = f"--workers 3 --readers 6 --scheme uncoded --transport relay --spare 0.25 {source} {flags}"
    # A source that is read in half is whole only after two epochs.
    later = ask(f"bench {job} --epochs {6 if '0.5' in flags else 5}")["epochs"][-4:]
    sent = sum(epoch["payload_bytes"] - epoch["fetch_bytes"] for epoch in later) / 4
    assert ask(f"plan {job} --epochs 4")["payload_bytes"] == pytest.approx(sent, rel=0.02)


def test_plan_holds_for_readers_whose_disks_just_hold_an_uneven_corpus():
    source = "--source a=synthetic:samples=6000,size=3000,sigma=0.5"
    assert_plan_holds_for(f"--workers 3 --readers 6 --scheme uncoded --transport relay {source}")


def test_plan_counts_the_masters_orders_for_each_round():
    """Disks that hold the whole corpus are sent nothing else. A busy machine only adds orders."""
    job = "--workers 3 --readers 3 --samples 300 --sample-size 1000 --transport relay --disk 1MB --rounds 8"
    _, *later = ask(f"bench {job} --epochs 9")["epochs"]
    least = min(epoch["link_bytes"] for epoch in later)
    assert least / 2 < ask(f"plan {job}")["link_bytes"] < least * 2


def test_plan_holds_for_an_uncoded_repeat_in_rounds():
    job = "--workers 4 --readers 8 --scheme uncoded --rounds 2 --spare 0.25 --repeat a=3"
    assert_plan_holds_for(f"{job} --source a=synthetic:samples=400,size=5000 --disk 1800kB")


SHORT_ROUNDS = (
    "--workers 8 --readers 8 --transport multicast --repeat a=2 "
    "--source a=synthetic:samples=30,size=6000,seed=97,sigma=0.7"
)


@pytest.mark.slow
def test_plan_holds_for_short_rounds_under_multicast():
    """It needs a quiet machine: 2% is 250 bytes for each worker, which a few more messages would take."""
    assert_plan_holds_for(f"{SHORT_ROUNDS} --rounds 4")


def test_plan_holds_for_rounds_of_less_than_a_sample_for_each_worker():
    assert_plan_holds_for(f"{SHORT_ROUNDS} --rounds 16")


@pytest.mark.parametrize("flags", ["a=1.2 --spare 0.1", "a=1.5 --spare 0", "a=1.5 --disk 5MB"])
def test_plan_holds_for_a_fractional_repeat(flags):
    assert_plan_holds_for(
        f"--workers 8 --readers 8 --source a=synthetic:samples=3200,size=5000 --repeat {flags}"
    )


def test_a_disk_needs_room_for_a_repeated_sample_only_once():
    """A worker reads 5 MB an epoch, of which about 1.9 MB are different samples."""
    job = "--workers 4 --readers 12 --source a=synthetic:samples=400,size=5000 --repeat a=10"
    assert len(ask(f"bench {job} --disk 1990kB --epochs 3")["epochs"]) == 3
    assert ask(f"plan {job} --disk 1990kB")["link_bytes"] > 0
    assert run(f"plan {job} --disk 1800kB").returncode == 2


def test_plan_holds_for_a_mixture_whose_repeats_stay_under_a_pass():
    counts = {"a": 4000, "b": 1500, "c": 4001}
    sources = " ".join(
        f"--source {name}=synthetic:samples={n},size=4000,seed={n}" for name, n in counts.items()
    )
    assert_plan_holds_for(
        f"--workers 8 --readers 8 --spare 0.1 --transport relay {sources} --repeat a=1.2 --repeat b=3"
    )


def test_plan_holds_for_the_first_epoch_of_a_repeated_source():
    job = "--workers 8 --readers 16 --source a=synthetic:samples=2000,size=8000 --repeat a=3 --spare 0.5"
    assert ask(f"plan {job}")["first_epoch"]["payload_bytes"] == pytest.approx(2000 * 8000, rel=0.02)


def test_plan_foretells_a_costly_jump_in_rounds():
    job = "plan --workers 24 --readers 24 --samples 6000 --sample-size 8KB --spare 1 --rounds"
    said = [done.stdout + done.stderr for done in (run(f"{job} 1"), run(f"{job} 8"))]
    assert ["a jump costs up to about 1.3" in " ".join(it.split()) for it in said] == [False, True]

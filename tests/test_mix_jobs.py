"""Jobs with `--epoch-samples` and `--mix`, as the nodes and the commands see them."""

import json
from collections import Counter

import pytest

from cluster import PATIENCE_S, Cluster, in_parallel, output_of, wait_until, write_corpus
from launches import assert_refused_by_all, finish
from open_bugs import bug_shows
from recipes import command
from test_bad_input import assert_refused
from test_job_names import WORKERS, nodes  # noqa: F401

FIRST = ("--mix", "web=3,code=1,math=0")
THEN = ("--mix", "web=1,code=0,math=1@2ep")
SIZES = {"web": (202, 400), "code": (23, 400), "math": (38, 1600)}


@pytest.fixture
def samples(tmp_path):
    written = {name: write_corpus(tmp_path / name, *size) for name, size in SIZES.items()}
    return {f"{name}/{key}": sample for name, some in written.items() for key, sample in some.items()}


@pytest.fixture
def line(tmp_path, samples):
    sources = [word for name in SIZES for word in ("--source", f"{name}={tmp_path / name}")]
    return [*sources, "--readers", 4, "--epoch-samples", 48]


def shown(flags, epoch):
    printed = output_of("show", *flags, "--global-batch", 8, "--step", f"{6 * epoch}:{6 * epoch + 6}")
    return sorted(it["key"] for it in map(json.loads, printed.splitlines()) if not it["dropped"])


def read(job, epoch, samples):
    parts = job.epoch(epoch).values()
    got = [(key, bytes(sample)) for part in parts for key, sample in zip(part.keys, part, strict=True)]
    assert all(samples[key] == sample for key, sample in got)
    return sorted(key for key, _ in got)


def train(machines, epoch, samples):
    for machine in machines:
        machine.tell(epoch)
    got = [pair for it in in_parallel(lambda it: it.answer(PATIENCE_S), machines) for pair in it["samples"]]
    assert all(samples[key].hex() == sample for key, sample in got)
    return sorted(key for key, _ in got)


def sources_of(keys):
    return {key.split("/")[0] for key in keys}


def assert_no_early_repeat(epochs, samples):
    uses = Counter(dict.fromkeys(samples, 0))
    for keys in epochs:
        uses.update(keys)
        for name in sources_of(samples):
            counts = [count for key, count in uses.items() if key.startswith(f"{name}/")]
            assert max(counts) - min(counts) <= 1, name


@pytest.mark.parametrize(
    "more",
    [
        ("--transport", "relay"),
        ("--transport", "peers", "--rounds", 2),
        ("--transport", "multicast", "--rate", "1Gbit"),
    ],
    ids=lambda more: more[1],
)
def test_a_relaunch_changes_the_mix_of_an_epoch_that_was_released(tmp_path, line, samples, more):
    with Cluster(None, tmp_path / "run", 2, *line, *more, *FIRST) as job:
        before = [read(job, epoch, samples) for epoch in range(3)]
        assert "75.6% of samples" in job.log.read_text()
    with Cluster(None, tmp_path / "run", 2, *line, *more, *THEN, *FIRST) as job:
        after = before[:2] + [read(job, epoch, samples) for epoch in range(2, 5)]
        rows = [(epoch, rows) for epoch, _, rows in job.connect("w0").job().mixes]
        assert rows == [(0, {"web": 9, "code": 3}), (2, {"web": 6, "math": 6})]
        job.wipe("w1")
        job.restart("w1")
        assert read(job, 1, samples) == before[1]
        sliced = [job.command("slice", "--epoch", 4, "--worker", name).splitlines() for name in job.workers]
    assert sorted(json.loads(key) for keys in sliced for key in keys) == after[4]
    assert [sources_of(keys) for keys in after] == [{"web", "code"}] * 2 + [{"web", "math"}] * 3
    assert after == [shown([*line, *more, *FIRST, *THEN], epoch) for epoch in range(5)]
    assert_no_early_repeat(after, samples)


def test_the_next_epoch_comes_while_trainers_hold_theirs_and_disks_are_full(up, tmp_path, line, samples):
    job = up(2, *line[:-1], 32, *FIRST, "--transport", "peers", corpus=tmp_path)

    def holds_the_next(epoch):
        status = job.status()
        is_whole = all(0 < it["slice_samples"] == it["held_samples"] for it in status["workers"])
        return is_whole and status["next"]["epoch"] == epoch + 1

    for epoch in range(5):
        read(job, epoch, samples)
        wait_until(lambda epoch=epoch: holds_the_next(epoch), "the next epoch has come")


def test_new_machines_read_an_added_source_when_a_mix_says_so(site, tmp_path, line, samples):
    samples |= {f"new/{key}": sample for key, sample in write_corpus(tmp_path / "new", 20).items()}
    flags = [*line, *FIRST, "--manifest", tmp_path / "manifest"]
    output_of("index", *line[:6], *flags[-2:])
    with_new = [*flags, "--mix", "web=1,code=0,new=1@1ep"]
    assert_refused_by_all(site.launch("ab", *with_new, RESHUFFLE_CORPUS=""), "names new, which is no source")

    machines = site.launch("ab", *flags, RESHUFFLE_CORPUS="")
    epochs = [train(machines, epoch, samples) for epoch in range(2)]
    change = ["corpus", machines[0].dir]
    assert_refused([*change, "add", f"web={tmp_path / 'new'}"], "web cannot grow")
    assert json.loads(output_of(*change, "add", f"new={tmp_path / 'new'}")) == {"from_epoch": None}
    write_corpus(tmp_path / "more", 5, seed=1)
    assert_refused([*change, "add", f"new={tmp_path / 'more'}"], "new cannot grow")
    (tmp_path / "keys").write_text("new/class0/0.bin")
    output_of(*change, "drop", "--keys", tmp_path / "keys")
    del samples["new/class0/0.bin"]
    assert sources_of(train(machines, 2, samples)) == {"web", "code"}
    finish(machines)

    mistyped = [*flags, "--mix", "web=1,code=0,nwe=1@1ep"]
    assert_refused_by_all(site.launch("cde", *mistyped, RESHUFFLE_CORPUS=""), "names nwe, which is no source")
    machines = site.launch("cde", *with_new, RESHUFFLE_CORPUS="")
    epochs[1:] = [train(machines, epoch, samples) for epoch in (1, 2)]
    finish(machines)
    assert "1.20 passes an epoch" in machines[0].log.read_text()
    assert sources_of(epochs[1]) == {"web", "new"}
    assert epochs == [shown(with_new, epoch) for epoch in range(3)]
    assert_no_early_repeat(epochs, samples)


def test_machines_must_have_the_same_rows_however_they_were_typed(site, line, samples):
    def launch(*other):
        place = {"NNODES": 2, "MASTER_ADDR": "127.0.0.1", "RESHUFFLE_CORPUS": ""}
        return [
            site.start("a", *line, *FIRST, *THEN, NODE_RANK=0, **place),
            site.start("b", *line, *other, NODE_RANK=1, **place),
        ]

    head, other = launch(*FIRST)
    other.await_line("give all machines the same --mix flags")
    assert other.exit_code() == 2
    assert "--mix=code=3,math=0,web=9 --mix=code=0,math=6,web=6@2ep" in other.log.read_text()
    head.cut_power()
    site.new_port()
    machines = launch("--mix", "math=50,web=50,code=0@2ep", "--mix", "code=0.25,math=0,web=0.75")
    assert sources_of(train(machines, 2, samples)) == {"web", "math"}
    # A machine may be early for the relaunch that changes the mix.
    early = site.start(
        "c", *line, *FIRST, NODE_RANK=1, NNODES=2, MASTER_ADDR="127.0.0.1", RESHUFFLE_CORPUS=""
    )
    early.await_line("waiting for a head with this machine's settings")
    finish(machines)


def test_a_late_machine_with_other_mixes_is_refused_at_once(site, line, samples):
    train(site.launch("ab", *line, *FIRST, *THEN, RESHUFFLE_CORPUS=""), 0, samples)
    late = site.start("c", *line, *FIRST, NODE_RANK=1, NNODES=2, MASTER_ADDR="127.0.0.1", RESHUFFLE_CORPUS="")
    wait_until(
        lambda: late.process.poll() or "waiting for a head" in late.log.read_text(), "it ends or waits"
    )
    with bug_shows():
        assert late.process.poll() == 2


def test_the_refusal_of_another_first_mix_names_the_jobs_own(site, line, samples):
    machines = site.launch("a", "--job", "j", *line, *FIRST, RESHUFFLE_CORPUS="")
    train(machines, 0, samples)
    finish(machines)
    other = site.launch("a", "--job", "j", *line, "--mix", "web=1,code=1,math=0", RESHUFFLE_CORPUS="")
    assert_refused_by_all(other, f"--epoch-samples 48 {' '.join(FIRST)}")


def test_a_late_change_sends_no_sample_again_that_a_peer_holds(tmp_path):
    line = [it for name in "ab" for it in ("--source", f"{name}=synthetic:samples=320,size=1000,sigma=0")]
    line += ["--readers", 4, "--epoch-samples", 400, "--transport", "peers", "--mix", "a=4,b=1"]
    with Cluster(None, tmp_path / "run", 4, *line) as job:
        for epoch in range(6):
            job.epoch(epoch)
    with Cluster(None, tmp_path / "run", 4, *line, "--mix", "a=1,b=4@5ep") as job:
        for epoch in 5, 6:
            job.epoch(epoch)
        wait_until(lambda: job.status()["epochs"][-1]["epoch"] == 6, "it counts")
        sent = sum(it["payload_bytes"] for it in job.status()["epochs"])
    with bug_shows():
        assert sent <= 1.05 * 640_000


def test_a_view_has_its_own_sources_to_mix(up, tmp_path, corpus):
    (tmp_path / "list").write_text("".join(f"{key}\t{key[:6]}\n" for key in corpus if key < "class2"))
    view = ["--manifest", tmp_path / "manifest", "--view", "two"]
    output_of("index", tmp_path / "corpus", *view, "--select", tmp_path / "list")
    flags = [*view, "--readers", 2, "--epoch-samples", 8]
    job = up(2, *flags, "--mix", "class0=1,class1=0", "--mix", "class0=0,class1=1@1ep")
    assert [sources_of(read(job, epoch, corpus)) for epoch in range(2)] == [{"class0"}, {"class1"}]
    lacking = ["plan", "--workers", 2, "--corpus", tmp_path / "corpus", *flags, "--mix", "class0=1"]
    assert_refused(lacking, "leaves out the source class1")


def test_a_master_keeps_the_mixes_of_a_running_job(nodes, tmp_path, line, samples):  # noqa: F811
    def keys(epoch):
        return sorted(key for part in nodes.epoch(epoch).values() for key in part.keys)

    nodes.master("--job", "a", *line, *FIRST, *THEN)
    nodes.start("sender", "s0", "--job", "a", "--master", nodes.address, *line[:6])
    for name in WORKERS:
        nodes.start("worker", name, "--master", nodes.address, "--dir", name, "--job", "a")
    assert nodes.command("init").returncode == 0
    before = keys(2)
    nodes.stop("m0")
    place = ["--dir", tmp_path / "m0", "--listen", nodes.address, "--metrics", "127.0.0.1:0", "--job", "a"]
    done = command("master", *place, "--workers", 2, "--transport", "peers", *line, *FIRST)
    assert (done.returncode, " ".join(FIRST + THEN) in done.stderr) == (2, True)
    nodes.master("--job", "a")
    assert keys(2) == before
    assert sources_of(keys(3)) == {"web", "math"}


def test_plan_gives_each_sources_share_of_the_bytes_and_its_passes(line, samples):
    plan = ["plan", "--workers", 2, *line, *FIRST, *THEN]
    first, then = json.loads(output_of(*plan, "--json"))["mixes"]
    assert (first["last_epoch"], then["first_epoch"], then["last_epoch"]) == (1, 2, None)
    assert [it["passes_after"] for it in first["sources"] if it["name"] == "code"] == [1.0]
    math = next(it for it in then["sources"] if it["name"] == "math")
    assert (round(math["sample_share"], 4), math["passes_an_epoch"]) == (0.4896, 0.6)
    assert math["byte_share"] == pytest.approx(0.8, abs=0.03)
    assert "0.60 passes an epoch" in output_of(*plan)


def test_plan_counts_no_hole_in_a_share():
    line = [f"--source={name}=synthetic:samples={count},size=100" for name, count in [("a", 640), ("b", 80)]]
    printed = output_of(
        "plan", "--workers", 2, *line, "--readers", 64, "--epoch-samples", 256, "--mix", "a=1,b=1"
    )
    assert "b  38.5% of samples" in printed
    assert "18.8% of those places are holes" in printed


def test_printed_shares_leave_out_what_is_taken_down(tmp_path):
    for name in "ab":
        (tmp_path / f"{name}.jsonl").write_text("".join(f'{{"{name}": {it}}}\n' for it in range(10, 50)))
    corpus = [*(f"--source={name}={tmp_path}/{name}.jsonl" for name in "ab"), "--manifest", tmp_path / "m"]
    output_of("index", *corpus)
    (tmp_path / "keys").write_text("".join(f"b/b.jsonl#{row}\n" for row in range(30)))
    output_of("takedown", *corpus[2:], "--keys", tmp_path / "keys")
    line = [*corpus, "--readers", 2, "--epoch-samples", 8, "--mix", "a=1,b=1"]
    for verb, *more in [
        ("plan", "--workers", 1),
        ("run", "--job", "ours", "--dir", tmp_path / "run", "--", "true"),
    ]:
        done = command(verb, *line, *more)
        assert "b  20.0% of samples,  20.0% of bytes" in done.stdout + done.stderr


def test_bench_checks_the_slices_of_each_mix(line):
    assert output_of("bench", "--workers", 2, "--epochs", 3, *line, *FIRST, *THEN)


def test_flags_that_do_not_go_with_mixes_are_refused(tmp_path, line):
    for more, words in [
        ((*FIRST, "--mix", "web=1,code=1@90"), "write @90ep"),
        ((*FIRST, "--mix", "web=1@9ep"), "leaves out code"),
        ((*FIRST, *THEN, *THEN), "two mixes"),
        (("--mix", "wbe=1,code=1,math=0"), "reads wbe"),
        ((*FIRST, "--mix", "web=1,code=0,maht=1@4ep"), "names maht"),
        (("--mix", "web=99,code=1,math=0"), "under one sample"),
        ((*FIRST, "--scheme", "grid"), "--scheme grid"),
        ((*FIRST, "--repeat", "web=2"), "--repeat"),
        ((*FIRST, "--epoch-offset", 1), "--epoch-offset"),
        ((), "--mix"),
    ]:
        assert_refused(["up", "--dir", tmp_path / "run", "--workers", 2, *line, *more], words)
    plan = ["plan", "--workers", 2, *line[:-1]]
    assert_refused([*plan, 50, *FIRST], "multiple of the 4 readers")
    assert_refused([*plan, 40_000, *FIRST], "over 100 times")
    assert_refused(["plan", "--workers", 2, "--corpus", tmp_path / "web", *line[6:], *FIRST], "--source")
    show = ["show", *line, *FIRST, "--step", 0, "--global-batch"]
    assert_refused([*show, 8, "--epoch", 0], "--epoch")
    assert "does not divide" in command(*show, 20).stderr

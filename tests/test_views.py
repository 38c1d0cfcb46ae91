"""Jobs on a view: `reshuffle index --select --block --view`, and `--view` wherever a corpus is named."""

import collections
import json
import random
import shutil
import signal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import reshuffle
import test_shares
from cluster import Nodes, assert_whole, launch_port, output_of, wait_until, write_corpus
from counted_bucket import counted_bucket
from launches import assert_refused_by_all, finish, train
from recipes import command, over, read, refusal
from reshuffle.torch import Dataset
from test_corpus_changes import change, holders, under
from test_corpus_lists import write
from test_file_order import assert_delivered, tars
from test_pinning import url  # noqa: F401
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder")


def listed(path, keys):
    """`keys` may be a dict from each key to its source, if that is a string."""
    has_sources = isinstance(keys, dict) and all(isinstance(it, str) for it in keys.values())
    path.write_text("".join(f"{key}\t{keys[key]}\n" if has_sources else f"{key}\n" for key in keys))
    return path


@pytest.fixture
def make_view(tmp_path):
    """Returns the flags that name the view."""

    def make(name, *corpus, select=None, block=None, manifest=tmp_path / "manifest"):
        lists = {"select": select, "block": block}
        flags = [
            f"--{flag}={listed(tmp_path / flag, keys)}" for flag, keys in lists.items() if keys is not None
        ]
        output_of("index", *(corpus or [tmp_path / "corpus"]), "--manifest", manifest, "--view", name, *flags)
        return ["--manifest", manifest, "--view", name]

    return make


def some_of(corpus, step=3, start=0):
    return dict(list(corpus.items())[start::step])


def write_shards(folder, shards=3, count=40):
    """Returns {key: bytes}. The rows are random, and of many sizes."""
    rng, corpus = random.Random(1), {}
    for shard in range(shards):
        name, texts = f"{shard}.jsonl", [rng.randbytes(rng.randint(100, 900)).hex() for _ in range(count)]
        rows = [json.dumps({"text": text}).encode() for text in texts]
        write(folder, {name: b"\n".join(rows)})
        corpus |= {f"{name}#{number}": row for number, row in enumerate(rows)}
    return corpus


@pytest.mark.parametrize(
    ("transport", "flags"),
    [
        ("relay", ["--scheme", "ring", "--senders", 2]),
        ("relay", ["--scheme", "grid", "--readers", 4]),
        ("multicast", ["--scheme", "lookahead"]),
        ("peers", ["--scheme", "uncoded"]),
        ("peers", ["--readers", 8, "--senders", 2]),
    ],
)
def test_only_chosen_samples_reach_workers(up, corpus, make_view, transport, flags):
    selected, blocked = some_of(corpus, 2), some_of(corpus, 5)
    chosen = {key: sample for key, sample in selected.items() if key not in blocked}
    job = up(4, *make_view("v", select=selected, block=blocked), *over(transport), *flags)
    for epoch in range(3):
        assert read(job, epoch) == sorted(chosen.items())
    job.wipe("w1")
    job.wipe("m0")
    job.kill("s0")
    job.restart("s0")
    assert read(job, 3) == sorted(chosen.items())
    assert holders(job.run / "workers", chosen.values())
    assert not holders(job.run / "workers", [corpus[key] for key in corpus.keys() - chosen.keys()])
    classes = job.connect("w0").job().classes
    assert list(classes) == [f"class{number}" for number in range(7)]


def test_only_the_block_list_affects_the_validation_split(up, corpus, make_view, tmp_path):
    split = {key: sample for key, sample in corpus.items() if key.startswith("class6")}
    first, second, *_ = split
    flags = ["--validation", "class6"]
    view = make_view(
        "v", tmp_path / "corpus", *flags, select=["class0/0.bin", "class1/1.bin", first], block=[second]
    )
    for readers in [], ["--readers", 2]:
        job = up(2, *view, *flags, *readers)
        assert dict(read(job, 0)).keys() == {"class0/0.bin", "class1/1.bin"}
        parts = [job.connect(name).validation() for name in job.workers]
        held_out = sorted(pair for part in parts for pair in zip(part.keys, part, strict=True))
        assert held_out == sorted((key, sample) for key, sample in split.items() if key != second)


@pytest.mark.parametrize("scheme", ["grid", "uncoded"])
def test_a_lists_sources_are_weighted_and_may_cut_across_the_corpuss(up, folder, make_view, scheme):
    corpus = under("a", write_corpus(folder / "a", 96)) | under("b", write_shards(folder / "b"))
    tiers = {key: "high" if number % 3 else "low" for number, key in enumerate(some_of(corpus, 2))}
    sources = ["--source", f"a={folder}/a", "--source", f"b={folder}/b"]
    flags = [*sources, *make_view("tiers", *sources, select=tiers), "--scheme", scheme, "--readers", 4]
    job = up(4, *flags, "--repeat", "high=2")
    for epoch in range(3):
        got = read(job, epoch)
        assert all(corpus[key] == sample for key, sample in got)
        assert collections.Counter(key for key, _ in got) == {
            key: 1 + (it == "high") for key, it in tiers.items()
        }
    said = refusal("plan", "--workers", 4, "--rate", "1Gbit", *flags, "--repeat", "a=2")
    assert "no source of the view tiers (it has high, low)" in said


def test_a_mixture_keeps_its_sources_unless_none_of_ones_samples_is_chosen(up, folder, make_view, tmp_path):
    corpus = {}
    for name in "abc":
        corpus |= under(name, write_corpus(folder / name, 24, seed=name))
    sources = [word for name in "abc" for word in ("--source", f"{name}={folder / name}")]
    chosen = some_of({key: it for key, it in corpus.items() if not key.startswith("b/")}, 2)
    view = make_view("v", *sources, select=chosen)
    assert "source b is chosen" in command("index", *sources, *view, "--select", tmp_path / "select").stderr
    job = up(2, *sources, *view, "--readers", 2, "--repeat", "c=3")
    assert collections.Counter(key for key, _ in read(job, 0)) == {key: 1 + 2 * (key > "c") for key in chosen}


def test_several_sources_need_readers(corpus, make_view, tmp_path, site):
    view = make_view("v", select={key: key[:6] for key in corpus})
    given = ["--corpus", tmp_path / "corpus", *view, "--workers", 2]
    for words in ["up", "--dir", tmp_path / "run"], ["plan", "--rate", "1Gbit"], ["bench", "--epochs", 1]:
        assert "needs --readers" in refusal(*words, *given)
    assert_refused_by_all(site.launch("ab", *view, command=["true"]), "needs --readers")


def test_a_view_is_written_once_and_no_list_is_read_again(corpus, make_view, tmp_path):
    view = make_view("v", select=some_of(corpus))
    written = (path := tmp_path / "manifest.view-v").stat()
    make_view("v", block=corpus.keys() - some_of(corpus).keys())
    index = ["index", tmp_path / "corpus", *view]
    assert "a view of other samples" in refusal(*index, "--select", listed(tmp_path / "select", corpus))
    assert "no training sample" in refusal(*index, "--block", tmp_path / "select")
    assert "needs --select, --block" in refusal(*index)
    write(tmp_path / "corpus", {"class0/new.bin": b"new"})
    assert "as it was before" in refusal(*index, "--select", listed(tmp_path / "select", some_of(corpus)))
    assert (path.stat().st_ino, path.stat().st_mtime_ns) == (written.st_ino, written.st_mtime_ns)
    assert [it.name for it in tmp_path.glob("manifest.view*")] == [path.name]
    with reshuffle.open(tmp_path / "corpus", tmp_path / "manifest", view="v") as data:
        assert dict(data) == some_of(corpus)


def test_no_command_takes_the_whole_corpus_for_a_view_or_a_view_for_a_manifest(corpus, make_view, tmp_path):
    make_view("good", select=some_of(corpus))
    manifest, before = tmp_path / "manifest", (tmp_path / "manifest.view-good").read_bytes()
    shutil.copy(manifest, tmp_path / "manifest.view-whole")
    (tmp_path / "manifest.view-cut").write_bytes(before[:-1])
    mistakes = {
        "has no view god": ["--manifest", manifest, "--view", "god"],
        "is a view": ["--manifest", f"{manifest}.view-good"],
        "and no view": ["--manifest", manifest, "--view", "whole"],
        "is damaged": ["--manifest", manifest, "--view", "cut"],
        "--manifest": ["--view", "good"],
        "not its place": ["--manifest", manifest, "--view", f"{manifest}.view-good"],
    }
    for verb, *flags in [
        ["up", "--dir", tmp_path / "run", "--workers", 1],
        ["run", "--dir", tmp_path / "launch", "--machines", 1, "--port", launch_port()],
        [
            "master",
            "--dir",
            tmp_path / "m0",
            "--workers",
            1,
            "--job",
            "j",
            "--listen",
            "127.0.0.1:0",
            "--metrics",
            "127.0.0.1:0",
        ],
        ["sender", "--master", "127.0.0.1:1"],
        ["plan", "--workers", 1, "--rate", "1Gbit"],
        ["bench", "--workers", 1, "--epochs", 1],
        ["show", "--readers", 1, "--global-batch", 1, "--epoch", 0, "--step", 0],
    ]:
        for cause, wrong in mistakes.items():
            done = command(
                verb, "--corpus", tmp_path / "corpus", *flags, *wrong, *["--", "true"] * (verb == "run")
            )
            assert done.returncode != 0, (verb, cause)
            assert cause in done.stderr, (verb, done.stderr)
    assert "is a view" in refusal("index", tmp_path / "corpus", *mistakes["is a view"])
    assert (tmp_path / "manifest.view-good").read_bytes() == before
    with pytest.raises(reshuffle.Error, match=r"has no view god .*\(it has cut, good, whole\)"):
        reshuffle.open(tmp_path / "corpus", manifest, view="god")
    with pytest.raises(reshuffle.Error, match="--manifest"):
        reshuffle.open(tmp_path / "corpus", view="good")


def test_another_view_is_another_job(up, corpus, make_view, tmp_path):
    """The two views have as many samples as each other, and a third has them all."""
    one, other = make_view("one", select=some_of(corpus)), make_view("other", select=some_of(corpus, start=1))
    everything, whole = make_view("all", select=corpus), one[:2]
    for flags, rivals in [(one, [other, whole, []]), (whole, [everything])]:
        job = up(1, *flags)
        dataset = Dataset(job.socket("w0"), tail="drop")
        dataset.set_epoch(0)
        state = dataset.state_dict(consumed=len([dataset[at] for at in range(5)]))
        job.stop()
        for rival in rivals:
            said = refusal("up", "--corpus", tmp_path / "corpus", "--dir", job.run, "--workers", 1, *rival)
            assert ("--view" if rival else "the line has no --manifest") in said
            dataset = Dataset(up(1, *rival).socket("w0"), tail="drop")
            dataset.load_state_dict(state)
            with pytest.raises(reshuffle.StateMismatch):
                dataset.set_epoch(0)


@pytest.mark.parametrize("name", [[], ["--job", "mine"]], ids=["unnamed", "named"])
def test_a_launch_never_trains_on_the_samples_of_the_last_ones_view(site, corpus, make_view, name):
    chosen, rest = some_of(corpus), some_of(corpus, start=1)
    one, other = make_view("one", select=chosen), make_view("other", select=rest)
    for flags, samples in [(other, rest), (one[:2], corpus), ([], corpus)]:
        train(machines := site.launch("ab", *one, *name, "--new-job", "--senders", 2), 0, chosen)
        finish(machines)
        refused = site.launch("ab", *flags, *name, command=["true"])
        assert_refused_by_all(refused, "--new-job" if flags else "the line has no --manifest")
        train(machines := site.launch("ab", *flags, *name, "--new-job"), 0, samples)
        finish(machines)


def test_a_view_at_a_url_keeps_its_drops_on_machines_that_are_all_new(site, corpus, make_view, tmp_path, url):  # noqa: F811
    chosen = some_of(corpus, 2)
    flags = [*make_view("v", select=chosen, manifest=url), "--readers", 2, "--job", "mine"]
    make_view("v", select=chosen, manifest=url)
    assert_refused_by_all(
        site.launch("ab", "--manifest", url, "--view", "w", command=["true"]), "has no view w"
    )
    train(machines := site.launch("ab", *flags), 0, chosen)
    gone = list(chosen)[:2]
    output_of("corpus", machines[0].dir, "drop", "--keys", listed(tmp_path / "keys", gone))
    finish(machines)
    shutil.rmtree(tmp_path / "cache")
    for key in gone:
        (tmp_path / "corpus" / key).unlink()
        del chosen[key]
    train(machines := site.launch("cd", *flags), 1, chosen)
    finish(machines)


@pytest.mark.parametrize("kind", ["rows", "tokens"])
def test_senders_share_the_files_of_a_store_and_outlast_the_loss_of_one(site, folder, make_view, kind):
    corpus = test_shares.write_rows(folder) if kind == "rows" else test_shares.write_tokens(folder)
    chosen = some_of(corpus)
    with serving(folder) as store:
        ending, flags = ("jsonl.gz", []) if kind == "rows" else ("bin", test_shares.TOKENS)
        place = test_shares.url_of(store, ending)
        view = make_view("v", place, *flags, "--no-staging", select=chosen)
        machines = test_shares.launch(site, place, *flags, *view)
        train(machines, 0, chosen)
        machines[1].nodes()["sender"].send_signal(signal.SIGKILL)
        for epoch in 1, 2, 3:
            train(machines, epoch, chosen)
        finish(machines)


def test_sources_that_alternate_in_a_stores_files_are_read_in_one_pass(up, make_view, monkeypatch):
    objects, samples = tars([12, 9])
    tiers = {key: "xyz"[number % 4] for number, key in enumerate(samples) if number % 4 < 3}
    with counted_bucket(monkeypatch, objects) as store:
        view = make_view("v", "s3://bucket", "--no-staging", select=tiers)
        job = up(1, *view, "--readers", 1, "--transport", "peers", corpus="s3://bucket")
        store.clear()
        assert_delivered(job.epoch(0), {key: samples[key] for key in tiers})
    assert store.requests <= 20
    assert store.bytes <= sum(map(len, objects.values()))


def test_drops_take_only_chosen_keys_and_erase_the_right_staged_rows(up, folder, make_view, tmp_path):
    corpus = write_shards(folder)
    chosen = some_of(corpus)
    view = make_view("v", folder, select={key: key[0] for key in chosen})
    job = up(2, *view, "--readers", 2, corpus=folder)
    assert dict(read(job, 0)) == chosen
    drop = ["corpus", job.run, "drop", "--keys", tmp_path / "keys"]
    pq.write_table(pa.table({"key": ["0.jsonl#0", "0.jsonl#1"]}), tmp_path / "keys")
    assert 'no sample "0.jsonl#1"' in refusal(*drop)
    assert "takes no additions" in refusal("corpus", job.run, "add", f"new={folder}")
    pq.write_table(pa.table({"key": (gone := list(chosen)[::7])}), tmp_path / "keys")
    assert change(job, *drop[2:], *view) == 1
    kept = {key: row for key, row in chosen.items() if key not in gone}
    assert dict(read(job, 1)) == kept
    for name in job.workers:
        job.wipe(name)
    assert dict(read(job, 2)) == kept
    # With no corpus, only the rows that are still staged can be read.
    shutil.rmtree(folder)
    folder.mkdir()
    with reshuffle.open(folder, tmp_path / "manifest") as data:
        for key, row in corpus.items():
            if key in gone:
                with pytest.raises(reshuffle.Error):
                    data[key]
            else:
                assert data[key] == row
    shown = output_of(
        "show", "--corpus", folder, *view, "--readers", 2, "--global-batch", 1000, "--epoch", 0, "--step", 0
    )
    assert {it["key"]: it["dropped"] for it in map(json.loads, shown.splitlines())} == {
        key: key in gone for key in chosen
    }


def test_nodes_that_are_started_by_hand_need_the_jobs_view(corpus, make_view, tmp_path):
    chosen, nodes = some_of(corpus), Nodes(tmp_path)
    view, other = make_view("v", select=chosen), make_view("other", block=chosen)
    master, given = ["--master", nodes.address], ["--corpus", tmp_path / "corpus"]
    flags = [*nodes.master_flags(2), "--job", "j", *given]
    try:
        nodes.start("master", "m0", *flags, *view, "--metrics", "127.0.0.1:0")
        for name in "w0", "w1":
            nodes.start("worker", name, "--dir", name, *master)
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        for wrong in other, view[:2]:
            nodes.start("sender", "s0", *master, "--job", "j", *given, *wrong)
            nodes.await_log("s0", "belongs to another job")
            assert nodes.processes["s0"].exit_code() != 0
        nodes.start("sender", "s0", *master, "--job", "j", *given, *view)
        assert_whole(parts := nodes.epoch(0), chosen)
        printed = nodes.command("slice", "--epoch", 0, "--worker", "w0", *view).stdout
        assert list(map(json.loads, printed.splitlines())) == list(parts["w0"].keys)
        assert "--view" in nodes.command("slice", "--epoch", 0, "--worker", "w0", *view[:2]).stderr
        nodes.stop("m0")
        for wrong in other, view[:2]:
            assert (
                "belongs to another job"
                in command("master", *flags, *wrong, "--metrics", "127.0.0.1:0").stderr
            )
    finally:
        nodes.close()


@pytest.mark.parametrize("damage", ["a page of ids", "its end"])
def test_a_sender_renews_the_jobs_damaged_copy_of_the_view(up, corpus, make_view, damage):
    chosen = some_of(corpus)
    job = up(2, *(view := make_view("v", select=chosen)), "--scheme", "uncoded", "--spare", 0)
    assert_whole(job.epoch(0), chosen)
    job.kill("s0")
    sound = (copy := job.run / "manifest").read_bytes()
    at = 20 + view[1].stat().st_size + 9 if damage == "a page of ids" else len(sound) - 9
    copy.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
    job.restart("s0")
    job.wipe("w0")
    assert_whole(job.epoch(5), chosen)
    assert copy.read_bytes() == sound


def test_plan_and_bench_go_by_the_view_and_leave_nothing_beside_it(corpus, make_view, tmp_path):
    chosen = some_of(corpus)
    flags = [
        "--corpus",
        tmp_path / "corpus",
        *make_view("v", select=chosen),
        "--workers",
        2,
        "--readers",
        2,
        "--json",
    ]
    before = sorted(tmp_path.glob("manifest*"))
    pass_s = json.loads(output_of("plan", *flags, "--rate", "8Mbit"))["pass_s"]
    assert pass_s == pytest.approx(sum(map(len, chosen.values())) / 1e6, rel=0.1)
    assert json.loads(output_of("bench", *flags, "--epochs", 3))["samples_checked"] == 3 * len(chosen)
    assert sorted(tmp_path.glob("manifest*")) == before


@pytest.mark.parametrize("staging", [[], ["--no-staging"]])
def test_open_has_just_the_chosen_samples(folder, make_view, tmp_path, staging):
    corpus = under("rows", write_shards(folder / "rows", count=3000))
    corpus |= under("files", write_corpus(folder / "files", 50)) | under(
        "none", write_corpus(folder / "none", 3)
    )
    places = {name: folder / name for name in ["rows", "files", "none"]}
    flags = [
        *(f"--source={name}={place}" for name, place in places.items()),
        "--validation",
        "rows/2.jsonl",
        *staging,
    ]
    selected = {
        key: "xyz"[number % 3] for number, key in enumerate(some_of(corpus, 2)) if not key.startswith("none")
    }
    blocked = some_of(corpus, 7)
    make_view("v", *flags, select=selected, block=blocked)
    chosen = {
        key: it for key, it in corpus.items() if key not in blocked and (key in selected or "/2.jsonl" in key)
    }
    with reshuffle.open(places, tmp_path / "manifest", view="v") as data:
        probes = random.Random(0).sample(list(corpus), 300)
        assert [key in data for key in probes] == [key in chosen for key in probes]
        with pytest.raises(KeyError):
            data[next(iter(blocked))]
        assert len(data) == len(chosen)
        assert sorted(data.items()) == sorted(chosen.items())


def test_a_private_job_takes_a_view(corpus, make_view, tmp_path):
    chosen = some_of(corpus)
    dataset = Dataset(corpus=tmp_path / "corpus", flags=make_view("v", select=chosen), tail="pad")
    dataset.set_epoch(0)
    assert sorted(dataset[at] for at in range(len(dataset))) == sorted(chosen.items())


def test_an_empty_variable_is_not_taken_for_no_view(corpus, make_view, tmp_path, monkeypatch):
    flags = make_view("good", select=some_of(corpus))
    monkeypatch.setenv("RESHUFFLE_VIEW", "")
    line = ["run", "--corpus", tmp_path / "corpus", "--dir", tmp_path / "launch", "--port", launch_port()]
    assert "$RESHUFFLE_VIEW is empty" in refusal(*line, *flags[:2], "--", "true")
    output_of("plan", "--corpus", tmp_path / "corpus", "--workers", 1, "--rate", "1Gbit", *flags)


def test_status_and_the_refusal_of_a_job_with_drops_name_the_view(site, corpus, make_view, tmp_path):
    chosen, job = some_of(corpus), ["--readers", 2, "--job", "mine"]
    flags = make_view("good", select=chosen)
    train(machines := site.launch("a", *flags, *job), 0, chosen)
    assert machines[0].status()["corpus"]["view"] == "good"
    assert "corpus, view good (" in output_of("status", machines[0].dir)
    output_of("corpus", machines[0].dir, "drop", "--keys", listed(tmp_path / "keys", list(chosen)[:1]))
    finish(machines)
    assert_refused_by_all(site.launch("b", *flags[:2], *job, command=["true"]), "other --view")


@pytest.mark.parametrize("kind", ["corpus", "mixture"])
def test_a_view_of_a_file_that_has_changed_is_blamed_and_not_its_manifest(folder, make_view, tmp_path, kind):
    shards = write_shards(folder)
    corpus = ["--corpus", folder] if kind == "corpus" else ["--source", f"web={folder}"]
    key = next(iter(shards)) if kind == "corpus" else f"web/{next(iter(shards))}"
    flags = make_view("good", *corpus[kind == "corpus" :], block=[key])
    write_shards(folder, count=41)
    output_of("index", *corpus[kind == "corpus" :], *flags[:2])
    blame = "changed after the view good was made"
    for verb, *words in [
        ["run", "--dir", tmp_path / "launch", "--port", launch_port(), "--readers", 1, "--", "true"],
        ["up", "--dir", tmp_path / "run", "--workers", 1, "--readers", 1],
    ]:
        assert blame in command(verb, *corpus, *flags, *words).stderr
    if kind == "corpus":
        with pytest.raises(reshuffle.Error, match=blame):
            dict(reshuffle.open(folder, flags[1], view="good"))

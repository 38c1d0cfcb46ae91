"""`--source` and `--repeat`: several weighted sources in one job."""

import json
from collections import Counter

import pytest

from cluster import write_corpus
from recipes import TRANSPORTS, command, launch, over, read, refusal

ROWS = [json.dumps({"text": f"row {number} " * 40}).encode() for number in range(80)]
WEIGHTS = {"web": 0.3, "rows": 1, "books": 2.5}


@pytest.fixture
def mixture(folder):
    """The flags of three sources in three formats, and their samples."""
    web = write_corpus(folder / "web", 160)
    (folder / "rows.jsonl").write_bytes(b"\n".join(ROWS))
    (folder / "books.bin").write_bytes(b"".join(bytes([number, 1]) * 100 for number in range(32)))
    samples = {f"web/{key}": sample for key, sample in web.items()}
    samples |= {f"rows/rows.jsonl#{number}": row for number, row in enumerate(ROWS)}
    samples |= {f"books/books.bin#{number}": bytes([number, 1]) * 100 for number in range(32)}
    flags = [word for path in folder.iterdir() for word in ("--source", f"{path.stem}={path}")]
    flags += ["--format", "books=tokens", "--window", "100", "--token-bytes", "2"]
    flags += ["--repeat", "web=0.3", "--repeat", "books=2.5"]
    return [*flags, "--readers", "8"], samples


def test_each_source_is_read_by_its_weight_without_replacement(up, mixture):
    flags, samples = mixture
    job, uses = up(4, *flags), Counter()
    for epoch in range(5):
        pairs = read(job, epoch)
        assert all(samples[key] == sample for key, sample in pairs)
        uses.update(key for key, _ in pairs)
        assert all(abs(uses[key] - (epoch + 1) * WEIGHTS[key.split("/")[0]]) < 1 for key in samples)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_mixture_is_launched_and_resumed_with_its_flags_in_any_order(tmp_path, mixture, transport):
    flags, _ = mixture
    first, before, _ = launch(tmp_path, [0, 1, 2], *flags, *over(transport))
    assert Counter(key.split("/")[0] for keys in first for key in keys[2]) == {
        "web": 48,
        "rows": 80,
        "books": 80,
    }
    again, after, _ = launch(tmp_path, [2], *flags[2:], *flags[:2], *over(transport))
    assert [keys[0] for keys in again] == [keys[2] for keys in first]
    assert after["run"] == before["run"]


@pytest.mark.parametrize(
    ("flags", "line"),
    [
        ("--source a=.", "--source needs --readers"),
        ("--source a=. --corpus . --readers 4", "cannot be used with"),
        ("--source . --readers 4", "NAME=PATH_OR_URL"),
        ("--source a/b=. --readers 4", "cannot name a source"),
        ("--source a=. --source a=.. --readers 4", "two sources are named a"),
        ("--source a=. --repeat b=2 --readers 4", '--repeat names "b"'),
        ("--source a=. --repeat a=2 --repeat a=3 --readers 4", "--repeat names a twice"),
        ("--source a=. --repeat a=0 --readers 4", "a weight is a number above 0"),
        ("--source a=. --format b=tar --readers 4", '--format names "b"'),
        ("--corpus . --readers 3", "--readers 3 is fewer than 4 workers"),
        ("--corpus . --scheme grid", "--scheme grid needs --readers"),
        ("--corpus . --scheme ring --readers 4", "--scheme ring has no readers"),
        ("--corpus . --order-seed 1", "--readers"),
    ],
)
def test_flags_that_do_not_go_together_are_refused_before_anything_is_written(tmp_path, flags, line):
    assert line in refusal("up", "--dir", tmp_path / "run", "--workers", 4, *flags.split())
    assert not (tmp_path / "run").exists()


def test_sources_with_the_same_classes_share_labels_and_a_validation_split(up, folder):
    held_out = {}
    for name, count in [("a", 14), ("b", 21)]:
        write_corpus(folder / name / "train", 2 * count)
        held_out |= {
            f"{name}/val/{key}": it for key, it in write_corpus(folder / name / "val", count).items()
        }
    job = up(
        1, "--source", f"a={folder}/a", "--source", f"b={folder}/b", "--validation", "val", "--readers", 2
    )
    assert len(read(job, 0)) == 70
    part = job.connect("w0").validation()
    assert dict(zip(part.keys, part, strict=True)) == held_out
    assert job.connect("w0").job().classes == [f"class{number}" for number in range(7)]


def test_between_peers_a_repeated_source_crosses_the_link_once(up, folder):
    sizes = [sum(map(len, write_corpus(folder / name, 480).values())) for name in "ab"]
    for file in (folder / "b").rglob("*.bin"):
        file.write_bytes(file.read_bytes()[::-1])
    job = up(4, "--source", f"a={folder}/a", "--repeat", "a=2.5", "--readers", 8, "--transport", "peers")
    read(job, 0)
    job.command("corpus", "add", f"b={folder}/b", "--repeat", "b=3")
    read(job, 1)
    sent = [epoch["payload_bytes"] for epoch in job.status()["epochs"]]
    assert sent == pytest.approx(sizes, rel=0.1)


def test_peers_that_cannot_keep_a_mixture_send_no_more_than_plan_says(folder):
    flags = ["--workers", 4, "--readers", 4, "--transport", "peers", "--spare", 0.3, "--json"]
    for name, count, weight in [("a", 1200, 0.3), ("b", 600, 1), ("c", 200, 2.5)]:
        write_corpus(folder / name, count)
        flags += ["--source", f"{name}={folder / name}", "--repeat", f"{name}={weight}"]
    sent = [
        it["payload_bytes"] for it in json.loads(command("bench", *flags, "--epochs", 14).stdout)["epochs"]
    ]
    planned = json.loads(command("plan", *flags, "--epochs", 10).stdout)["payload_bytes"]
    assert sum(sent[4:]) / 10 < 1.1 * planned


def test_the_advised_rounds_allow_for_uneven_sizes(tmp_path):
    """In 10 rounds the mean one takes half of this disk, and the heaviest of an epoch often more than all."""
    for sigma, rounds in (0, 10), (1, 125):
        job = ["--corpus", f"synthetic:samples=1000,size=4000,sigma={sigma}", "--dir", tmp_path / str(sigma)]
        assert f"--rounds {rounds} " in refusal("up", *job, "--workers", 8, "--disk", 100_000)


def test_the_error_for_a_small_disk_names_flags_that_fit():
    job = ["--workers", 2, "--samples", 2000, "--sample-size", 2000, "--disk", 700_000]
    for verb, *flags in [["plan"], ["bench", "--epochs", 2]]:
        advice = refusal(verb, *job, *flags).partition("begin a job with")[2].split()
        assert "--rounds" in advice
        done = command(verb, *job, *flags, *advice)
        assert done.returncode == 0, done.stderr


def test_no_member_is_added_beyond_the_readers(up):
    job = up(2, "--readers", "2")
    assert "--readers 2 is fewer than 3 workers" in refusal("members", job.run, "add", "w2")
    assert job.status()["members"] == ["w0", "w1"]


def test_plan_puts_the_large_jobs_under_four_minutes_and_refuses_a_larger():
    def period_s(flags):
        return json.loads(command("plan", "--transport=multicast", "--json", *flags.split()).stdout)[
            "period_s"
        ]

    reference = "--workers 240 --readers 3840 --samples 18000000 --sample-size 1MB --rate 100Gbit"
    web = "--workers 1000 --readers 8000 --sample-size 40KB --rate 400Gbit --samples"
    assert 206 < period_s(reference) < 211
    assert 224 < period_s(f"{reference} --mtu 1500 --loss 0.01") < 230
    assert 232 < period_s(f"{web} 2000000000") < 240
    assert "16 billion" in refusal("plan", *web.split(), 16_000_000_001)

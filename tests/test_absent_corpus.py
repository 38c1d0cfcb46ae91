"""A job with `--manifest` resumes without files that are away or dropped, and never on changed ones."""

import json
import shutil
from pathlib import Path

import pytest

from cluster import Site
from launches import assert_refused_by_all, finish, train
from recipes import command
from web_store import serving

PINNED = ("--job", "mine", "--manifest", "manifest")
NO_CORPUS = ("env", "-uRESHUFFLE_CORPUS")


def write_rows(path, word, count=30):
    """Returns the samples by their keys within the file's folder."""
    rows = [json.dumps({"n": number, "text": word}).encode() for number in range(count)]
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(b"\n".join(rows) + b"\n")
    return {f"{path.name}#{number}": row for number, row in enumerate(rows)}


def succeed(*arguments):
    done = command(*arguments)
    assert done.returncode == 0, done.stderr


def index_and_train(site, samples):
    succeed("index", site.folder / "corpus", "--manifest", site.folder / "manifest")
    train(machines := site.launch("a", *PINNED), 0, samples)
    return machines


@pytest.mark.parametrize(
    ("name", "count"), [("amounts.jsonl", 40), ("amounts.jsonl", 0), ("amounts-and-readme.jsonl", 40)]
)
def test_a_changed_corpus_is_refused_whatever_its_files_are_named(site, tmp_path, name, count):
    finish(index_and_train(site, write_rows(tmp_path / "corpus/amounts.jsonl", "old")))
    (tmp_path / "corpus/amounts.jsonl").unlink()
    (tmp_path / "corpus" / name).write_text('{"text": "new"}\n' * count)
    assert_refused_by_all(site.launch("a", *PINNED, command=["true"]), "amounts.jsonl")


def test_replace_stops_nothing_for_a_changed_corpus_whatever_its_files_are_named(site, tmp_path):
    machines = index_and_train(site, samples := write_rows(tmp_path / "corpus/amounts.jsonl", "old"))
    write_rows(tmp_path / "corpus/amounts.jsonl", "corrected")
    assert_refused_by_all(site.launch("a", *PINNED, "--replace", command=["true"]), "has not stopped")
    train(machines, 1, samples)


def test_a_mount_point_may_hold_files_that_indexing_takes_for_no_data(site, tmp_path):
    finish(index_and_train(site, samples := write_rows(tmp_path / "corpus/rows.jsonl", "old")))
    (tmp_path / "corpus/rows.jsonl").unlink()
    (tmp_path / "corpus/lost+found").mkdir()
    (tmp_path / "corpus/README").write_text("Mount the corpus here.")
    train(machines := site.launch("a", *PINNED), 1, samples)
    assert "is empty" in machines[0].log.read_text()


def test_a_mount_point_may_hold_one_note_in_place_of_shards_but_no_other_corpus(site, tmp_path):
    finish(index_and_train(site, samples := write_rows(tmp_path / "corpus/rows.jsonl", "old")))
    (tmp_path / "corpus/rows.jsonl").unlink()
    for names in (["rows.csv"], ["0.jpg", "1.jpg"]):
        for name in names:
            (tmp_path / "corpus" / name).write_text("new")
        assert_refused_by_all(site.launch("a", *PINNED, command=["true"]), "went missing")
        for name in names:
            (tmp_path / "corpus" / name).unlink()
    for name, text in {"train.txt": "a row\n" * 1000, "v2/data.mdb": "new"}.items():
        (path := tmp_path / "corpus" / name).parent.mkdir(exist_ok=True)
        path.write_text(text)
        assert_refused_by_all(site.launch("a", *PINNED, command=["true"]), "went missing")
        path.unlink()
    (tmp_path / "corpus/NOT_MOUNTED.txt").write_text("Mount the corpus here.")
    train(site.launch("a", *PINNED), 1, samples)


def test_a_staging_folder_that_is_not_utf8_is_named(site, tmp_path):
    write_rows(tmp_path / "corpus/rows.jsonl", "old")
    machines = site.launch("a", "--staging", tmp_path / "staged\udcff", command=["true"])
    assert_refused_by_all(machines, r'staged\xFF" is not UTF-8')


def test_a_note_that_would_be_a_sample_is_refused_until_it_is_hidden_as_advised(site, corpus, tmp_path):
    finish(index_and_train(site, corpus))
    (tmp_path / "corpus").rename(tmp_path / "unmounted")
    (tmp_path / "corpus").mkdir()
    (tmp_path / "corpus/MOUNT_HERE").write_text("Mount the corpus here.")
    assert_refused_by_all(refused := site.launch("a", *PINNED, command=["true"]), "went missing")
    assert "note in its mount point empty or hidden" in refused[0].log.read_text()
    train(excluding := site.launch("a", *PINNED, "--exclude", "MOUNT_HERE"), 1, corpus)
    finish(excluding)
    (tmp_path / "corpus/MOUNT_HERE").rename(tmp_path / "corpus/.MOUNT_HERE")
    train(site.launch("a", *PINNED), 2, corpus)


@pytest.mark.parametrize("source", ["books", "books/books.jsonl"])
def test_a_job_resumes_once_a_source_that_it_has_dropped_is_deleted(site, tmp_path, source):
    web = {f"web/{key}": row for key, row in write_rows(tmp_path / "web/web.jsonl", "web").items()}
    books = {f"books/{key}": row for key, row in write_rows(tmp_path / "books/books.jsonl", "book").items()}
    sources = ["--source", f"web={tmp_path}/web", "--source", f"books={tmp_path / source}"]
    succeed("index", *sources, "--manifest", tmp_path / "manifest")

    def launch(hosts, **options):
        return site.launch(hosts, *PINNED, *sources, "--readers", 6, prefix=NO_CORPUS, **options)

    train(machines := launch("ab"), 0, web | books)
    (tmp_path / "keys").write_text("\n".join(books))
    succeed("corpus", f"127.0.0.1:{site.port}", "drop", "--keys", tmp_path / "keys")
    train(machines, 1, web)
    finish(machines)
    shutil.rmtree(tmp_path / "books")
    for hosts in ("ab", "cd"):
        train(machines := launch(hosts), 2, web)
        finish(machines)
        assert "no check of its corpus" not in machines[0].log.read_text()
    write_rows(tmp_path / "web/web.jsonl", "corrected")
    assert_refused_by_all(launch("ab", command=["true"]), "web.jsonl")


def test_a_job_resumes_while_its_corpus_fails_and_its_manifest_is_served(site: Site, tmp_path: Path) -> None:
    samples = write_rows(tmp_path / "corpus/rows.jsonl", "old")
    with serving(tmp_path) as server:
        flags = [
            "--job",
            "mine",
            "--corpus",
            f"{server.url}/corpus/rows.jsonl",
            "--manifest",
            f"{server.url}/job",
        ]
        succeed("index", *flags[3:])
        train(machines := site.launch("a", *flags), 0, samples)
        finish(machines)
        server.interfere = lambda request: request.path.startswith("/corpus") and (500, b"")
        train(machines := site.launch("a", *flags), 1, samples)
        assert "no check of its corpus" in machines[0].log.read_text()

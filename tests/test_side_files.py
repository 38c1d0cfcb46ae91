"""A file beside a manifest is found, or shown to be absent, or the job waits. It is written whole, once."""

# ruff: noqa: F811

import json
import shutil
from contextlib import closing
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest

import reshuffle
from cluster import Nodes, output_of, wait_until, write_corpus
from open_bugs import bug_shows
from recipes import command, refusal
from test_indexing_in_place import Listing, Samples, TakeDown, Up
from test_takedown import listing, manifest, path, samples, store, take_down, url, visible  # noqa: F401
from test_takedown_jobs import keys_of


def test_a_running_job_notices_a_takedown_under_a_number_that_it_has_read(
    up: Up, tmp_path: Path, folder: Path, samples: Samples, path: Path, manifest: str, take_down: TakeDown
) -> None:
    first, last, other, *rest = samples
    twin = shutil.copy(path, tmp_path / "twin")
    for place, key in [(manifest, first), (manifest, last), (twin, other)]:
        take_down(place, [key])
    job = up(1, "--manifest", manifest, "--readers", 2, corpus=folder)
    job.epoch(0)
    (tmp_path / "twin.takedown-1").replace(f"{path}.takedown-1")
    assert keys_of(job, 1) == set(rest)


def test_a_running_job_follows_its_link(
    up: Up, tmp_path: Path, folder: Path, samples: Samples, path: Path, take_down: TakeDown
) -> None:
    gone, *rest = samples
    (link := tmp_path / "link").symlink_to(path)
    job = up(1, "--manifest", link, "--readers", 2, corpus=folder)
    job.epoch(0)
    (tmp_path / "next").symlink_to(copy := shutil.copy(path, tmp_path / "copy"))
    (tmp_path / "next").replace(link)
    take_down(copy, [gone])
    assert keys_of(job, 1) == set(rest)


@pytest.mark.parametrize("link", ["of the file", "of its folder"])
def test_a_running_job_keeps_to_its_manifest_when_its_link_moves_on(
    up: Up,
    tmp_path: Path,
    folder: Path,
    samples: Samples,
    path: Path,
    listing: Listing,
    take_down: TakeDown,
    link: str,
) -> None:
    early, late, dropped, *rest = samples
    write_corpus(tmp_path / "other", 7, 300)
    output_of("index", tmp_path / "other", "--manifest", other := tmp_path / "v2/job")
    for name, target in [("latest", path), ("next", other)]:
        (tmp_path / name).symlink_to(target if link == "of the file" else target.parent)
    take_down(path, [early])
    given = tmp_path / ("latest" if link == "of the file" else "latest/job")
    job = up(1, "--job", "ours", "--manifest", given, "--readers", 2, corpus=folder)
    job.epoch(0)
    (tmp_path / "next").replace(tmp_path / "latest")
    take_down(path, [late])
    assert keys_of(job, 1) == {dropped, *rest}
    job.command("corpus", "drop", "--keys", listing([dropped]))
    job.kill("m0")
    job.restart("m0")
    take_down(path, [rest.pop()])
    assert keys_of(job, 2) == set(rest)
    assert json.loads(job.command("corpus", "add", "news=synthetic:samples=4,size=9")) == {"from_epoch": 3}
    assert not [it for kind in ("takedown", "change", "reached") for it in other.parent.glob(f"job.{kind}-*")]
    anew = up(1, "--job", "ours", "--manifest", path, "--readers", 2, corpus=folder)
    assert keys_of(anew, 0) == set(rest)
    assert [it.read_text() for it in path.parent.glob("job.reached-" + "?" * 16)] == ["3\n"]


@pytest.mark.parametrize("link", ["of the file", "of its folder"])
def test_a_new_master_knows_where_the_link_led_before_it_moved_to_a_copy(
    up: Up, tmp_path: Path, folder: Path, samples: Samples, path: Path, take_down: TakeDown, link: str
) -> None:
    gone, *rest = samples
    copy = shutil.copytree(path.parent, tmp_path / "v2") / "job"
    for name, target in [("latest", path), ("next", copy)]:
        (tmp_path / name).symlink_to(target if link == "of the file" else target.parent)
    given = tmp_path / ("latest" if link == "of the file" else "latest/job")
    job = up(1, "--job", "ours", "--manifest", given, "--readers", 2, corpus=folder)
    job.epoch(0)
    job.kill("m0")
    (tmp_path / "next").replace(tmp_path / "latest")
    job.restart("m0")
    take_down(path, [gone])
    assert keys_of(job, 1) == set(rest)


@pytest.mark.parametrize("link", ["of the file", "of its folder"])
def test_a_running_job_heeds_a_takedown_through_its_link_after_that_has_moved_on(
    up: Up, tmp_path: Path, folder: Path, samples: Samples, path: Path, take_down: TakeDown, link: str
) -> None:
    gone, *rest = samples
    (shutil.copytree(folder, tmp_path / "grown") / "new.bin").write_bytes(b"new")
    output_of("index", tmp_path / "grown", "--manifest", other := tmp_path / "v2/job")
    for name, target in [("latest", path), ("next", other)]:
        (tmp_path / name).symlink_to(target if link == "of the file" else target.parent)
    given = tmp_path / ("latest" if link == "of the file" else "latest/job")
    job = up(1, "--job", "ours", "--manifest", given, "--readers", 2, corpus=folder)
    job.epoch(0)
    (tmp_path / "next").replace(tmp_path / "latest")
    take_down(given, [gone])
    assert keys_of(job, 1) == set(rest)


def test_another_corpus_behind_a_folders_link_casts_no_doubt_by_its_keys(
    up: Up, tmp_path: Path, folder: Path, samples: Samples, path: Path, take_down: TakeDown
) -> None:
    key = next(iter(samples))
    (shutil.copytree(folder, tmp_path / "other") / key).write_bytes(b"another sample")
    output_of("index", tmp_path / "other", "--manifest", other := tmp_path / "v2/job")
    take_down(other, [key])
    for name, target in [("latest", path), ("next", other)]:
        (tmp_path / name).symlink_to(target.parent)
    job = up(1, "--job", "ours", "--manifest", tmp_path / "latest/job", "--readers", 2, corpus=folder)
    job.epoch(0)
    (tmp_path / "next").replace(tmp_path / "latest")
    assert keys_of(job, 1) == set(samples)


def test_a_master_with_no_copy_of_the_manifest_notices_that_its_link_has_moved_on(
    tmp_path: Path, folder: Path, samples: Samples, path: Path, take_down: TakeDown
) -> None:
    write_corpus(tmp_path / "other", 7, 300)
    output_of("index", tmp_path / "other", "--manifest", tmp_path / "v2/job")
    (link := tmp_path / "latest").symlink_to(path)
    with closing(Nodes(tmp_path)) as nodes:
        master = [*nodes.master_flags(1), "--job", "ours"]
        corpus, (gone, *rest) = ["--corpus", folder, "--manifest", link], samples
        nodes.start("master", "m0", *master, *corpus, "--readers", 2)
        nodes.start("sender", "s0", "--master", nodes.address, *corpus)
        nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        nodes.epoch(0)
        nodes.stop("m0", wiped=True)
        link.unlink()
        link.symlink_to(tmp_path / "v2/job")
        take_down(path, [gone])
        nodes.start("master", "m0", *master)
        assert keys_of(nodes, 1) == set(rest)


def test_a_views_master_that_restarts_after_its_link_has_moved_on_misses_no_takedown(
    up: Up, tmp_path: Path, folder: Path, samples: Samples, path: Path, listing: Listing, take_down: TakeDown
) -> None:
    blocked, gone, *_ = samples
    output_of("index", folder, "--manifest", path, "--block", listing([blocked]), "--view", "v")
    write_corpus(tmp_path / "other", 7, 300)
    output_of("index", tmp_path / "other", "--manifest", tmp_path / "v2/job")
    (link := tmp_path / "latest").symlink_to(path)
    job = up(1, "--manifest", link, "--view", "v", "--readers", 2, corpus=folder)
    job.epoch(0)
    job.kill("m0")
    link.unlink()
    link.symlink_to(tmp_path / "v2/job")
    take_down(path, [gone])
    away = path.parent.rename(tmp_path / "away")
    job.restart("m0")
    wait_until(lambda: "not this job's manifest" in job.log.read_text(), "the master says so")
    with pytest.raises(reshuffle.Timeout):
        job.connect("w0").epoch(1, 1)
    away.rename(path.parent)
    assert keys_of(job, 1) == set(samples) - {blocked, gone}


@pytest.mark.parametrize("missing", ["job.takedown-1", "job"])
def test_a_running_job_waits_for_a_file_that_is_missing(
    up: Up,
    tmp_path: Path,
    folder: Path,
    samples: Samples,
    store: Any,
    url: str,
    take_down: TakeDown,
    missing: str,
) -> None:
    gone, *rest = samples
    job = up(1, "--manifest", url, "--readers", 2, corpus=folder)
    job.epoch(0)
    store.interfere = lambda it: urlsplit(it.path).path == f"/{missing}" and (404, b"")
    take_down(store.root / "job", [gone])
    said = "takedown-1 is missing" if missing != "job" else "there is no manifest"
    wait_until(lambda: said in str(job.status()), "status says so")
    store.interfere = lambda _request: None
    wait_until(lambda: "unread_takedowns" not in job.status(), "the file is back")
    assert keys_of(job, 1) == set(rest)


def test_a_file_that_is_seen_and_may_not_be_read_is_not_absent(
    folder: Path, samples: Samples, store: Any, url: str, take_down: TakeDown, monkeypatch: pytest.MonkeyPatch
) -> None:
    def as_s3_does(request: BaseHTTPRequestHandler) -> object:
        is_encrypted = request.command == "GET" and "take" in request.path
        return (is_encrypted or not (store.root / request.path[1:]).exists()) and (403, b"")

    output_of("index", folder, "--manifest", url)
    take_down(url, list(samples)[:1])
    store.interfere = as_s3_does
    monkeypatch.setenv("RESHUFFLE_NO_TAKEDOWNS", "1")
    with pytest.raises(reshuffle.Error, match=r"takedown-1.*keys may not read"):
        reshuffle.open(folder, url)


def test_keys_that_see_a_takedown_and_no_witness_are_refused_whatever_is_said(
    folder: Path, samples: Samples, store: Any, url: str, take_down: TakeDown, monkeypatch: pytest.MonkeyPatch
) -> None:
    take_down(url, list(samples)[:1])
    store.interfere = lambda it: it.path not in ("/job", "/job.takedown-1") and (403, b"")
    monkeypatch.setenv("RESHUFFLE_NO_TAKEDOWNS", "1")
    with pytest.raises(reshuffle.Error, match="let them read all"):
        reshuffle.open(folder, url)


@pytest.mark.parametrize("heeds", ["no-cache", "a query", "a query, and gives no age", "nothing"])
def test_a_cache_hides_no_takedown(
    folder: Path, samples: Samples, store: Any, url: str, take_down: TakeDown, heeds: str
) -> None:
    def as_a_cache_does(request: BaseHTTPRequestHandler) -> object:
        asks_anew = {
            "no-cache": request.headers["Cache-Control"] == "no-cache",
            "a query": "?" in request.path,
            "a query, and gives no age": "?" in request.path,
        }
        return "take" in request.path and not asks_anew.get(heeds) and (404, b"", age)

    age = {} if "no age" in heeds else {"Age": 5}
    gone, *rest = samples
    take_down(url, [gone])
    store.interfere = as_a_cache_does
    if heeds != "nothing":
        assert visible(folder, url) == set(rest)
        return
    with pytest.raises(reshuffle.Error, match="store's own URL"):
        reshuffle.open(folder, url)


def test_a_cache_that_heeds_nothing_and_gives_no_age_hides_no_takedown(
    folder: Path, samples: Samples, store: Any, url: str, take_down: TakeDown
) -> None:
    gone, *rest = samples
    take_down(url, [gone])
    store.interfere = lambda request: "take" in request.path and (404, b"")
    keys = visible(folder, url)
    with bug_shows():
        assert keys == set(rest)


@pytest.mark.parametrize("status", [400, 405, 501])
def test_a_web_server_need_take_no_queries(
    folder: Path, samples: Samples, store: Any, url: str, take_down: TakeDown, status: int
) -> None:
    gone, *rest = samples
    take_down(url, [gone])
    store.interfere = lambda request: "?" in request.path and (status, b"")
    assert visible(folder, url) == set(rest)


@pytest.mark.parametrize("answer", [None, 501])
def test_no_drop_is_confirmed_on_a_store_that_could_lose_it(
    up: Up, folder: Path, samples: Samples, store: Any, url: str, listing: Listing, answer: int | None
) -> None:
    def take_no_condition(request: BaseHTTPRequestHandler) -> object:
        is_conditional = "If-None-Match" in request.headers
        del request.headers["If-None-Match"]
        return is_conditional and answer and (answer, b"")

    store.interfere = take_no_condition
    job = up(1, "--manifest", url, "--readers", 2, corpus=folder)
    job.epoch(0)
    done = command("corpus", job.run, "drop", "--keys", listing(list(samples)[:1]))
    assert (done.returncode, "only if it is new" in done.stderr) == (1, True)
    assert not [*store.root.glob("job.change-*")]


@pytest.mark.parametrize("trouble", ["another overtakes it", "it breaks off", "the answer is lost"])
def test_an_upload_to_webdav_harms_no_takedown(
    folder: Path,
    samples: Samples,
    store: Any,
    url: str,
    take_down: TakeDown,
    monkeypatch: pytest.MonkeyPatch,
    trouble: str,
) -> None:
    """Such a server checks a PUT's condition before it reads the body, and may keep a part of that."""

    def move(request: Any) -> None:
        draft, target = (
            store.root / urlsplit(it).path[1:] for it in (request.path, request.headers["Destination"])
        )
        status = (
            404
            if not draft.exists()
            else 412
            if target.exists() and request.headers["Overwrite"] == "F"
            else 201
        )
        if status == 201:
            draft.replace(target)
            if trouble == "the answer is lost" and "takedown" in target.name and next(once, False):
                status = 503
        request._reply(status, b"")

    def put(request: Any) -> object:
        is_troubled = (
            request.command == "PUT" and "takedown-1" in request.path and trouble != "the answer is lost"
        )
        if not (is_troubled and next(once, False)):
            return None
        if trouble == "another overtakes it":
            take_down(url, [second])
        (store.root / request.path[1:]).write_bytes(
            request.body[: 20 if trouble == "it breaks off" else None]
        )
        return 503 if trouble == "it breaks off" else 201, b""

    once, (first, second, *rest) = iter([True]), samples
    monkeypatch.setattr("web_store._Handler.do_MOVE", move, raising=False)
    store.interfere = put
    take_down(url, [first])
    assert next(once, None) is None
    assert visible(folder, url) == {*rest, *[second] * (trouble != "another overtakes it")}


def test_a_weak_etag_that_turns_strong_is_no_change(
    folder: Path, samples: Samples, store: Any, url: str
) -> None:
    store.tamper = lambda status, body, headers: (status, body, headers | {"ETag": headers["ETag"][2:]})
    assert visible(folder, url) == set(samples)


def test_nobody_is_told_to_remove_a_takedown(
    folder: Path, samples: Samples, path: Path, listing: Listing
) -> None:
    (file := Path(f"{path}.takedown-1")).symlink_to(file)
    assert refusal("takedown", "--manifest", path, "--keys", listing(list(samples)[:1])).endswith(
        "; make it readable\n"
    )


def test_an_addition_takes_no_file_that_is_kept_beside_the_manifest(
    up: Up, folder: Path, listing: Listing, take_down: TakeDown
) -> None:
    gone, blocked, *_ = write_corpus(folder / "train", 20)
    pinned = ["--manifest", folder / "job"]
    output_of("index", folder / "train", *pinned)
    take_down(folder / "job", [gone])
    (folder / "train/class0/late").write_text("late")
    output_of("index", folder / "train", *pinned, "--block", listing([blocked]), "--view", "v")
    job = up(1, *pinned, "--readers", 2, corpus=folder / "train")
    before = keys_of(job, 0)
    (folder / "new").write_text("new")
    job.command("corpus", "add", f"more={folder}")
    assert keys_of(job, 1) == before | {"more/new"}

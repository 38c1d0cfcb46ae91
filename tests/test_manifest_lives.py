"""Lives of one manifest on the real commands, judged by rows that carry their own ids.

No job or `open` has a row that is down, nor lacks any other of its manifest. Only `index` changes that.
"""

# ruff: noqa: F811

import itertools
import json
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from random import Random
from typing import Any

import pytest

import reshuffle
from cluster import Cluster, output_of
from recipes import command
from test_takedown import store  # noqa: F401

STEPS = 14
# Each look with these takes 0.3 s.
NARROW_KEYS = pytest.param("narrow keys", marks=[pytest.mark.slow, pytest.mark.timeout(900)])


def row(number: int) -> bytes:
    return json.dumps({"id": number}).encode()


@dataclass
class Life:
    root: Path
    manifest: str
    random: Random
    files: dict[str, list[int]] = field(default_factory=dict)
    # The rows of each manifest and view, by the flags that give it.
    rows: dict[tuple[str, str | None], set[int]] = field(default_factory=dict)
    keys: dict[int, str] = field(default_factory=dict)
    down: set[int] = field(default_factory=set)
    numbers: "itertools.count[int]" = field(default_factory=itertools.count)

    @property
    def corpus(self) -> Path:
        return self.root / "rows"

    def write_a_file(self) -> None:
        numbers = [next(self.numbers) for _ in range(8)]
        # New files come anywhere in the order, so that ids move.
        self.files[name := f"{self.random.random()}.jsonl"] = numbers
        self.corpus.mkdir(exist_ok=True)
        (self.corpus / name).write_bytes(b"\n".join(map(row, numbers)))

    def note_an_index(self, said: str) -> None:
        if former := said.partition("give it --manifest ")[2]:
            self.rows[former.split()[0], None] = self.rows[self.manifest, None]
        self.keys = {it: f"{name}#{at}" for name, own in self.files.items() for at, it in enumerate(own)}
        self.rows[self.manifest, None] = set(self.keys)

    def listing(self, numbers: list[int]) -> Path:
        (file := self.root / "keys").write_text("\n".join(self.keys[it] for it in numbers))
        return file

    def index(self) -> None:
        self.note_an_index(output_of("index", self.corpus, "--manifest", self.manifest))

    def view(self) -> None:
        blocked, name = self.random.sample(sorted(self.keys), 2), f"v{len(self.rows)}"
        flags = ["--manifest", self.manifest, "--block", self.listing(blocked), "--view", name]
        self.note_an_index(output_of("index", self.corpus, *flags))
        self.rows[self.manifest, name] = set(self.keys) - set(blocked)

    def take_down(self) -> None:
        gone = self.random.choice(sorted(self.keys))
        output_of("takedown", "--manifest", self.manifest, "--keys", self.listing([gone]))
        self.down.add(gone)

    def opened(self, manifest: str, view: str | None = None) -> set[int]:
        with reshuffle.open(self.corpus, manifest, view=view) as data:
            return {json.loads(it)["id"] for it in data.values()}

    def judge_all(self) -> None:
        for (manifest, view), rows in self.rows.items():
            assert self.opened(manifest, view) == rows - self.down, (manifest, view)

    def train(self) -> None:
        """A job on any manifest or view that there has been, with another step between its epochs."""
        (manifest, view), rows = self.random.choice(list(self.rows.items()))
        flags = ["--manifest", manifest, "--readers", 2, *(["--view", view] if view else [])]
        with Cluster(self.corpus, self.root / f"run{next(self.numbers)}", 1, *flags) as job:
            for epoch, step in enumerate([self.random.choice([self.index, self.view]), self.take_down, None]):
                assert {json.loads(bytes(it))["id"] for it in job.epoch(epoch)["w0"]} == rows - self.down
                if step:
                    step()


def begin(tmp_path: Path, store: Any, place: str, seed: int = 0) -> Life:
    life = Life(tmp_path, f"{store.root if place == 'a folder' else store.url}/job", Random(seed))
    store.interfere = lambda it: place == "narrow keys" and as_s3_does(store, it)
    life.write_a_file()
    life.index()
    return life


def as_s3_does(store: Any, request: BaseHTTPRequestHandler) -> object:
    return request.command != "PUT" and not (store.root / request.path[1:]).exists() and (403, b"")


@pytest.mark.parametrize("seed", [0, *(pytest.param(it, marks=pytest.mark.slow) for it in range(1, 6))])
@pytest.mark.parametrize("place", ["a folder", "a web server", NARROW_KEYS])
def test_every_job_has_just_the_rows_that_are_not_down(
    tmp_path: Path, store: Any, place: str, seed: int
) -> None:
    life = begin(tmp_path, store, place, seed)
    steps: list[Callable[[], None]] = [life.write_a_file, life.index, life.view, life.take_down, life.train]
    for step in [*life.random.choices(steps, [3, 2, 1, 3, 1], k=STEPS), life.train, life.judge_all]:
        before = (store.root / "job").read_bytes()
        step()
        assert step in (life.index, life.view, life.train) or (store.root / "job").read_bytes() == before


@pytest.mark.parametrize("status", [403, 404, pytest.param(503, marks=pytest.mark.slow)])
@pytest.mark.parametrize("place", ["a web server", NARROW_KEYS])
@pytest.mark.parametrize("step", ["open", "takedown", "index"])
def test_no_failed_request_loses_a_takedown_or_a_manifest(
    tmp_path: Path, store: Any, place: str, step: str, status: int
) -> None:
    """The command may fail, and then succeeds when it is repeated."""
    life = begin(tmp_path, store, place)
    life.take_down()
    stored, usual = {it: it.read_bytes() for it in store.root.iterdir()}, store.interfere
    other = min(set(life.keys) - life.down)
    words = {
        "takedown": ["takedown", "--manifest", life.manifest, "--keys", life.listing([other])],
        "index": ["index", life.corpus, "--manifest", life.manifest],
    }.get(step)
    if step == "index":
        life.write_a_file()
    rows = (
        {it for own in life.files.values() for it in own}
        - life.down
        - ({other} if step == "takedown" else set())
    )
    for failing in itertools.count():
        for file in store.root.iterdir():
            file.write_bytes(stored[file]) if file in stored else file.unlink()
        count = itertools.count()
        store.interfere = lambda it, count=count, at=failing: (
            (status, b"") if next(count) == at else usual(it)
        )
        if words is None:
            with suppress(reshuffle.Error):
                assert life.opened(life.manifest) == rows, failing
        has_failed = words is not None and command(*words).returncode != 0
        store.interfere, requests = usual, next(count)
        if words and has_failed:
            output_of(*words)
        assert life.opened(str(store.root / "job")) == rows, failing
        assert stored[store.root / "job"] in map(Path.read_bytes, store.root.iterdir()), failing
        if requests <= failing:
            break

"""A checkpoint in a branch under another `--job`: it goes on exactly as in its trunk, or is refused."""

# ruff: noqa: F811

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from pathlib import Path
from typing import Any

import pytest

from cluster import PATIENCE_S, Cluster, output_of
from reshuffle import StateMismatch
from reshuffle.torch import Dataset
from test_additions import drop
from test_corpus_lists import write
from test_mixed_states import ByEpochLoader
from test_takedown import listing, take_down  # noqa: F401

SIZES = {"web": 40, "news": 10, "math": 48, "code": 20}
LATER = "--mix=web=2,math=1,code=1@1ep"


class Jobs:
    """Jobs of one manifest, whose epochs have four batches."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.manifest = folder, folder.with_name("job")
        write(
            folder, {f"{name}/{it}": f"{name} {it}".encode() for name in SIZES for it in range(SIZES[name])}
        )
        output_of("index", "--source", f"web={folder}/web", "--manifest", self.manifest)

    def start(self, name: str, *flags: str) -> Cluster:
        line = ["--job", name, "--source", f"web={self.folder}/web", "--manifest", self.manifest]
        mix = ["--readers=4", "--epoch-samples=32", "--mix=web=1"]
        return Cluster(None, self.folder.with_name(name), 1, *line, *mix, *flags)

    @contextmanager
    def after_adding(self, name: str, sources: str, dropped: tuple[str, ...] = ()) -> Iterator[ByEpochLoader]:
        with self.start(name) as job:
            job.epoch(0)
            for source in sources.split():
                job.command("corpus", "add", f"{source}={self.folder / source}")
            if dropped:
                drop(job, *dropped)
        with self.start(name, LATER) as job:
            yield loader_on(job)


def loader_on(job: Cluster) -> ByEpochLoader:
    dataset = Dataset(job.socket("w0"), tail="pad", transform=lambda key, _: key, timeout=PATIENCE_S)
    return ByEpochLoader(dataset, has_sampler=True)


def state_and_rest(trunk: ByEpochLoader, steps: int) -> tuple[Any, list[list[str]]]:
    batches = trunk.batches()
    assert len(list(islice(batches, steps))) == steps
    return trunk.state_dict(), list(islice(batches, 12))


def goes_on(branch: ByEpochLoader, state: Any) -> list[list[str]]:
    branch.load_state_dict(state)
    return list(islice(branch.batches(), 12))


@pytest.fixture
def jobs(folder: Path) -> Jobs:
    return Jobs(folder)


@pytest.mark.parametrize(("sources", "steps"), [("math code", 10), ("code math news", 10), ("code math", 12)])
def test_a_branch_needs_only_the_sources_that_were_read(jobs: Jobs, sources: str, steps: int) -> None:
    dropped = tuple(f"math/{it}" for it in range(0, 48, 5))
    with jobs.after_adding("trunk", "news math code", dropped) as trunk:
        state, rest = state_and_rest(trunk, steps)
    with jobs.after_adding("branch", sources, dropped) as branch:
        assert goes_on(branch, state) == rest


def test_a_branch_that_cannot_see_its_trunks_additions_must_repeat_them_all(jobs: Jobs) -> None:
    with jobs.after_adding("trunk", "news math code") as trunk:
        state, rest = state_and_rest(trunk, 12)
    original = jobs.manifest
    jobs.manifest = Path(shutil.copy(original, original.with_name("copy")))
    with (
        jobs.after_adding("lacking", "math code") as branch,
        pytest.raises(StateMismatch, match="in their order"),
    ):
        goes_on(branch, state)
    jobs.manifest = original
    with jobs.after_adding("whole", "news math code") as branch:
        assert goes_on(branch, state) == rest


@pytest.mark.parametrize("file", ["math/48", "math/0"], ids=["grown", "changed"])
def test_a_source_that_was_begun_must_have_the_same_samples(jobs: Jobs, file: str) -> None:
    with jobs.after_adding("trunk", "math code") as trunk:
        state, _ = state_and_rest(trunk, 12)
    write(jobs.folder, {file: b"other"})
    with (
        jobs.after_adding("branch", "math code") as branch,
        pytest.raises(StateMismatch, match="just the files"),
    ):
        goes_on(branch, state)


@pytest.mark.parametrize("count", [200, 20_000], ids=["listed", "too many to list"])
def test_dropped_samples_may_be_taken_down_with_others(
    folder: Path, take_down: Any, monkeypatch: pytest.MonkeyPatch, count: int
) -> None:
    write(folder, {"a.jsonl": b"".join(b'{"id": %d}\n' % it for it in range(8 * count))})
    manifest, keys = folder.with_name("job"), [f"a.jsonl#{7 * it}" for it in range(count + 10)]
    output_of("index", folder, "--manifest", manifest)

    def start(name: str) -> Cluster:
        return Cluster(
            folder, folder.with_name(name), 1, "--job", name, "--manifest", manifest, "--readers", 2
        )

    with start("trunk") as job:
        drop(job, *keys[:count])
        (trunk := loader_on(job)).loader.set_epoch(1)
        batches = iter(trunk.loader)
        assert len(list(islice(batches, 3))) == 3
        trunk.loader.commit(3)
        state, rest = trunk.state_dict(), list(islice(batches, 12))
    take_down(manifest, keys)
    with start("branch") as job:
        if count > 200:
            with pytest.raises(StateMismatch, match="RESHUFFLE_AS_SAVED"):
                goes_on(loader_on(job), state)
            monkeypatch.setenv("RESHUFFLE_AS_SAVED", "1")
        in_the_branch = goes_on(loader_on(job), state)
    assert [set(it) - set(keys) for it in rest] == [set(it) for it in in_the_branch]

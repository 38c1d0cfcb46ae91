"""The three ways to launch a job. Each letter of `hosts` is a machine, whose disk outlasts the launch."""

import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from random import Random
from typing import NamedTuple

from cluster import Cluster, Nodes, Site, wait_until

Samples = list[tuple[str, bytes]]
READERS = ["--readers", 4]


class Line(NamedTuple):
    folder: Path
    hosts: str
    transport: str
    # `--job` and `--manifest`
    job: list[object]
    corpus: Path


class Launch(NamedTuple):
    # What the operator's commands are given.
    run: object
    read: Callable[[int], Samples]


def read_from(job: Cluster | Nodes, epoch: int) -> Samples:
    return [pair for part in job.epoch(epoch).values() for pair in zip(part.keys, part, strict=True)]


@contextmanager
def under_up(line: Line, _: Random) -> Iterator[Launch]:
    flags = [*line.job, *READERS, "--transport", line.transport]
    with Cluster(line.corpus, line.folder / f"up-{line.hosts[0]}", 2, *flags) as job:
        yield Launch(job.run, lambda epoch: read_from(job, epoch))


@contextmanager
def under_run(line: Line, random: Random) -> Iterator[Launch]:
    """Any machine may come late."""
    flags = ["--corpus", line.corpus, *line.job, *READERS, "--transport", line.transport]
    place = {"NNODES": len(line.hosts), "MASTER_ADDR": "127.0.0.1"}

    def read(epoch: int) -> Samples:
        for machine in site.machines:
            machine.tell(epoch)
        return [(key, bytes.fromhex(it)) for one in site.machines for key, it in one.answer()["samples"]]

    with closing(Site(line.folder)) as site:
        for rank, host in random.sample([*enumerate(line.hosts)], len(line.hosts)):
            site.start(host, *flags, NODE_RANK=rank, XDG_CACHE_HOME=line.folder / f"cache-{host}", **place)
            time.sleep(random.choice([0, 0.5]))
        for machine in site.machines:
            machine.tell("hello")
            machine.answer()
        yield Launch(line.folder / line.hosts[0], read)
        if random.random() < 0.5:
            for machine in site.machines:
                machine.tell("exit 0")
            assert {machine.exit_code() for machine in site.machines} == {0}


@contextmanager
def by_hand(line: Line, random: Random) -> Iterator[Launch]:
    """After any epoch the master may lose its disk, and come back with fewer flags."""
    (folder := line.folder / f"by-hand-{line.hosts[0]}").mkdir(exist_ok=True)

    def read(epoch: int) -> Samples:
        samples = read_from(nodes, epoch)
        if random.random() < 0.3:
            nodes.stop("m0", wiped=True)
            nodes.start("master", "m0", *master)
            wait_until(lambda: nodes.status()["leads"], "the new master leads")
        return samples

    with closing(Nodes(folder)) as nodes:
        master = [*nodes.master_flags(2, line.transport), *line.job]
        nodes.start("master", "m0", *master, "--corpus", line.corpus, *READERS)
        nodes.start("sender", "s0", "--master", nodes.address, *line.job, "--corpus", line.corpus)
        if line.transport == "relay":
            nodes.start("relay", "r0", "--master", nodes.address)
        for name in ["w0", "w1"]:
            nodes.start("worker", name, "--master", nodes.address, "--dir", name)
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        wait_until(lambda: nodes.status()["leads"], "the master leads")
        yield Launch(nodes.address, read)


LAUNCHERS = [under_up, under_run, by_hand]

"""One job's launches under `reshuffle run`. It prints each, so that a failure shows the way to it."""

import json
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from random import Random
from typing import Any

from cluster import TORCH_VARIABLES, Machine, Process, Site, free_port, output_of, wait_until

from .judge import Batch, Judge, Past, Takedown
from .lines import KINDS, first_line, next_line
from .model import EPOCH_STEPS, READERS, Line, Steps
from .plan import ADDED_SOURCE, FIRST_SOURCES, WAYS, Plan

SIZES = {"web": [600, 717], "code": [120, 143], "math": [48, 71], "news": [60, 95]}
# It stands for torchrun: the ranks get the variables that `run` has given it.
LAUNCHER = ["sh", "-c", 'env -0 > "$0.new" && mv "$0.new" "$0" && read -r _']


class MixedLife:
    def __init__(self, folder: Path, seed: int) -> None:
        self.folder, self.random, self.way = folder, Random(seed), WAYS[seed % len(WAYS)]
        random = self.random
        self.on_error = random.choice(["raise", "skip", "replace"])
        sources = {name: self.write(name, random.choice(sizes)) for name, sizes in SIZES.items()}
        self.judge = Judge(sources, has_bad_samples=self.on_error != "raise")
        # An addition belongs to one job, and a view takes none.
        self.kind = random.choice(["grows", "has two names", "is on a view"])
        self.manifest, self.sources = f"--manifest={folder}/kept/job", FIRST_SOURCES
        self.job = [f"--readers={READERS}", f"--seed={seed}", self.manifest]
        self.has_sampler = self.way != "trainer" and random.random() < 0.7
        self.checkpoints: dict[Path, Past] = {}
        self.launches = 0

    def live(self, launches: int) -> None:
        print(f"the job {self.kind}")
        self.job += self.index()
        program = [sys.executable, "-m", "lives.mixed.ranks", self.way]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with Process(
            program, variables=TORCH_VARIABLES, cwd=Path(__file__).parents[2], **pipes
        ) as self.ranks:
            self.launch(line := first_line(self.random), None, Past(line))
            while self.launches < launches:
                self.relaunch()

    def relaunch(self) -> None:
        """From the last checkpoint, or as a branch from any."""
        random, paths = self.random, list(self.checkpoints)
        saved = self.checkpoints[path := random.choice([paths[-1], random.choice(paths)])]
        kind = random.choice([*KINDS, "another branch's"])
        line = next_line(random, kind, saved.line, saved.begun, self.sources)
        if kind not in KINDS:
            line = self.checkpoints[random.choice(paths)].line
        print(
            f"from {path.relative_to(self.folder)}, which has begun {saved.begun} epochs; the line is {kind}"
        )
        self.launch(line, path, saved)

    def launch(self, line: Line, checkpoint: Path | None, saved: Past) -> None:
        random, self.launches = self.random, self.launches + 1
        (folder := self.folder / f"launch-{self.launches}").mkdir()
        name = random.choice(["trunk", "branch"]) if self.kind == "has two names" else "trunk"
        plan = self.drawn_plan(folder, checkpoint, saved)
        flags = [f"--job={name}", *self.job, *line.flags(random)]
        count, local_ranks = random.choice([(1, 1), (1, 2), (2, 1), (2, 1), (2, 2), (3, 1)])
        hosts, transport = (
            "".join(random.sample("abcde", count)),
            random.choice(["peers", "peers", "relay"]),
        )
        keys = [key for it in FIRST_SOURCES for key in random.sample(self.judge.sources[it], 2)]
        adds = self.kind == "grows" and ADDED_SOURCE not in self.sources and random.random() < 0.6
        moment = random.choice(["before", "at the launch", "in training", "in a pause", *["never"] * 4])
        delay_s, victim, ends_well = random.random(), random.randrange(3 * count), random.random() < 0.5
        print(
            f"{name} on {hosts} x {local_ranks} over {transport}, takedown: {moment}, victim {victim}",
            line,
            plan,
        )

        def take_down(at: str, after_s: float = 0) -> None:
            if moment == at:
                time.sleep(after_s)
                self.take_down(keys, folder)

        take_down("before")
        launched_at = time.monotonic()
        with closing(Site(self.folder)) as site, ThreadPoolExecutor() as threads:
            racing = threads.submit(take_down, "at the launch", delay_s)
            machines = self.start(site, hosts, [*flags, f"--transport={transport}"], folder)
            training = threads.submit(self.train, plan, self.variables(hosts, local_ranks, folder))
            wait_until(lambda: training.done() or (folder / "reached").exists(), "the ranks pause or end")
            take_down("in a pause")
            if adds and not training.done():
                self.add_source(machines[0].dir)
            if victim < count and not training.done():
                machines[victim].nodes()["worker"].send_signal(signal.SIGKILL)
            (folder / "go").touch()
            take_down("in training")
            records = training.result()
            racing.result()
            if ends_well:
                for machine in machines:
                    machine.tell("")
                assert {it.exit_code() for it in machines} == {0}
        if self.judge.check_refusal(saved, line, [it[-1]["end"] for it in records]):
            assert all(len(it) == 1 for it in records), "it trained before it refused the checkpoint"
            print("it was refused")
        else:
            self.check(plan, saved._replace(line=line), flags, records, launched_at)

    def drawn_plan(self, folder: Path, checkpoint: Path | None, saved: Past) -> Plan:
        random, first = self.random, saved.optimizer_steps
        steps, batch_steps = random.randint(6, 30), random.choice([2, 4, 6])
        if self.way in ("pack", "group"):
            steps *= 3
        # Under other tails, a rest that the global batch does not divide would lose or repeat samples.
        tails = ["uneven"] if saved.steps % batch_steps else ["uneven", "drop", "pad"]
        return Plan(
            way=self.way,
            folder=str(folder),
            resume=checkpoint and str(checkpoint),
            first_step=first,
            max_steps=first + steps,
            save_every=random.choice([1, 2, 3]),
            killed_at=random.choice([None, first + random.randint(4, steps)]),
            pauses_at=first + random.randint(1, 4),
            has_sampler=self.has_sampler,
            batch_steps=batch_steps,
            accumulation=random.choice([1, 2]) if self.way in ("lightning", "trainer", "accelerate") else 1,
            tail=random.choice(tails) if self.has_sampler else "pad",
            on_error=self.on_error,
            num_workers=random.choice([0, 0, 0, 1]),
        )

    def start(self, site: Site, hosts: str, flags: list[str], folder: Path) -> list[Machine]:
        """Machines that have run different branches may be refused. The operator then does as it is told."""
        place, machines = {"NNODES": len(hosts), "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": free_port()}, []
        for number, host in enumerate(hosts):
            own = {"NODE_RANK": number, "XDG_CACHE_HOME": self.folder / f"cache-{host}"}
            command = [*LAUNCHER, folder / host]
            machines.append(site.start(host, *flags, command=command, RESHUFFLE_CORPUS=None, **place, **own))

        def have_started() -> bool:
            return all((folder / it).exists() for it in hosts)

        wait_until(
            lambda: have_started() or all(it.process.poll() for it in machines), "the launch is settled"
        )
        if have_started():
            return machines
        assert all("empty the --dir of whichever" in it.log.read_text() for it in machines)
        print("the machines remember different launches")
        for machine in machines[1:]:
            shutil.rmtree(machine.dir)
        return self.start(site, hosts, flags, folder)

    def variables(self, hosts: str, ranks: int, folder: Path) -> list[dict[str, str]]:
        """Each rank's."""
        everyone: list[dict[str, str]] = []
        for number, host in enumerate(hosts):
            given = dict(it.split("=", 1) for it in (folder / host).read_text().split("\0")[:-1])
            for local_rank in range(ranks):
                counts = {
                    "RANK": len(everyone),
                    "WORLD_SIZE": len(hosts) * ranks,
                    "LOCAL_RANK": local_rank,
                    "LOCAL_WORLD_SIZE": ranks,
                    "GROUP_RANK": number,
                    "GROUP_WORLD_SIZE": len(hosts),
                    "TORCHELASTIC_RUN_ID": "life",
                }
                everyone.append(given | {name: str(it) for name, it in counts.items()})
        return everyone

    def train(self, plan: Plan, everyone: list[dict[str, str]]) -> list[list[dict[str, Any]]]:
        """Returns each rank's record, up to its end. After that, one may see the others die."""
        print(json.dumps([plan, everyone]), file=self.ranks.stdin, flush=True)
        assert self.ranks.stdout.readline() == "ended\n"
        paths = [Path(plan.folder, f"rank-{rank}.jsonl") for rank in range(len(everyone))]
        records = [[*map(json.loads, it.read_text().splitlines())] for it in paths]
        ends = [next((at for at, it in enumerate(record, 1) if "end" in it), None) for record in records]
        assert all(ends), "\n".join(it[-1].get("error", "") for it in records)
        return [record[:end] for record, end in zip(records, ends, strict=True)]

    def check(
        self,
        plan: Plan,
        start: Past,
        flags: list[str],
        records: list[list[dict[str, Any]]],
        launched_at: float,
    ) -> None:
        batches = [
            Batch(
                [it["batch"] for it in notes],
                min(it["at"] for it in notes),
                [it.get("epoch", 0) for it in notes],
                sum(it.get("skipped", 0) for it in notes) + sum(it.skipped for it in start.batches[-1:]),
            )
            for notes in zip(*([it for it in record if "batch" in it] for record in records), strict=True)
        ]
        epochs = max(max(batches[-1].epochs) + 1, start.begun + len(batches) * (not plan.is_stream))
        self.judge.accept_order(start.line, self.shown(flags, max(epochs, start.begun)))
        pasts, done, steps = self.judge.pasts(start, plan, batches, launched_at), 0, []
        for note in records[0]:
            done += "batch" in note
            if step := note.get("step"):
                steps.append(step)
                if (path := Path(plan.folder, f"checkpoint-{step}")).exists():
                    self.checkpoints[path] = pasts[done - 1]._replace(optimizer_steps=step)
        assert steps[-1] == (plan.killed_at or plan.max_steps), f"it ended after step {steps[-1]}"

    def shown(self, flags: list[str], epochs: int) -> Steps:
        steps: Steps = [[] for _ in range(epochs * EPOCH_STEPS)]
        lines = output_of("show", *flags, f"--global-batch={READERS}", f"--step=0:{len(steps)}").splitlines()
        gone = {key for it in self.judge.takedowns for key in it.keys}
        for line in map(json.loads, lines):
            steps[line["step"]].append(line["key"])
            assert line["dropped"] == (line["key"] in gone), line
        return steps

    def take_down(self, keys: list[str], folder: Path) -> None:
        (folder / "keys").write_text("\n".join(keys))
        output_of("takedown", self.manifest, "--keys", folder / "keys")
        self.judge.takedowns.append(Takedown(keys, time.monotonic()))

    def add_source(self, run: Path) -> None:
        print("a source is added")
        output_of("corpus", run, "add", f"{ADDED_SOURCE}={self.folder}/corpus/{ADDED_SOURCE}", self.manifest)
        self.sources = [*FIRST_SOURCES, ADDED_SOURCE]

    def index(self) -> list[str]:
        """Returns the flags that name the corpus."""
        (self.folder / "kept").mkdir()
        if self.kind != "is on a view":
            flags = [f"--source={it}={self.folder / 'corpus' / it}" for it in FIRST_SOURCES]
            output_of("index", *flags, self.manifest)
            return flags
        chosen = (f"{key}\t{name}\n" for name in FIRST_SOURCES for key in self.judge.sources[name])
        (self.folder / "chosen").write_text("".join(chosen))
        output_of(
            "index", self.folder / "corpus", self.manifest, "--select", self.folder / "chosen", "--view=some"
        )
        return [f"--corpus={self.folder / 'corpus'}", "--view=some"]

    def write(self, source: str, count: int) -> list[str]:
        (self.folder / "corpus" / source).mkdir(parents=True)
        for key in (keys := [f"{source}/{number}" for number in range(count)]):
            (self.folder / "corpus" / key).write_text(key.ljust(100))
        return keys

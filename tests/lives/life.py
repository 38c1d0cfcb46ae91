"""One job's launches, epochs and changes. It prints each step, so that a failure shows the way to it."""

import json
import shutil
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from random import Random

from cluster import output_of, run_reshuffle
from web_store import serving

from .judge import Judge
from .launchers import LAUNCHERS, Launch, Line

LAUNCHES = 5
OUTAGE_S = 1
PLACES = ["corpus", "corpus/news", "corpus/news/late", "other", "other/inner"]
# With these an addition may be refused. Any other refusal is a breach.
EXCUSES = ["no file that is new", "once training has begun"]


class Life:
    def __init__(self, folder: Path, seed: int) -> None:
        self.folder, self.random = folder, Random(seed)
        self.files, self.refusal, self.transport = 0, "", ""
        self.outage = (0.0, 0)
        # One life in four begins beyond epoch 1, as a branch does. Only that may be asked how far it came.
        self.may_be_asked = seed % 4 == 3
        self.first_epoch = 2 * self.may_be_asked
        self.samples: list[tuple[str, bytes]] = []
        self.write("corpus/books", 30)
        self.write("corpus/news", 30)
        self.judge = Judge(self.samples_at("corpus"))

    def live(self) -> None:
        (self.folder / "kept").mkdir()
        with serving(self.folder / "kept") as server:
            server.interfere = self.interfere
            self.manifest = [
                "--manifest",
                self.random.choice([f"{server.url}/job", self.folder / "kept/job"]),
            ]
            output_of("index", self.folder / "corpus", *self.manifest)
            for number in range(LAUNCHES):
                with ExitStack() as stack:
                    self.train(self.launch(number, stack))

    def interfere(self, request: BaseHTTPRequestHandler) -> object:
        until, status = self.outage
        return request.path == "/job.change-1" and time.monotonic() < until and (status, b"")

    def disturb_the_store(self) -> None:
        if self.random.random() < 0.3:
            self.outage = (time.monotonic() + OUTAGE_S, self.random.choice([403, 503]))
            print("the store answers with", self.outage[1])

    def await_the_store(self) -> None:
        time.sleep(max(0, self.outage[0] - time.monotonic()))

    def launch(self, number: int, stack: ExitStack) -> Launch:
        corpus, launcher = self.folder / "corpus", self.random.choice(LAUNCHERS)
        # A corpus that has both moved and grown unasked is refused.
        if self.random.random() < 0.3 and self.judge.first_epochs.keys() >= {*self.samples_at("corpus")}:
            corpus = shutil.copytree(corpus, self.folder / f"copy-{number}")
        hosts, transport = "".join(self.random.sample("abcd", 2)), self.random.choice(["relay", "peers"])
        # Until the first change, nothing tells new machines the job's scheme.
        if number == 0 or self.judge.dropped or any(self.judge.first_epochs.values()):
            self.transport = transport
        line = Line(self.folder, hosts, self.transport, ["--job", "life", *self.manifest], corpus)
        print(launcher.__name__, "on", hosts, "over", self.transport, "from", corpus.name)
        self.disturb_the_store()
        seed = self.random.random()
        try:
            return stack.enter_context(launcher(line, Random(seed)))
        except AssertionError as refusal:
            if "job.change-1 for now" not in str(refusal):
                raise
        self.await_the_store()
        return stack.enter_context(launcher(line, Random(seed)))

    def train(self, launch: Launch) -> None:
        """It resumes in or after the highest epoch so far, and may then go back."""
        self.change(launch)
        epoch = max(self.judge.released, default=self.first_epoch) + self.random.randrange(2)
        for _ in range(self.random.randint(1, 3)):
            print("epoch", epoch)
            self.samples = sorted(launch.read(epoch))
            self.judge.check(epoch, [sample for _, sample in self.samples])
            assert self.has_noted_all_epochs(), "a release came before its note"
            self.change(launch)
            epoch = max(0, epoch + self.random.choice([1, 1, -2])) or epoch + 1

    def has_noted_all_epochs(self) -> bool:
        names = ["job.reached-" + 16 * "?" + ending for ending in ["", "-away"]]
        notes = [it.read_text() for name in names for it in (self.folder / "kept").glob(name)]
        return any(int(it or 0) > max(self.judge.released) for it in notes)

    def change(self, launch: Launch) -> None:
        for change in self.random.sample([self.add, self.drop], self.random.randrange(3)):
            self.disturb_the_store()
            change(launch)

    def add(self, launch: Launch) -> None:
        place = self.random.choice(PLACES)
        self.write(place, self.random.choice([0, 8, 8]) if (self.folder / place).exists() else 8)
        first = self.ask(launch, "add", f"source{PLACES.index(place)}={self.folder / place}")
        if first is not None:
            self.judge.note_addition(self.samples_at(place), first)
        elif "no file that is new" in self.refusal:
            assert self.judge.first_epochs.keys() >= {*self.samples_at(place)}, "new files were refused"

    def drop(self, launch: Launch) -> None:
        if chosen := dict(self.random.sample(self.samples, min(2, len(self.samples)))):
            (self.folder / "keys").write_text("\n".join(chosen))
            self.ask(launch, "drop", "--keys", self.folder / "keys")
            self.judge.dropped.update(chosen.values())

    def ask(self, launch: Launch, *words: object) -> int | None:
        """The change's first epoch, unless it is refused. One that is not confirmed is repeated."""
        for _ in range(2):
            is_disturbed = time.monotonic() < self.outage[0]
            done = run_reshuffle("corpus", launch.run, *words, *self.manifest)
            if "give --highest-epoch" in done.stderr:
                assert self.may_be_asked, f"a needless question: {done.stderr}"
                # The answer is too low, since the note must outweigh it.
                self.may_be_asked, highest = False, ["--highest-epoch", 0]
                done = run_reshuffle("corpus", launch.run, *words, *self.manifest, *highest)
            print(*words, "gives", done.returncode, done.stdout.strip(), done.stderr.strip())
            if done.returncode == 0:
                return int(json.loads(done.stdout)["from_epoch"])
            if any(it in done.stderr for it in EXCUSES):
                self.refusal = done.stderr
                return None
            assert done.returncode == 1 or is_disturbed, done.stderr
            self.await_the_store()
        raise AssertionError(done.stderr)

    def write(self, place: str, count: int) -> None:
        (self.folder / place).mkdir(parents=True, exist_ok=True)
        for number in range(self.files, self.files + count):
            (self.folder / place / f"{number}x").write_bytes(f"{place} {number}".encode().ljust(500))
        self.files += count

    def samples_at(self, place: str) -> list[bytes]:
        return [path.read_bytes() for path in (self.folder / place).rglob("*") if path.is_file()]

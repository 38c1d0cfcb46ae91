"""Jobs with readers: their settings, and an operator who changes their corpus."""

import contextlib
import hashlib
import json
import subprocess
import time

import numpy as np

KINDS = ["plain", "rounds", "mixture", "changes"]
MARK = slice(16, 24)  # The bytes by which a sample is known on a disk.


def settings_for(kinds, base, members, rng):
    """Each job is of one of the kinds, and perhaps of others too."""
    kinds = {rng.choice(kinds), *(kind for kind in kinds if rng.random() < 0.25)}
    settings = {
        "readers": rng.choice([members + 1, members + 2, 2 * members, 2 * members + 2]),
        "scheme": rng.choice(["grid", "uncoded"] + ["grid"] * 4 * (base["transport"] != "peers")),
        "changes": "changes" in kinds,
    }
    if kinds != {"plain"} or base["samples"] < 3 * settings["readers"]:
        settings |= {"samples": 601, "size": 12_000}
    if "rounds" in kinds:
        settings |= {"rounds": rng.choice([2, 4, 8]), "samples": 1201, "size": 6000, "discards": True}
        settings["disk"] = base["disk"] and (0.8 if settings["rounds"] == 2 else 0.45)
    if "mixture" in kinds:
        weights = {"train": 1, "web": rng.choice([0.3, 0.3, 1]), "books": rng.choice([2, 2.5])}
        settings |= {"weights": weights, "validation": False}
    return settings


def mark_of(data):
    return int.from_bytes(data[MARK], "little")


def find(marks, data):
    """Those of the marks that are in the data, at any offset."""
    may_be_one = np.zeros(1 << 24, bool)
    may_be_one[[mark >> 40 for mark in marks]] = True
    for offset in range(min(8, len(data))):
        words = np.frombuffer(data, "<u8", (len(data) - offset) // 8, offset)
        yield from marks.keys() & words[may_be_one[words >> 40]].tolist()


class Curator:
    """Adds and drops samples, and records each attempt."""

    def __init__(self, job, corpus):
        self.job, self.unconfirmed, self.dropped, self.weights = job, [], set(), {}
        self.paths = {key: job.root / "corpus" / key for key in corpus if not key.startswith("val")}
        self.marks = {key: mark_of(path.read_bytes()) for key, path in self.paths.items()}
        # The first ten are empty or twins, or other faults write to them.
        self.droppable = [key for key in list(self.paths)[10:] if corpus[key][1] >= MARK.stop]
        self.additions, self.began, self.first = 0, float("inf"), set(self.paths)
        files = (
            str(it.relative_to(job.root / "corpus")) for it in job.root.glob("corpus/train/*") if it.is_file()
        )
        self.unchosen = sorted(set(files) - self.first)

    def change(self, masters=None, drops=()):
        may_grow = not (self.job.settings["view"] or self.job.settings["mixes"]) and self.additions < 4
        adds = not drops and may_grow and self.job.rng.random() < 0.4
        change = self.addition() if adds else self.removal(drops)
        if not self.put(*change, masters):
            self.unconfirmed.append(change)

    def addition(self):
        """A new source, or new files of one that was added."""
        rng, keys = self.job.rng, {}
        self.additions += 1
        name = rng.choice([f"new{self.additions}", *(() if self.unconfirmed else self.weights)])
        weight, folder = self.weights.setdefault(name, rng.choice([1, 1, 2])), self.job.root / name
        folder.mkdir(exist_ok=True)
        for i in range(rng.randint(31, 45)):
            key, data = f"{name}/{self.additions}-{i}", rng.randbytes(rng.randint(1000, 3000))
            self.paths[key], self.marks[key] = self.job.root / key, mark_of(data)
            self.paths[key].write_bytes(data)
            keys[key] = [hashlib.sha256(data).hexdigest()[:12], len(data)]
        self.job.note("offered", keys=keys)
        what = {"verb": "add", "keys": keys, "source": name, "weight": weight}
        return what, [f"{name}={folder}", "--repeat", f"{name}={weight}"]

    def removal(self, aimed_at=()):
        """Of some samples at random, and of up to two of `aimed_at`."""
        rng, file = self.job.rng, self.job.root / f"drop-{time.monotonic()}"
        keys = [self.droppable.pop(rng.randrange(len(self.droppable))) for _ in range(rng.randint(1, 4))]
        keys += [key for key in self.droppable if key in aimed_at][:2]
        self.droppable = [key for key in self.droppable if key not in keys]
        file.write_text("\n".join(keys))
        return {"verb": "drop", "keys": keys}, ["--keys", file]

    def takedown(self):
        """Of some samples that the job began with, and one that it has dropped or that its view lacks."""
        rng, file = self.job.rng, self.job.root / f"takedown-{time.monotonic()}"
        keys = rng.sample([key for key in self.droppable if key in self.first], rng.randint(1, 4))
        self.droppable = [key for key in self.droppable if key not in keys]
        harmless = sorted(self.first & self.dropped) + self.unchosen
        file.write_text("\n".join(keys + rng.sample(harmless, min(1, len(harmless)))))
        return {"verb": "drop", "keys": keys, "is_takedown": True}, ["--keys", file]

    def put(self, what, words, masters=None):
        job, began = self.job, time.monotonic()
        self.began = min(self.began, began)
        if what.get("is_takedown"):
            argv = [job.program("operator"), "takedown", "--manifest", job.root / "manifest", *words]
            done = subprocess.run(argv, capture_output=True, text=True, timeout=60)
            job.note("corpus", began=began, code=done.returncode, text=done.stderr, **what)
            self.dropped.update(what["keys"] * (done.returncode == 0))
            return done.returncode == 0
        code, out, text = job.command(
            "corpus", job.addresses(masters), what["verb"], *words, "--json", "--on-disks-only", timeout=20
        )
        job.note("corpus", began=began, code=code, text=text, **what, **json.loads(out) if code == 0 else {})
        if code == 0:
            (self.droppable.extend if what["verb"] == "add" else self.dropped.update)(what["keys"])
        return code == 0

    def repeat_unconfirmed(self):
        changes, self.unconfirmed = self.unconfirmed, []
        return all(self.put(*change) for change in changes)

    def search(self, folders):
        """Records what is left of dropped samples, plain or in an XOR of two. Then deletes their files."""
        marks = {
            self.marks[key] ^ mark: f"an XOR of {key} and {other}"
            for key in self.dropped
            for other, mark in self.marks.items()
            if other != key
        } | {self.marks[key]: key for key in self.dropped}
        for file in [file for folder in folders for file in folder.rglob("*") if marks and file.is_file()]:
            with contextlib.suppress(FileNotFoundError):
                for mark in find(marks, file.read_bytes()):
                    self.job.note("remains", file=str(file.relative_to(self.job.root)), what=marks[mark])
        for key in self.dropped:
            self.paths[key].unlink(missing_ok=True)

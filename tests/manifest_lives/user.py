"""Types the real commands, judges what comes back, and follows the advice of each refusal."""

import itertools
import os
import re
import subprocess
import time

from cluster import PATIENCE_S, Site

from . import advice
from .jobs import Disks, Job, Launch
from .oracle import (
    Breach,
    Change,
    Known,
    Takedown,
    changes,
    down_among,
    dropped,
    in_doubt,
    judge_slice,
    takedowns,
    with_added,
)
from .places import Places
from .rows import Corpus
from .store import CORPUS_PREFIX, Store

# How long a launch or an epoch that nobody has promised is given, before it counts as waiting.
LAUNCH_WAIT_S, EPOCH_WAIT_S = 12, 3
MOST_REMEDIES = 12
# A restarted trainer is kept waiting for a look for about so long. After that the job's lease answers.
LONGEST_LOOK_S = 0.9


class User:
    def __init__(self, root, plan, say):
        self.root, self.plan, self.say, self.rng = root, plan, say, None
        self.store = Store(root / "bucket", plan.setting == "narrow" and not plan.old_program, plan.fault)
        self.places, self.site = Places(root, self.store, plan.setting), Site(root)
        folder = (self.store.folder if plan.is_corpus_in_bucket else root) / CORPUS_PREFIX
        self.corpus = Corpus(folder, plan.ending, "web/" * plan.has_sources)
        self.location = f"s3://bucket/{CORPUS_PREFIX}" if plan.is_corpus_in_bucket else str(folder)
        self.jobs, self.running, self.numbers = {}, {}, itertools.count()
        self.old_program, self.corpus_flags = plan.old_program, []

    def close(self):
        for name in list(self.running):
            self.stop(name, is_killed=True)
        self.store.close()

    def variables(self, who, machine):
        path = os.pathsep.join(filter(None, [self.old_program, os.environ["PATH"]]))
        return self.store.variables(who) | {
            "PATH": path,
            "XDG_CACHE_HOME": f"{self.root}/caches/{machine}",
            "RESHUFFLE_ON_DISKS_ONLY": "0",
            "RESHUFFLE_NO_WAIT": "1",
        }

    def corpus_words(self, flag):
        return ["--source", f"web={self.location}"] if self.plan.has_sources else [*flag, self.location]

    def type(self, *words, **variables):
        """Runs a command. It is repeated if the store has failed it, as the guides say."""
        while True:
            failures = len(self.store.failures)
            done = subprocess.run(
                ["reshuffle", *map(str, words)],
                env=os.environ | self.variables("operator", "operator") | variables,
                cwd=self.root,
                capture_output=True,
                text=True,
                timeout=PATIENCE_S,
            )
            self.say(f"reshuffle {' '.join(map(str, words))}", done.returncode and errors_in(done.stderr))
            if done.returncode not in (0, 1, 2):
                raise Breach("a command crashed", done.stderr)
            if not done.returncode or not self.has_failed_since(failures):
                return done

    def has_failed_since(self, count):
        if failures := self.store.failures[count:]:
            self.say(f"# the store gave {failures[0]}")
            self.store.mend()
        return bool(failures)

    def list_of(self, rows):
        path = self.root / f"keys{next(self.numbers)}.txt"
        path.write_text("".join(sorted(f"{row.key}\n" for row in rows)))
        self.say(f"# {path.name} has {sorted((row.key, row.id) for row in rows)}")
        return path

    def index(self, name, view=None, blocked=()):
        """Returns the name under which it succeeded."""
        lists = ["--view", view, "--block", self.list_of(blocked)] if view else []
        for _ in range(MOST_REMEDIES):
            self.places.check_manifests()
            words = [*self.corpus_words([]), "--manifest", name, *self.corpus_flags, *lists]
            done = self.type("index", *words)
            place = self.places.resolve(name)[0]
            if self.places.linked and not self.places.link.is_symlink():
                raise Breach("index replaced a link", name)
            self.places.note_index(place, self.corpus.rows())
            if not done.returncode:
                if self.places.rows_at(name) != self.corpus.rows():
                    raise Breach("index kept a manifest of other samples", name)
                if view:
                    keys = {row.key for row in blocked}
                    rows = self.corpus.rows()
                    self.places.note_view(
                        place, view, frozenset(it for it in rows if it.key not in keys), rows
                    )
                return name
            shards = set(self.corpus.shards)
            name = advice.for_index(self, name, errors_in(done.stderr))
            if view and shards != self.corpus.shards:
                blocked = {row for row in self.corpus.rows() if row.id in {it.id for it in blocked}}
                lists[-1] = self.list_of(blocked)
        raise Breach("advice leads nowhere", errors_in(done.stderr))

    def take_down(self, name, rows, waits=False):
        place = self.places.resolve(name)[0]
        words = ["takedown", "--manifest", name.replace(place.name_for_jobs, place.name)]
        words += ["--keys", self.list_of(rows)]
        done = self.type(*words, RESHUFFLE_NO_WAIT=str(int(not waits)))
        if self.old_program and "unrecognized subcommand" in done.stderr:
            return
        if done.returncode and "--corpus" in done.stderr and self.plan.old_program:
            done = self.type(*words, *self.corpus_words(["--corpus"]), RESHUFFLE_NO_WAIT=str(int(not waits)))
        if done.returncode:
            raise Breach("a takedown was refused", errors_in(done.stderr))
        self.places.note(name, Known({Takedown(row, self.places.rows_at(name)) for row in rows}))

    def change(self, launch, words, change):
        """Drops or adds. If that is refused, it may have taken effect all the same."""
        disks = launch.disks
        is_promised = self.is_promised(launch.line, disks, is_running=True) and not disks.known.maybe
        done = self.type("corpus", self.root / disks.hosts[0] / launch.line.job, *words)
        if done.returncode and is_promised and not self.places.was_changed_under(launch):
            raise Breach("a change was refused", errors_in(done.stderr))
        known = Known(maybe={change}) if done.returncode else Known({change})
        disks.known |= known
        self.places.note(launch.line.manifest, known)
        self.spill(launch.line, disks)

    def spill(self, line, disks):
        """A job may write all that it lacks into its own change files."""
        down = frozenset(
            it.row.id for it in takedowns(disks.known.all() - self.places.known_at(line.manifest).all())
        )
        facts = changes(disks.known.all()) | ({Change(line.job, disks.base, down)} if down else set())
        self.places.note(line.manifest, Known(maybe=facts))

    def drop(self, launch, rows):
        change = Change(launch.line.job, launch.disks.base, dropped=frozenset(row.id for row in rows))
        self.change(launch, ["drop", "--keys", self.list_of(rows)], change)

    def add(self, launch, rows):
        change = Change(launch.line.job, launch.disks.base, added=frozenset(rows))
        launch.job.last_addition = launch.job.next_epoch = launch.job.highest_epoch + 1
        self.change(launch, ["add", f"web={self.location}", *self.corpus_flags], change)

    def new_disks(self):
        number = next(self.numbers)
        return Disks([f"machine{number}{letter}" for letter in "ab"[: self.plan.machines]])

    def new_job_name(self):
        return f"job{next(self.numbers)}"

    def rows_of(self, line):
        if not line.manifest:
            return self.corpus.rows()
        rows = self.places.rows_at(line.manifest)
        return rows and self.places.view_of(line)[0] if line.view else rows

    def declared_place(self, line, disks):
        """That of the line, if the disks have none, have the same, or are told of the move."""
        homes = [self.places.resolve(name)[0] for name in disks.homes]
        named = [self.places.resolve(name)[0] for name in (line.manifest, line.moved_from) if name]
        if not homes or set(homes) & set(named) or (named and self.begins_anew(line, disks)):
            return named[0]
        return homes[-1]

    def left_behind(self, line):
        """What a move must not lose: all that its former place has, until the job has run at the new one."""
        if not line.moved_from or self.places.resolve(line.moved_from)[0].moved_to:
            return Known()
        if self.places.resolve(line.manifest)[0] in self.jobs[line.job].places:
            return Known(maybe=self.places.known_at(line.moved_from).all())
        return self.places.known_at(line.moved_from)

    def begins_anew(self, line, disks):
        return line.is_new_job and self.rows_of(line) != disks.base

    def is_promised(self, line, disks, is_running=False):
        """Whether the guides say that this gives a slice. In any doubt, they do not."""
        base = disks.base if is_running else self.rows_of(line)
        if (
            self.places.lost_file
            or not line.manifest
            or not base
            or disks.tried
            or disks.base not in (None, base)
        ):
            return False
        place = self.places.resolve(line.manifest)[0]
        former = line.moved_from and self.places.resolve(line.moved_from)[0]
        homes = {self.places.resolve(name)[0] for name in disks.homes}
        if line.view and not line.manifest.endswith("/m"):
            return False
        if place.moved_to or not (homes <= {place} or homes == {former}):
            return False
        known = self.places.known_at(line.manifest)
        facts = known.of(line.job, base)
        brought = disks.known.all() | (
            takedowns(self.places.known_at(disks.homes[-1]).all()) if homes == {former} else set()
        )
        brought |= self.left_behind(line).of(line.job, base).all() if not is_running else set()
        rows = with_added(base, facts.all())
        down = down_among(rows, facts.all())
        return (
            brought | facts.maybe <= facts.sure
            and all(it.base == base for it in changes(known.all()) if it.job == line.job)
            and self.corpus.has_files_of(rows | self.places.files_needed(line))
            and not in_doubt(rows | self.places.files_needed(line), facts.all())
            and {row.id for row in rows - down} - dropped(facts.all())
            and (
                line.has_readers
                or not {row.id for row in rows} & {it.row.id for it in takedowns(facts.all())}
            )
        )

    def launch(self, line, disks):
        """Goes on until the job runs or waits."""
        refusals = []
        while len(refusals) < MOST_REMEDIES:
            self.stop(line.job)
            job = self.jobs[line.job] = self.jobs.get(line.job) or Job()
            job.lines += [line] * (line not in job.lines and not line.is_new_job)
            job.disks += [disks] * (disks not in job.disks)
            flags = [*self.corpus_words(["--corpus"]), *line.flags(), *self.corpus_flags]
            variables = self.variables("job", disks.hosts[0]) | {"RESHUFFLE_CORPUS": None}
            is_promised, failures = self.is_promised(line, disks), len(self.store.failures)
            launch = self.running[line.job] = Launch(self.site, job, line, disks, flags, variables)
            # If a new job were stopped before its first slice, nothing would tell which job the disks have.
            ids = launch.read(PATIENCE_S / 2 if is_promised or line.is_new_job else LAUNCH_WAIT_S)
            if ids is None and not launch.has_ended() and "for up to 30 s" in launch.said():
                ids = launch.read(PATIENCE_S / 2)
            typed = f"reshuffle run --dir {','.join(disks.hosts)} {' '.join(flags)}"
            if ids is not None:
                self.say(typed, f"epoch {job.next_epoch - 1} has {sorted(ids)}")
                return self.judge(launch, ids, is_first=True)
            said, has_ended = errors_in(launch.said()), launch.has_ended()
            self.say(typed, said if has_ended else f"it waits: {said}")
            self.stop(line.job)
            self.places.check_manifests()
            if self.has_failed_since(failures):
                continue
            if is_promised:
                raise Breach(f"a promised launch {'was refused' if has_ended else 'waits'}", said)
            self.note_attempt(line, disks)
            if not has_ended:
                return None
            refusals.append(said)
            line, disks = advice.for_launch(self, line, disks, said)
        raise Breach("advice leads nowhere", refusals[-1])

    def note_attempt(self, line, disks):
        """A launch that gave no slice may still have passed on what its disks and its place know."""
        if not disks.base:
            disks.tried.append(line)
        if line.manifest:
            place = self.places.resolve(line.manifest)[0]
            if self.declared_place(line, disks) is place:
                known = self.places.known_at(line.manifest)
                disks.known.maybe |= known.of(line.job, disks.base or self.rows_of(line)).all()
                self.spill(line, disks)
                disks.homes += [line.manifest] * bool(disks.homes)

    def judge(self, launch, ids, is_first=False, unheard=()):
        line, disks = launch.line, launch.disks
        if is_first and (not disks.base or self.begins_anew(line, disks)):
            disks.base, disks.tried = self.rows_of(line), []
            # No advice may part a job from its takedowns, so a line with no --manifest still owes them.
            disks.homes = [] if line.manifest else disks.homes
            disks.known = Known(maybe=disks.known.all())
        if not disks.base:
            raise Breach("a job ran with no manifest", f"{line.manifest} has none, or no such view")
        if is_first and line.manifest and self.rows_of(line) != disks.base:
            raise Breach("a job ran on another manifest than its line's", line.manifest)
        place = self.declared_place(line, disks)
        is_the_lines = line.manifest and self.places.resolve(line.manifest)[0] is place
        known = (self.places.known_at(line.manifest) if is_the_lines else place.known).of(
            line.job, disks.base
        )
        if not is_first:
            # A running job reads no other launch's changes.
            known = Known(takedowns(known.sure) - set(unheard), known.all())
        elif is_the_lines:
            known |= self.left_behind(line).of(line.job, disks.base)
            launch.job.places.add(place)
        if not any(self.places.resolve(it)[0] is place for it in disks.homes):
            disks.led_to.clear()
        # Until it moves, a job also heeds the takedowns where its link has led.
        known |= Known(maybe={it for earlier in disks.led_to for it in takedowns(earlier.known.all())})
        disks.led_to |= {place} if line.manifest == str(self.places.link) else set()
        known |= disks.known.of(line.job, disks.base)
        judge_slice(ids, disks.base, known)
        rows = with_added(disks.base, known.sure)
        heard = {it for it in known.sure if isinstance(it, Change) or down_among(rows, [it])}
        disks.known = Known(heard, known.all() - heard)
        if is_first:
            launch.generation = self.places.generation
        if is_the_lines:
            self.spill(line, disks)
            disks.homes = [it for it in disks.homes if self.places.resolve(it)[0] is place] + [line.manifest]

    def read_an_epoch(self, launch):
        line, disks, failures = launch.line, launch.disks, len(self.store.failures)
        is_promised = self.is_promised(line, disks, is_running=True)
        is_promised = is_promised and not self.places.was_changed_under(launch)
        asked_at = time.monotonic()
        ids = launch.read(PATIENCE_S / 2 if is_promised else EPOCH_WAIT_S)
        has_failed = self.has_failed_since(failures)
        if ids is not None:
            self.say(f"# {line.job} goes on", f"epoch {launch.job.next_epoch - 1} has {sorted(ids)}")
            # Takedowns are made with --no-wait, so a job whose look fails need not have heard of them yet.
            place = self.declared_place(line, disks)
            is_excused = has_failed or place.moved_to or time.monotonic() - asked_at > LONGEST_LOOK_S
            is_excused = is_excused or launch.has_failed_to_look()
            return self.judge(launch, ids, unheard=takedowns(place.known.sure) if is_excused else ())
        self.say(f"# {line.job} gives no epoch", said := errors_in(launch.said()))
        if is_promised and not has_failed:
            raise Breach("a promised epoch did not come", said)
        return self.stop(line.job)

    def stop(self, name, is_killed=False):
        if launch := self.running.pop(name, None):
            launch.end(is_killed)
            self.say(f"# {name} {'is killed' if is_killed else 'ends'}")
            self.overhear(launch)

    def stop_all(self):
        for name in list(self.running):
            self.stop(name)

    def overhear(self, launch):
        """A running job looks at its place at any time."""
        if launch.generation is not None:
            self.note_attempt(launch.line, launch.disks)


def errors_in(log):
    lines = log.strip().splitlines()
    errors = [line for line in lines if re.match(r"error|reshuffle\.\S+: ", line)]
    return "\n".join(dict.fromkeys(errors or lines[-1:]))

"""Starts and ends the run, writes down what the master says meanwhile, and judges all the records."""

import json
import signal
import subprocess
import time

from tests.faults import checker
from tests.faults.observe import StatusRecorder
from tests.faults.trainer import Record

from . import checksums, figures, nodes, table
from .milestones import MilestoneRecorder
from .records import Collector

LOOK_EVERY_S = 0.2
# The checker needs fewer looks than the milestones do.
RECORD_EVERY_S = 1


def run(args):
    """Returns the checker's exit code. The records stay."""
    folder = args.dir / "records"
    folder.mkdir(parents=True)
    # Not an Event, whose lock a second signal's handler would wait for inside the first's.
    signals = []
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda number, _: signals.append(number))
    collector = Collector(folder, args.job, args.observer_port)
    deadline = time.monotonic() + args.patience_s
    steps = [(collector.arrived, b"measure"), (collector.measured, b"start")]
    for machines, word in steps if args.bare_s else [(collector.arrived, b"start")]:
        while missing := args.machines - machines:
            time.sleep(0.1)
            if signals or time.monotonic() > deadline:
                return f"these machines did not come: {', '.join(sorted(missing))}"
        collector.say(word)
    record = Record(folder / "operator.jsonl")
    hosts = {f"w{it}": nodes.host_of(args, f"w{it}") for it in range(args.workers)}
    record.write("start", hosts=hosts, corpus=args.corpus)
    operator = Operator(args, record)
    while not (operator.is_job_over(collector.finished) or signals):
        time.sleep(LOOK_EVERY_S)
        operator.look()
    # Trainers may have seen the effect of an eviction since the last look.
    operator.look(is_last=True)
    collector.say(b"stop")
    collector.await_records()

    (folder / "status.json").write_text(json.dumps(operator.status))
    lines = checker.read_lines(folder.glob("*.jsonl"))
    if operator.status:
        print(figures.describe(args, operator.status, lines), flush=True)
        (folder / "table.md").write_text(text := table.describe(operator.status, lines))
        print(f"\n{text}", flush=True)
    if args.checksums:
        return checksums.report(lines, args.corpus, args.workers, args.epochs)
    listing = {key: it for line in lines if line["kind"] == "listing" for key, it in line["samples"].items()}
    return checker.report(checker.Checker(lines, listing or None, skew_s=args.skew_s))


class Operator:
    def __init__(self, args, record):
        self._args, self._record, self._statuses = args, record, StatusRecorder(record)
        self.status, self._last_serial, self._progress_at = None, 0, time.monotonic()
        self._has_founded, self._milestones, self._recorded_at = False, MilestoneRecorder(record), 0.0

    def look(self, is_last=False):
        if not self._has_founded:
            self._has_founded = bool(self._command("init"))
        began = time.time()
        status = json.loads(self._command("status", "--json") or "null")
        if not (status and status["next"] and status["spec"]):
            return
        if not self.status:
            settings = {name: status["spec"][name] for name in ("scheme", "spare")}
            members = [f"w{number}" for number in range(self._args.workers)]
            self._record.write("job", members=members, disk=None, **settings)
        for epoch in status["epochs"]:
            if epoch["serial"] > self._last_serial:
                self._last_serial, self._progress_at = epoch["serial"], time.monotonic()
                print(figures.describe_epoch(epoch), flush=True)
        self.status = status
        self._milestones.write(status)
        if not is_last and time.monotonic() < self._recorded_at + RECORD_EVERY_S:
            return
        self._recorded_at = time.monotonic()
        self._statuses.write(began, status)
        returned = [it["name"] for it in status["workers"] if it["presence"] == "live" and not it["member"]]
        if returned and self._args.readmit:
            self._add(returned)

    def is_job_over(self, finished_machines):
        if self._has_stalled():
            waiting_for = self.status["next"]["waiting_for"] if self.status else "a master"
            self._record.write("failure", message=f"the job stalled, waiting for {waiting_for}")
            return True
        if not self.status or self.status["epoch"] != self._args.epochs - 1:
            return False
        return {nodes.host_of(self._args, it) for it in self.status["released_members"]} <= finished_machines

    def _has_stalled(self):
        return time.monotonic() > self._progress_at + self._args.patience_s

    def _add(self, workers):
        """Asks until a master answers, since a request that got no answer may still have been carried out."""
        began = time.time()
        while not (result := self._command("members", "add", *workers)):
            if self._has_stalled():
                return
            time.sleep(LOOK_EVERY_S)
        self._record.write("members", began=began, add=workers, remove=[], result=result.strip().split(","))

    def _command(self, verb, *arguments):
        """Its output, or None if no master answers."""
        argv = ["reshuffle", verb, nodes.master_addresses(self._args), *arguments]
        done = subprocess.run([*argv, *nodes.security_flags(self._args)], capture_output=True, text=True)
        return done.stdout if done.returncode == 0 else None

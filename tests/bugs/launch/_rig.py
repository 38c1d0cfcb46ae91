"""Machines for `reshuffle run`: each has a network namespace, an address, a name and a disk. Needs root,
`unshare` and `ip`.

The script runs again as the first process of namespaces of its own, so that whatever it starts ends with
it.
"""

import contextlib
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
HERE = Path(__file__).resolve().parent
TRAINER = f"python {HERE / '_trainer.py'}"
QUIET = ("reading", '{"epoch"', "warning: hashes", "the corpus has")


class CannotJudge(Exception):
    pass


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def until(what, condition, seconds=90):
    if not (value := within(seconds, condition)):
        raise CannotJudge(f"gave up waiting for {what}")
    return value


def sh(line, **options):
    return subprocess.run(line, shell=True, check=True, capture_output=True, text=True, **options).stdout


def family(pid):
    """The process and all below it, as (id, command line)."""
    parents, lines = {}, {}
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            parents[int(entry.name)] = int((entry / "stat").read_text().rsplit(") ", 1)[1].split()[1])
            lines[int(entry.name)] = (entry / "cmdline").read_text().replace("\0", " ")
        except OSError:
            pass
    found = [pid]
    for one in found:
        found += [child for child, parent in parents.items() if parent == one]
    return [(one, lines.get(one, "")) for one in found]


class Run:
    """One process that was started on a machine."""

    def __init__(self, process, log):
        self.process, self.log = process, log

    def code(self):
        return self.process.poll()

    def has_ended(self):
        return self.code() is not None

    def output(self):
        return self.log.read_text(errors="replace")

    def lines(self, start):
        return [line for line in self.output().splitlines() if line.startswith(start)]

    def last(self, start):
        return (self.lines(start) or [""])[-1]

    def epochs(self):
        return [json.loads(line) for line in self.lines('{"epoch"') if line.endswith("}")]

    def epoch(self):
        return max((it["epoch"] for it in self.epochs()), default=-1)

    def members(self):
        return (self.epochs() or [{"members": []}])[-1]["members"]

    def node(self, role):
        return next((pid for pid, line in family(self.process.pid) if f" {role} --name " in line), None)

    def signal_all(self, number):
        for pid, _ in family(self.process.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self):
        self.signal_all(signal.SIGKILL)
        self.process.wait()


class Site:
    def __init__(self, folder):
        self.folder, self.addresses, self.runs = folder, {}, []
        os.chdir(folder)
        sh("mount -t tmpfs run /run && ip link set lo up && ip link add switch up type bridge")
        sh("ip address add 10.77.0.250/24 dev switch")
        sh("reshuffle credentials credentials")

    def corpus(self, samples=120, size=2000, name="corpus"):
        Path(name).mkdir()
        for number in range(samples):
            Path(name, f"s{number:05}.bin").write_bytes(os.urandom(size))

    def machine(self, name):
        if name not in self.addresses:
            self.addresses[name] = address = f"10.77.0.{len(self.addresses) + 1}"
            sh(
                f"ip netns add {name} && ip link add to-{name} up master switch type veth peer name eth0 netns {name}"
                f" && ip -n {name} address add {address}/24 dev eth0 && ip -n {name} link set eth0 up"
                f" && ip -n {name} link set lo up"
            )
            Path(name).mkdir()
        return self.addresses[name]

    def name_the_hosts(self, machines):
        names = [f"{self.machine(name)} {name}" for name in machines]
        Path("hosts").write_text("\n".join(["127.0.0.1 localhost", "10.77.0.250 login", *names, ""]))
        sh("mount --bind hosts /etc/hosts")

    def start(self, machine, line, **variables):
        self.machine(machine)
        log = self.folder / f"{machine}.{len(self.runs)}.out"
        own = {
            "RESHUFFLE_DIR": f"{self.folder}/{machine}/disk",
            "XDG_CACHE_HOME": f"{self.folder}/{machine}/cache",
        }
        own["RESHUFFLE_CREDENTIALS"] = f"{self.folder}/credentials"
        enter = ["nsenter", f"--net=/run/netns/{machine}", "unshare", "--uts"]
        enter += ["sh", "-c", f'echo {machine} >/proc/sys/kernel/hostname; exec "$@"', "sh"]
        with log.open("ab") as out:
            process = subprocess.Popen(
                enter + shlex.split(line),
                env=os.environ | own | {name: str(value) for name, value in variables.items()},
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                start_new_session=True,
            )
        self.runs.append(Run(process, log))
        return self.runs[-1]

    def cut(self, machine):
        sh(f"ip link set to-{machine} nomaster")

    def heal(self, machine):
        sh(f"ip link set to-{machine} master switch")

    def ask(self, line):
        argv = ["reshuffle", *shlex.split(line)]
        environment = os.environ | {"RESHUFFLE_CREDENTIALS": f"{self.folder}/credentials"}
        return subprocess.run(argv, capture_output=True, text=True, timeout=90, env=environment)

    def status(self, *machines):
        masters = ",".join(f"{self.addresses[name]}:7400" for name in machines)
        answer = self.ask(f"status {masters} --json")
        return json.loads(answer.stdout) if answer.returncode == 0 else None

    def show(self):
        for run in self.runs:
            said = [line[:330] for line in run.output().splitlines() if not line.startswith(QUIET)]
            print(
                f"--- {run.log.name}: exit {run.code()}, epoch {run.epoch()} {run.members()}",
                *said[-14:],
                sep="\n    ",
            )


def main(scenario):
    """`scenario(site)` returns whether the bug showed, and a line that says what it saw."""
    if os.getpid() != 1:
        folder = tempfile.mkdtemp()
        try:
            enter = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net", "--uts"]
            code = subprocess.run(
                [*enter, sys.executable, *sys.argv], env=os.environ | {"TMPDIR": folder}
            ).returncode
        finally:
            shutil.rmtree(folder, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(code, 2))
    site = None
    try:
        site = Site(Path(os.environ["TMPDIR"]))
        has_bug, line = scenario(site)
        code, line = 10 + bool(has_bug), ("BUG: " if has_bug else "ok: ") + line
    except Exception as error:
        if not isinstance(error, CannotJudge):
            traceback.print_exc()
        code, line = 2, f"could not judge: {error}"
    if site:
        site.show()
    print(line, flush=True)
    os._exit(code)

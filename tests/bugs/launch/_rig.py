"""Machines that each type `reshuffle run`: a network, UTS and mount namespace each, on one bridge.

A case gives `judge` a function of a `Site`, which returns (is_correct, what was seen). All of it runs in a
network and PID namespace of its own, so the default ports are free and nothing outlives it. Run as a script,
this file is a trainer that the case directs, one line at a time: `epoch N [NAME,NAME]`, `validate`, `read` or
`exit CODE`.
"""

import contextlib
import json
import os
import random
import select
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

TRAINER = [sys.executable, os.path.abspath(__file__)]
TORCHRUN = [sys.executable, "-m", "torch.distributed.run"]


def judge(case):
    if os.getpid() != 1:
        as_root = ["-r"] if os.geteuid() else []
        os.execvp(
            "unshare",
            ["unshare", *as_root, "-npf", "--mount-proc", "--kill-child", sys.executable, *sys.argv],
        )
    with tempfile.TemporaryDirectory(prefix="launch") as folder:
        try:
            is_correct, seen = case(Site(Path(folder)))
            code = 0 if is_correct else 1
        except BaseException as error:
            traceback.print_exc()
            code, seen = 2, f"could not judge: {error!r:.300}"
        for log in sorted(Path(folder).glob("*.log")):
            print(f"--- {log.name}\n{log.read_text()[-1500:]}".rstrip())
        kill(processes)
    print(["correct: ", "BUG: ", ""][code] + seen, flush=True)
    sys.exit(code)


def processes(net=None):
    """The live processes of this PID namespace, but for the case itself; or those of one machine."""
    found = []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            if pid != 1 and os.readlink(f"/proc/{pid}/ns/net") == (net or os.readlink(f"/proc/{pid}/ns/net")):
                found.append(pid)
    return found


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, number)


def kill(find):
    for _ in range(200):
        if not (pids := find()):
            return
        send(pids, signal.SIGSTOP)
        send(pids, signal.SIGKILL)
        time.sleep(0.05)


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def sh(line, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", line], check=True)


class Run:
    """One `reshuffle run`."""

    def __init__(self, argv, log, variables, is_directed):
        self.log = log
        with log.open("w") as out:
            self.process = subprocess.Popen(
                list(map(str, argv)),
                env=variables,
                cwd=log.parent,
                text=True,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE if is_directed else out,
                stderr=out,
            )

    def tell(self, line):
        with contextlib.suppress(BrokenPipeError):
            print(line, file=self.process.stdin, flush=True)

    def answer(self, seconds=30):
        """The trainer's next answer, or None if it gives none in time or has ended."""
        line = select.select([self.process.stdout], [], [], seconds)[0] and self.process.stdout.readline()
        return json.loads(line) if line else None

    @property
    def code(self):
        return self.process.poll()

    def said(self, text):
        return text in self.log.read_text()


class Site:
    HOSTS = "abcdef"

    def __init__(self, folder):
        self.folder, self.holders, self.runs = folder, {}, 0
        os.chdir(folder)
        os.environ.update(XDG_CACHE_HOME=str(folder / "cache"), OMP_NUM_THREADS="1")
        sh("ip link set lo up; ip link add br0 up type bridge; ip addr add 10.9.0.100/24 dev br0")
        sh("reshuffle credentials credentials 2>/dev/null")
        self.keys = self.write_corpus("corpus")

    def write_corpus(self, name, samples=120):
        (self.folder / name).mkdir(parents=True)
        for number in range(samples):
            (self.folder / name / f"s{number:03}").write_bytes(
                random.Random(f"{name}{number}").randbytes(4000)
            )
        return [f"s{number:03}" for number in range(samples)]

    def address(self, host):
        return f"10.9.0.{self.HOSTS.index(host) + 1}"

    def machine(self, host, own_address=None):
        """The prefix that runs a command on the machine. It finds `own_address` under its own name."""
        if host not in self.holders:
            known = {name: self.address(name) for name in self.HOSTS} | (
                {host: own_address} if own_address else {}
            )
            (self.folder / f"hosts-{host}").write_text(
                "127.0.0.1 localhost\n" + "".join(f"{known[n]} {n}\n" for n in known)
            )
            holder = subprocess.Popen(
                ["unshare", "-num", "sh", "-c", "echo; exec sleep 900"], stdout=subprocess.PIPE
            )
            holder.stdout.readline()
            self.holders[host] = holder.pid
            sh(
                f"ip link add to-{host} type veth peer eth0 netns {holder.pid}; "
                f"ip link set to-{host} master br0 up"
            )
            sh(
                f"hostname {host}; mount --bind hosts-{host} /etc/hosts; ip link set lo up; "
                f"ip addr add {self.address(host)}/24 dev eth0; ip link set eth0 up",
                self.machine(host),
            )
        return ["nsenter", "-t", str(self.holders[host]), "-n", "-u", "-m", f"-w{self.folder}"]

    def run(self, host, *flags, command=TRAINER, **variables):
        """Flags win over these settings."""
        settings = {
            "RESHUFFLE_CORPUS": "corpus",
            "RESHUFFLE_CREDENTIALS": "credentials",
            "RESHUFFLE_DIR": f"disk-{host}",
        }
        variables = os.environ | {name: str(value) for name, value in (settings | variables).items()}
        self.runs += 1
        argv = [*self.machine(host), "reshuffle", "run", *flags, "--", *command]
        return Run(argv, self.folder / f"{self.runs}-{host}.log", variables, command is TRAINER)

    def launch(self, hosts, *flags, **options):
        """A fixed number of machines, ranked in this order."""
        place = ["--machines", len(hosts), "--head", hosts[0]]
        return [
            self.run(host, *place, "--machine-rank", rank, *flags, **options)
            for rank, host in enumerate(hosts)
        ]

    def on(self, host):
        holder = self.holders[host]
        return [pid for pid in processes(os.readlink(f"/proc/{holder}/ns/net")) if pid != holder]

    def unplug(self, host):
        sh(f"ip link set to-{host} nomaster")

    def plug_in(self, host):
        sh(f"ip link set to-{host} master br0")

    def lose(self, host):
        """As a power cut: nobody is told."""
        self.unplug(host)
        kill(lambda: self.on(host))

    def reshuffle(self, host, *arguments):
        argv = [*self.machine(host), "reshuffle", *map(str, arguments)]
        return subprocess.run(
            argv,
            env=os.environ | {"RESHUFFLE_CREDENTIALS": "credentials"},
            capture_output=True,
            text=True,
            timeout=40,
        )

    def train(self, runs, epoch):
        """Has all read an epoch, which is part of a case's set-up and so must go well."""
        for run in runs:
            run.tell(f"epoch {epoch}")
        parts = [run.answer(40) for run in runs]
        assert all(parts), f"epoch {epoch} failed"
        assert sorted(key for part in parts for key in part["keys"]) == self.keys, f"epoch {epoch} failed"
        return parts


if __name__ == "__main__":
    import reshuffle

    for verb, *words in map(str.split, sys.stdin):
        if verb == "exit":
            sys.exit(int(words[0]))
        if verb == "epoch":
            members = words[1].split(",") if words[1:] else None
            part = reshuffle.connect().epoch(int(words[0]), members=members, progress=False)
        read = reshuffle.connect().validation() if verb == "validate" else part
        keys = [key for key, _ in zip(read.keys, read, strict=True)]
        print(json.dumps({"worker": part.worker, "members": list(part.members), "keys": keys}), flush=True)

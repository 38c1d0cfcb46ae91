"""A job on a bridge, with a network namespace for each machine. It needs root, iproute2 and util-linux.

A script exits with 1 while its bug is there, 0 once it is not, and 2 if it could not judge.
"""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv


def sh(line, check=True):
    done = subprocess.run(line, shell=True, capture_output=True, text=True)
    if check and done.returncode:
        raise RuntimeError(f"{line}: {done.stderr}")
    return done.stdout


def until(test, seconds, what=None):
    """The first true result of `test`. In vain it raises if `what` is given, and else returns None."""
    deadline = time.monotonic() + seconds
    while not (result := test()):
        if time.monotonic() > deadline:
            if what:
                raise TimeoutError(f"waited in vain for {what}")
            return None
        time.sleep(0.1)
    return result


class Machine:
    """Its interface is eth0, and its port on the bridge has its name."""

    def __init__(self, name, number, mtu):
        self.name, self.address, self.mtu = name, f"10.77.0.{number}", mtu
        self.mac = f"02:00:00:00:00:{number:02x}"
        self.holder = subprocess.Popen(["unshare", "-n", "sleep", "3000"])
        ours = os.readlink("/proc/self/ns/net")
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == ours:
            time.sleep(0.005)
        self.enter = ["nsenter", "-t", str(self.holder.pid), "-n"]
        self.plug_in()

    def plug_in(self):
        sh(
            f"ip link add {self.name} mtu {self.mtu} type veth peer name eth0 address {self.mac} mtu {self.mtu} "
            f"netns {self.holder.pid} && ip link set {self.name} master br0 up"
        )
        self.sh(f"ip link set lo up && ip addr add {self.address}/24 dev eth0 && ip link set eth0 up")

    def sh(self, line, check=True):
        done = subprocess.run([*self.enter, "sh", "-c", line], capture_output=True, text=True)
        if check and done.returncode:
            raise RuntimeError(f"{line}: {done.stderr}")
        return done.stdout

    def _counters(self):
        lines = Path(f"/proc/{self.holder.pid}/net/dev").read_text().splitlines()
        return next(line.split(":")[1].split() for line in lines if line.strip().startswith("eth0:"))

    def sent(self):
        return int(self._counters()[8])

    def received(self):
        return int(self._counters()[0])

    def drop(self, *matches, hook="input"):
        """Its firewall drops these from now on, and nothing else."""
        rules = "".join(f"{match} drop; " for match in matches)
        self.sh(
            f"nft 'flush ruleset; table inet f {{ chain c {{ type filter hook {hook} priority 0; {rules} }}; }}'"
        )


class Trainer(threading.Thread):
    """Reads one epoch on one worker, which `lasts` so many seconds at least."""

    def __init__(self, socket, epoch, timeout, discard=False, lasts=0, **options):
        self.lasts = lasts
        super().__init__(daemon=True)
        self.socket, self.epoch, self.timeout, self.discard, self.options = (
            socket,
            epoch,
            timeout,
            discard,
            options,
        )
        self.samples, self.error, self.waited, self.longest_read, self.took = [], None, None, 0, None
        self.start()

    def run(self):
        import reshuffle

        try:
            until(self.socket.exists, 30, "a worker's socket")
            began = time.monotonic()
            with reshuffle.connect(str(self.socket)) as worker:
                part = worker.epoch(self.epoch, self.timeout, progress=False, **self.options)
                self.waited = time.monotonic() - began
                for position in range(len(part)):
                    asked = time.monotonic()
                    data = part[position]
                    self.longest_read = max(self.longest_read, time.monotonic() - asked)
                    self.samples.append((part.keys[position], len(data), hashlib.sha1(data).digest()))
                    if self.discard:
                        part.discard(position)
                    time.sleep(
                        max(0, began + self.waited + self.lasts * position / len(part) - time.monotonic())
                    )
            self.took = time.monotonic() - began
        except Exception as error:
            self.error = error


class Job:
    def __init__(self, root):
        self.root, self.machines, self.lines, self.running = Path(root), {}, {}, {}
        self.mtu, self.workers, self.senders, self.hashes = 9000, [], [], {}
        self.security = ["--credentials", self.root / "keys"]
        subprocess.run(["reshuffle", "credentials", self.root / "keys"], check=True, capture_output=True)
        sh(
            "ip link set lo up && ip link add br0 mtu 9000 type bridge mcast_snooping 0 && "
            "ip addr add 10.77.0.1/24 dev br0 && ip link set br0 up"
        )
        self.master_at = "10.77.0.1:7400"

    def __getitem__(self, name):
        if name not in self.machines:
            self.machines[name] = Machine(name, 2 + len(self.machines), self.mtu)
        return self.machines[name]

    def start(self, name, *line):
        """Starts a process, by default with the line that it had last."""
        self.lines[name] = list(map(str, line)) or self.lines[name]
        with open(self.root / f"{name}.log", "ab") as log:
            self.running[name] = subprocess.Popen(self.lines[name], stdout=log, stderr=log)

    def master(self, corpus, workers, *flags):
        self.corpus = corpus if isinstance(corpus, list) else ["--corpus", corpus]
        members = ["--workers", workers] if isinstance(workers, int) else ["--members", ",".join(workers)]
        self.start(
            "m0",
            "reshuffle",
            "master",
            "--dir",
            self.root / "m0",
            "--listen",
            self.master_at,
            *self.corpus,
            *members,
            *self.security,
            *flags,
        )

    def node(self, role, name, *flags, on=None):
        self.start(
            name,
            *self[on or name].enter,
            "reshuffle",
            role,
            "--name",
            name,
            "--master",
            self.master_at,
            *self.security,
            *flags,
        )

    def sender(self, name, *flags, on=None):
        self.senders.append(on or name)
        self.node("sender", name, *self.corpus, "--threads", 2, *flags, on=on)

    def relay(self, name, *flags, on=None):
        self.node("relay", name, "--listen", f"{self[on or name].address}:0", *flags, on=on)

    def worker(self, name, *flags, on=None):
        self.workers.append(name)
        self.node("worker", name, "--dir", self.root / name, *flags, on=on)

    def all(self, corpus, workers, *flags, senders=1, relays=0, worker_flags=()):
        self.master(corpus, workers, *flags)
        for number in range(relays):
            self.relay(f"r{number}")
        for number in range(senders):
            self.sender(f"s{number}")
        for number in range(workers):
            self.worker(f"w{number}", *worker_flags)

    def kill(self, *names):
        processes = [self.running.pop(name) for name in names if name in self.running]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def pause(self, name):
        self.running[name].send_signal(signal.SIGSTOP)

    def resume(self, name):
        self.running[name].send_signal(signal.SIGCONT)

    def log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def command(self, *words):
        line = ["reshuffle", *map(str, words), *map(str, self.security)]
        return subprocess.run(line, capture_output=True, text=True, timeout=60)

    def status(self):
        done = self.command("status", self.master_at, "--json", "--all")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def status_text(self):
        done = self.command("status", self.master_at)
        return done.stdout + done.stderr

    def sent(self):
        """By all senders' machines, as their kernels count."""
        return sum(self[name].sent() for name in set(self.senders))

    def ask(self, epoch, timeout=60, **options):
        return [Trainer(self.root / name / "worker.sock", epoch, timeout, **options) for name in self.workers]

    def finish(self, trainers, seconds=90):
        """Whether all have read their slices in time. Samples must have the bytes that they had before."""
        deadline = time.monotonic() + seconds
        for trainer in trainers:
            trainer.join(max(0, deadline - time.monotonic()))
        for trainer in trainers:
            for key, *content in list(trainer.samples):
                assert self.hashes.setdefault(key, content) == content, f"{key} has changed"
        return all(trainer.took is not None for trainer in trainers)

    def train(self, epoch, timeout=60, **options):
        trainers = self.ask(epoch, timeout, **options)
        assert self.finish(trainers, timeout + 30), (
            f"epoch {epoch}: {[it.error for it in trainers if it.error][:1]}"
        )
        return trainers


def main(case):
    """Runs `case(job)`, which returns whether all was well, and what it saw. Every process ends with the namespace."""
    if "FABRIC_ROOT" not in os.environ:
        root = tempfile.mkdtemp(dir="/dev/shm" if os.path.isdir("/dev/shm") else None)
        try:
            line = ["unshare", "-n", "-p", "-f", "--mount-proc", "--kill-child", sys.executable, *sys.argv]
            code = subprocess.run(line, env={**os.environ, "FABRIC_ROOT": root}).returncode
        finally:
            shutil.rmtree(root, ignore_errors=True)
        sys.exit({0: 0, 11: 1}.get(code, 2))
    root = os.environ["FABRIC_ROOT"]
    os.environ["XDG_CACHE_HOME"] = f"{root}/cache"
    job = None
    try:
        job = Job(root)
        is_well, seen = case(job)
        code, line = (0, f"correct: {seen}") if is_well else (11, f"BUG: {seen}")
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"could not judge: {error!r}"[:600]
    if job and "--logs" in sys.argv:
        for name in job.lines:
            print(f"--- {name}\n{job.log(name)[-2000:]}")
    print(line.replace(root, "."), flush=True)
    os._exit(code)

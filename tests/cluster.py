"""A real job for tests: `reshuffle up`, driven from outside as a user would."""

import contextlib
import json
import math
import os
import random
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reshuffle

# The longest that any wait may take. It only bounds a hang: no test passes or fails by its speed.
PATIENCE_S = 120


def wait_until(condition, what):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return value


def in_parallel(call, items):
    """Like `map`, with a thread for each item, since calls that meet at a barrier must run together."""
    items = list(items)
    with ThreadPoolExecutor(len(items)) as threads:
        return list(threads.map(call, items))


def free_port(among=range(10_000, 32_000)):
    """A port that is claimed as `up` claims its own, so it stays free until used, and across a restart."""
    while True:
        port = random.SystemRandom().choice(among)
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as claim:
            claim.bind(f"\0reshuffle-port-{port}")
            socket.create_server(("127.0.0.1", port)).close()
            claim.detach()  # held until this process ends
            return port


def torchrun(ranks, script, *arguments, timeout=3 * PATIENCE_S):
    """Runs a script of this folder on so many ranks, all of which must succeed."""
    launcher = f"-m torch.distributed.run --nproc-per-node {ranks} --master-port {free_port()}".split()
    argv = [sys.executable, *launcher, Path(__file__).with_name(script), *map(str, arguments)]
    variables = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    with subprocess.Popen(argv, env=variables) as agent:
        try:
            assert agent.wait(timeout) == 0
        finally:
            agent.terminate()  # a kill would leave its ranks running


def gloo_threads():
    """{id: state} of the threads that run this process's collectives."""
    threads = {}
    for thread in Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            name, _, rest = (thread / "stat").read_text().rpartition(")")
            if "(pt_gloo" in name:
                threads[thread.name] = rest.split()[0]
    return threads


def let_gloo_finish():
    """For a rank whose framework keeps its group. A thread that still drops tensors would abort the exit."""
    for _ in range(3):
        time.sleep(0.02)  # one that waits for the GIL sleeps too
        wait_until(lambda: set(gloo_threads().values()) <= {"S"}, "Gloo's threads sleep")


def write_corpus(folder, samples, sample_bytes=2000):
    """Writes random files of sizes around `sample_bytes`, and returns {key: bytes}."""
    rng = random.Random(samples)
    corpus = {
        f"class{number % 7}/{number}.bin": rng.randbytes(
            rng.randint(sample_bytes // 2, sample_bytes * 3 // 2)
        )
        for number in range(samples)
    }
    for key, sample in corpus.items():
        (folder / key).parent.mkdir(parents=True, exist_ok=True)
        (folder / key).write_bytes(sample)
    return corpus


def assert_whole(parts, corpus):
    """The slices in {worker: slice} hold each sample of {key: bytes} once, and are of even lengths."""
    assert sorted(pair for part in parts.values() for pair in zip(part.keys, part, strict=True)) == sorted(
        corpus.items()
    )
    assert max(map(len, parts.values())) - min(map(len, parts.values())) <= 1


def peak_memory_bytes(pid):
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def is_running(pid):
    """Whether any thread of the process runs.

    It shows as a zombie once its first thread ends, but holds its ports until its last does.
    """
    if isinstance(pid, Pid) and pid.is_reaped():
        return False
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def start_time(pid):
    """Tells apart the processes that have had an id. None if none has it now."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    return None


class Pid(int):
    """The id of the process that has it now. Ids wrap within seconds, so it may soon be another test's."""

    def __init__(self, pid):
        self._start_time = start_time(pid)

    def is_reaped(self):
        return self._start_time is None or start_time(self) != self._start_time

    def send_signal(self, number):
        """Reaches that process, or raises `ProcessLookupError`."""
        try:
            handle = os.open(f"/proc/{self}", os.O_DIRECTORY)
        except FileNotFoundError:
            raise ProcessLookupError(self) from None
        try:
            # The handle stays with whoever had the id before this look.
            if self.is_reaped():
                raise ProcessLookupError(self)
            signal.pidfd_send_signal(handle, number)
        finally:
            os.close(handle)


def has_ended(child):
    """Does not reap it, so that its id and that of its group stay its own."""
    return os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


def wait_and_kill_group(leader, timeout_s=math.inf):
    """The exit code of a child that leads a group. What is left of the group is killed in any case."""
    deadline = time.monotonic() + timeout_s
    try:
        while not has_ended(leader):
            if time.monotonic() > deadline:
                raise subprocess.TimeoutExpired(leader.args, timeout_s)
            time.sleep(0.02)
    finally:
        os.killpg(leader.pid, signal.SIGKILL)
        leader.wait()
    return leader.returncode


class Cluster:
    """A running `reshuffle up`. Nodes are named as in cluster.json: workers are w0, w1 and so on."""

    def __init__(self, corpus, run, workers, *flags, program="reshuffle", environment=None):
        """`environment` adds to that of the nodes."""
        self._environment = os.environ | (environment or {})
        self.run = Path(run)
        self.program = str(program)
        self.log = self.run.with_suffix(".log")
        self._restarted = []
        listing = self.run / "cluster.json"
        listing.unlink(missing_ok=True)
        given = [] if "--source" in flags else ["--corpus", corpus]
        self._up = self._spawn([program, "up", *given, "--dir", run, "--workers", workers, *flags])
        self.pid = Pid(self._up.pid)
        try:
            wait_until(lambda: listing.exists() or self._up.poll() is not None, "the cluster is up")
            assert self._up.poll() is None, self.log.read_text()
            self.nodes = {node["name"]: node for node in json.loads(listing.read_text())["nodes"]}
        except BaseException:
            self.stop()
            raise
        for node in self.nodes.values():
            node["pid"] = Pid(node["pid"])
        self.workers = self.named("worker")

    def named(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def socket(self, worker):
        return self.nodes[worker]["socket"]

    def connect(self, worker, **options):
        return reshuffle.connect(self.socket(worker), **options)

    def epoch(self, epoch, workers=None, **options):
        """Asks for the epoch on these workers, by default all, and returns {worker: slice}."""
        workers = workers or self.workers
        parts = in_parallel(lambda name: self.connect(name).epoch(epoch, PATIENCE_S, **options), workers)
        return dict(zip(workers, parts, strict=True))

    def await_added(self, *names):
        """A removed worker refuses its trainers until it has found the leader, and heard that it is back."""
        for worker in map(self.connect, names):
            wait_until(lambda it=worker: (job := it.job()) and it.name() in job.members, "it knows")

    def command(self, verb, *arguments):
        """The output of `reshuffle VERB RUN ARGUMENTS`, which must succeed."""
        argv = [self.program, verb, self.run, *map(str, arguments)]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def await_address(self, master):
        """A master posts its address in place, so the file is empty for a moment."""
        posted = Path(self.nodes[master]["dir"], "master.address")
        wait_until(lambda: posted.exists() and posted.read_text(), f"{master} is up")

    def status(self):
        return json.loads(self.command("status", "--json"))

    def worker_status(self, name):
        """The worker's entry in `status`. Empty while no master knows of it."""
        return next((worker for worker in self.status()["workers"] if worker["name"] == name), {})

    def is_running(self, name):
        return is_running(self.nodes[name]["pid"])

    def signal(self, name, number):
        self.nodes[name]["pid"].send_signal(number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        wait_until(lambda: not self.is_running(name), f"{name} is dead")

    def restart(self, name):
        """Starts a node that was killed."""
        self._restarted.append(self._spawn(self.nodes[name]["argv"]))
        self.nodes[name]["pid"] = Pid(self._restarted[-1].pid)

    def exit_status(self, name):
        """How a restarted node ended: its exit code, or minus the signal. `up` logs those of its own."""
        pid = self.nodes[name]["pid"]
        return next((process.poll() for process in reversed(self._restarted) if process.pid == pid), None)

    def stop(self):
        for process in self._restarted:
            if process.poll() is not None:
                with contextlib.suppress(OSError), self.log.open("a") as log:
                    print(f"a restarted {process.args[1]} had ended with {process.returncode}", file=log)
            process.kill()
            process.wait()
        self._up.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._up.wait(10)
        self._up.kill()
        self._up.wait()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.stop()

    def _spawn(self, argv):
        with self.log.open("ab") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            return subprocess.Popen(list(map(str, argv)), env=self._environment, **streams)

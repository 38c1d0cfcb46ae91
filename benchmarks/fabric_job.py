"""Runs a job over multicast on the fabric of fabric.py, with credentials, and counts its bytes by `tc`.

The master and the senders are behind the shared link, and no relay runs. Trainers
read and hash every sample, and take no other time. Flags that are not listed here go to the master, such as
--scheme, --loss and --max-groups. The scaled job is:

    make fabric-job ARGS='--workers 240 --samples 57600 --sample-size 125000 --link 800Mbit'
"""

import contextlib
import json
import multiprocessing
import os
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fabric as fabrics
from fabric import CREDENTIALS, SENDER, SENDER_ENDPOINT

sys.path.append(str(Path(__file__).parents[1] / "tests"))

import reshuffle
from cluster import Processes

RUN = Path("/run/job")
# It only bounds a hang.
PATIENCE_S = 600
# The first epoch fills the layout, and is left out of the figures.
FIRST_STEADY_EPOCH = 1
TRAINER_PROCESSES = 24


def main():
    options, master_flags = argument_parser(__doc__).parse_known_args()
    fabric = build_fabric(options)
    report = summarise(*run_job(fabric, options, ["--transport", "multicast", *master_flags]))
    print(json.dumps(report) if options.json else describe(report))


def build_fabric(options):
    if os.getpid() != 1:
        fabrics.rerun_in_namespaces()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    return fabrics.build(options)


def run_job(fabric, options, master_flags):
    """Returns its last status, and the counters as they stood at each release."""
    rate = [] if options.rate == "none" else ["--rate", options.rate or options.link]
    with stores_in(options.stores):
        job = Job(fabric, options, [*rate, *master_flags])
        try:
            readings = train(job, options)
            return job.status(), readings
        finally:
            job.stop()


def argument_parser(description):
    parser = fabrics.argument_parser(description)
    group = parser.add_argument_group("job", "--rate none sets no cap.")
    group.add_argument("--samples", type=int, default=3840)
    group.add_argument("--sample-size", type=int, default=125_000, metavar="BYTES")
    group.add_argument("--sigma", type=float, default=0, help="the spread of log-normal sizes")
    group.add_argument("--stores", metavar="DIR", help="[default: in memory]")
    group.add_argument("--senders", type=int, default=1)
    group.add_argument("--epochs", type=int, default=5, help="the first included")
    group.add_argument(
        "--kill", metavar="NODE", help="such as m0 or s0: killed once in mid-stream, and restarted"
    )
    group.add_argument("--wipe", metavar="WORKER", help="likewise, and its disk is emptied")
    group.add_argument(
        "--fault-at", type=float, default=1.4, metavar="T", help="3.4 is 40%% into the stream for epoch 3"
    )
    return parser


@contextlib.contextmanager
def stores_in(folder):
    """Puts the job's files in a folder of their own in `folder`. With none they stay in memory."""
    if not folder:
        yield
        return
    with tempfile.TemporaryDirectory(dir=folder) as own:
        RUN.mkdir()
        fabrics.run(f"mount --bind {own} {RUN}")
        yield


class Job:
    def __init__(self, fabric, options, master_flags):
        self.fabric, self._processes = fabric, Processes(stdout=subprocess.DEVNULL)
        self._killed_sender_ticks = 0
        fabrics.run(f"reshuffle credentials {CREDENTIALS}")
        RUN.mkdir(exist_ok=True)
        corpus = f"synthetic:samples={options.samples},size={options.sample_size},sigma={options.sigma}"
        fabrics.run(f"reshuffle index {corpus} --manifest {RUN / 'manifest'}")
        corpus_flags = ["--corpus", corpus, "--manifest", RUN / "manifest"]
        master_flags = ["--workers", options.workers, *master_flags]
        self.add(
            "m0",
            SENDER,
            "master",
            "--listen",
            SENDER_ENDPOINT,
            "--dir",
            RUN / "m0",
            *corpus_flags,
            *master_flags,
        )
        self.await_status(lambda status: True)
        for number in range(options.senders):
            self.add(f"s{number}", SENDER, "sender", "--master", SENDER_ENDPOINT, *corpus_flags)
        self.add_workers()

    def add_workers(self):
        for worker in self.fabric.workers:
            self.add(worker, worker, "worker", "--master", SENDER_ENDPOINT, "--dir", RUN / worker)
        self.await_status(lambda status: all(it["presence"] == "live" for it in status["workers"]))
        init = self.fabric.command_on(
            SENDER, "reshuffle", "init", SENDER_ENDPOINT, "--credentials", CREDENTIALS
        )
        subprocess.run(init, stdout=subprocess.DEVNULL, check=True)

    def add(self, name, host, role, *flags):
        command = [
            "reshuffle",
            role,
            "--job",
            "fabric",
            "--name",
            name,
            "--credentials",
            f"{CREDENTIALS}/{role}",
            *map(str, flags),
        ]
        self._processes.start(name, self.fabric.command_on(host, *command))

    def restart(self, name, wipes):
        if name.startswith("s"):
            self._killed_sender_ticks += cpu_ticks(self._processes[name].pid)
        command = self._processes.kill(name)
        if wipes:
            shutil.rmtree(RUN / name)
        self._processes.start(name, command)

    def stop(self):
        self._processes.close()

    def status(self):
        """None while no master answers. It asks from behind the link, so that its own bytes do not count."""
        command = ["reshuffle", "status", SENDER_ENDPOINT, "--json", "--credentials", CREDENTIALS]
        done = subprocess.run(self.fabric.command_on(SENDER, *command), capture_output=True, text=True)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def await_status(self, condition):
        deadline = time.monotonic() + PATIENCE_S
        while not ((status := self.status()) and condition(status)):
            ended = [name for name, process in self._processes.items() if process.poll() is not None]
            assert not ended, f"these have ended by themselves: {ended}"
            assert time.monotonic() < deadline, "the job is stuck"
            time.sleep(0.05)

    def read_counters(self):
        """The kernel's. A port's counts the headers of a burst of datagrams once."""
        link_bytes = self.fabric.link_bytes()
        rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        ports = [row for row in rows if row[0] in self.fabric.workers]
        from_workers, to_workers = (sum(int(row[column]) for row in ports) for column in (1, 9))
        machine = Path("/proc/stat").read_text().split()[1:9]
        senders = [process.pid for name, process in self._processes.items() if name.startswith("s")]
        return {
            "link": link_bytes,
            "to_workers": to_workers,
            "from_workers": from_workers,
            "ticks": time.monotonic() * os.sysconf("SC_CLK_TCK"),
            "busy_ticks": sum(map(int, machine[:3] + machine[5:])),
            "sender_ticks": self._killed_sender_ticks + sum(map(cpu_ticks, senders)),
        }


def cpu_ticks(pid):
    user, system = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
    return int(user) + int(system)


def train(job, options):
    """Returns the counters as they stood at each release."""
    # One interpreter could not read for hundreds of workers in time.
    count = min(len(job.fabric.workers), TRAINER_PROCESSES)
    context = multiprocessing.get_context("fork")
    news = context.Queue()
    for first in range(count):
        arguments = (job.fabric.workers[first::count], options, news)
        context.Process(target=train_on_all, args=arguments, daemon=True).start()

    readings, keys = {}, [[] for _ in range(options.epochs)]
    with ThreadPoolExecutor(1) as thread:
        fault = thread.submit(inject_fault, job, options)
        for _ in range(2 * options.workers * options.epochs):
            epoch, keys_read = news.get(timeout=PATIENCE_S)
            assert not isinstance(keys_read, str), f"a trainer failed: {keys_read}"
            if epoch not in readings:
                readings[epoch] = job.read_counters()
            keys[epoch] += keys_read
        fault.result()
    for read in keys:
        assert len(read) == len(set(read)) == options.samples, "the slices are not the corpus"
    return [readings[epoch] for epoch in range(options.epochs)]


def train_on_all(workers, options, news):
    """Tells `news` when a worker has an epoch, and again, with the keys, when it has been read."""

    def train_on(name):
        try:
            with reshuffle.connect(RUN / name / "worker.sock") as worker:
                for epoch in range(options.epochs):
                    part = worker.epoch(epoch, PATIENCE_S)
                    news.put((epoch, []))
                    assert all(options.sigma or len(sample) == options.sample_size for sample in part)
                    news.put((epoch, list(part.keys)))
        except (reshuffle.Error, AssertionError) as error:
            news.put((None, f"{name}: {error!r}"))

    with ThreadPoolExecutor(len(workers)) as threads:
        list(threads.map(train_on, workers))


def inject_fault(job, options):
    def is_in_mid_stream(status):
        return (
            status["epoch"] is not None
            and status["next"]["epoch"] + status["next"]["sent"] >= options.fault_at
        )

    if victim := options.kill or options.wipe:
        job.await_status(is_in_mid_stream)
        job.restart(victim, wipes=bool(options.wipe))


def steady_figures(status, readings):
    """The figures of each steady epoch, and what the counters gained over all of them."""
    epochs = [it for it in status["epochs"] if it["epoch"] >= FIRST_STEADY_EPOCH]
    for figures in epochs:
        figures["tc_bytes"] = readings[figures["epoch"]]["link"] - readings[figures["epoch"] - 1]["link"]
    counted = {name: readings[-1][name] - readings[FIRST_STEADY_EPOCH - 1][name] for name in readings[0]}
    return epochs, counted


def summarise(status, readings):
    epochs, counted = steady_figures(status, readings)
    total = {name: sum(it[name] for it in epochs) for name in ("link_bytes", "uncoded_bytes", "repair_bytes")}
    return {
        "epochs": epochs,
        "tc_bytes_an_epoch": counted["link"] // len(epochs),
        "gain_by_tc": total["uncoded_bytes"] / counted["link"],
        "own_count_over_tc": total["link_bytes"] / counted["link"],
        "repair_share": total["repair_bytes"] / total["link_bytes"],
        "median_period_s": statistics.median(it["period_s"] for it in epochs),
        "port_share": counted["to_workers"] / len(status["workers"]) / counted["link"],
        "sent_over_delivered": counted["from_workers"] / total["uncoded_bytes"],
        "busy_cores": counted["busy_ticks"] / counted["ticks"],
        "sender_cores": counted["sender_ticks"] / counted["ticks"],
        "unicast": {it["name"]: it["unicast_cause"] for it in status["workers"] if it["unicast_cause"]},
        "roles": sorted({node["role"] for node in status["nodes"]}),
    }


def describe(report):
    lines = [
        f"epoch {it['epoch']}: {it['tc_bytes']:,} bytes by tc and {it['link_bytes']:,} by our count, "
        f"of which {it['repair_bytes']:,} repair, in {it['period_s']:.2f} s"
        for it in report["epochs"]
    ]
    lines += [
        f"gain by tc {report['gain_by_tc']:.3f}, with {report['tc_bytes_an_epoch']:,} bytes an epoch; "
        f"our count is {report['own_count_over_tc']:.4f} of that",
        f"median period {report['median_period_s']:.2f} s, with {report['busy_cores']:.1f} cores busy, "
        f"{report['sender_cores']:.1f} of them in senders",
        f"a port carries {report['port_share']:.1%} of the stream on average, "
        f"and workers send {report['sent_over_delivered']:.2%} of the bytes that change owner",
    ]
    return "\n".join(
        [*lines, *(f"{name} is served by unicast: {why}" for name, why in report["unicast"].items())]
    )


if __name__ == "__main__":
    main()

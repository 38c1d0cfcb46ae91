"""One job on separate machines, under trainers that read every sample and take no other time.

Run the same command on every machine, each with its own --me. They meet in an etcd that is already running,
and the first master prints the figures. Needs `reshuffle` on PATH, the Python package, and the same
credentials everywhere.

    python benchmarks/machines.py --me "$(hostname)" --job first-try --etcd http://a:2379 \\
        --masters a --senders b,c --relays d,e --hosts f,g,h --workers 24 --dir /scratch \\
        --credentials credentials --corpus synthetic:samples=2880,size=1000000 --rate 2Gbit
"""

import argparse
import contextlib
import json
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from base64 import b64decode, b64encode
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reshuffle

MASTER_PORT, RELAY_PORT = 7400, 8400


class Meetings:
    def __init__(self, args):
        self.args, self.url = args, args.etcd.split(",")[0]

    def attend(self, name, machines, news=None):
        """Returns the news of all the machines, once they have all come."""
        folder = f"/reshuffle-benchmark/{self.args.job}/{name}"
        everybody = {"key": encode(folder + "/"), "range_end": encode(folder + "0")}
        self._call("put", key=encode(f"{folder}/{self.args.me}"), value=encode(json.dumps(news)))
        deadline = time.monotonic() + self.args.patience_s
        while int(self._call("range", **everybody, count_only=True).get("count", 0)) < len(machines):
            if time.monotonic() > deadline:
                sys.exit(f"not all machines have {name}")
            time.sleep(1)
        return [json.loads(b64decode(pair["value"])) for pair in self._call("range", **everybody)["kvs"]]

    def _call(self, verb, **request):
        with urllib.request.urlopen(f"{self.url}/v3/kv/{verb}", json.dumps(request).encode(), 60) as answer:
            return json.load(answer)


def encode(text):
    return b64encode(text.encode()).decode()


def my_nodes(args, folder):
    """Yields the role, name and flags of each node that runs here."""
    corpus, follow = ["--corpus", args.corpus], ["--master", master_addresses(args)]
    if args.me in args.masters:
        flags = ["--dir", folder / "master", "--listen", f"0.0.0.0:{MASTER_PORT}", "--workers", args.workers]
        flags += ["--etcd", args.etcd, "--etcd-job", args.job, *(["--rate", args.rate] if args.rate else [])]
        yield "master", args.me, flags + corpus
    if args.me in args.senders:
        yield "sender", args.me, follow + corpus
    if args.me in args.relays:
        yield "relay", args.me, [*follow, "--listen", f"0.0.0.0:{RELAY_PORT}", "--advertise", args.me]
    if args.me in args.hosts:
        for number in range(args.hosts.index(args.me), args.workers, len(args.hosts)):
            yield "worker", f"w{number}", [*follow, "--dir", folder / f"w{number}"]


def master_addresses(args):
    return ",".join(f"{host}:{MASTER_PORT}" for host in args.masters)


def train(args, worker_folder):
    """Returns the keys of each epoch. The client checks every sample against its hash as it is read."""
    worker, keys = reshuffle.connect(worker_folder / "worker.sock", timeout=args.patience_s), []
    for epoch in range(args.epochs):
        part = worker.epoch(epoch, args.patience_s, progress=False)
        keys.append([key for key, _ in zip(part.keys, part, strict=True)])
    return {"keys": keys, "corpus_samples": part.corpus_samples}


def report(args, trainers):
    samples = trainers[0]["corpus_samples"]
    for epoch in range(args.epochs):
        keys = [key for trainer in trainers for key in trainer["keys"][epoch]]
        if not len(keys) == len(set(keys)) == samples:
            sys.exit(f"epoch {epoch}: the slices are not the corpus")
    argv = ["reshuffle", "status", master_addresses(args), "--json", "--credentials", args.credentials]
    status = json.loads(subprocess.run(argv, check=True, stdout=subprocess.PIPE).stdout)
    print(f"{args.job}: {samples * args.epochs} samples checked")
    for figures in status["epochs"]:
        sent, period_s = figures["link_bytes"], figures["period_s"]
        line = f"  epoch {figures['epoch']}: {sent / 1e6:.0f} MB in {period_s:.2f} s"
        line += f", {sent * 8e-9 / period_s:.2f} Gbit/s, gain {figures['uncoded_bytes'] / sent:.2f}"
        if cap := status["link"]["bits_per_second"]:
            line += f", {period_s * cap / (sent * 8) - 1:.0%} over the bytes' time"
        print(line, flush=True)


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--me", default=socket.gethostname(), help="this machine, as the lists name it")
    parser.add_argument("--job", required=True, help="a name that no earlier run had")
    parser.add_argument("--etcd", required=True, metavar="URLS")
    for role in ("masters", "senders", "relays", "hosts"):
        parser.add_argument(f"--{role}", required=True, metavar="MACHINES", type=lambda text: text.split(","))
    parser.add_argument("--workers", type=int, required=True, help="in all; they are dealt to the hosts")
    parser.add_argument("--dir", required=True, help="where the stores lie while the job runs")
    parser.add_argument("--credentials", required=True)
    parser.add_argument("--corpus", required=True)
    parser.add_argument("--rate", help="the cap [default: none]")
    parser.add_argument("--epochs", type=int, default=5, help="with the first, which takes a whole pass")
    parser.add_argument("--patience-s", type=float, default=600)
    return parser.parse_args()


def main():
    args = parse()
    machines, meetings = {*args.masters, *args.senders, *args.relays, *args.hosts}, Meetings(args)
    if args.me not in machines:
        return
    meetings.attend("arrived", machines)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir)))
        nodes = list(my_nodes(args, folder))
        for role, name, flags in nodes:
            argv = ["reshuffle", role, "--name", name, "--credentials", args.credentials, *map(str, flags)]
            stack.callback(stack.enter_context(subprocess.Popen(argv)).kill)
        workers = [folder / name for role, name, _ in nodes if role == "worker"]
        with ThreadPoolExecutor(len(workers) or 1) as threads:
            mine = list(threads.map(lambda worker: train(args, worker), workers))
        trainers = [trainer for news in meetings.attend("trained", machines, mine) for trainer in news]
        if args.me == args.masters[0]:
            report(args, trainers)
        meetings.attend("reported", machines)
    # The next run's nodes must not meet this one's.
    meetings.attend("stopped", machines)


if __name__ == "__main__":
    main()

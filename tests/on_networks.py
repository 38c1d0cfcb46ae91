"""Jobs on networks that are narrow or odd, on the fabric of benchmarks/fabric.py. test_networks.py runs them.

Each runs in namespaces of its own, and fails by an exception: python tests/on_networks.py CASE TRANSPORT
"""

import sys
import time
from pathlib import Path

import reshuffle
from cluster import PATIENCE_S, in_parallel

sys.path.insert(0, str(Path(__file__).parents[1] / "benchmarks"))

import fabric_job
from fabric import SENDER, SENDER_ENDPOINT, ip_address, run
from fabric_job import RUN


class Job(fabric_job.Job):
    """It starts with no sender. A relay, if one is needed, runs on the last worker's machine."""

    def __init__(self, transport, workers, samples, sample_size, *master_flags, network="--mtu 1500"):
        flags = f"--workers {workers} --samples {samples} --sample-size {sample_size} --senders 0 {network}"
        self.options = fabric_job.argument_parser("").parse_args(flags.split())
        fabric = fabric_job.build_fabric(self.options)
        fabric.connect_workers()
        super().__init__(fabric, self.options, ["--transport", transport, *master_flags])
        if transport == "relay":
            listen = f"{ip_address(workers + 1)}:7410"
            self.add("r0", fabric.workers[-1], "relay", "--master", SENDER_ENDPOINT, "--listen", listen)

    def add_sender(self, host=SENDER, masters=SENDER_ENDPOINT):
        corpus = f"synthetic:samples={self.options.samples},size={self.options.sample_size},sigma=0"
        self.add(
            "s0", host, "sender", "--master", masters, "--corpus", corpus, "--manifest", RUN / "manifest"
        )

    def narrow(self, device, rate, host=None):
        """With a short queue, which leaves the master's heartbeats alone."""
        inside = f"-n {host}" if host else ""
        run(f"tc {inside} qdisc replace dev {device} root tbf rate {rate} burst 32k latency 100ms")

    def epoch(self, epoch):
        def keys_of(name):
            with reshuffle.connect(RUN / name / "worker.sock") as worker:
                return list(worker.epoch(epoch, PATIENCE_S / 2, progress=False).keys)

        keys = [key for part in in_parallel(keys_of, self.fabric.workers) for key in part]
        assert len(keys) == len(set(keys)) == self.options.samples


def narrow_link(transport):
    """With no --rate, each of two blocks takes longer than anybody may be silent."""
    job = Job(transport, 2, 2, 4_000_000, "--scheme", "uncoded", "--spare", 0)
    job.narrow("eth0", "5Mbit", SENDER)
    job.add_sender()
    job.epoch(0)
    assert job.fabric.link_bytes() < 1.2 * 8_000_000


def slow_worker(transport):
    job = Job(transport, 2, 2, 4_000_000, "--scheme", "uncoded", "--spare", 0, "--rate", "100Mbit")
    job.narrow("w0", "5Mbit")
    job.add_sender()
    job.epoch(0)


def with_a_standby(transport, address):
    """Nothing listens there. But the sender looks, since its master has yet to hear from any worker."""

    class SenderFirst(Job):
        def add_workers(self):
            self.add_sender(masters=f"{SENDER_ENDPOINT},{address}")
            time.sleep(3)
            super().add_workers()

    SenderFirst(transport, 2, 20, 10_000).epoch(0)


def standby_on_loopback(transport):
    with_a_standby(transport, "127.0.1.1:7399")


def standby_with_no_route(transport):
    with_a_standby(transport, "192.0.2.1:7400")


def lowered_mtus(transport):
    """The sender's falls in mid-job, and one worker's further. Nodes look at theirs once a second."""
    job = Job(transport, 3, 90, 10_000, "--scheme", "uncoded", "--spare", 0, network="--mtu 9000")
    job.add_sender()
    job.epoch(0)
    job.fabric.set_host_mtu(SENDER, 4000)
    job.fabric.set_host_mtu("w0", 3000)
    epoch, cause, deadline = 0, "", time.monotonic() + PATIENCE_S
    while "its MTU is 3000, and a sender's 4000" not in cause:
        assert time.monotonic() < deadline, cause
        time.sleep(1)
        job.epoch(epoch := epoch + 1)
        cause = str([it["unicast_cause"] for it in (job.status() or {}).get("workers", [])])


def black_hole(transport):
    """One port drops the jumbo packets that every machine is set up for."""
    job = Job(transport, 3, 30, 100_000, network="--mtu 9000 --port-mtu w0=1500")
    job.add_sender()
    job.epoch(0)


def black_hole_at_an_owner(transport):
    job = Job(transport, 3, 90, 100_000, "--spare", 0.5, network="--mtu 9000 --port-mtu w0=1500")
    job.add_sender()
    job.epoch(0)
    before = job.fabric.link_bytes()
    job.epoch(1)
    assert job.fabric.link_bytes() - before < 0.08 * 9_000_000  # others need two ninths from it


def black_hole_out_of_an_owner(transport):
    """The port drops only what the worker sends, so its links to the sender never stall."""
    job = Job(transport, 3, 90, 100_000, "--spare", 0.5, network="--mtu 9000")
    job.add_sender()
    job.epoch(0)
    run("tc -n w0 qdisc replace dev eth0 root tbf rate 1gbit burst 8000 limit 10m")
    for epoch in [1, 2]:
        job.epoch(epoch)
    before = job.fabric.link_bytes()
    job.epoch(3)
    assert job.fabric.link_bytes() - before < 0.08 * 9_000_000


def raised_mtu(transport):
    """Only the sender's machine takes the larger packets."""
    job = Job(transport, 3, 30, 100_000, "--spare", 0)
    job.add_sender()
    job.epoch(0)
    job.fabric.set_host_mtu(SENDER, 9000)
    for epoch in [10, 20]:
        time.sleep(3)
        job.epoch(epoch)
    assert "served by unicast" not in str(job.status())


def new_address(transport):
    """The machine runs the sender and a worker. Only a sender can refill the other worker."""
    job = Job(transport, 2, 20, 10_000, "--scheme", "uncoded", "--spare", 0)
    job.add_sender("w1")
    job.epoch(0)
    run("ip -n w1 address flush dev eth0")
    run(f"ip -n w1 address add {ip_address(99)}/16 dev eth0")
    job.restart("w0", wipes=True)
    for epoch in [1, 2]:
        job.epoch(epoch)


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2])

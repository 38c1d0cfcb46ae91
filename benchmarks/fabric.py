"""Builds a multicast fabric on this machine, and runs `reshuffle check-network` on it, with credentials.

    sender ==shared link, capped by tc==> bridge with IGMP snooping --> w0, w1, ... a network namespace each

It needs `ip` and `tc` (iproute2) and `unshare`, and no root where users may make namespaces. The fabric is
connected to nothing else, and vanishes with this process however that ends. Flags that are not listed here go
to the sender, such as --duration and --max-groups.

    make fabric ARGS='--workers 240 --link 800Mbit'
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

SENDER = "sender"
SENDER_ADDRESS = "10.99.0.1"
SENDER_ENDPOINT = f"{SENDER_ADDRESS}:7400"
CREDENTIALS = "/run/credentials"
# A bridge prunes nothing until its querier has waited this long for answers.
FIRST_QUERY_RESPONSE_S = 1
# IGMP's default. A thousand hosts that all answer in one second overflow the kernel's queues, and a bridge
# forgets a host after two lost answers.
QUERY_RESPONSE_S = 10


def main():
    options, sender_flags = argument_parser(__doc__).parse_known_args()
    if os.getpid() != 1:
        rerun_in_namespaces()
    fabric = build(options)
    sender_flags += ["--rate", options.rate or options.link, *(["--json"] if options.json else [])]
    sender, worker_exits = check_network(fabric, sender_flags)
    if options.json and sender.stdout:
        outside = {"tc_link_bytes": fabric.link_bytes(), "worker_exits": worker_exits}
        print(json.dumps(json.loads(sender.stdout) | outside))
    elif sender.stdout:
        print(f"{sender.stdout}\ntc counted {fabric.link_bytes():,} bytes on the shared link")
    sys.exit(sender.returncode)


def build(options):
    fabric = Fabric(options.workers, options.mtu, options.switch_groups, has_querier=not options.no_querier)
    fabric.cap_link(options.link)
    if options.switch_rate:
        fabric.cap_switch(options.switch_rate)
    faults = [
        (options.port_mtu, fabric.set_port_mtu),
        (options.host_mtu, fabric.set_host_mtu),
        (options.port_rate, fabric.cap_port),
        (options.host_rate, fabric.cap_host),
        (options.port_loss, fabric.lose_datagrams),
        (options.block, fabric.block),
    ]
    for settings, apply in faults:
        for name, value in settings:
            for worker in fabric.workers if name == "all" else [name]:
                apply(worker, value)
    return fabric


def argument_parser(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--workers", type=int, default=16, help="1,022 at most, which fills a bridge")
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--link", default="800Mbit", metavar="RATE", help="what the shared link carries")
    parser.add_argument("--rate", help="what the sender tries [default: --link]")
    parser.add_argument("--json", action="store_true")
    faults = parser.add_argument_group("faults", "Each is for one worker, or for `all`.")
    faults.add_argument("--no-querier", action="store_true")
    faults.add_argument(
        "--switch-rate", metavar="RATE", help="a narrower link further on, with 1 MB of queue"
    )
    faults.add_argument("--switch-groups", type=int, default=8192, metavar="N", help="the bridge's table")
    examples = {
        "--port-mtu": "1500",
        "--host-mtu": "1500",
        "--port-rate": "100Mbit",
        "--host-rate": "20Mbit",
        "--port-loss": "0.01",
        "--block": "224.0.0.0/4",
    }
    for flag, example in examples.items():
        faults.add_argument(flag, type=worker_and_value, action="append", default=[], metavar=f"w3={example}")
    return parser


def worker_and_value(text):
    worker, value = text.split("=")
    return worker, value


def rerun_in_namespaces():
    """Becomes the first process of new namespaces. When it ends, the kernel ends all that it has made."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if missing := [tool for tool in ["unshare", "ip", "tc", "reshuffle"] if not shutil.which(tool)]:
        sys.exit(f"error: this needs {' and '.join(missing)} on PATH")
    as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
    namespaces = ["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
    os.execvp("unshare", ["unshare", *as_root, *namespaces, sys.executable, *sys.argv])


class Fabric:
    """This process's own network namespace is the switch. Each host's port there has the host's name."""

    def __init__(self, workers, mtu, switch_groups, has_querier):
        self.workers = [f"w{number}" for number in range(workers)]
        run("mount -t tmpfs fabric /run")
        run("mount -t sysfs fabric /sys")
        # IPv6's own multicast would show in the counters, and netfilter would look at every copy.
        set_if_present("/proc/sys/net/ipv6/conf/default/disable_ipv6", 1)
        set_if_present("/proc/sys/net/bridge/bridge-nf-call-iptables", 0)
        batch(
            "ip",
            "link add switch type bridge mcast_snooping 1 mcast_igmp_version 3"
            f" mcast_hash_max {switch_groups} mcast_query_response_interval {FIRST_QUERY_RESPONSE_S * 100}",
            f"link set switch up type bridge mcast_querier {int(has_querier)}",
        )
        hosts = {host: number for number, host in enumerate([SENDER, *self.workers], start=1)}
        for host, number in hosts.items():
            self._add_host(host, number, mtu, hosts.values() if host == SENDER else [hosts[SENDER]])
        self._spread_copying()
        time.sleep(1.5 * FIRST_QUERY_RESPONSE_S)
        run(f"ip link set switch type bridge mcast_query_response_interval {QUERY_RESPONSE_S * 100}")

    def _add_host(self, host, number, mtu, neighbours):
        batch(
            "ip",
            f"netns add {host}",
            f"link add {host} mtu {mtu} master switch up type veth peer name eth0 mtu {mtu} netns {host}",
        )
        batch(
            f"ip -n {host}",
            f"link set eth0 address {mac_address(number)} addrgenmode none",
            f"address add {ip_address(number)}/16 dev eth0",
            "link set eth0 up",
            "link set lo up",
            *map(neighbour_entry, neighbours),
        )

    def connect_workers(self):
        """Lets workers reach each other over the switch, without crossing the shared link."""
        numbers = range(2, 2 + len(self.workers))
        for worker in self.workers:
            batch(f"ip -n {worker}", *map(neighbour_entry, numbers))

    def _spread_copying(self):
        """Lets all cores share the bridge's work (RPS), which otherwise falls on the sender's."""
        mask = f"{sum(1 << core for core in os.sched_getaffinity(0)):x}"
        words = [mask[max(0, end - 8) : end] for end in range(len(mask), 0, -8)]
        try:
            Path(f"/sys/class/net/{SENDER}/queues/rx-0/rps_cpus").write_text(",".join(reversed(words)))
        except (PermissionError, FileNotFoundError):
            print(
                "note: without root or RPS one core does all copying, which limits the rate", file=sys.stderr
            )

    def cap_link(self, rate):
        run(f"tc -n {SENDER} qdisc add dev eth0 root tbf rate {rate} burst 256k limit 8m")

    def cap_switch(self, rate):
        """Drops what the sender's port brings beyond `rate`. Only loss can tell the sender of that."""
        batch("ip", "link add narrow up type ifb")
        batch(
            "tc",
            f"qdisc add dev narrow root tbf rate {rate} burst 128k limit 1m",
            f"qdisc add dev {SENDER} clsact",
            f"filter add dev {SENDER} ingress protocol ip u32 match u32 0 0"
            " action mirred egress redirect dev narrow",
        )

    def cap_port(self, worker, rate):
        run(f"tc qdisc add dev {worker} root tbf rate {rate} burst 128k limit 1m")

    def cap_host(self, worker, rate):
        """Caps what the worker sends. Its port's cap is on what it receives."""
        run(f"tc -n {worker} qdisc add dev eth0 root tbf rate {rate} burst 128k limit 1m")

    def set_port_mtu(self, worker, mtu):
        run(f"ip link set {worker} mtu {mtu}")
        self._send_singly(SENDER)
        self._send_singly(worker)

    def set_host_mtu(self, worker, mtu):
        """Unlike a port's alone, TCP learns of this one."""
        self.set_port_mtu(worker, mtu)
        run(f"ip -n {worker} link set eth0 mtu {mtu}")

    def _send_singly(self, host):
        """Otherwise a burst crosses the bridge in one piece, whatever the size of its packets."""
        run(f"ip -n {host} link set eth0 gso_max_segs 1")

    def lose_datagrams(self, worker, share):
        """Drops each UDP datagram at its port by a draw of its own."""
        self._send_singly(SENDER)
        classic_bpf = [
            "48 0 0 23",  # load the IP protocol
            "21 0 3 17",  # unless it is UDP, keep
            "32 0 0 4294963256",  # load 32 random bits
            f"37 1 0 {int(float(share) * (2**32 - 1))}",  # if they are greater, keep
            "6 0 0 1",  # drop
            "6 0 0 0",  # keep
        ]
        self._drop(worker, f'bpf bytecode "{len(classic_bpf)},{",".join(classic_bpf)}"')

    def block(self, worker, addresses):
        self._drop(worker, f"u32 match ip dst {addresses}")

    def _drop(self, worker, match):
        """Sends what its port has that matches to a device that is down."""
        batch(
            "tc",
            f"qdisc replace dev {worker} clsact",
            f"filter add dev {worker} egress protocol ip {match} action mirred egress redirect dev lo",
        )

    def link_bytes(self):
        """All that has left the sender, with the headers of every datagram."""
        return json.loads(run(f"tc -n {SENDER} -statistics -json qdisc show dev eth0 root"))[0]["bytes"]

    def command_on(self, host, *command):
        return ["ip", "netns", "exec", host, *command]


def check_network(fabric, sender_flags):
    """Returns the finished sender, and each worker's exit code if the sender ran to its end."""
    run(f"reshuffle credentials {CREDENTIALS}")

    def command(host, role, *flags):
        check = ["reshuffle", "check-network", "--credentials", f"{CREDENTIALS}/{role}"]
        return fabric.command_on(host, *check, *flags)

    workers = {
        name: subprocess.Popen(
            command(name, "worker", "--sender", SENDER_ENDPOINT, "--name", name), stdout=subprocess.DEVNULL
        )
        for name in fabric.workers
    }
    flags = ["--listen", SENDER_ENDPOINT, "--workers", str(len(workers)), *sender_flags]
    sender = subprocess.run(command(SENDER, "sender", *flags), stdout=subprocess.PIPE, text=True)
    return sender, {name: worker.wait() for name, worker in workers.items() if sender.stdout}


def ip_address(number):
    return f"10.99.{number // 256}.{number % 256}"


def mac_address(number):
    return f"02:00:00:00:{number // 256:02x}:{number % 256:02x}"


def neighbour_entry(number):
    """Entries that ARP learns would count against one limit for the whole machine, by default 1,024."""
    return f"neighbour add {ip_address(number)} lladdr {mac_address(number)} dev eth0"


def set_if_present(path, value):
    if Path(path).exists():
        Path(path).write_text(str(value))


def run(command, lines=None):
    done = subprocess.run(command.split(), input=lines, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"error: `{command}` failed: {done.stderr.strip()}")
    return done.stdout


def batch(tool, *commands):
    run(f"{tool} -batch -", "\n".join(commands) + "\n")


if __name__ == "__main__":
    main()

"""Counts of the shared link's bytes from outside the job, one for each transport."""

import json
import os
import subprocess
import sys

from cluster import free_port

IN_OWN_NETWORK = "RESHUFFLE_TEST_IN_OWN_NETWORK"
# Below the ports that the kernel hands out.
FIRST_SENDER_PORT = 7500


def count_at_the_relay(drill):
    """All that crosses the link enters the relay once. Returns a function that gives the bytes so far."""
    port = free_port()
    tap = drill.tap(("127.0.0.2", port), ("127.0.0.1", port))
    drill.restart_with("r0", "--listen", f"127.0.0.1:{port}", "--advertise", "127.0.0.2")
    return lambda: tap.bytes_to_server


def count_in_the_kernel(drill):
    """Has `tc` count every datagram, and all that senders say to workers, with their headers."""
    assert IN_OWN_NETWORK in os.environ, "this would count the whole machine's loopback"
    ports = dict(enumerate(drill.cluster.named("sender"), start=FIRST_SENDER_PORT))
    matches = ["protocol 17 0xff", *(f"sport {port} 0xffff" for port in ports)]
    # The qdisc of an earlier drill, if there was one.
    subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], capture_output=True)
    run("tc qdisc add dev lo root handle 1: htb")
    run("tc class add dev lo parent 1: classid 1:1 htb rate 100gbit quantum 65536")
    for match in matches:
        run(f"tc filter add dev lo parent 1: protocol ip u32 match ip {match} flowid 1:1")
    run("tc qdisc add dev lo parent 1:1 handle 2: pfifo limit 10000")
    for port, sender in ports.items():
        drill.restart_with(sender, "--port-for-workers", str(port))
    return lambda: json.loads(run("tc -statistics -json qdisc show dev lo parent 1:1"))[0]["bytes"]


COUNTERS = {"relay": count_at_the_relay, "multicast": count_in_the_kernel, "peers": count_in_the_kernel}


def enter_own_network():
    """Runs this program anew in a network namespace with nothing but loopback, unless it is there already."""
    if IN_OWN_NETWORK not in os.environ:
        os.environ.update({IN_OWN_NETWORK: "1", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"})
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.orig_argv[1:]])
    run("ip link set lo up")


def run(command):
    return subprocess.run(command.split(), stdout=subprocess.PIPE, text=True, check=True).stdout

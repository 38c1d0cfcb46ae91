"""Machines meet and train under any address by which torchrun would find the head."""

import re
import subprocess

import pytest

from cluster import wait_until
from launches import finish, train
from open_bugs import bug_shows

pytestmark = pytest.mark.usefixtures("corpus")

HOSTS = "abc"
# What the head's name stands for on the head and on the others, and what else all machines have.
LOOPBACK = (["127.0.1.1", "fd00::a"], ["fd00::a"], "")
CLUSTERS = {
    "plain": (["fd00::a"], ["fd00::a"], ""),
    "own name is loopback": LOOPBACK,
    "own name is only loopback": (["127.0.1.1"], ["fd00::a"], ""),
    "A record with no route": (["192.0.2.7", "fd00::a"], ["192.0.2.7", "fd00::a"], ""),
    "A record behind a dead route": (
        ["192.0.2.7", "fd00::a"],
        ["192.0.2.7", "fd00::a"],
        "ip addr add 172.17.0.1/16 dev side; ip route add default dev side",
    ),
    "A record of a side network": (
        ["172.17.0.1", "fd00::a"],
        ["fd00::a"],
        "ip addr add 172.17.0.1/16 dev side",
    ),
}


def use_only_ipv6(network, on_the_head, on_the_others, setup):
    for host in HOSTS:
        network.sh(host, f"ip -4 addr flush dev eth0; ip addr add fd00::{host}/64 dev eth0 nodad")
        if setup:
            network.sh(host, "ip link add side up type veth peer name back; ip link set back up; " + setup)
        lines = [f"{address} a" for address in (on_the_head if host == "a" else on_the_others)]
        lines += ["127.0.0.1 localhost", *[f"127.0.1.1 {host}"] * (host != "a")]
        (network.site.folder / f"hosts-{host}").write_text("\n".join(lines) + "\n")


def assert_peers_exchange(machines, corpus):
    for epoch in range(3):
        train(machines, epoch, corpus)
    assert any(epoch["peer_bytes"] for epoch in machines[0].status()["epochs"])


@pytest.mark.parametrize("cluster", CLUSTERS)
def test_a_cluster_with_only_ipv6_trains(network, corpus, cluster):
    use_only_ipv6(network, *CLUSTERS[cluster])
    assert_peers_exchange(machines := network.launch(HOSTS, "--senders", 2), corpus)
    finish(machines)


@pytest.mark.parametrize("flags", ["--senders 2", "--transport relay --masters 3 --senders 3"])
def test_a_machine_with_only_ipv6_trains_beside_others_that_have_both_families(network, corpus, flags):
    both = ["10.8.0.1", "fd00::a"]
    use_only_ipv6(network, both, both, "")
    for number, host in enumerate("ab", 1):
        network.sh(host, f"ip addr add 10.8.0.{number}/24 dev eth0")
    machines = network.launch(HOSTS, *flags.split())
    for epoch in range(3):
        train(machines, epoch, corpus)
    finish(machines)


@pytest.mark.parametrize("flags", ["--transport relay --masters 3 --senders 3", "--interface eth0"])
def test_all_nodes_and_status_work_with_only_ipv6(network, corpus, flags):
    use_only_ipv6(network, ["127.0.1.1"], ["192.0.2.7", "fd00::a"], "")
    machines = network.launch(HOSTS, *flags.split())
    for epoch in range(2):
        train(machines, epoch, corpus)
    status = ["reshuffle", "status", f"a:{network.site.port}", "--credentials", "credentials"]
    for host in "ab":
        subprocess.run([*network.prefix(host), *status], check=True)
    finish(machines)


@pytest.mark.parametrize("cluster", ["own name is loopback", "A record of a side network"])
def test_a_head_that_began_alone_takes_in_a_machine_over_ipv6(network, corpus, cluster):
    use_only_ipv6(network, *CLUSTERS[cluster])
    place = {"PET_NNODES": "1:2", "PET_RDZV_BACKEND": "c10d", "PET_RDZV_ENDPOINT": "a"}
    place["PET_RDZV_CONF"] = "last_call_timeout=0"
    train([head := network.start("a", **place)], 0, corpus)
    late = network.start("b", **place)
    wait_until(lambda: len(head.status()["members"]) == 2, "the late machine is a member")
    for epoch in (1, 2):
        train([head, late], epoch, corpus)


def test_the_heads_address_may_be_in_brackets(network, corpus):
    use_only_ipv6(network, *LOOPBACK)
    place = {"NNODES": 2, "MASTER_ADDR": "[fd00::a]"}
    train([network.start(host, NODE_RANK=rank, **place) for rank, host in enumerate("ab")], 0, corpus)


def test_the_machine_with_is_host_is_the_head_behind_a_translated_address(network, corpus):
    rule = f"type nat hook output priority -100; ip daddr 10.9.0.100 dnat to {network.address('a')};"
    for host in "ab":
        network.sh(host, f"nft 'table ip nat {{ chain out {{ {rule} }}; }}'")
    place = {"PET_NNODES": 2, "PET_RDZV_BACKEND": "c10d", "PET_RDZV_ENDPOINT": "10.9.0.100"}
    machines = [network.start(host, PET_RDZV_CONF=f"is_host={host == 'a'}", **place) for host in "ab"]
    assert_peers_exchange(machines, corpus)


@pytest.mark.parametrize("family", ["IPv4", "IPv6"])
def test_a_head_whose_name_is_loopback_is_reached_in_either_family_under_bindv6only(network, corpus, family):
    if family == "IPv6":
        use_only_ipv6(network, *CLUSTERS["own name is only loopback"])
    for host in HOSTS:
        network.sh(host, "echo 1 > /proc/sys/net/ipv6/bindv6only")
    network.set_names("a", a="127.0.1.1")
    assert_peers_exchange(machines := network.launch(HOSTS, "--senders", 2), corpus)
    finish(machines)


@pytest.mark.parametrize("cluster", ["plain", "own name is only loopback"])
def test_a_cluster_with_no_ipv4_on_loopback_trains(network, corpus, cluster):
    use_only_ipv6(network, *CLUSTERS[cluster])
    for host in HOSTS:
        network.sh(host, "ip -4 addr flush dev lo")
    assert_peers_exchange(machines := network.launch(HOSTS, "--senders", 2), corpus)
    finish(machines)


def test_a_machine_alone_with_no_ipv4_on_loopback_trains_without_credentials(network, corpus):
    network.sh("a", "ip -4 addr flush dev eth0; ip -4 addr flush dev lo")
    machines = [network.site.start("a", prefix=network.prefix("a"))]
    train(machines, 0, corpus)
    finish(machines)


def join_one_by_one(network, corpus, hosts):
    """Host b has only IPv6, and the others have both families."""
    both = ["10.8.0.1", "fd00::a"]
    use_only_ipv6(network, both, both, "")
    for number, host in enumerate("ac", 1):
        network.sh(host, f"ip addr add 10.8.0.{number}/24 dev eth0")
    place = {"PET_NNODES": "1:3", "PET_RDZV_BACKEND": "c10d", "PET_RDZV_ENDPOINT": "a"}
    place["PET_RDZV_CONF"] = "last_call_timeout=0"
    machines = []
    for epoch, host in enumerate(hosts):
        machines.append(network.start(host, **place))
        if epoch:
            wait_until(lambda: len(machines[0].status()["members"]) == len(machines), f"{host} is a member")
        train(machines, epoch, corpus)
    return machines


def assert_workers_listen_on_ipv6(machines):
    """A machine with only IPv6 waits in each epoch for any worker that does not, and then asks a sender."""
    for machine in machines:
        [log] = machine.dir.glob("*/logs/w*.log")
        assert re.findall('listening for workers address="(.*)"', log.read_text())[-1].startswith("[fd00::")


def test_a_late_machine_with_both_families_follows_one_that_has_only_ipv6(network, corpus):
    assert_workers_listen_on_ipv6(join_one_by_one(network, corpus, "abc"))


def test_machines_that_met_over_ipv4_turn_to_ipv6_for_a_late_one_that_has_only_that(network, corpus):
    machines = join_one_by_one(network, corpus, "acb")
    with bug_shows():
        assert_workers_listen_on_ipv6(machines)

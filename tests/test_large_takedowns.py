"""A launch of a job whose record has a long list of dropped samples."""

import array
import random
import re
import subprocess

import pytest

from cluster import in_parallel, output_of
from launches import finish

pytestmark = pytest.mark.slow

# Half of them are taken down, so the list of those takes a bit for each.
WINDOWS = 1_200_000
LIST_BYTES = WINDOWS // 8


def output_on(network, host, line):
    argv = [*network.prefix(host), "sh", "-ec", f"PATH=$PATH:/usr/sbin:/sbin; {line}"]
    return subprocess.run(argv, check=True, stdout=subprocess.PIPE, text=True).stdout


@pytest.fixture
def start_after_a_takedown(network, folder, tmp_path):
    """`start(host, machines)` runs the line of a job that lacks half of its samples. Its epochs are short."""
    (folder / "t.bin").write_bytes(array.array("Q", range(WINDOWS)).tobytes())
    corpus = ["--source", f"web={folder}", "--format", "tokens", "--window", 2, "--token-bytes", 4]
    manifest, keys = ["--manifest", tmp_path / "manifest"], tmp_path / "keys"
    output_of("index", *corpus, *manifest)
    keys.write_text(
        "".join(f"web/t.bin#{it}\n" for it in random.Random(1).sample(range(WINDOWS), WINDOWS // 2))
    )
    output_of("takedown", *manifest, "--keys", keys)
    flags = [*corpus, *manifest, "--job", "j", "--readers", 6, "--epoch-samples", 120, "--mix", "web=1"]

    def start(host, machines):
        place = {"NNODES": machines, "MASTER_ADDR": "a", "NODE_RANK": network.HOSTS.index(host)}
        return network.start(host, *flags, RESHUFFLE_CORPUS=None, **place)

    return start


def read_an_epoch(machines, epoch):
    for machine in machines:
        machine.tell(epoch)
    in_parallel(lambda machine: machine.answer(), machines)
    finish(machines)


def test_a_machine_on_a_slow_link_joins_a_relaunch_after_a_large_takedown(network, start_after_a_takedown):
    read_an_epoch([start_after_a_takedown(host, 2) for host in "ab"], 0)
    network.sh("b", "tc qdisc add dev eth0 root tbf rate 150kbit burst 10k limit 30k")
    read_an_epoch([start_after_a_takedown(host, 2) for host in "ab"], 1)


def test_the_head_does_not_get_a_large_takedown_from_every_machine(network, start_after_a_takedown):
    """Hundreds of such lists keep a head too busy for its heartbeats, and are then all sent again."""

    def bytes_to_the_head():
        return int(re.search(r"eth0: *(\d+)", output_on(network, "a", "cat /proc/net/dev"))[1])

    read_an_epoch([start_after_a_takedown(host, 6) for host in "abcdef"], 0)
    before = bytes_to_the_head()
    head, *_ = [start_after_a_takedown(host, 6) for host in "abcde"]
    head.await_line("5 of 6")
    assert bytes_to_the_head() - before <= 2 * LIST_BYTES

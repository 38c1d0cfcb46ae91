"""An operator's request may reach the master long after its command has given up."""

import os
import socket
import threading

import pytest

from cluster import Process, flag, in_parallel, output_of, run_reshuffle, wait_until
from test_confirmed_changes import GONE, end, keys_on


def read_message(link):
    prefix = link.recv(4, socket.MSG_WAITALL)
    return prefix + link.recv(int.from_bytes(prefix, "little"), socket.MSG_WAITALL)


def test_a_removal_that_gave_up_does_not_undo_a_later_addition(up):
    cluster, held = up(3), []
    cluster.epoch(0)
    host, port = flag(cluster, "m0", "--listen").split(":")

    def hold_the_request(listener, master):
        with listener.accept()[0] as operator:
            master.sendall(read_message(operator))
            operator.sendall(read_message(master))
            held.append(read_message(operator))

    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection((host, port)) as master:
        threading.Thread(target=hold_the_request, args=[listener, master], daemon=True).start()
        gave_up = run_reshuffle("members", "{}:{}".format(*listener.getsockname()), "remove", "w2")
        assert gave_up.returncode == 1, gave_up.stderr
        cluster.command("members", "add", "w2")
        master.sendall(held[0])
        read_message(master)
    assert cluster.status()["members"] == cluster.workers


def test_changes_that_are_asked_for_at_once_are_all_made(up):
    cluster = up(12)
    cluster.epoch(0)
    leavers = cluster.workers[7:]
    for verb, members in [("remove", cluster.workers[:7]), ("add", cluster.workers)]:
        in_parallel(lambda name, verb=verb: cluster.command("members", verb, name), leavers)
        wait_until(lambda members=members: set(cluster.status()["members"]) == set(members), "all are made")


@pytest.mark.parametrize("next_job", ["the same", "another name", "another seed"])
def test_a_slow_drop_changes_no_other_job_that_has_taken_the_address(tmp_path, site, corpus, next_job):
    flags = {"the same": [], "another name": ["--job", "b"], "another seed": ["--seed", 1]}[next_job]
    output_of("index", tmp_path / "corpus", "--manifest", manifest := tmp_path / "manifest")
    line = ["--readers", 4, "--manifest", manifest]
    keys_on(first := site.launch("a", *line), 0)
    os.mkfifo(pipe := tmp_path / "keys")
    argv = ["reshuffle", "corpus", f"127.0.0.1:{site.port}", "drop", "--keys", pipe]
    with Process(argv) as command:
        # The pipe opens once the command has the job's status, and reads its keys.
        with pipe.open("w") as keys:
            end(first)
            keys_on(second := site.launch("b", *line, *flags), 0)
            keys.write(GONE)
        assert command.exit_code() == (0 if next_job == "the same" else 2)
    assert (GONE in keys_on(second, 1)) == (next_job != "the same")

"""An operator's request may reach the master long after its command has given up."""

import socket
import threading

from cluster import flag, in_parallel, run_reshuffle, wait_until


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

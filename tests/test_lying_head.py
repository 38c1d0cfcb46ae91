"""The head of a launch needs only a worker's credentials, so no machine writes or deletes on its word."""

import json
import socket
import struct
import time
import zlib

import msgpack
import pytest

from cluster import PATIENCE_S
from launches import finish, train

LOOPBACK = [127, 0, 0, 1]


def framed(version, message):
    body = version + msgpack.packb(message)
    body += struct.pack("<I", zlib.crc32(body))
    return struct.pack("<I", len(body)) + body


def lead(site, host, roles, lie, earlier_jobs=(), flags=()):
    """Plays the head for one real machine, until that has refused or has had time to act."""
    with socket.create_server(("127.0.0.1", site.port - 1)) as listener:
        machine = site.start(host, *flags, NNODES=2, NODE_RANK=1)
        listener.settimeout(PATIENCE_S)
        link = listener.accept()[0]
    with link, link.makefile("rb") as incoming:

        def receive():
            body = incoming.read(struct.unpack("<I", incoming.read(4))[0])
            return body[:2], msgpack.unpackb(body[2:-4])

        version, arrival = receive()
        notes = [json.loads(it.read_text()) for it in (site.folder / host).glob("*/launch.json")]

        def send(message):
            link.sendall(framed(version, message))

        last = arrival["Arrive"][0]["last"]
        send({"Prepare": {"roles": roles, "earlier_jobs": earlier_jobs}})
        while roles and "Prepared" not in (stage := receive()[1]["Report"]):
            if "Broken" in stage:
                return machine
            send("Alive")
        port = stage["Prepared"]["master_port"] if roles else site.port
        start = {
            **{name: last[name] for name in ("job", "worker")},
            "members": notes[0]["members"],
            "launch": last["id"] + 1,
            "roles": roles,
            "masters": [{"V4": [LOOPBACK, port]}],
            "needs_the_head": False,
            "address": {"V4": LOOPBACK},
        }
        send({"Start": start | lie(start)})
        time.sleep(1)
        send({"Abort": "\x1b[2Jthe head has gone"})
        assert machine.exit_code() == 2
    return machine


def files_in(folder):
    return {path for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("roles", [[["Master", 0], ["Sender", 0]], []], ids=["the master's", "a worker's"])
@pytest.mark.parametrize("lie", ["job", "early launch", "late launch", "name"])
def test_a_machine_keeps_its_data_and_writes_nothing_elsewhere(site, corpus, tmp_path, roles, lie):
    train(machines := site.launch("ab"), 0, corpus)
    finish(machines)
    folder = tmp_path / "a/run-0"
    before = {path: path.read_bytes() for path in [folder / "launch.json", *files_in(folder / "worker")]}
    lies = {
        "job": lambda start: {"job": start["job"] | {"id": [7] * 16}},
        "early launch": lambda _: {"launch": 1},
        "late launch": lambda _: {"launch": 2**64 - 1},
        "name": lambda _: {"worker": str(tmp_path / "home/.bashrc.d/chosen")},
    }
    machine = lead(site, "a", roles, lies[lie])
    assert not (tmp_path / "home").exists()
    assert machine.status()["epoch"] == 0
    assert {path: path.read_bytes() for path in before} == before
    assert "\x1b" not in machine.log.read_text()


def test_made_up_votes_do_not_cost_a_master_its_record(site, corpus, tmp_path):
    for hosts, flags in [("ab", []), ("c", ["--scheme", "ring"])]:
        train(machines := site.launch(hosts, *flags), 0, corpus)
        finish(machines)
    other = json.loads((tmp_path / "c/run-0/launch.json").read_text())["job"]
    votes = [{"job": other, "origin": None, "machines": 9}]
    machine = lead(site, "a", [["Master", 0]], lambda _: {"job": other}, votes)
    assert machine.exit_code() == 2
    assert (machine.status()["epoch"], machine.status()["spec"]["scheme"]) == (0, "lookahead")


def test_the_flags_that_a_head_names_steer_no_terminal_and_no_shell(site, corpus, tmp_path):
    glob = "{class0/*,\x1b'; touch x #}"
    assert site.start("c", "--job", "mine", "--exclude", glob, command=["true"]).exit_code() == 0
    (note,) = tmp_path.glob("c/*/launch.json")
    last = json.loads(note.read_text())
    votes = [{name: last[name] for name in ("job", "origin", "recipe")} | {"machines": 1}]
    machine = lead(site, "a", [["Master", 0]], None, votes, ["--job", "mine"])
    assert machine.exit_code() == 2
    assert r"""--exclude '{class0/*,\u{1b}'\''; touch x #}'""" in machine.log.read_text()
    assert "\x1b" not in machine.log.read_text()

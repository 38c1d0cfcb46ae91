"""What callers that are no members can make a launch's master keep."""

import json
import socket
import struct
import zlib

import msgpack

from cluster import PATIENCE_S, wait_until
from launches import train


def receive(link):
    """A frame's version and message."""
    with link.makefile("rb") as incoming:
        body = incoming.read(struct.unpack("<I", incoming.read(4))[0])
    return body[:2], msgpack.unpackb(body[2:-4])


def test_a_master_keeps_no_guests_among_its_ended_workers(site, corpus, processes, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        processes.start("status", ["reshuffle", "status", f"127.0.0.1:{listener.getsockname()[1]}"])
        with listener.accept()[0] as link:
            version, _ = receive(link)
        processes.kill("status")
    train(site.launch("ab", "--job", "ours"), 0, corpus)
    launch_id = json.loads((tmp_path / "a/ours/launch.json").read_text())["id"]

    def report_end(name):
        question = {"launch": launch_id, "worker": name, "joining": None, "has_ended": True}
        body = version + msgpack.packb({"AskLaunch": question})
        body += struct.pack("<I", zlib.crc32(body))
        with socket.create_connection(("127.0.0.1", site.port), PATIENCE_S) as link:
            link.sendall(struct.pack("<I", len(body)) + body)
            return receive(link)[1]["order"]["Launch"]

    for name in ("guest0", "guest1", "guest2"):
        place = ["--name", name, "--dir", name, "--master", f"127.0.0.1:{site.port}"]
        processes.start(name, ["reshuffle", "worker", *place, "--job", "ours"])
        wait_until(lambda it=name: not report_end(it)["is_worker_silent"], "the guest is heard")
        processes.kill(name)
        wait_until(
            lambda it=name: (
                not any(w["name"] == it and w["connected"] for w in site.machines[0].status()["workers"])
            ),
            "it has gone",
        )
    wait_until(lambda: report_end("nobody")["ended"] == [], "they are forgotten")

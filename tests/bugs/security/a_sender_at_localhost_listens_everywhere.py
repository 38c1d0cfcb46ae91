"""A sender whose addresses are all `localhost` opens its share of the corpus to the network, under
--insecure.

Promise: docs/security.md: "Nodes listen on loopback unless told otherwise". It offers --insecure also for
jobs on one machine, to turn off the check of users. The master and the head of a launch stay on loopback
then.

Seen: with `--answer-at localhost:PORT --insecure`, the sender listens on 0.0.0.0, and answers whoever
calls there, with no key. On that port a caller can have files indexed, and read staged samples.

Cause: crates/program/src/sharing.rs (for_sender) takes any name that resolves to loopback for the
machine's own, and widens it. launch/src/meeting.rs (stays_local) makes an exception for `localhost`, and
this does not.

Control: the address is written as 127.0.0.1:PORT.
"""

import socket

from _rig import CONTROL, Site, free_port, judge, wait_until


def answers(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


def case():
    with Site() as site:
        port = free_port()
        address = f"{'127.0.0.1' if CONTROL else 'localhost'}:{port}"
        site.spawn(
            "s0",
            "sender",
            "--name",
            "s0",
            "--master",
            f"localhost:{free_port()}",
            "--corpus",
            site.corpus,
            "--senders-at",
            address,
            "--answer-at",
            address,
            "--insecure",
        )
        assert wait_until(lambda: answers("127.0.0.1", port), 30), site.log("s0")
        is_wide = answers("127.0.0.2", port)
        return (
            not is_wide,
            f"told to answer at {address}, the sender listens on {'every address' if is_wide else 'that alone'}",
        )


judge(case)

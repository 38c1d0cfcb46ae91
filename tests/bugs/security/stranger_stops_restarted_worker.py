"""docs/promises.md: if "a master of another job or version takes the address", nodes "keep what they hold,
and wait for their own".

The first master is dead, the second leads, and a stranger with no key answers on the dead one's port with
seven bytes. Any node that then restarts exits with 2 before it has tried the second address. systemd
(RestartPreventExitStatus=2) never starts it again, and the job waits.

Cause: crates/shell/src/network.rs:374 (report_failure): has_reached_a_peer is not remembered by the worker's
folder, and one address decides.
"""

import contextlib
import socket
import threading
import time

from _rig import CONTROL, Job, judge, stop

PROTOCOL_VERSION_ALERT = bytes([21, 3, 3, 0, 2, 2, 70])


def answer(listener):
    while True:
        with listener.accept()[0] as link, contextlib.suppress(OSError):
            link.recv(1 << 16)
            link.sendall(PROTOCOL_VERSION_ALERT)


def case():
    with Job(masters=2) as job:
        job.begin()
        stop(job.nodes["m0"])
        job.master("m1", at=1)
        is_whole, line = job.verdict(job.epoch(1, 40))
        assert is_whole, line
        if not CONTROL:
            threading.Thread(
                target=answer, args=(socket.create_server(("127.0.0.1", job.ports[0])),), daemon=True
            ).start()
        stop(job.nodes["w2"])
        job.worker("w2")
        time.sleep(5)
        if (code := job.nodes["w2"].poll()) is not None:
            return False, f"the restarted w2 exited with {code}: {job.log('w2').splitlines()[-1]}"
        return job.verdict(job.epoch(2))


judge(case)

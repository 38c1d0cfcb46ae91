"""benchmarks/peer_copy.py: epoch 0 over the shared link, and every later one from the last owners."""

import contextlib
import socket

from benchmarks.peer_copy import Peer, Shuffle

from .link import LinkService, serve
from .sampler import Remote


class Copying(LinkService):
    def __init__(self, job, folder, link, listeners):
        super().__init__(job, folder, link)
        self._listeners = listeners

    @contextlib.contextmanager
    def trainer(self, rank):
        job = self.job
        shuffle = Shuffle(job.samples, job.workers, job.seed)
        peer = Peer(rank, self._listeners[rank], self.disk(rank), shuffle, job.sample_bytes)
        peer.connect([listener.getsockname() for listener in self._listeners])

        def samples(epoch):
            """Like the other rivals it syncs nothing here, and the trainers' barrier is its only one."""
            if epoch == 0:
                peer.fill(Remote(job, self.link.server_address).__getitem__)
            else:
                if epoch >= 2:
                    peer.delete(epoch - 2)
                peer.copy(epoch)
            return peer.read(epoch)

        yield samples


@contextlib.contextmanager
def start(job, folder):
    with serve(job.corpus, job.bits_per_second) as link, contextlib.ExitStack() as stack:
        listeners = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=job.workers))
            for _ in range(job.workers)
        ]
        yield Copying(job, folder, link, listeners)

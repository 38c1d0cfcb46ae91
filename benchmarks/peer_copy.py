"""What one would write instead of `--transport peers`: each worker copies its samples from their last owners.

It hashes, writes and syncs every sample, and ends each epoch at a barrier. It has no TLS, no disk budget and
no durable corpus, and hangs or fails at the first fault. Run it on every machine, each with its own --me:

    python benchmarks/peer_copy.py --me a --hosts a,b,c --samples 3000 --dir /scratch

Each makes up its slice of epoch 0, and prints the periods of the later epochs in seconds.
"""

import argparse
import hashlib
import os
import random
import shutil
import socket
import struct
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PORT = 9400
OWNERS_AT_ONCE = 4
DIGEST_BYTES = 32
# An epoch and a sample. The answer is the file, which begins with its digest.
REQUEST = struct.Struct("<II")
# In place of a sample: one byte is answered once the epoch is whole and durable.
BARRIER = 2**32 - 1
CONNECT_PATIENCE_S = 120


class Shuffle:
    """Independent uniform permutations, cut into equal slices."""

    def __init__(self, samples, workers, seed):
        self._samples, self._workers, self._seed = samples, workers, seed

    def slices(self, epoch):
        order = list(range(self._samples))
        random.Random(f"{self._seed}/{epoch}").shuffle(order)
        return [order[rank :: self._workers] for rank in range(self._workers)]


class Peer:
    """One worker. It keeps a folder for each epoch, with a file for each sample."""

    def __init__(self, rank, listener, folder, shuffle, sample_bytes):
        self.rank, self._folder, self._shuffle = rank, Path(folder), shuffle
        self._file_bytes = DIGEST_BYTES + sample_bytes
        self._links, self._durable = [], defaultdict(threading.Event)
        threading.Thread(target=self._accept, args=[listener], daemon=True).start()

    def connect(self, addresses):
        self._links = [connect_when_up(address) for address in addresses]

    def fill(self, source):
        """Stores the slice of epoch 0, from a function that gives a sample's bytes."""
        (self._folder / "0").mkdir(parents=True)
        for sample in self._shuffle.slices(0)[self.rank]:
            body = source(sample)
            self._path(0, sample).write_bytes(digest(sample, body) + body)

    def copy(self, epoch):
        """Stores the epoch's slice. All workers must still hold the epoch before."""
        (self._folder / str(epoch)).mkdir()
        owners = {
            sample: rank for rank, part in enumerate(self._shuffle.slices(epoch - 1)) for sample in part
        }
        wanted = [[] for _ in self._links]
        for sample in self._shuffle.slices(epoch)[self.rank]:
            wanted[owners[sample]].append(sample)
        for sample in wanted[self.rank]:
            os.link(self._path(epoch - 1, sample), self._path(epoch, sample))
        # Each worker starts with its neighbour, so that no owner is asked by all at once.
        others = [(self.rank + step) % len(wanted) for step in range(1, len(wanted))]
        with ThreadPoolExecutor(OWNERS_AT_ONCE) as threads:
            list(threads.map(lambda owner: self._copy_from(self._links[owner], epoch, wanted[owner]), others))

    def read(self, epoch):
        for sample in self._shuffle.slices(epoch)[self.rank]:
            yield self._path(epoch, sample).read_bytes()[DIGEST_BYTES:]

    def barrier(self, epoch):
        """Returns once every worker's slice is durable."""
        os.sync()
        self._durable[epoch].set()
        for link in self._links:
            link.sendall(REQUEST.pack(epoch, BARRIER))
        for link in self._links:
            receive(link, bytearray(1))

    def delete(self, epoch):
        shutil.rmtree(self._folder / str(epoch))

    def _path(self, epoch, sample):
        return self._folder / f"{epoch}/{sample}"

    def _copy_from(self, link, epoch, samples):
        link.sendall(b"".join(REQUEST.pack(epoch - 1, sample) for sample in samples))
        file = memoryview(bytearray(self._file_bytes))
        for sample in samples:
            receive(link, file)
            if digest(sample, file[DIGEST_BYTES:]) != file[:DIGEST_BYTES]:
                raise ValueError(f"sample {sample} is damaged")
            self._path(epoch, sample).write_bytes(file)

    def _accept(self, listener):
        while True:
            threading.Thread(target=self._serve, args=[listener.accept()[0]], daemon=True).start()

    def _serve(self, link):
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while request := link.recv(REQUEST.size, socket.MSG_WAITALL):
            epoch, sample = REQUEST.unpack(request)
            if sample == BARRIER:
                self._durable[epoch].wait()
                link.sendall(b"\0")
            else:
                with self._path(epoch, sample).open("rb") as file:
                    link.sendfile(file)


def digest(sample, body):
    """It covers the sample's number, so that one sample cannot pass for another."""
    hasher = hashlib.sha256(sample.to_bytes(4, "little"))
    hasher.update(body)
    return hasher.digest()


def receive(link, buffer):
    if link.recv_into(buffer, len(buffer), socket.MSG_WAITALL) != len(buffer):
        raise ConnectionError("a peer has gone")


def connect_when_up(address):
    deadline = time.monotonic() + CONNECT_PATIENCE_S
    while True:
        try:
            return socket.create_connection(address)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--me", default=socket.gethostname(), help="this machine, as --hosts names it")
    parser.add_argument("--hosts", required=True, metavar="MACHINES", type=lambda text: text.split(","))
    parser.add_argument("--dir", required=True, help="where the samples lie while it runs")
    parser.add_argument("--samples", type=int, required=True, help="in all")
    parser.add_argument("--sample-size", type=int, default=1_000_000, metavar="BYTES")
    parser.add_argument("--epochs", type=int, default=5, help="with the first, which is not timed")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    shuffle = Shuffle(args.samples, len(args.hosts), args.seed)
    listener = socket.create_server(("", PORT), backlog=len(args.hosts))
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        peer = Peer(args.hosts.index(args.me), listener, folder, shuffle, args.sample_size)
        peer.connect([(host, PORT) for host in args.hosts])
        peer.fill(lambda sample: os.urandom(args.sample_size))
        peer.barrier(0)
        for epoch in range(1, args.epochs):
            began = time.monotonic()
            peer.copy(epoch)
            peer.barrier(epoch)
            peer.delete(epoch - 1)
            print(f"{time.monotonic() - began:.2f}", end=" ", flush=True)
        print()
    # A peer may not yet have heard this one's answer at the last barrier.
    time.sleep(2)


if __name__ == "__main__":
    main()

"""A TCP proxy that knows no protocol. It counts bytes, and can replay what the server once sent."""

import contextlib
import socket
import threading


class Tap:
    def __init__(self, address, server, recording=False):
        """Listens on `address`, and forwards to `server`. Both are (host, port); port 0 takes a free one."""
        self._listener, self._server = socket.create_server(address), server
        self.address = "{}:{}".format(*self._listener.getsockname())
        self.bytes_to_server = 0
        self.recordings = []
        """What the server sent on each connection, if `recording`."""
        self.replays_ended = 0
        self._is_recording, self._replay, self._lock = recording, None, threading.Lock()
        threading.Thread(target=self._accept, daemon=True).start()

    def replay(self, recording):
        """Sends these bytes to each new client, instead of connecting it to the server. None ends that."""
        self._replay = recording

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):  # closed
            while True:
                threading.Thread(target=self._serve, args=self._listener.accept()[:1], daemon=True).start()

    def _serve(self, client):
        with client, contextlib.suppress(OSError):  # the server is down
            if recording := self._replay:
                self._replay_to(client, recording)
                return
            with socket.create_connection(self._server) as server:
                self.recordings.append(from_server := bytearray())
                keep = from_server.extend if self._is_recording else len
                answers = threading.Thread(target=_forward, args=[server, client, keep], daemon=True)
                answers.start()
                _forward(client, server, self._count)
                answers.join()

    def _replay_to(self, client, recording):
        with contextlib.suppress(OSError):
            client.sendall(recording)
            while client.recv(1 << 16):
                pass
        with self._lock:
            self.replays_ended += 1

    def _count(self, chunk):
        with self._lock:
            self.bytes_to_server += len(chunk)


def _forward(source, sink, observe):
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := source.recv(1 << 18):
            observe(chunk)
            sink.sendall(chunk)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)

"""A corpus's samples by key, with no job. The `reshuffle` program reads them, as a child process."""

import io
import os
import struct
import subprocess
import tempfile
import threading
import weakref
from collections.abc import ItemsView, Iterable, Iterator, Mapping, Sequence, ValuesView
from typing import Any, cast

from reshuffle._corpus_flags import Corpus, Place, corpus_words, flag_words
from reshuffle._launch import installed_program
from reshuffle.errors import Error

# crates/cli/src/commands/open.rs describes the messages.
_NUMBER = struct.Struct("<Q")
_ABSENT = 2**64 - 1
# Keys are spelled as trainers get them, whatever the locale.
_KEY_ENCODING = ("utf-8", "surrogateescape")

_Fields = list[bytes | None]

# This process's open corpora by their `id`, since a mapping has no hash.
_open_corpora: "weakref.WeakValueDictionary[int, OpenCorpus]" = weakref.WeakValueDictionary()


class _Child:
    """One run of the program. It ends by itself once its input is closed, as when this process is killed."""

    def __init__(self, words: Sequence[str]) -> None:
        self._log = tempfile.TemporaryFile()  # noqa: SIM115 (closed by `stop`)
        self._parent = os.getpid()
        # In a session of its own, it does not get the terminal's Ctrl-C.
        self._process = subprocess.Popen(
            [installed_program(), "open", "--flags-only", "--log-level=error", *words],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._log,
            bufsize=0,
            start_new_session=True,
        )
        self._requests = cast(io.FileIO, self._process.stdin)
        self._pipe = cast(io.FileIO, self._process.stdout)
        self._replies = io.BufferedReader(self._pipe, 1 << 16)

    def send(self, fields: Sequence[bytes]) -> None:
        sized = (_NUMBER.pack(len(field)) + field for field in fields)
        message = memoryview(_NUMBER.pack(len(fields)) + b"".join(sized))
        while message:
            message = message[self._requests.write(message) :]

    def receive(self) -> _Fields:
        """Raises `BrokenPipeError` if the program has ended."""
        sizes = (self._number() for _ in range(self._number()))
        return [None if size == _ABSENT else self._read(size) for size in sizes]

    def last_words(self) -> str:
        code = self._process.wait()
        self._log.seek(0)
        said = self._log.read().decode(errors="replace").strip()
        return said or f"the process that reads the corpus exited with {code}"

    def stop(self) -> None:
        """After a fork this only closes the inherited pipes, since the program still serves the parent."""
        if os.getpid() == self._parent:
            self._process.kill()
            self._process.wait()
        else:
            self._process.returncode = 0
        for file in (self._requests, self._pipe, self._log):
            file.close()

    def _number(self) -> int:
        return cast(int, _NUMBER.unpack(self._read(_NUMBER.size))[0])

    def _read(self, size: int) -> bytes:
        if len(data := self._replies.read(size)) < size:
            raise BrokenPipeError
        return data


class OpenCorpus(Mapping[str, bytes]):
    """A read-only mapping from each sample's key to the bytes that a trainer gets. `reshuffle.open` makes it.

    It can be shared between threads, inherited by a fork, or pickled. An absent key raises `KeyError`, and a
    file that cannot be read or has changed raises `reshuffle.Error`.
    """

    def __init__(self, words: Sequence[str], greeting: _Fields | None = None) -> None:
        self._words, self._is_closed = words, False
        # What the first child said: the manifest's digest and sample count, or `None` and files' versions.
        self._greeting = greeting
        self._lock = threading.Lock()
        self._child: _Child | None = None
        self._stop_child: weakref.finalize[[], OpenCorpus] | None = None
        _open_corpora[id(self)] = self
        if greeting is None:
            self._ask()

    def __getitem__(self, key: str) -> bytes:
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[str]) -> list[bytes]:
        """The samples with these keys, in the order asked. It is faster than one lookup for each."""
        if isinstance(keys, str | bytes):
            raise TypeError("get_many takes a list of keys; for one key, write data[key]")
        keys = list(keys)
        samples = self._ask(b"get", *map(_encoded, keys))
        if None in samples:
            raise KeyError(keys[samples.index(None)])
        return cast(list[bytes], samples)

    # PyTorch's DataLoader reads a batch through this.
    __getitems__ = get_many

    def __contains__(self, key: object) -> bool:
        return isinstance(key, str) and self._ask(b"has", _encoded(key)) != [None]

    def __iter__(self) -> Iterator[str]:
        return (key.decode(*_KEY_ENCODING) for page in self._pages_of_keys() for key in page)

    def items(self) -> ItemsView[str, bytes]:
        """Every key with its sample, in the order of `keys()`. Going through them unpacks each file once."""
        return _Items(self)

    def values(self) -> ValuesView[bytes]:
        """The samples of `items()`."""
        return _Values(self)

    def __len__(self) -> int:
        if not self._greeting or self._greeting[0] is None:
            raise TypeError("only a manifest knows the number of samples; give one to reshuffle.open")
        return int.from_bytes(cast(bytes, self._greeting[1]), "little")

    def __bool__(self) -> bool:
        return True

    # A mapping's own comparison would read the whole corpus.
    __eq__, __hash__ = object.__eq__, object.__hash__

    def close(self) -> None:
        """Ends the child process. Leaving a `with` block does this, and so does garbage collection."""
        with self._lock:
            self._is_closed = True
            self._drop_child()

    def __enter__(self) -> "OpenCorpus":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[Any, ...]:
        return OpenCorpus, (self._words, self._greeting)

    def __repr__(self) -> str:
        return f"<reshuffle.OpenCorpus {' '.join(self._words)}>"

    def _pages_of_keys(self) -> Iterator[list[bytes]]:
        cursor: bytes | None = b""
        while cursor is not None:
            cursor, keys = self._ask(b"keys", cursor)
            if keys:
                yield keys.split(b"\0")

    def _all_items(self) -> Iterator[tuple[str, bytes]]:
        """Requests begin with one sample and then double, so that the first sample comes soon."""
        count = 1
        for keys in self._pages_of_keys():
            while keys:
                samples = self._ask(b"first", *keys[:count])
                for key, sample in zip(keys, samples, strict=False):
                    if sample is None:
                        raise KeyError(key.decode(*_KEY_ENCODING))
                    yield key.decode(*_KEY_ENCODING), sample
                del keys[: len(samples)]
                count = max(count, 2 * len(samples))

    def _ask(self, *request: bytes) -> _Fields:
        """A child that has died is replaced, and asked once more. With no request, this only starts one."""
        with self._lock:
            if self._is_closed:
                raise ValueError("this corpus has been closed")
            for is_last_try in (self._greeting is None, True):
                try:
                    error, *fields = self._exchange(request)
                    break
                except BrokenPipeError:
                    problem = cast(_Child, self._child).last_words()
                    self._drop_child()
                    if is_last_try:
                        raise Error(problem) from None
                except BaseException:
                    # After an interrupt, the reply that is under way must not pass for the next one.
                    self._drop_child()
                    raise
        if error:
            raise Error(error.decode())
        return fields

    def _exchange(self, request: Sequence[bytes]) -> _Fields:
        if self._child is None:
            child = _Child(self._words)
            self._stop_child, self._child = weakref.finalize(self, child.stop), child
            error, *greeting = child.receive()
            if error:
                raise Error(error.decode())
            # The number of samples may have fallen since, by a takedown.
            if self._greeting is not None and self._greeting[:1] != greeting[:1]:
                raise Error("the manifest has been replaced since this corpus was opened; open it again")
            if self._greeting is None or greeting[0] is not None:
                self._greeting = greeting
            elif _versions_in(self._greeting) - _versions_in(greeting):
                raise Error("a file has changed or gone since this corpus was opened; open it again")
        if not request:
            return [b""]
        self._child.send(request)
        return self._child.receive()

    def _drop_child(self) -> None:
        self._child = None
        if self._stop_child:
            self._stop_child()


def _versions_in(greeting: _Fields) -> set[int]:
    return set(memoryview(cast(bytes, greeting[1])).cast("Q"))


class _Items(ItemsView[str, bytes]):
    _mapping: OpenCorpus

    def __iter__(self) -> Iterator[tuple[str, bytes]]:
        return self._mapping._all_items()


class _Values(ValuesView[bytes]):
    _mapping: OpenCorpus

    def __iter__(self) -> Iterator[bytes]:
        return (sample for _, sample in self._mapping._all_items())


def _encoded(key: str) -> bytes:
    if not isinstance(key, str):
        raise TypeError(f"a sample's key is a str, such as one of data.keys(), and not {key!r}")
    try:
        return key.encode(*_KEY_ENCODING)
    except UnicodeEncodeError:
        return b""  # no sample has either key


def _leave_children_to_the_parent() -> None:
    for corpus in list(_open_corpora.values()):
        corpus._lock = threading.Lock()
        corpus._drop_child()


os.register_at_fork(after_in_child=_leave_children_to_the_parent)


def open(
    corpus: Corpus | None = None,
    manifest: Place | None = None,
    *,
    view: str | None = None,
    **index_flags: Any,
) -> OpenCorpus:
    """Opens a corpus for reading by key. It needs no job, and never disturbs one.

    Args:
        corpus: A path or URL, as for `reshuffle index`. For a mixture, a dict from each source's name to its
            path or URL.
        manifest: The corpus's manifest, as a path or URL. With it, every sample is verified. Without it,
            only the file that holds a sample is read, and `len` raises `TypeError`.
        view: The name of a view of that manifest. The samples that it has not chosen are absent.
        index_flags: The flags of `reshuffle index`, such as `format="tokens", window=2048` or
            `exclude=["*.txt"]`. A manifest knows its own.
    """
    if view is not None and manifest is None:
        raise Error("a view lies beside its manifest, so view= needs manifest=, as --view needs --manifest")
    return OpenCorpus(
        [*corpus_words(corpus), *flag_words({"manifest": manifest, "view": view, **index_flags})]
    )

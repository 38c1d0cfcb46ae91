"""A corpus and its flags as Python gives them, in the words of a command line."""

import os
from collections.abc import Iterable, Mapping
from typing import Any, TypeAlias

Place: TypeAlias = str | os.PathLike[str]
Corpus: TypeAlias = Place | Mapping[str, Place]


def is_url(place: Place) -> bool:
    text = os.fspath(place)
    return "://" in text or text.startswith("synthetic:")


def absolute(place: Place) -> str:
    """A path or URL that means the same after a `chdir`, and in another process."""
    text = os.fspath(place)
    return text if is_url(text) or os.path.isabs(text) or not text else os.path.join(os.getcwd(), text)


def corpus_words(corpus: Corpus | None) -> list[str]:
    """A mapping is a mixture, from the names of its sources to their places."""
    if isinstance(corpus, Mapping):
        return [f"--source={name}={absolute(place)}" for name, place in corpus.items()]
    return [] if corpus is None else [f"--corpus={absolute(corpus)}"]


def flag_words(flags: Mapping[str, Any]) -> list[str]:
    """`True` is a switch, a list repeats its flag, and a mapping gives `NAME=VALUE` for each item."""
    words = []
    for name, value in flags.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            words.append(flag)
        elif value is not None and value is not False:
            words += [f"{flag}={_anchored(name, it)}" for it in _values(value)]
    return words


def _values(value: Any) -> list[str]:
    if isinstance(value, Mapping):
        return [f"{name}={_values(it)[0]}" for name, it in value.items()]
    if isinstance(value, str | bytes | os.PathLike):
        return [os.fsdecode(value)]
    return [text for it in value for text in _values(it)] if isinstance(value, Iterable) else [str(value)]


def _anchored(flag: str, value: str) -> str:
    """The value with any path in it made absolute."""
    if flag == "source" and "=" in value:
        name, place = value.split("=", 1)
        return f"{name}={absolute(place)}"
    return absolute(value) if flag in ("manifest", "staging") else value

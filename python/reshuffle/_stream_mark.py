"""The mark that travels with each item of a `Stream`. Imports no framework."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from reshuffle._cuts import Cut, Ingredient


@dataclass(slots=True, unsafe_hash=True)  # Not frozen, which would triple its cost for each sample.
class StreamMark:
    """The position just after an item of a `Stream`. Pass it on or commit it, and never change it."""

    # Names the iterator, which numbers the samples that it draws from 0.
    _issuer: int = field(repr=False)
    _drawn: int
    # The key of the last sample drawn, and how many of its tokens were trained on before a resume.
    _key: str
    _resumed_tokens: int = field(default=0, repr=False)
    # The draws that `pack` or `bucket` holds back. None before such a stage.
    _owed: Iterable[range] | None = field(default=None, repr=False)
    # How many tokens of the last sample `pack` has used, if it owes the others.
    _used_tokens: int = 0
    # The stream sets these as a batch leaves it: its number, the samples that were skipped before it, and the
    # epoch that the last skip led to.
    _batch: int = 0
    _skipped: int = field(default=0, repr=False)
    _skipped_to: int = field(default=0, repr=False)
    # Whether a stage may have made the last item out of several samples.
    _is_merged: bool = field(default=False, repr=False, compare=False)
    # The length of the item that `_used_tokens` were counted in, and their `Cut.place` and `Cut.digest`.
    _item_tokens: int = field(default=0, repr=False, compare=False)
    _cut_place: Sequence[int] = field(default=(), repr=False, compare=False)
    _cut_digest: int | None = field(default=None, repr=False, compare=False)
    # The draws after its own that a stage held as the batch left, if a skip must not leave them out.
    _ahead: int = field(default=0, repr=False, compare=False)
    # Before `pack`: the samples that have gone into the item, and the cut that the iterator began at.
    _ingredients: Sequence[Ingredient] = field(default=(), repr=False, compare=False)
    _resumed_cut: Cut | None = field(default=None, repr=False, compare=False)
    # How many of the draws were samples, and not holes.
    _samples: int = field(default=0, repr=False, compare=False)
    # The samples in the item, if it is not just the last one that was drawn.
    _keys: Iterable[str] | None = field(default=None, repr=False, compare=False)

    @property
    def keys(self) -> list[str]:
        """The keys of the samples in the batch, in order. A packed one has each that gave it a token."""
        return list(self._lazy_keys)

    @property
    def _lazy_keys(self) -> Iterable[str]:
        return (self._key,) if self._keys is None else self._keys

    def _with_keys(self, keys: Iterable[str]) -> "StreamMark":
        self._keys = keys
        return self

    def _leaving(self, batch: int, skipped: int, skipped_to: int, ahead: int) -> "StreamMark":
        held = self._issuer, self._drawn, self._key, 0, self._owed, self._used_tokens
        cut = self._is_merged, self._item_tokens, self._cut_place, self._cut_digest
        return StreamMark(*(*held, batch, skipped, skipped_to, *cut, ahead), _keys=self._keys)

    @property
    def _lists_what_is_held(self) -> bool:
        return self._owed is not None

    def _progress(self) -> tuple[int, bool, int]:
        return self._drawn, not self._used_tokens, self._used_tokens


TO_REORDER = (
    "The samples are already shuffled, so they need no shuffle buffer. To batch by length use "
    "reshuffle.bucket(), to batch by a key reshuffle.group(), and to split items reshuffle.pack()"
)

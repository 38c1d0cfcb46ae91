"""Where `pack` has cut an item, and where to go on in the item that the stages make in its place.

A merger is the program's own code, so after a drop that may be any other item. The count holds if it begins
with the same tokens, which a digest shows. Otherwise its samples must be found in it, whole and in order.
"""

import zlib
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from reshuffle.errors import PositionUnknown

# A sample's mark's count of draws, and its forms: from the transform, and from each stage that had it alone.
Ingredient = tuple[int, list[Any]]
# By that count, where each sample lies in an item. Empty unless all are there, whole and in order.
Spans = dict[int, range]


def spans_in(tokens: Any, ingredients: Sequence[Ingredient]) -> Spans:
    return _spans_of_all(tokens, ingredients) or span_of_last(tokens, ingredients)


def span_of_last(tokens: Any, ingredients: Sequence[Ingredient]) -> Spans:
    """A stage has rejected the others, if the item is its last sample with at most a separator each side."""
    last = _spans_of_all(tokens, ingredients[-1:])
    return {drawn: it for drawn, it in last.items() if it.start <= 1 and it.stop >= len(tokens) - 1}


def not_rejected(item: Any, ingredients: Sequence[Ingredient]) -> Sequence[Ingredient]:
    """Those that are in the item, or all if that is not known."""
    import numpy as np

    with suppress(Exception):  # it may be any object
        if spans := spans_in(np.asarray(item), ingredients):
            return [it for it in ingredients if it[0] in spans]
    return ingredients


def _spans_of_all(tokens: Any, ingredients: Sequence[Ingredient]) -> Spans:
    spans, end, whole = {}, 0, tokens.tobytes()
    for drawn, forms in ingredients:
        found = (_find(it, whole, tokens.dtype, end) for it in forms)
        if (span := next((it for it in found if it is not None), None)) is None:
            return {}
        spans[drawn], end = span, span.stop
    return spans


def _find(form: Any, whole: bytes, dtype: Any, start: int) -> range | None:
    import numpy as np

    with suppress(Exception):  # it may be any object
        if (own := np.asarray(form)).ndim == 1 and own.dtype.kind in "biuf":
            wanted, size = own.astype(dtype).tobytes(), dtype.itemsize
            while (at := whole.find(wanted, start * size)) >= 0:
                if at % size == 0:
                    return range(at // size, at // size + len(own))
                start = at // size + 1
    return None


def place_of(used: int, spans: Spans, first_draw: int) -> Sequence[int]:
    """The `Cut.place` after so many tokens."""
    drawn = max((it for it in spans if spans[it].start <= used), default=min(spans, default=0))
    return [drawn - first_draw, used - spans[drawn].start] if spans else ()


@dataclass
class Cut:
    """That of an iterator, which first draws the item's samples again. It has no draws if nothing was cut."""

    draws: int = 0
    used_tokens: int = 0
    digest: int | None = None
    """Of the used tokens. A state of 0.3.0 has none, and does not say whether the item was merged."""
    may_be_merged: bool = False
    place: Sequence[int] = ()
    """The draws up to the sample that was cut, and the tokens from its start. Empty if they are not known."""
    may_repeat: bool = False
    """Whether the program would rather begin the item again than be refused."""
    lost: set[int] = field(default_factory=set)
    """The draws whose samples have been dropped since, as marks count them."""
    found_at: int = 0
    """The draws up to the end of the item that now has the cut."""
    divided: set[int] = field(default_factory=set)
    """The draws, from 0, of the samples that other ranks had cut."""
    rules_out_mergers: bool = False
    """Whether a state of 0.3.0 has resumed in a way that is right only if no stage merges."""
    has_pack: bool = False
    """Whether the stream is known to have a `pack`, which a stage may hide."""

    def used_of(self, tokens: Any, ingredients: Sequence[Ingredient], draws: range, is_of_one: bool) -> int:
        """How many tokens are done with, of an item that begins among the cut one's draws.

        Args:
            is_of_one: Whether the item is known to have only its last sample.
        """
        if self.found_at:
            return 0
        if draws == range(self.draws) and not self.lost:
            return self.used_tokens
        if self.place and (spans := spans_in(tokens, ingredients)):
            self.found_at = draws.stop * (draws.stop >= self.place[0])
            return self._used_by_place(len(tokens), spans)
        if not self.may_be_merged and (draws.stop <= self.draws or self.draws in self.lost):
            return self.used_tokens * (draws.stop == self.draws)
        is_later = draws.stop > self.draws
        if len(self.lost) == self.draws or (is_later and span_of_last(tokens, ingredients)):
            return 0
        if self.digest == zlib.crc32(tokens[: self.used_tokens].tobytes()):
            self.found_at = draws.stop
            return self.used_tokens
        # It is a later sample, or one that a stage had rejected. In that case the cut must show further on.
        if (is_later or (draws.stop < self.draws and not self.lost)) and is_of_one:
            return 0
        if self.may_repeat:
            self.found_at = draws.stop
            return 0
        if self.digest is None and draws.stop == self.draws and self.used_tokens < len(tokens) and is_of_one:
            self.rules_out_mergers = True
            return self.used_tokens
        raise PositionUnknown(
            "pack() had used a part of an item that a stage may have merged from several samples, and that "
            "item is now another, as after a drop. It does not have its samples whole and in order, or the "
            "state is of 0.3.0, so its rest cannot be found. To train on it from its start, which repeats at "
            f"most {self.used_tokens} tokens, pass untrained=1 to load_state_dict()"
        )

    def _used_by_place(self, length: int, spans: Spans) -> int:
        (cut_in, offset), lead = self.place, spans[min(spans)].start
        done = max((it.stop for drawn, it in spans.items() if drawn < cut_in), default=0)
        following = min((it.start for drawn, it in spans.items() if drawn > cut_in), default=None)
        if cut_in in spans:  # The cut may have been in padding, whose place other samples have taken.
            return min(max(spans[cut_in].start + offset, done), length if following is None else following)
        # A separator may lead each sample, as one does the first.
        return length if following is None else max(following - lead, done)

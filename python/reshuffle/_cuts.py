"""Where `pack` has cut an item of several samples, in a form that holds after one of those is dropped.

A merger is the program's own code, so its samples are found in the item by their tokens.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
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
    """That of a resumed iterator, which first draws the item's samples again."""

    draws: int
    item_tokens: int
    """0 in a state of 0.3.0, which does not say whether the item's earlier draws were merged or rejected."""
    used_tokens: int
    place: Sequence[int]
    """The draws up to the sample that was cut, and the tokens from its start. Empty if they are not known."""
    has_lost_samples: bool = False
    rules_out_mergers: bool = False
    """Whether such a state has resumed in a way that is right only if they were rejected."""

    def used_of(
        self, tokens: Any, ingredients: Sequence[Ingredient], draws: range, is_of_one: Callable[[], bool]
    ) -> int:
        """How many tokens are done with, of an item that the stages have made of what is left.

        Args:
            is_of_one: Tells whether only the item's last sample has gone into it.
        """
        if draws.start >= self.draws:
            return 0
        if (draws, len(tokens)) == (range(self.draws), self.item_tokens) and not self.place:
            return self.used_tokens
        if self.place and (spans := spans_in(tokens, ingredients)):
            return self._used_by_place(len(tokens), spans)
        if draws.stop > self.draws and is_of_one():
            return 0
        if (
            not self.item_tokens
            and draws.stop == self.draws
            and self.used_tokens < len(tokens)
            and is_of_one()
        ):
            self.rules_out_mergers = True
            return self.used_tokens
        raise PositionUnknown(
            "pack() had used a part of an item that a stage may have merged from several samples, and one of "
            "those has been dropped since. The item does not have them whole and in order, or the state is "
            "of 0.3.0, so its rest cannot be found. To train on that item from its start, which repeats at "
            f"most {self.used_tokens} tokens, pass untrained=1 to load_state_dict()"
        )

    def _used_by_place(self, length: int, spans: Spans) -> int:
        (cut_in, offset), lead, end = self.place, spans[min(spans)].start, 0
        for drawn, span in spans.items():
            if drawn >= cut_in:  # A separator may lead each sample, as one does the first.
                return max(span.start + (offset if drawn == cut_in else -lead), end)
            end = span.stop
        return length

"""Durations in bins that are 9% wide, so that machines can add theirs up."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping

BINS_AN_OCTAVE = 8


def bin_of(seconds: float) -> str:
    """As text, since it becomes a key in JSON."""
    return str(round(math.log2(max(seconds, 1e-7)) * BINS_AN_OCTAVE))


def total(histograms: Iterable[Mapping[str, int]]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for histogram in histograms:
        counts.update(histogram)
    return counts


def quantile_s(counts: Counter[str], share: float) -> float:
    left = share * counts.total()
    for name in sorted(counts, key=int):
        left -= counts[name]
        if left <= 0:
            return 2 ** (int(name) / BINS_AN_OCTAVE)
    return math.nan

"""What a stream's trainer makes of each sample. A token names its sample's place, and its own in that."""

MOST_TOKENS = 8
BUFFER = 8  # Of `bucket` and `group`. Each batch has the oldest item, so none waits for more batches.


def tokens_of(place):
    return range(place * MOST_TOKENS, place * MOST_TOKENS + 4 + place * place % 5)


def is_filtered(place):
    return place % 17 == 3

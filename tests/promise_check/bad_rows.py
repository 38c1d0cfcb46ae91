"""Corpora of JSONL shards with malformed lines, for jobs under `--max-bad-rows`."""

import base64
import gzip
import hashlib

ROWS_A_SHARD = 9
MALFORMED = [b'{"cut": "sho', b'{"text": "\xff\xfe"}', b"[1, 2]", b'{"a": 1}{"b": 2}', b"not JSON"]


def row_of(data):
    """A line that is about as long as the data. Base 85 has no quote or backslash, and compresses little."""
    return b'{"text": "%s"}' % base64.b85encode(data)[: len(data)]


def write_shard(path, rows, rng):
    """Returns each row's number in the file, and the count of the malformed lines around them."""
    lines, numbers = [], []
    for row in [*rows, None]:
        while rng.random() < 0.15:
            lines.append(rng.choice(MALFORMED))
        if row is not None:
            numbers.append(len(lines))
            lines.append(row)
    # A blank line has no number.
    text = b"".join(line + rng.choice([b"\n"] * 9 + [b"\n\n"]) for line in lines)
    text = text.rstrip(b"\n") if rng.random() < 0.3 else text
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(gzip.compress(text, 1) if path.suffix == ".gz" else text)
    return numbers, len(lines) - len(rows)


def write_shards(folder, samples, rng):
    """Makes a row of each sample. Returns {key: [digest, size]} of the rows, and the flag that leaves out the
    malformed lines, with no slack.
    """
    corpus, bad = {}, 0
    for source in dict.fromkeys(key.split("/")[0] for key in samples):
        rows = [row_of(data) for key, data in samples.items() if key.startswith(f"{source}/")]
        for shard, first in enumerate(range(0, len(rows), ROWS_A_SHARD)):
            name = f"{source}/{shard}{rng.choice(['.jsonl', '.jsonl', '.jsonl.gz'])}"
            numbers, count = write_shard(folder / name, rows[first : first + ROWS_A_SHARD], rng)
            bad += count
            for number, row in zip(numbers, rows[first:], strict=False):
                corpus[f"{name}#{number}"] = [hashlib.sha256(row).hexdigest()[:12], len(row)]
    return corpus, [f"--max-bad-rows={bad}"]

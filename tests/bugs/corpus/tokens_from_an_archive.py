"""docs/corpora.md: under `--format tokens` "a file is a flat array with no header, or an `.npy`"; rows and
shards may be compressed.

A token file that is neither (`.npy.gz`, `.bin.zst`, `.npz`) is not refused if its size is even: its
compressed bytes and headers are cut into windows and trained on as tokens.

Cause: crates/corpus/src/formats/tokens.rs:17 knows only the `.npy` magic, while whole_file.rs:36 refuses such
look-alikes.
"""

import gzip
import io

import numpy

from _rig import CONTROL, deliver, main, write


def case(root):
    tokens, wrong = numpy.random.default_rng(5).integers(0, 50257, 64 * 40, numpy.uint16), []
    numpy.save(npy := io.BytesIO(), tokens)
    numpy.savez(npz := io.BytesIO(), tokens)
    packed = gzip.compress(npy.getvalue())
    even = (
        packed[:3] + b"\x08" + packed[4:10] + b"a" * (1 + len(packed) % 2) + b"\0" + packed[10:]
    )  # with a name
    assert gzip.decompress(even) == npy.getvalue()
    files = {"a.npy": npy.getvalue()} if CONTROL else {"a.npy.gz": even, "a.npz": npz.getvalue()}
    for name, data in files.items():
        write(root / f"of {name}" / name, data)
        samples, _ = deliver(root, root / f"of {name}", "--format=tokens", "--window=64", "--token-bytes=2")
        if junk := set((samples or {}).values()) - {window.tobytes() for window in tokens.reshape(-1, 64)}:
            wrong.append(f"{name}: {len(junk)} of {len(samples)} samples are no window of the array")
    return not wrong, "; ".join(wrong) or "right windows, or refused"


main(case)

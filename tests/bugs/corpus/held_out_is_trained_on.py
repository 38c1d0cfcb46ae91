"""docs/corpora.md: "Indexing warns if files such as `test-00000.parquet` or `val/` lie beside `train`".

Held-out data is trained on. With `val/` there is a warning, but only from whichever command indexes first.
With the names of C4, timm or llm.c, or `Train/` and `Test/`, there is none at all. A mistyped `--exclude` is
only a warning too.

Cause: crates/corpus/src/index/strays.rs:12 only warns, :33 reads just a name's first word, and
index/mod.rs:47 returns before either.
"""

import gzip

from _rig import CONTROL, command, deliver, lines, main, write

ROWS = lines({"id": number} for number in range(4)).encode()
# The training file, the held-out one, and flags.
LAYOUTS = {
    "val/": ("train/cat/1.jpg", "val/cat/2.jpg", []),
    "val/, after `plan`": ("train/cat/1.jpg", "val/cat/2.jpg", []),
    "--exclude that matches nothing": ("fit/cat/1.jpg", "holdout/cat/2.jpg", ["--exclude", "hold_out"]),
    "Test/": ("Train/cat/1.jpg", "Test/cat/2.jpg", []),
    "C4": ("c4-train.00000-of-01024.json.gz", "c4-validation.00000-of-00008.json.gz", []),
    "fineweb_val": (
        "fineweb_train_000001.bin",
        "fineweb_val_000000.bin",
        ["--format=tokens", "--window=2", "--token-bytes=2"],
    ),
}


def case(root):
    leaks = []
    for number, (layout, (training, held_out, flags)) in enumerate(LAYOUTS.items()):
        corpus = root / f"corpus{number}"
        for name in [training, held_out]:
            write(corpus / name, gzip.compress(ROWS) if name.endswith(".gz") else b"sixteen bytes...")
        flags = [flag for flag in flags if "=" in flag] + ["--exclude", held_out] if CONTROL else flags
        if "plan" in layout:
            command("plan", "--corpus", corpus, "--workers", 2, "--rate", "1Gbit", *flags)
        samples, log = deliver(root, corpus, *flags)
        assert samples or held_out.split("/")[0] in log or "hold_out" in log, log
        if any(key.startswith(held_out) for key in samples or []):
            leaks.append(f"{layout} ({'a warning' if 'WARN' in log else 'NO warning'})")
    return not leaks, f"held-out data was trained on with: {'; '.join(leaks) or 'none'}"


main(case)

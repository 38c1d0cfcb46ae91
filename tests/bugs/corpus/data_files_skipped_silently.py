"""README: the slices are the corpus. docs/corpora.md: `--format jsonl` "reads every file as that, whatever
its name".

Data files whose names start with `_` (one in 64 of base64 ids) or `README`, or are such as `state.json`, are
left out. That is warned of for `.jsonl` and `.parquet`, but under `--format jsonl` or `tokens` there is no
word of it, and no flag brings them back.

Cause: crates/corpus/src/index/listing.rs:137 goes by `FileKind::by_name`, and not by the format that was
given.
"""

from _rig import CONTROL, deliver, lines, main, write


def case(root):
    lost = []
    for ending, flags in [
        ("json", ["--format=jsonl"]),
        ("bin", ["--format=tokens", "--window=5", "--token-bytes=2"]),
    ]:
        names = [f"{stem}.{ending}" for stem in ["dQw4w9WgXcQ", "xOBlgSz8sSM" if CONTROL else "_OBlgSz8sSM"]]
        for name in names:
            write(root / ending / name, lines({"id": number} for number in range(8)))
        samples, log = deliver(root, root / ending, *flags)
        lost += [
            name for name in names if samples is not None and f"{name}#0" not in samples and name not in log
        ]
    return not lost, f"left out with no error or warning: {lost}"


main(case)

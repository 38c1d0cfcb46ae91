"""docs/corpora.md: "links back to a folder above hold no samples, and are skipped with a warning".

A link to a folder above the corpus itself is followed, so `--corpus data/train` trains on `data/val` and all
else beside it.

Cause: crates/corpus/src/source/folder.rs:113 starts the list of folders above empty, without the corpus's own
ancestors.
"""

from _rig import CONTROL, deliver, main, write


def case(root):
    for name in ["train/cat/1.jpg", "train/dog/2.jpg", "val/cat/3.jpg"]:
        write(root / "data" / name, name)
    (root / "data/train/up").symlink_to("." if CONTROL else "..")
    samples, log = deliver(root, root / "data/train")
    if samples is None:
        return "train/up" in log, f"refused: {log}"
    return sorted(samples) == ["cat/1.jpg", "dog/2.jpg"], f"trainers got {sorted(samples)}"


main(case)

"""docs/corpora.md: "A tree with a folder for each class gives what torchvision's `ImageFolder` does".

`.DS_Store`, `._1.jpg` and all of `.git` become training samples, with only a warning. `.git` also becomes
class 0, which moves every label up by one. Among rows the same files are passed over.

Cause: crates/corpus/src/index/listing.rs:65 skips hidden names only beside rows or tokens, and
index/strays.rs:13 only warns.
"""

from _rig import CONTROL, Job, Refused, main, reshuffle, write

IMAGES = [f"{label}/{number}.jpg" for label in ["cat", "dog"] for number in range(4)]
HIDDEN = [".DS_Store", "cat/.DS_Store", "cat/._1.jpg", ".git/HEAD", ".git/objects/ab/cdef"]


def case(root):
    for name in IMAGES + HIDDEN * (not CONTROL):
        write(root / "corpus" / name, name)
    try:
        with Job(root, root / "corpus") as job:
            extra, classes = (
                sorted(set(job.samples()) - set(IMAGES)),
                reshuffle.connect(job.sockets[0]).job().classes,
            )
    except Refused as refusal:
        return any(name in str(refusal) for name in HIDDEN), f"refused: {refusal}"
    return not extra and list(classes) == [
        "cat",
        "dog",
    ], f"the classes are {classes}; samples that are no data: {extra}"


main(case)

"""docs/validation.md: ImageFolder and ValidationImageFolder "both have the training files' classes and
labels".

With the splits train/ and valid/ (--validation /valid), and the classes invalid and valid, every validation
image gets the label "valid", with no error. Any class that is named like the split's folder does it ("test",
"val").

Cause: crates/corpus/src/index/classes.rs:35 breaks a tie between depths towards the shallowest, and not
towards the training files'.
"""

from pathlib import Path

import _rig

SPLIT = "val" if _rig.CONTROL else "valid"


def main():
    import reshuffle.torch

    with _rig.scratch():
        for split in ("train", SPLIT):
            for name in ("invalid", "valid"):
                Path("corpus", split, name).mkdir(parents=True)
                for number in range(5):
                    Path("corpus", split, name, f"{number}.png").write_text(name)
        with _rig.up("--workers", "1", "--validation", f"/{SPLIT}") as (socket,):
            try:
                split = reshuffle.torch.ValidationImageFolder(socket, loader=bytes.decode)
                wrong = sum(split.classes[label] != name for name, label in split)
            except reshuffle.Error:
                return None
            assert len(split) == 10
            return wrong and f"{wrong} of 10 validation images have the wrong label"


_rig.run(main)

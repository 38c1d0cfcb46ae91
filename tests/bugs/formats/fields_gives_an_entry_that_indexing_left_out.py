"""`reshuffle.fields` gives a tar entry with no extension as the field "", if it lies inside the sample of
its name.

Promise: C102, C115: entries that have no extension are left out. WebDataset leaves this one out too.

Cause: python/reshuffle/_webdataset.py, `fields`: with no dot, `path == stem + dot + extension` holds.

Control: the entry has another name.
"""

import io
import tarfile

from _adding import *  # noqa: F403

import reshuffle

enter()  # noqa: F405
with tarfile.open("data/s.tar", "w") as shard:
    for name in ["a.cls", "notes" if CONTROL else "a", "a.txt", "b.cls", "b.txt"]:  # noqa: F405
        entry = tarfile.TarInfo(name)
        entry.size = 1
        shard.addfile(entry, io.BytesIO(b"1"))
found = sorted(reshuffle.fields(add_and_read(line="true")[2]["web/s.tar/a"]))  # noqa: F405
finish(int(found != ["cls", "txt"]), f"the fields are {found}")  # noqa: F405

"""Makes small tar shards."""

import io
import tarfile


def tar(numbers, size=40):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as shard:
        for number in numbers:
            body = (b"%08d" % number * size)[:size]
            entry = tarfile.TarInfo(f"{number:08}.txt")
            entry.size = len(body)
            shard.addfile(entry, io.BytesIO(body))
    return out.getvalue()

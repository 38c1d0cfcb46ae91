"""docs/corpora.md: `s3://` is "S3, or a compatible store". Promise 1: the slices "together are the corpus".

A store that knows only the first version of ListObjects answers with `IsTruncated=true` and a `NextMarker`.
reshuffle takes that page for the whole corpus, and trains on the first 1,000 objects with no warning.

Cause: crates/corpus/src/source/objects/source.rs:126 ends when there is no continuation token; object_store
never reads `IsTruncated`.
"""

from _rig import CONTROL, deliver, main
from _store import serving


def case(root):
    objects = {f"{number:05}.jpg": b"image %d" % number for number in range(1300)}
    with serving(objects, lists_v2=CONTROL):
        samples, log = deliver(root, "s3://b")
    if samples is None:
        return "list" in log.lower(), f"refused: {log}"
    return samples == objects, f"the bucket has {len(objects)} objects, and trainers got {len(samples)}"


main(case)

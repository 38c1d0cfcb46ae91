"""A mixture's manifest may lie inside a source in a bucket, and then becomes training data, with its
change files.

Promise: the slices are the corpus's samples (docs/promises.md). Under --corpus the same URL is refused,
since it "would lie inside the corpus".

Seen: --source web=s3://data/web is accepted with --manifest s3://data/web/job.manifest. After a drop,
`corpus add web=...` takes the source's new files, and with them job.manifest and job.manifest.change-1.

Cause: `refuse_inside` (crates/corpus/src/manifest/shared.rs) passes any location that is a mixture.

Control: the manifest lies outside the source.
"""

import random

from _rig import CONTROL, Refused, Run, bucket, main, need


def check():
    store = bucket()

    def upload(stem, count):
        for number in range(count):
            store.objects[f"/data/web/{stem}-{''.join(chr(97 + int(it)) for it in f'{number:04}')}.bin"] = (
                random.randbytes(700)
            )

    upload("old", 100)
    manifest = "s3://data/job.manifest" if CONTROL else "s3://data/web/job.manifest"
    try:
        with Run(
            ["a"], "--job", "j", "--source", "web=s3://data/web", "--readers", 4, "--manifest", manifest
        ) as job:
            job.drop(job.keys(0)[:4])
            upload("new", 20)
            print(job.corpus("add", "web=s3://data/web").stderr)
            strays = sorted(key for key in job.keys(1) if not key.endswith(".bin"))
    except Refused as refusal:
        need("inside" in str(refusal) and not CONTROL, str(refusal))
        return False, f"the launch was refused: {refusal}"
    return strays, f"after an add of the source's new files, these samples of epoch 1 are no data: {strays}"


main(check)

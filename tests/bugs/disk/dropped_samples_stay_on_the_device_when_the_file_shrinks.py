"""After `corpus drop`, a worker cuts its data file before it overwrites, so dropped samples stay on its
device. Needs root.

Promise: of dropped samples, "by the release after T their bytes are overwritten on every running worker"
(docs/recipes.md).

Seen: three workers on an ext4 of their own. A third of the samples are dropped, and the job runs three
more epochs. The workers' files no longer have them, but the device still has whole copies of some, in
blocks that a data file has given back.

Cause: the default budget follows the slices, so the data file gets shorter whenever they get lighter: with
uneven sizes in about every second epoch. `ShrinkTask::shrink` (crates/store/src/tasks/resize.rs) copies
what is still held out of the tail and calls `set_len`, and nothing zeroes the tail. `Store::begin_scrub`
covers only the holes of the file as it is then, and `next_change_of_the_files`
(crates/worker/src/cache/pipeline.rs) runs even the drop's own plan's shrink before its scrub.

Control: the same job with a fixed `--disk`, whose files never shrink.
"""

import mmap
import random
import subprocess

from _job import CONTROL, Job, command, main, mount


def case(root):
    chance, corpus = random.Random(1), {}
    (root / "corpus").mkdir()
    for number in range(300):
        corpus[f"{number}.bin"] = chance.randbytes(200 + int(chance.lognormvariate(10, 1)))
        (root / "corpus" / f"{number}.bin").write_bytes(corpus[f"{number}.bin"])
    with open(root / "image", "wb") as image:
        image.truncate(96 << 20)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", root / "image"], check=True)
    mount(root / "disk", "-o", "loop", root / "image")
    flags = [
        "--corpus",
        root / "corpus",
        "--format",
        "files",
        "--readers",
        6,
        "--transport",
        "peers",
        "--spare",
        0.5,
    ]
    job = Job(root / "disk" / "run", 3, *flags, *["--disk", "7MB"] * CONTROL)
    for epoch in range(3):
        job.train(epoch)
    dropped = list(corpus)[::3]
    (root / "keys").write_text("".join(f"{key}\n" for key in dropped))
    done = command("corpus", job.run, "drop", "--keys", root / "keys")
    assert done.returncode == 0 and '"from_epoch":3' in done.stdout.replace(" ", ""), done  # noqa: PT018
    for epoch in range(3, 6):
        assert not set(dropped) & {key for keys in job.train(epoch).values() for key in keys}
    subprocess.run(["sync", "-f", root / "disk"], check=True)
    files = [(job.folder(name) / "reshuffle.data").read_bytes() for name in job.names]
    in_files = sum(any(corpus[key][:64] in data for data in files) for key in dropped)
    with open(root / "image", "rb") as image, mmap.mmap(image.fileno(), 0, prot=mmap.PROT_READ) as device:
        assert all(device.find(corpus[key][:64]) >= 0 for key in list(corpus)[1:30:3]), (
            "the image lacks live samples"
        )
        whole = sum(device.find(corpus[key]) >= 0 for key in dropped if device.find(corpus[key][:64]) >= 0)
    seen = f"two releases after the drop's first epoch, {whole} of {len(dropped)} dropped samples are whole on the device, {in_files} in data files"
    return whole == in_files == 0, seen


main(case)

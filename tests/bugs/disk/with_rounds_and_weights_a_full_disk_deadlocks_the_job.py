"""With `--rounds` and a `--repeat` over 1, a job whose file systems lack room for the spare can hang for
good. Needs root.

Promise: "On a full disk it gives up its spare room" (docs/promises.md), and "a full disk never deadlocks a
running job" that has room for what is not spare (docs/promises-in-detail.md). With rounds that is "2 / R
slices" (docs/grid.md).

Seen: two workers, `--rounds 32`, `--repeat a=3` and the default spare. Each file system holds 4 / R
slices, and the job runs well. Then one trainer takes a break of 8 s, as for saving a checkpoint. The other
reads on, in order, and discards each sample. Its disk fills with discarded samples, and its next read
waits for ever. Then the same happens to the first trainer.

Cause: `Discards::add` (crates/worker/src/trainers/discards.rs) keeps a sample pinned while a later
position of the slice has it too, and only a new leg's `pin_only` lets it go. `make_room_for`
(trainers/rounds.rs) should unpin it for a read that waits, but `DiskPlan::has_room_to_pin`
(crates/plan/src/disk_plan/rounds.rs) compares with `budget_bytes()`, and not with `limit()`, which knows
the file system. With no room the leg never ends.

Control: the same job on the same file systems, with no break.
"""

import shutil
import time

from _job import CONTROL, Job, main, mount

SAMPLES, SIZE, WEIGHT, ROUNDS = 1600, 64_000, 3, 32


def case(root):
    source = ["--source", f"a=synthetic:samples={SAMPLES},size={SIZE}", "--repeat", f"a={WEIGHT}"]
    job = Job(root / "run", 2, *source, "--readers", 8, "--rounds", ROUNDS, "--transport", "peers")
    job.kill(*job.names)
    slice_bytes = SAMPLES * SIZE * WEIGHT // 2
    for name in job.names:
        shutil.rmtree(job.folder(name))
        mount(job.folder(name), "-t", "tmpfs", "-o", f"size={4 * slice_bytes // ROUNDS},mode=700", "tmpfs")
        job.start(name)
    job.train(0, seconds=40)
    at = {}

    def read(name):
        part = job.worker(name).epoch(1, progress=False)
        for position in range(len(part)):
            if (name, position) == ("w1", 10) and not CONTROL:
                time.sleep(8)
            at[name] = position
            part[position]
            part.discard(position)
        return True

    began = time.monotonic()
    got = job.on_each(read, seconds=45)
    assert all(it in (True, None) for it in got.values()), got
    if all(got.values()):
        return True, f"the epoch took {time.monotonic() - began:.1f} s"
    stood_at = dict(at)
    time.sleep(15)
    assert at == stood_at, "the job is slow, but goes on"
    return (
        False,
        f"after 60 s trainers stand at {at} of 2400, and status waits for {job.status()['next']['waiting_for']}",
    )


main(case)

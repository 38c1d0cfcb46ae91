"""With a few large samples, `grid` sends well over half.

Promise: 5. It "holds under `grid` if the job reads its whole corpus and has two slices of spare disk"
(docs/promises.md).

Seen: 16 workers, 32 readers, the default spare and disk, no fault. Of 4,000 samples six have 3 MB, which
is less than the spare, and the others 2 kB. The mean epoch costs about 0.68 of uncoded delivery, as `plan`
foretells.

Cause: a worker cannot keep a large record beside its small ones. It fetches plain, and the coded packets
are sent all the same.

Control: the same bytes in samples of one size.
"""

import os

from _job import CONTROL, Job, main


def case(root):
    (root / "corpus").mkdir()
    for number in range(4000):
        size = 6500 if CONTROL else 3_000_000 if number < 6 else 2000
        (root / "corpus" / f"{number}.bin").write_bytes(os.urandom(size))
    flags = ["--corpus", root / "corpus", "--format", "files", "--readers", 32]
    job = Job(root / "run", 16, *flags)
    for epoch in range(13):
        job.train(epoch)
    later = job.status()["epochs"][1:]
    costs = [it["link_bytes"] / it["uncoded_bytes"] for it in later]
    return max(
        costs
    ) <= 0.5, f"the mean epoch costs {sum(costs) / len(costs):.2f}, and the worst {max(costs):.2f}"


main(case)

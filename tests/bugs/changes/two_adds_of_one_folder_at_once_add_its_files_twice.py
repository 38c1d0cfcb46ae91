"""Two `corpus add`s of one folder that overlap in time, under two names, both succeed, and its new files
are read twice an epoch.

Promise: `add` takes "the new files" of a source that the job has (docs/recipes.md). Every sample comes
once an epoch (docs/promises.md).

Seen: new files land in the corpus's folder. `corpus add monday=FOLDER` is still indexing them when `corpus
add tuesday=FOLDER` begins. Both exit with 0, and every later epoch has each new file twice. In either
order, one after the other, the second finds no new file.

Cause: `Args::add` (cli/src/commands/corpus.rs) extends the sources of that name *or place*, but
`JobSpec::changed` (plan/src/grid/changes.rs) finds a request `Overtaken` only by an addition of that name.

Control: the second command begins when the first has ended.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _rig import CONTROL, ROOT, Run, main, need, write_files


def check():
    write_files(ROOT / "data", "s", 200)
    with Run(["m0", "m1"], "--job", "pretrain", "--corpus", ROOT / "data", "--readers", 4) as job:
        job.keys(0)
        write_files(ROOT / "data", "more", 9000)
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            codes = list(
                pool.map(
                    lambda name: job.corpus("add", f"{name}={ROOT}/data", must=False).returncode,
                    ["monday", "tuesday"],
                )
            )
        times = Counter(sample for part in job.slices(1) for _, _, sample in part)
    need(len(times) == 9200, "the files were not added")
    twice = sum(it > 1 for it in times.values())
    return (
        twice,
        f"the commands exited with {codes}, and the next epoch had {twice} of the 9000 new files twice",
    )


main(check)

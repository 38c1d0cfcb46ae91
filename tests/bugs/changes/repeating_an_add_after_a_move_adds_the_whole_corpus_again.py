"""Once a job has been launched on a copy of its corpus, repeating a `corpus add` adds every sample that
the job began with again.

Promise: "repeating one is harmless", and `add` takes only "the new files" of a source (docs/recipes.md). A
copy of the corpus elsewhere is the same corpus (docs/corpora.md). Every sample comes once an epoch
(docs/promises.md).

Seen: a job on `--corpus A` takes in A's new files by `corpus add news=A`. It is launched again with
`--corpus B`, a copy, while A stays where it is, as an added source must. The same `corpus add news=A` then
exits with 0, and from then on every epoch has each of the first 200 samples twice, one that had been
dropped included.

Cause: `Args::add` (cli/src/commands/corpus.rs) leaves out the files of those sources that have this name,
or whose place *now* is this one. It does not follow `Addition::extends` of the earlier addition, which
names the first source.

Control: the second launch has `--corpus A` too.
"""

import shutil
from collections import Counter

from _rig import CONTROL, ROOT, Run, cli, main, need, write_files


def check():
    a, b = ROOT / "shared", ROOT / "scratch"
    names = write_files(a, "s", 200)
    cli("index", a, "--manifest", ROOT / "job.manifest")
    line = ["--job", "pretrain", "--readers", 4, "--manifest", ROOT / "job.manifest"]
    with Run(["m0", "m1"], *line, "--corpus", a) as job:
        job.keys(0)
        write_files(a, "more", 40)
        job.corpus("add", f"news={a}")
        job.drop(names[:1])
        need(len(job.keys(1)) == 239, "the changes did not hold")
    shutil.copytree(a, b)
    with Run(["m0", "m1"], *line, "--corpus", a if CONTROL else b) as job:
        need(len(job.keys(2)) == 239, "the job did not resume")
        again = job.corpus("add", f"news={a}", must=False)
        print(again.stderr, again.stdout, sep="")
        times = Counter(sample for part in job.slices(3) for _, _, sample in part)
    twice, is_back = sum(it > 1 for it in times.values()), (a / names[0]).read_bytes() in times
    return twice or is_back, (
        f"the repeated add exited with {again.returncode}; the next epoch had {times.total()} samples for 239, {twice} of them twice, "
        f"and the dropped one {'is back' if is_back else 'stays out'}"
    )


main(check)

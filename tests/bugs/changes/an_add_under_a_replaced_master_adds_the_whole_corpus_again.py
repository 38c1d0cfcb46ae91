"""Under a replacement master that was given no --corpus, `corpus add` of the corpus's new files adds all
of its old ones too.

Promise: `add` takes only "the new files" of a source that the job has, and "repeating one is harmless"
(docs/recipes.md). Later masters "take the settings from the record, so you may leave out `--corpus`"
(docs/operating.md). Every sample comes once an epoch (docs/promises.md).

Seen: a job takes in its folder's new files by `corpus add news=FOLDER`, and drops a sample. Its master is
lost with its disk, and is replaced by one with --job and --manifest. The same `corpus add` then exits with
0, and from then on every epoch has each of the first 200 samples twice, and the dropped one under another
key.

Cause: only a master's own flags or ledger say where the corpus is. `Job::location_of`
(cli/src/commands/corpus.rs) then gives nothing, and `Args::add` takes that for "elsewhere", so it leaves
none of the first source's files out.

Control: the replacement is given --corpus too.
"""

from collections import Counter

from _rig import CONTROL, ROOT, ByHand, cli, main, need, write_files


def check():
    data, manifest = ROOT / "data", ["--manifest", ROOT / "job.manifest"]
    names = write_files(data, "s", 200)
    cli("index", data, *manifest)
    with ByHand("pretrain") as job:
        job.start("master", "m0", "--workers", 2, "--readers", 4, *manifest, "--corpus", data)
        job.start("sender", "s0", *manifest, "--corpus", data)
        job.start("worker", "w0")
        job.start("worker", "w1")
        job.init()
        job.keys(0)
        write_files(data, "more", 40)
        job.corpus("add", f"news={data}", *manifest)
        job.drop(names[:1])
        need(len(job.keys(1)) == 239, "the changes did not hold")
        job.lose("m0")
        job.start("master", "m0", "--workers", 2, "--readers", 4, *manifest, *["--corpus", data] * CONTROL)
        need(len(job.keys(2)) == 239, "the job did not resume")
        again = job.corpus("add", f"news={data}", *manifest, must=False)
        print(again.stderr, again.stdout, sep="")
        times = Counter(sample for part in job.slices(3) for _, _, sample in part)
    twice, is_back = sum(it > 1 for it in times.values()), (data / names[0]).read_bytes() in times
    return twice or is_back, (
        f"the repeated add exited with {again.returncode}; the next epoch had {times.total()} samples for 239, {twice} of them twice, "
        f"and the dropped one {'is back' if is_back else 'stays out'}"
    )


main(check)

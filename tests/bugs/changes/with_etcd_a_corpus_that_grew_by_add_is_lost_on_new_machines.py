"""With --etcd, a job that has taken in its corpus's new files by `corpus add` is not found again by new
machines.

Promise: "Give a job that may change `--manifest` or `--etcd`", "Launch the job again with its first
flags", and a change that has exited with 0 is never lost (docs/recipes.md). New machines know a job's
samples through etcd (docs/run.md).

Seen: files land in the corpus's folder, `corpus add` takes them in, and `corpus drop` takes others out.
Neither warns. Then the same line is requeued on new machines, with the same etcd. Without --job it
silently founds another job, which trains on the dropped samples. With --job it is refused, and offers
--new-job, though no file has changed or gone.

Cause: without a name, the key in etcd follows from the corpus as it is now (`etcd_of`,
launch/src/flags.rs), so it is another; yet `corpus::run` (cli/src/commands/corpus.rs) counts any etcd as a
safe place. With a name, `Recipe::counting` (launch/src/last_launch.rs) counts the added samples too, so
`index_the_oldest` makes the manifest of the grown corpus, not the first.

Control: the added files lie in a folder of their own.
"""

import time

from _rig import CONTROL, ROOT, Refused, Run, etcd, main, need, write_files


def requeue(url, tag, *name):
    data = ROOT / f"data-{tag}"
    first = write_files(data, tag, 200)
    line = [*name, "--corpus", data, "--readers", 4, "--etcd", url]
    with Run([f"{tag}-a0", f"{tag}-a1"], *line) as job:
        job.keys(0)
        time.sleep(1.1)
        place = ROOT / f"more-{tag}" if CONTROL else data
        more = write_files(place, "more", 40)
        print(job.corpus("add", f"news={place}").stderr + job.drop(first[:10]).stderr)
        wanted = set(first[10:]) | {f"news/{it}" for it in more}
        need(set(job.keys(1)) == wanted, "the changes did not hold on their own machines")
    try:
        with Run([f"{tag}-b0", f"{tag}-b1"], *line) as job:
            got = set(job.keys(2))
            print(job.said())
    except Refused as refusal:
        print(refusal)
        return "was refused"
    return "resumed" if got == wanted else f"served {len(got & set(first[:10]))} of 10 dropped samples"


def check():
    url = etcd()
    unnamed, named = requeue(url, "unnamed"), requeue(url, "named", "--job", "pretrain")
    return unnamed.startswith(
        "served"
    ) or named != "resumed", f"on new machines the unnamed job {unnamed}, and the named one {named}"


main(check)

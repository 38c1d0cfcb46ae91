"""`corpus add` of a folder inside the job's corpus adds the files that the job has already, and those that
it has dropped, a second time.

Promise: docs/promises.md: "Every sample, once an epoch", and after a drop "no slice that is asked for
afterwards contains a dropped sample". docs/recipes.md: "`add` takes a new source, or the new files of one
that the job has."

Seen: with no fault. The corpus has the folders books/ and news/. The operator drops 10 samples of news/.
Then 20 new files come into news/, and the operator runs `corpus add news=CORPUS/news`. That is refused
with the advice "give it another name". `corpus add news2=CORPUS/news` exits with 0. From then on each
epoch has the old files of news/ twice, and the 10 dropped ones are trained on again.

Cause: `Args::add` in crates/cli/src/commands/corpus.rs leaves out a source's files only if the two
locations are equal (`is_here`), and not if one lies inside the other.

Control: the operator names the whole corpus, as `corpus add news2=CORPUS`. Just the 20 new files are
added.
"""

import collections

from _rig import CONTROL, CannotJudge, main

NAMES = ["w0", "w1", "w2"]


def trial(job):
    corpus = job.root / "corpus"
    job.files("corpus/books", 200, 2000)
    dropped = dict(list(job.files("corpus/news", 100, 2000).items())[:10])
    (
        job.master("--corpus", corpus, "--workers", 3, "--readers", 6, "--transport", "peers"),
        job.sender("--corpus", corpus),
    )
    for name in NAMES:
        job.worker(name)
    job.init()

    def reads(number):
        return collections.Counter(data for seen in job.epoch(number, NAMES).values() for _, data in seen)

    reads(0), (job.root / "keys").write_text("\n".join(f"news/{name}" for name in dropped))
    job.must("corpus", job.address, "drop", "--keys", job.root / "keys")
    if reads(1).total() != 290:
        raise CannotJudge("the drop did not take effect")
    job.files("corpus/news", 20, 2000, stem="later")
    for name in ["news", "news2"]:
        added = job.command("corpus", job.address, "add", f"{name}={corpus if CONTROL else corpus / 'news'}")
        print(f"as {name}, it exits with {added.returncode}: {added.stderr.strip().splitlines()[-1:]}")
        if added.returncode == 0:
            break
    counts = reads(2)
    twice, back = (
        sum(count > 1 for count in counts.values()),
        sum(data in counts for data in dropped.values()),
    )
    return (
        twice + back > 0,
        f"the next epoch has {counts.total()} samples: {twice} files come twice, and {back} of the 10 dropped ones are back",
    )


main(trial)

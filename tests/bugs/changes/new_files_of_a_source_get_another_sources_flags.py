"""If two sources are parts of one folder, `corpus add` gives the one's new files the selection and the
weight of the other.

Promise: `add` takes "the new files of one that the job has. Those are selected as its earlier ones were"
(docs/recipes.md), and they are read "as the source is read already" (`reshuffle corpus --help`).

Seen: one folder has code-*.bin and web-*.bin, as the sources `code` (--repeat 3) and `web` (1), each with
an --exclude for the other's files. New files of both kinds land. `corpus add code=FOLDER` exits with 0,
but has taken the new *web* files, as `code/web-...`, which that source excludes, and none of the new code
files. Repeating the command does not add those either.

Cause: `Args::add` (cli/src/commands/corpus.rs) takes as `earlier` the last source that has the name *or*
the place, so here `web`.

Control: the two sources are in two folders, with the same files and flags.
"""

from collections import Counter

from _rig import CONTROL, ROOT, Up, main, need, write_files


def check():
    code, web = ROOT / "data", ROOT / ("other" if CONTROL else "data")
    for folder in {code, web}:
        old_code, old_web = write_files(folder, "code-old", 40), write_files(folder, "web-old", 80)
    line = [
        "--source",
        f"code={code}",
        "--source",
        f"web={web}",
        "--exclude",
        "code/web-*",
        "--exclude",
        "web/code-*",
    ]
    with Up("one", 2, "--job", "mix", *line, "--repeat", "code=3", "--readers", 4) as job:
        wanted = Counter({f"code/{it}": 3 for it in old_code}) + Counter(f"web/{it}" for it in old_web)
        need(Counter(job.keys(0)) == wanted, "the first epoch is not the mixture")
        for folder in {code, web}:
            new_code, _ = write_files(folder, "code-new", 20), write_files(folder, "web-new", 28)
        print(job.corpus("add", f"code={code}").stderr)
        got = Counter(job.keys(1))
        print("again:", job.corpus("add", f"code={code}", must=False).stderr)
    wanted += Counter({f"code/{it}": 3 for it in new_code})
    right, wrong = (
        sum(n for key, n in got.items() if key.startswith(it)) for it in ("code/code-new", "code/web-")
    )
    return (
        got != wanted,
        f"epoch 1 read new code files {right} times, of 60, and {wrong} files that `code` excludes as code/web-...",
    )


main(check)

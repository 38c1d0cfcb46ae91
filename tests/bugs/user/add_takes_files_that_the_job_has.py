"""`corpus add` takes files that the job already has under another source, so every epoch repeats them.

Promise: docs/recipes.md: "`add` takes a new source, or the new files of one that the job has". The command
itself refuses a folder that has "no file that is new to the job", under any name.

Seen: a new subfolder of a source is added as a source of its own, web/2027 as recent. Later `corpus add
web=web` is run for one new file of 12 rows. It adds 42 samples. From then on each row of web/2027 is
trained on twice an epoch, under two keys, and a row that had been dropped from recent is trained on again.

Cause: crates/cli/src/commands/corpus.rs, `Args::add`: `extends` has only the sources with the same name or
exactly the same place, so the files of a source below or above that place count as new.

Control: the source recent lies beside web.

Leaving those files out passes, and so does refusing the addition.
"""

from _rig import CONTROL, drop, judge, must, need, reach, succeed, write_jsonl


def case(site):
    write_jsonl("web/a.jsonl", 60)
    launch = site.launch("ab", "--job lm --source web=web --readers 6", "_read.py", 0, "go", 1)
    reach(launch, "go")
    recent = "2027" if CONTROL else "web/2027"
    write_jsonl(f"{recent}/b.jsonl", 30)
    must(site, f"corpus a/disk add recent={recent}")
    drop(site, ["recent/b.jsonl#7"])
    write_jsonl("web/c.jsonl", 12)
    code, output = site.cli("corpus a/disk add web=web")
    need(code == 0 or (code == 2 and not CONTROL), output)
    rows = [it.split("/")[-1] for it in succeed(launch, "go").keys()[1].elements()]
    twice, is_back = len(rows) - len(set(rows)), "b.jsonl#7" in rows
    return bool(
        twice or is_back
    ), f"epoch 1 has {twice} rows twice, and {'has' if is_back else 'lacks'} the dropped row"


judge(case)

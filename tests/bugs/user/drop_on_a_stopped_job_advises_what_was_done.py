"""`corpus drop` on the folder of a job that has ended says to "give the folder of a job that has ended".

Promise: `reshuffle corpus --help`: the command is for a running job. Its error should lead to a way to do
the drop.

Seen: a takedown comes while the job waits in a queue. `reshuffle corpus DIR drop --keys FILE` exits with
2: "no master of DIR answers (...); start one, or give the folder of a job that has ended". DIR is just
that, and no folder works.

Cause: crates/cli/src/run_argument.rs, `RunArgument::try_to_ask`, gives every command the advice that fits
`status`.

Control: the job is still running.
"""

from pathlib import Path

from _rig import CONTROL, judge, need, reach, succeed, write_jsonl


def case(site):
    write_jsonl("web/a.jsonl", 120)
    launch = site.launch("a", "--job lm --source web=web --readers 6", "_read.py", 0, "go")
    reach(launch, "go")
    if not CONTROL:
        succeed(launch, "go")
    Path("keys.txt").write_text("web/a.jsonl#1\n")
    code, output = site.cli("corpus a/disk/lm drop --keys keys.txt")
    need(code is not None, "the command did not end")
    return code != 0 and "folder of a job that has ended" in output, f"exit code {code}: {output[-200:]}"


judge(case)

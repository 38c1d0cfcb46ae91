"""`corpus add` cannot be run under the settings file of the job that it is for.

Promise: docs/operating.md: "One file serves all roles", and "If two settings exclude each other, the one
from the higher source wins". docs/corpora.md recommends one settings file for the flags that choose the
samples.

Seen: with RESHUFFLE_CONFIG naming the file that `run` was started with, the command of docs/recipes.md
exits with 2: "the argument '[NAME=PATH_OR_URL]' cannot be used with '--source <NAME=PATH_OR_URL>'", a flag
that its --help does not list. If the file has `corpus` and `validation` instead, it fails since the new
source has no such validation file.

Cause: crates/cli/src/commands/corpus.rs, `Args`, flattens `SelectionFlags` and only hides --source, so the
file's `source` and `validation` reach it as if they had been typed for the addition.

Control: the command is run without the settings file.
"""

import os
from pathlib import Path

from _rig import CONTROL, judge, need, reach, succeed, write_jsonl

SETTINGS = {
    "a": 'source = ["web=web"]\nvalidation = ["web/val.jsonl"]\n',
    "b": 'corpus = "web"\nvalidation = ["val.jsonl"]\n',
}


def case(site):
    write_jsonl("web/a.jsonl", 120)
    write_jsonl("web/val.jsonl", 12)
    write_jsonl("news/n.jsonl", 60)
    errors = []
    for machine, settings in SETTINGS.items():
        Path("job.toml").write_text('job = "lm"\nreaders = 6\n' + settings)
        os.environ["RESHUFFLE_CONFIG"] = "job.toml"
        launch = site.launch(machine, "", "_read.py", 0, f"go-{machine}", 1)
        reach(launch, f"go-{machine}")
        if CONTROL:
            del os.environ["RESHUFFLE_CONFIG"]
        code, output = site.cli(f"corpus {machine}/disk add news=news", machine)
        samples = len(succeed(launch, f"go-{machine}").keys()[1])
        need(code != 0 or samples == 180, f"epoch 1 has {samples} samples")
        errors += [output.replace(f"{site.folder}/", "")] * (code != 0)
    return bool(errors), f"{len(errors)} of 2 additions were refused. {' | '.join(errors)}"


judge(case)

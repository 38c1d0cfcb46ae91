"""docs/run.md: "Survivors keep their workers' names and samples ... with as many machines as before the
slices are the same". If the replacement's --dir holds a later launch on this corpus under another scheme (a
trial of --transport relay), the SAME line now runs another shuffle: the survivors' samples are deleted, and a
`reshuffle.checkpoint` silently repeats some samples and never gives others.

Cause: launch/rendezvous/head.rs:178 and prepare.rs:232 take the scheme of the latest launch on ANY one
machine. `control` leaves out the trial.
"""

import json
import sys
from collections import Counter

from _rig import judge, within

SCRIPT = """
import json, sys, reshuffle
worker = reshuffle.connect()
if sys.argv[1] == "first":
    keys = worker.epoch(1).keys[:20]
else:
    keys = worker.epoch(1, checkpoint=reshuffle.checkpoint(["w0", "w1", "w2"], 20)).keys
print("TRAINED", json.dumps(list(keys)))
"""


def case(site):
    def launch(hosts, step, *flags):
        runs = site.launch(hosts, *flags, command=[sys.executable, "-c", SCRIPT, step])
        assert within(40, lambda: all(run.code is not None for run in runs)), "the launch did not end"
        lines = [line for run in runs for line in run.log.read_text().splitlines()]
        return runs, [key for line in lines if line.startswith("TRAINED") for key in json.loads(line[8:])]

    _, before = launch("abc", "first")
    assert len(before) == 60
    if "control" not in sys.argv:
        launch("d", "first", "--transport", "relay")
    runs, after = launch("abd", "resumed")  # c is lost, and d replaces it.
    if all(run.code for run in runs):
        return True, "the launch was refused"
    counts = Counter(before + after)
    twice, never = sum(count > 1 for count in counts.values()), len(site.keys) - len(counts)
    return not twice and not never, (
        f"of the epoch's 120 samples {twice} were trained on twice and {never} never; "
        f"exit codes {[run.code for run in runs]}; "
        f"the survivors' samples were deleted: {runs[0].said('replacing the data')}"
    )


judge(case)

"""If a training command submits its own continuation with sbatch, every machine of that job takes itself
for rank 0.

Promise: under `srun`, `run` reads the machine's rank and the head from "the step's tasks and its first
node" (docs/run.md).

Seen: task 0's command hands its environment to the next job, as `sbatch` does by default. That job's tasks
have SLURM_PROCID 0, 1 and 2, but two wait "for rank 0 to be free" until `--launch-timeout`, and all exit
with 2.

Cause: `Session::variables` (launch/src/session.rs) tells the command RESHUFFLE_MACHINE_RANK and
RESHUFFLE_MACHINES, which are also the variables of `run`'s own flags, and PET_NODE_RANK, PET_NNODES and
PET_MASTER_ADDR. `Place::find` (launch/src/place/mod.rs) prefers all of those to Slurm's, though
RESHUFFLE_LAUNCH_ID beside them shows that another `run` has set them.

Control: the second job is submitted from the user's shell. It trains.
"""

import json
import os
from pathlib import Path

from _rig import CONTROL, TRAINER, CannotJudge, main, until

# sbatch hands the whole environment of its caller to the new job, unless it is given --export.
SUBMIT = """
import json, os
if os.environ["SLURM_PROCID"] == "0":
    json.dump(dict(os.environ), open("submitted.json", "w"))
"""


def scenario(site):
    site.corpus()
    Path("submit.py").write_text(SUBMIT)
    step = {
        "SLURM_STEP_NODELIST": ",".join(map(site.machine, "abc")),
        "SLURM_STEP_NUM_TASKS": 3,
        "SLURM_STEP_NUM_NODES": 3,
    }

    def srun(job, exported, epochs):
        line = f"reshuffle run --job j --corpus corpus --launch-timeout 25s -- sh -c '{TRAINER} && python submit.py'"

        def own(rank):
            return step | {"SLURM_JOB_ID": job, "SLURM_PROCID": rank, "SLURM_LOCALID": 0, "EPOCHS": epochs}

        runs = [site.start(machine, line, **exported | own(rank)) for rank, machine in enumerate("abc")]
        until("a job to end", lambda: all(run.has_ended() for run in runs))
        return runs

    if any(run.code() for run in srun(1, {}, 3)):
        raise CannotJudge("the first job failed")
    exported = dict(os.environ) if CONTROL else json.loads(Path("submitted.json").read_text())
    # These stand for one path that is local to each machine.
    exported = {
        name: value for name, value in exported.items() if name not in ("RESHUFFLE_DIR", "XDG_CACHE_HOME")
    }
    runs = srun(2, exported, 6)
    codes = [run.code() for run in runs]
    is_whole = all(run.epoch() == 5 and len(run.members()) == 3 for run in runs)
    return (
        any(codes) or not is_whole,
        f"the second job exited with {codes}, at epoch {runs[1].epoch()} {runs[1].last('error')}",
    )


main(scenario)

"""docs/promises.md, known limits: "A new master resumes from any worker's folder with the job's corpus and
settings, and takes its membership."

A new job of four has an empty master's folder and three empty workers. The folder of w0 is left from a trial
with one worker. The trainer on w0 gets the whole corpus as its slice, and the other three wait for ever.
Correct: four members, or no slice and an error.

Cause: a master with no release takes any record, since nothing says that the job is new
(node/src/master/restore.rs:31, :70).
"""

import time

from _rig import CONTROL, SAMPLES, Job, case


def main():
    with Job() as job:
        job.start(1, "a", epochs=1)
        time.sleep(1)
        job.kill("a", wipe=True)
        job.kill("relay-a", "sender-a")
        job.kill("w0", wipe=CONTROL)

        names = job.start(4, "a", epochs=0)
        parts = job.ask(0, names, 12)
        got = {
            name: f"{len(part)} of {SAMPLES} samples, among {part.members}" for name, part in parts.items()
        }
        return all(part.members == names for part in parts.values()), f"with --workers 4, trainers got {got}"


case(main)

# The checks before 0.5.0

**The question.** [The last checks](checks-after-the-new-data-path.md) left gaps. No job of [promise_check](../tests/promise_check/README.md) had a mix, wrote directly or had tiles. Only their authors had tried the last fix of takedowns, and the guard on torchrun's agent under `--masters 3`.
A tester who wrote none of the code closed those. **Takedowns gave four wrong answers, and `run` one hang.** Nothing was found in mixes, direct writes, tiles or the guard.

All ran on a debug build of `6b407d33`, on five cores of a machine whose load was 40 to 200.

## What ran

| | how much | faults of the product |
|---|---|---|
| promise_check, on each transport | 39 jobs, of which one was void; 939 faults, 2,842 releases, 6.8 million reads. 18 jobs had mixes, 4 tiles, 27 direct writes switched on, and 9 ran under torchrun | none |
| an earlier tester's checker | 22 jobs, and 5 that were void | none |
| `make churn` with `--masters 3 --senders 3`, seeds 90502, 90503 and 90606 | 23 faults and joinings in 27 minutes; cuts of 9.5 to 130 s | none. The longest stall of a new group was 2.0 s |
| the same, seed 90501 | 5 faults | the hang |
| relaunches after a takedown | 58 cases | the four wrong answers |

## What was found

In the first two, the job was stopped during the takedown, so its record lacked it.

| | then |
|---|---|
| A relaunch left out `--manifest`, while the store answered 503 or 403, or the share was not mounted | It trained on the samples with no word. The record forgot the place, so every later launch did too |
| A relaunch on the same machines had a mistyped URL, or a bare copy of the manifest | The same, though the record named a place that answered |
| A takedown was killed before its witness, and a later one exited with 0 | Keys that read only witnesses saw neither, since they look for the first |
| A manifest was indexed to a file and uploaded, and so had no `made-0` | Such keys could read the witness, and `open` and a job without readers still only warned |
| Another program used up the machine's process ids for a minute | The thread with which `run` looks at the masters panicked, and `run` lived on. It said "waiting for a master to lead" while one led, and had not started its command again when the run was stopped |

All 58 cases pass with [the fixes of takedowns](takedowns.md). A bare copy still passes for a move if the former path's share is not mounted, which is a known issue. The fix of the hang was not tried here.

## Mixes in the rig

| to judge | option | outcome |
|---|---|---|
| a changed mix | restart masters by hand with other flags | not built: such a master refuses them, since only a launch changes mixes |
| | relaunch under `run`, and hold each step to a new job with its own launch's flags | chosen. A branch then needs no rule of its own |
| the shares | import the model of `tests/lives/mixed` | not built: it needs every epoch from 0, and the rig jumps and shares no code with the tests |
| | count rows up to any stretch of epochs, and bound each sample by the passes that it spans | chosen, as **by_mix** |

## Wrong guesses, and failures that were the rigs'

- **A flag is not a code path.** The first jobs with `--tiles` had the scheme `ring`, which has none. And with samples of 6 KB, a trace showed at most one write in eight to be direct, since that takes a stretch of 256 KiB. The flags now set the scheme and the sizes. Injected disk errors had also missed `io_submit`.
- One job with tiles had 1,500 shards, on a disk with 1,024 inodes. Tiles now go with plain files.
- **Seed 84311's refusal** is allowed for, but only where the known issue applies, and only if the launch names `--replace`. The seed does not replay its timing, so a scratch copy forced the case. The launch asked as it should, and the next one went on.
- In `other_job` (seed 90562), the other job was rightly refused a corpus whose dropped files had been deleted. It now gets a copy of the first corpus.
- The churn's judge reported a stand of 54 s after `cut_a_master:45`. It allows a cut twice its length for TCP's back-off, but did not take that fault for a cut.
- The earlier tester's checker needed three edits: it indexes a pinned manifest first, passes `epoch=`, and has a weight of 0.125 for 0.05. It reported three documented cases. With readers and no master, a restarted trainer waits (three times). `corpus add` refused an empty file after another had been dropped. An epoch in which a worker was wiped cost 1.075 passes.

## Not checked

An optimised build; mixes with additions, or under plain DDP or the Trainer; takedowns under faults with the manifest in a store; survivors in the same processes; the loss of two masters' machines; and jobs of 64 workers or more.

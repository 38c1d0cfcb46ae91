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

## The repeat, after the last changes

Another tester who wrote none of the code repeated the checks, on debug builds and under a load of 20 to 160. `55542c8b` has the last changes to the multicast sender, the relay and the worker. **There was no loss or wrong answer, and one hang, which is fixed.**

| | commit | how much | faults of the product |
|---|---|---|---|
| promise_check, seeds from 92001 | `0e3cf6c7` | 14 jobs, 287 faults, 908 releases, 2.7 million reads | none |
| the same from 92101 | `7deb139f` | 12 jobs, 387 faults, 836 releases, 1.5 million reads | none |
| the same from 92201 | `55542c8b` | 38 jobs, of which 5 were void; 947 faults, 2,425 releases, 5.3 million reads | none; one breach was the checker's |
| the earlier tester's checker, and churn | the first and the last | at each, 5 jobs, and 3 faults and joinings | none |
| the simulation | `55542c8b` | 150 seeds from 340,000,000 in each of 19 ranges | none |
| relaunches after a takedown | `0e3cf6c7` | 58 cases | none |
| 20 automatic senders, killed, paused and replaced; then relaunches with other ranks, on 20 and 18 machines | the first and the last | 4 jobs, and 2 | one slow recovery |
| no new thread for 5 or 8 s, by `pids.max` | `0e3cf6c7` | 14 cases | the hang |

Of those jobs of promise_check, 39 had their sizes set by a scratch copy: 16 KB or 1 MB under `multicast` with 5% or 1% of loss, the same under `relay` with a cap, and uneven samples under `peers`. Most wrote directly, and their rounds included power cuts.

- **The hang.** A sender that first used rayon's pool during a shortage [called sound files damaged, for good](bugs/launches/run-outlived-its-lookout.md). With the fix, both cases went on in about 30 s. A shortage while `run` indexes still ends the launch, and the next one works.
- **The slow recovery, which is open.** With one of 20 senders replaced and two paused, one sample took 110 s. Each sender finds lost holders by itself, at 10 s for each in turn, and all three came first for that sample's file. The logs show one sender after another beginning that wait, so the worker seems to move on before it ends. With 1, 3 or 5 of 12 senders paused, a refill took 14 to 34 s, before these changes as after.
- **The checker's breach** was of **release_is_kept**, in seed 92306: "trainers have had epoch 12, but the leader is at 13". All six machines had asked for 13, the last of them 28 ms before the rig restarted its trainers. So 13 was rightly released, and nobody got it. The rule does not allow for a leader that is ahead, and was left as it is.
- **The void jobs** were the five that drew malformed lines with 3,001 samples. That makes 334 shards, and staging filled the rig's disk of 1,024 inodes, as tiles had. The sender said so. Five more jobs ran with plain files.

Not checked: an optimised build, more than 20 senders, more than six workers or two relays under a cap, and rates above 800 Mbit/s.

# A worker that was cut off served dropped samples

## The problem

`corpus drop` passes with a majority. A worker outside it went on handing its old slice to trainers that restarted, with no word to anybody.

Three things were promised: a drop succeeds while a worker is down; no slice that is asked for afterwards has the samples; and asking again for the current epoch needs nobody else.
A master cannot tell a dead worker from one that is cut off, nor a worker a dead master from a cut. So no system has all three. The third costs only time, and it gives way, in jobs with readers alone.

## Options

| option | verdict |
|---|---|
| a drop waits for every member | Not built. A drop must pass while a worker is down |
| a lease on the record, which heartbeats renew | Not built. A drop with a worker down would wait it out, and it trusts clocks: a paused worker reads old heartbeats as new |
| serve if every master's port refuses the call | Not built. A proxy or a firewall refuses in the same way |
| **a read index:** the worker asks the master after the request has come | Built. No clock has a say, and a drop waits for nothing |

The master answers behind its directives, once every other master has answered it since the question, or else after a ballot. That keeps a deposed master on the worker's side of the cut from vouching.

A release itself confirms the requests that came before the worker reported them, since it was proposed later. So the barrier has no new message, and the link bytes of a healthy job are the same.

A process that asks for the slice which it is reading can read those samples anyway. It waits 1 s for a master, and then gets what it has. So a master's outage stops no trainer that runs.

## Machines that are all new

With neither `--manifest` nor etcd, they hold no bit that depends on a drop, unless the checkpoint is later than it. Keeping the changes beside the corpus was considered: it is often read-only, and a job begun afresh would inherit them unasked.
So this is now the third limit of the fault model. `corpus` says it at each change. `run` says it when `--members` resumes a job that no machine remembers, and when a new job replaces one that had changes.

## Tests

`test_a_worker_that_is_cut_off_during_a_drop_gives_a_new_trainer_nothing_until_it_is_back`, `test_a_launch_says_when_it_may_train_on_dropped_samples`, and the simulation's `judge/changes.rs`.

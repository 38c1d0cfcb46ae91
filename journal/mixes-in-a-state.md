# Mixes in a state

**Problem.** A relaunch may add or change a `--mix`, and the job's id stays. No master knows which checkpoint will be loaded, so only the trainer can tell whether the new line would change batches that have been trained on.

**Choice.** The stamp of each state ends in the launch's whole schedule (`python/reshuffle/_mixes.py`). How many epochs the state has begun is worked out at the load, from its position.

| option | why not |
|---|---|
| save the number of begun epochs | it differs between ranks, and `torch.distributed.checkpoint` may take each field from another rank. The schedule is the same on all. And `untrained=` moves the position at the load |
| save a digest of the begun epochs' rows | the refusal could not print the flags, nor see that a planned mix is missing |
| compare the flags as typed, as a prefix | a reordered or rescaled line would be refused, and a plan could not be changed |
| check only when the first slice comes | that fetches an epoch before the refusal. The load asks the worker for the job instead. Each slice is still checked, since a trainer may outlive its launch |

**What counts as begun.** For a loader, a commit within the epoch or at its end. For a stream, any sample that was drawn by the commit, even if it still lies in `bucket` or `group`: the buffer has decided which samples shared the earlier batches. A rank's own state is judged alone. That is safe, since no epoch is released without the rank that refuses.

**A planned mix is missing** if the line has no mix at its epoch, and reads other rows there. So moving it earlier needs nothing, and postponing it needs the old shares at the old epoch. A saved mix that changes nothing is no plan.

**Global batches.** One that does not divide the epoch is refused under `"pad"` too, where it loses nothing but repeats samples or leaves a short batch in every short epoch. Accumulation is not checked: frameworks take a short step at an epoch's end, which loses nothing, and Lightning may change it in a callback.

**What the first checks missed.** An independent tester lost 80 of 400 samples in a pass, by `tail="uneven"` with `drop_last`. Every way to leave out an epoch's end is a loss under mixes, so we went through them.

| setting | now |
|---|---|
| `drop_last` | refused under every tail. To refuse it only where it bites would miss a resumed rest that is shorter than one batch, since nothing is then read |
| another global batch in mid-epoch, under `"drop"` | the last batch is padded. Left short, it might give a rank no sample |
| Lightning's `limit_train_batches` | refused, unless the run ends within it, as under `fast_dev_run` |
| accumulation in the Trainer and Lightning | loses nothing, by a test of the keys that reach a step |

**Elastic jobs.** A tester of lost machines found a job that raised at every restart, since a `batch_size` on three machines no longer divided the epoch. Under `"pad"` that loses nothing, so an elastic dataset is not held to it.

**Empty epochs.** With all of a mix taken down, a `Stream` asked for epochs for ever. A trainer does not know how much is left of a source, and one that has lost most samples leaves some epochs empty by chance. So the 16th in a row raises, in any loop.

**Additions.** A state was held to all of its job's additions, so a branch was refused over a source that no mix had read. Under mixes only those count that its begun epochs read.

**A wrong guess.** The judge of `tests/lives/mixed` first wanted the refusal to quote the flags as typed. A job's record keeps its earlier text if a relaunch has the same rows, so the judge compares rows.

**Lives.** Importing Lightning or the Trainer takes longer than a whole launch of this job, so one process imports them and forks each launch's ranks, with the variables that `reshuffle run` gave its command.

154 lives of eight launches were run while the harness grew: 14 with no takedowns, 70 with takedowns and an added source, and 70 with views and a second `--job` too. None showed a fault of the product. One failed since `run` refuses, as it is meant to, machines that remember different branches; the life now follows that error's advice. Three planted bugs were each found within two lives: an epoch in progress that did not count as begun, for a loader and for a stream, and no check for a missing plan.

**A bare `EpochLoader` under Lightning** first had a check of its own, for states that Lightning does not load between epochs. It was dead code: with `max_steps`, which mixes require, Lightning always loads them. [It then miscounts the next epoch](bugs/trainers/lightning-was-given-an-epoch-loader.md#between-epochs-under-max_steps).

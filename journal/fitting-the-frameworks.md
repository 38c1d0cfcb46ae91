# Fitting the frameworks

**The problem.** Stock use of Lightning, Accelerate and the Hugging Face Trainer raised `DividedTwice`
([catching-a-second-division.md](catching-a-second-division.md)), and the fixes were glue for the user to write: two Trainer flags and a hook, or a
subclass and a callback. Only one of the three recipes resumed in mid-epoch. Tensor-parallel ranks got different batches, and with `group=` one
that ran ahead expired its twin's slice.

## Keeping a framework from dividing

| option | why not |
|---|---|
| Pretend to be the whole corpus, and map each rank's global indices to its own samples | It depends on each framework's way of dealing indices, and on its sampler not shuffling. |
| An `IterableDataset` | Accelerate divides those too, and batches would depend on the number of loader processes. |
| A subclass of `DataLoader` | Lightning and Accelerate rebuild any instance of that class around their own sampler. |
| **A plain iterable that wraps the user's DataLoader** | Chosen: `EpochLoader`. All three pass it through untouched, and it sees each batch leave, so it knows the exact position. |

It cannot move on in `__iter__`, since a peek would then cost an epoch, nor after its last batch, since both Trainers count batches and never ask
for one more. So it moves on just before handing out the last. A pass that stops early stays in its epoch, where the old checks catch a repeat.

Its first state was a nested dictionary with optional keys. `torch.distributed.checkpoint` loads only the keys that the fresh object's own state
has, so that would have dropped the position silently. The state is now flat, and always has every key.

## The Trainers' own counts

Both Trainers keep a count of batches, and assume that an epoch always has the same number. After a resume on other machines it does not.
`tests/test_epoch_loader.py` resumes from a checkpoint at every hook, with three batch sizes standing in for three numbers of machines. With each
piece of ours taken out in turn, on 101 samples:

| left to the framework | what happens |
|---|---|
| Lightning's count within the epoch | Saved after one batch of 40 and resumed with batches of 60, the epoch ends after one of its two batches. We move the count so that the rest just fits. |
| Lightning's saving of a loader's state | It is never loaded if `configure_optimizers` reads `estimated_stepping_batches`, as most schedules do: 40 samples again. So the state is a data module's. |
| a checkpoint on an exception | The batch that was interrupted is lost. We count it as untrained. |
| the Hugging Face Trainer's `global_step // steps_per_epoch` | It starts in the wrong epoch, and stops early. We take the epoch from the loader, and recount the steps that remain. |

Giving the loader no length would have avoided the counts, but costs `num_train_epochs`, progress bars and schedules, and Lightning then
reads a batch ahead of the saved position. Rewriting `global_step` would rename checkpoints, and could take them backwards.

The price is two things that are not public: Lightning's `batch_progress`, and the Trainer's `_init_training_state`, without which our module
refuses to be imported. `make test` installs the newest of both.

## A replica on several machines

| option | why not |
|---|---|
| Twins on a machine each read the same samples | Every sample is decoded once a twin, random transforms differ, and it does nothing across machines. |
| One fixed reader a replica | With 8 tensor ranks a machine and 4 stages, three machines in four would have a slice that nobody reads. They would have to run no worker, so no one line for every machine, and a quarter of the disks. |
| Every machine reads part of each batch | Collated batches cannot be joined in general, as when they are padded. |
| **One reader on each machine, taking turns** | Chosen. A replica's ranks on a machine are one local rank, so the dataset and the worker need to know nothing of it. |

All twins call `set_epoch`, though only one reads, so each has the length and the state with no message. None can run ahead, since the next epoch
is asked for only after the last broadcast.

What it costs: between turns the machines have trained on unequal numbers of samples, and a dataset's state has one count for all. So such a state
resumes only on the same machines, and otherwise raises.

## Ray

A backend's `on_start` runs for every group of Train workers, also after a failure, and a launch by `reshuffle run` already means "these
machines are the job now". So the first Train worker of each machine starts `reshuffle run` as its child, with a command that prints the socket and sleeps.
Actors of our own would outlive a restart, but Ray Train places its workers anew each time, and we would need a second supervisor to follow them.
The disks outlive it anyway.

The first plan tied the child's life to a pipe. Forked loader processes would hold that open, and nobody would read it while the corpus is
indexed, so it is a parent-death signal. In the other direction, the Train worker exits if the child does: Ray knows how to restart a dead process, but
not one that waits for a worker.

The test kills `reshuffle run`, and then the Ray node that has the master, for which a spare steps in. The same with `num_workers=(2, 3)` and no spare
also trained on every sample once. It is not among the tests, since Ray first waited 60 s for the third machine.

## The tests

Each example runs unchanged, and PyTorch's global hooks record the pixels that reach the model, with the epoch that the worker reports.
The first record showed repeats in the pipeline's example: they were PyTorch's trial run to learn the shapes, so the example now states them.
Importing a framework takes 10 to 17 s of CPU on a busy machine, far more than the training, so the tests import it once and fork the ranks, with
torchrun's variables.

## Not measured

None of this has run on a GPU or under NCCL, since none could be had. `python benchmarks/gpu.py` sets ResNet-50 through reshuffle against local files,
where the aim is 95%. It has only been rehearsed on a CPU, with 100 images.

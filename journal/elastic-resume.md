# Resuming the rest of an epoch on other machines

**The problem.** A slice follows from the membership, so a checkpoint meant nothing once a machine was lost. The epoch began anew: half of its samples were trained on twice,
and trainers first waited for a new layout. With 32 workers that redo took 9.8 slices of the link, where the lost machine had had half a slice left.

## What a checkpoint is

| option | verdict |
|---|---|
| the set of samples trained on | 2 MB as a bitmap for the reference job, in every request, vote and record. And no rank knows the others' samples. |
| one global order for all memberships, so that a checkpoint is one number | Which worker reads the n-th sample then changes with their count, so survivors keep almost nothing, and every existing slice changes. |
| **each membership that the epoch has had, and one count for it** | Chosen. Ranks take turns through a slice and step together, so each machine has trained on a prefix, and any one rank knows all. |

A corpus that is read only once may see hundreds of changes in its one epoch. So a stage names only the workers that came or went: 8 bytes for a lost one.
It is a text, `w0,w1,w2:500/w2:120`, so the same value serves in a saved state, on the command line and in the record.

Another number of ranks on the same machines could have been handled inside the dataset. It is a stage like any other instead, which moves nothing and costs one barrier.
That leaves one path, and also evens out machines that had unequal ranks.

## The division

Survivors keep the front of what they had left, and the remainder is dealt to those that are short. It is arithmetic on runs of positions, and no division into even parts moves fewer samples
(`crates/plan/tests/rest.rs` checks that for random histories). The alternative, giving each sample left to its ordinary owner under the new membership, leaves parts uneven by chance,
and DDP needs them equal.

What costs time is naming the samples, since a position means something only once its whole slice is known. A survivor needs one more slice. A newcomer takes a little from everybody,
and needs all of them. At first it took the senders' view of the layout for that. Seconds on one thread of a busy 32-core VM, one run each:

    cargo run --release -p reshuffle-plan --example scale -- 240 18000000 0 EPOCH

| epoch | one slice | a survivor's rest | a newcomer's, at 198 MB | 240 times one slice |
|---|---|---|---|---|
| 10 | 0.22 | 0.37 | 24 | 53 |
| 1,000 | 5.6 | 10 | 89 | 1,340 |

Accelerators idled for all of that. It now [replays in batches, on all cores](random-access-to-rings.md#replaying-in-batches), and takes 1 to 5 s.

**Padding.** With one step left and more machines than samples, a rank had nothing to repeat, and DDP would have hung. I first meant the dataset to set its checkpoint back a little.
That fails when the stage itself is tiny, and `repeated_keys` could not have named those samples. So a checkpoint may ask for padding, which counts for nothing in later stages.

## Few states

The master has no new phase. What was an epoch's number in the request, the jump, the proposal and the release is now a *portion*: that number, and perhaps a checkpoint.

- A release is still one value that a quorum accepts, so [the argument for two masters](two-masters.md) stands, and a restarted worker or a new master finds the checkpoint where it finds the epoch.
- Trainers with different checkpoints are trainers that ask for different epochs: a majority turns the link, nothing is released, and `status` names the others. A process group raises before it asks.
- Samples that were discarded and overwritten, a checkpoint in the epoch before, and empty disks are one case: the worker lacks part of its slice, and fetches it.
- Heartbeats carry a hash, and the text goes once a link. It lists the workers, so with 1,000 of them the master would otherwise read 25 MB a second or more.

No sample of the rest has two receivers, so a broadcast would gain nothing, and senders know nothing of checkpoints. A worker keeps all else that it holds, including what had come for the next epoch.
Two things needed care. The default budget follows the slices, so at a second change two short ones would have cost side information; a mean slice counts then. And the epoch after a rest
is a step only if the last *whole* epoch left a layout to step from.

## What it costs

Link bytes in slices of the first membership, with a checkpoint half-way, one run each. 9,600 samples of 8 kB; an ordinary epoch of `ring` takes 5.2 with 32 workers.

    python benchmarks/resume_bytes.py --job '--scheme ring --rate 800Mbit'

| workers | `ring`: the rest | a redo | the five epochs after the rest | after a redo | `peers`: the rest | the five after |
|---|---|---|---|---|---|---|
| 32 to 31 | 0.99 | 9.8 | 30.4 | 29.5 | 0.52 | 0.35 |
| 31 to 32 | 0.56 | 9.8 | 29.3 | 30.3 | 0.01 | 0.32 |
| 32 to 16 | 19.5 | 33.0 | 59.2 | 45.2 | 7.9 | 8.3 |
| 16 to 32 | 9.0 | 16.0 | 30.9 | 23.3 | 0.01 | 0.22 |

The `ring` runs left the removed workers alive, which makes no difference there. After a large change the layout is still paid for, only later, while trainers train.

I had expected 0.5 and 8 slices in the first and third rows. The difference is fetches for the next epoch, which workers begin as soon as the membership changes, and which were on their way when the trainers
came back. That is a few MB a worker, whatever the slice, so it shows only in small jobs, and was left.

Under `peers` the rest first came from senders too, and doubling the machines took 3.95 slices. It is now an exchange among the members. For the epoch after, I tried asking the owners that the epoch
began with, not those of the new membership. It saved 0.05 slices at best, and was dropped.

With PyTorch trainers, 60 workers of 1,000 samples of 64 kB and a pass of 60 s (`make bench-idle ARGS='--rows lost-machine'`, six seeds of each transport, each on an 8-core VM):
the rest took 0.45 to 0.57 slices, and all had their first batch 1.7 to 3.3 s after they were started. They did not wait for the next epoch. The five after the loss took 0.06 to 0.07 of a pass more than usual, and under `peers` nothing.

## What the tests missed at first

The simulation passed at once, so three bugs were planted. Two failed 271 and 11 seeds of 800. The third, a master that counts a request for any checkpoint, failed none, since simulated trainers always agreed.
Now one machine's have another checkpoint half of the time, and it fails 144.

## The state of a StatefulDataLoader

It could not resume on other machines. The loader keeps the count to itself, and hands the dataset its part of the state only at the next `iter()`, perhaps in a loader process. By then `set_epoch`
has asked for the whole epoch, and the loader skips its old count in whatever the dataset then is.

| option | verdict |
|---|---|
| the dataset counts its reads | It cannot keep the loader from skipping too. |
| `set_epoch` looks for a loader with a pending state among the process's objects | No change for the user, but it would alter an object that it was never given. |
| a subclass that saves the count | Checkpoints that are already on disk could not use it, nor loaders that a framework makes. |
| **`load_loader_state(loader, state)`** | Chosen. It reads the count from the stock state, gives the dataset an ordinary counted one, and leaves the loader nothing to skip. |

The dataset then also knows where it resumes, so an early start begins there, and what lies before is discarded. The price is one module that knows torchdata's private keys; the tests cover each layout.

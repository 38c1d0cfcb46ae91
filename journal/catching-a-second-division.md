# Catching a second division, and a second pass

**The problem.** The dataset is already divided among the ranks, and PyTorch's habit is to divide a dataset again. On
four ranks and 2,000 images, Lightning, Accelerate and the Hugging Face Trainer each trained on 500 an epoch and exited 0,
with one warning among their own. Through a wrapper dataset there was no warning, because the check sat in
`__getitems__`, which a wrapper does not forward. Lightning also trained three times on epoch 0. Both mistakes must
raise, while peeking, stopping early, resuming and `shuffle=True` must not.

## A second division

| option | why not |
|---|---|
| Raise on reads that are out of order | It forbids `shuffle=True`, and `dataset[70]`. |
| Mark each index read, and judge at the next `set_epoch` | A shuffling `DistributedSampler` on four ranks reads a random quarter. So does a shuffled pass that stops after a quarter: no rule on indices can tell them apart. And a job of one epoch is never judged. |
| Look for a sampler on the stack when `len()` is called | A wrapper that keeps its own length never calls it, and nor does `DistributedSampler(range(n))`. |
| Ship a DataLoader of our own | It helps only those who have read the guide. |
| Patch `DataLoader.__iter__` on import | It changes every loader in the process. |
| **Find the loader on the stack at a read** | Chosen. |

The worry was loader processes, which are sent only indices. But a forked one inherits the stack of the call that made
it, and a spawned one is pickled from within that call, so the loader is on the stack in all three cases. We then ask
its samplers how many ranks they divide among, and raise at the first batch. A sampler or `Subset` that selects half of
the samples or fewer raises too, which keeps the hand-written divisions that the old warning caught. The modules on the
stack say which framework's fix to name.

The price is a dependence on private names of PyTorch: the two fetchers with one argument, and six fields of a loader's iterator. They
are all in `_loader.py`, and `make test` installs the newest PyTorch and frameworks, so a change shows there.

## A second pass

The first idea was a mark for each sample in shared memory, and an error on a second read. Read-ahead defeats it:
`next(iter(loader))` with two processes and batches of 8 reads 40 samples, of the tests' 101. An allowance for repeated
reads that covers a peek before a pass and one after (80) is then nearly a whole pass. The marks would also have to grow
when the membership shrinks, and shared memory cannot.

Starting a new pass whenever an index repeats fails too: after `dataset[0]`, a shuffled pass meets index 0 in its second
half every other time.

So we count passes. PyTorch makes a new fetcher for each, also in persistent processes, and that object names the pass.
The first loader process can tell from its own count how many batches the trainer has taken. Up to three are a peek, and
are not counted. A longer pass raises if earlier ones read over half of the epoch. That takes one shared number with one
writer. The number carries the generation of the `set_epoch` that it belongs to, because a persistent process may still be
reading for an abandoned pass when the next epoch begins.

Reads with no loader have no fetcher. They count as one pass, of which half of the samples are a peek.

## What an audit then found

Both checks rested on knowing the loader, and hostile loaders got past them. On 400 samples, with no error:

| reader | read | cause |
|---|---|---|
| `itertools.cycle` as the sampler, timm's repeating one, `RandomSampler(num_samples=1600)` | one epoch four times | A pass was compared only with earlier passes. |
| a `DistributedSampler` in an iterable wrapper, under another attribute of a batch sampler, behind a wrapper's threads, in `torchdata.nodes`, or with no loader | 200 | We looked under two attribute names, on one thread's stack. |
| one batch of 400, five times | 2,000 | Every pass was a peek. |

And `dataset[0]` in each step raised falsely, because direct reads were counted and not told apart.

**Divisions.** One rule on the indices would have been best: raise when an epoch's reads are spread over the whole range and
cover half or less. But that is also every shuffled pass that stops early, and PyTorch does not tell a dataset that a
sampler has run out. Wrapping the fetcher's iterator would tell us, but `StatefulDataLoader` saves that very object. So there
are several signs, and each is used only where it is sure:

| sign | catches | when |
|---|---|---|
| A dividing sampler's `__iter__` is on the stack in `len(dataset)`. We had rejected this as the only check, but it needs no loader. Merely making a sampler does not count. | `DistributedSampler(dataset)`, wherever it is | before any read |
| The loader's samplers, or its iterable dataset, hold one under any name. Only samplers and iterable datasets are followed: any other object may lead to the validation set's. | `DistributedSampler(range(n))` | first batch |
| Another thread is in a fetch, whose dataset refers to ours. Without that condition a logging thread's peek is blamed on another dataset's loader. | wrappers that read on threads | first batch |
| The differences between 48 indices have a common divisor. 24 would give a false alarm in about one job in five, at 2,000 ranks and 1,000 epochs. | `range(rank, n, ranks)`, shuffled or not | first pass |
| A sampler of known length reaches its last batch, with half or less read and wide gaps. | batch samplers written by hand | first pass |
| Nothing gave a length, there are wide gaps, and the epoch read 1/ranks of the samples. | the rest | next `set_epoch` |

Only the last can mistake an early stop, and only one that falls within a batch of that fraction, under a reader of unknown
length. We also considered raising on ascending reads with gaps, but a sampler that goes class by class begins that way.

**Wrapping round.** A pass now raises once the trainer has surely taken one and a half lengths from it. Counting reads would
forbid mosaic and mixup, which read several samples for each item, so we count the items that the loader asked for.

**Peeks.** Direct reads now have a byte for each sample, private to the process, and a repeat is over half of the samples
read twice. Where one batch is the whole epoch, a peek and a pass make the very same calls, so two passes cannot raise
unless a peek and a pass do. Each counts as half an epoch, and the third raises.

Left as they were: passes of three batches are peeks however many there are, and a `Subset` of the last 40% raises even
after the first 60% were read, since `load_state_dict` is the way to resume. The small part of a `random_split` raises
too, rightly: positions hold other samples in each epoch, so it is no validation set.

## Shuffling and a saved count

The old warning also covered `shuffle=True`, under which `state_dict(consumed=N)` resumes at the wrong samples. Saving
which samples were consumed would need the order in which batches reached the trainer, which the dataset never sees. So
that call raises in mid-epoch. `StatefulDataLoader` saves its sampler's state, and resumes a shuffled pass exactly.

## Cost

Microseconds of CPU for each read of a 2 KB sample: the median of three passes over 10,000, with no loader processes, on a
busy 32-core machine and a debug build.

| read | `check_reads=False` | with the checks |
|---|---|---|
| batches of 64 | 8.5 | 11.7 |
| the same through a wrapper, which reads one at a time | 13.3 | 28.6 |
| `for item in dataset` | 17.2 | 26.8 |

## Surprises

- Accelerate has two ways to divide that use no sampler: its dispatcher reads on the first rank only, and its shard of an
  iterable dataset reads everything and keeps a part. Both are recognised by name.
- With one process, a prepared loader divides nothing and calls our `set_epoch` with its own count. That is right for
  the Hugging Face Trainer, and wrong for a loop that resumes at epoch 5. We cannot tell, so the guide says never to prepare it.
- Two of the new tests lost a loader process at random. PyTorch leaves an iterator in a reference cycle with an error that
  it raises again from a loader process. The next fork collected the cycle in the middle of an import, and crashed. Only a
  program that catches the error and goes on can meet this, so the tests free the cycle.

Of the first tests, the 52 that expect an error or the option all fail on 6aa61e7, and the 19 that only expect training to work pass on both.

# Bad samples

## The problem

A tester's corpus had one truncated image. Its rank raised, and under DDP the others waited for it. Catching the error in the loop did not help, since that rank then took a step fewer. The same tester could not say what had been in a step.

## The choice

**A bad sample keeps its position.** Only the batch's contents change, after the read. So no rank needs to hear of it, and no state or layout has a new field.
A batch may not be empty, since its rank must join the step. It takes the rank's next good sample, or else its previous one. The search goes on to samples from before a resume, so that a resumed last batch equals the unbroken run's.
A `Stream` treats a failed draw as it does a dropped sample's, which its resumes already handle.

**Only the transform is inside the `try`.** Reads and hashes happen before it. A transform may call reshuffle too, so any `reshuffle.Error`, or an exception raised from one, passes through.
`ImageFolder`'s two complaints about a file are the exceptions, and have a class of their own.

**Failures go into a log in shared memory,** to which loader processes append. A sample counts once in an epoch, or a peek and the padding would use up the limit. A good batch never touches the log.

**`mark.keys` is the plan plus the departures from it.** A process that makes a batch other than planned appends the difference to a second log. The keys are looked up only when the program asks.
A split model sends them with each batch, since its other machines do not have that slice.

| option | why not |
|---|---|
| Drop the sample from the job, so that later ones move up | Other ranks and every state would have to hear of it |
| Have the transform return `None`, and filter in `collate_fn` | Frameworks own the collate function, and a batch could be empty |
| Send the keys with each batch, through a wrapped `collate_fn` | Every loop would pay for it, and a persistent loader's processes already have theirs |
| Keep a list of keys in each mark | A pass keeps up to 65,536 marks |
| Take every plain `reshuffle.Error` for a bad sample | The client raises one for a protocol error |
| `"replace"` in validation | It would count a sample twice for each failure |

None of these was built.

## Cost when nothing fails

CPU time in µs for each sample of 200 bytes, with a transform that does nothing, on a busy machine. Each is the range of three alternate runs.

| | 0.4.0 | `"raise"` | `"skip"` |
|---|---|---|---|
| DataLoader, batches of 64 | 4.6 to 5.6 | 4.5 to 5.5 | 4.8 to 5.4 |
| `EpochLoader.marked()` | 5.1 to 5.9 | 4.6 to 5.8 | 4.7 to 5.9 |
| `Stream` with `pack` | 15.2 to 16.6 | 14.1 to 15.0 | 13.7 to 16.1 |

The differences are within the noise. The first version made one more call for each sample under `"skip"`, and was 0.1 to 0.5 µs slower than `"raise"`.

## What went wrong, and what remains

- A subclass's `__getitem__` must return an item for each index, so each bad sample looks like a whole bad batch. The read gives it a stand-in and notes that, and the batch then takes the stand-in out. Other wrappers keep it.
- A stream whose samples all fail would have gone round its epochs for ever under a large `max_errors`. It raises once a whole epoch has had no good sample.
- The drawn check first judged repeats by the epoch's final slice. That missed bad samples which had been read and replaced, and then dropped.

## What a tester then found

**A count of samples had two meanings.** With 90 bad samples of 4,096, steps times the global batch lost up to 80 samples at a resume, and a sum of lengths repeated up to 80.
The guess between the two had been made for files that vanish, which is rare. So the program now tells us: `state_dict(batches=)`.
After a short batch under `"skip"`, `consumed=` passes only if it ends the epoch, or is the full size of just the batches that the loader has handed out. A sum of lengths can reach those numbers only by meaning the same.
We did not refuse only the counts that have two readings, since a wrong loop would then fail at a rare save, late in a run.

**Validation repeated a neighbour for a batch with no good sample:** 96 counted of 72 good, at a batch size of 1. It now raises. Moving a good sample over from the next batch would need loader processes to agree, and cannot help at a batch size of 1.
The Trainer weighed a short batch as planned (a loss of 0.167 for 0.024). The items are now counted as they reach `collate_fn`, and the count travels with the batch.

**`__getitems__` let a DataLoader bypass a wrapper that forwards attributes.** A validation dataset now gives it only to PyTorch's fetcher or `Subset` of that very object. Any other reader goes sample by sample, and raises at a bad one.

**A peek and a pass shared one entry of departures.** Each read now has its own, and a mark takes the last one from before its batch was yielded.

**Short batches had a second record,** a table of each process's last 62, which counted a batch twice if a look had read it too. The log of departures now serves for both.
That also took a dataset's shared files from six back to four, so a fork server can again pass on 60 datasets.

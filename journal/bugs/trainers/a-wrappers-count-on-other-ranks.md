# A wrapper's count resumed at the wrong samples

**Found by** a tester of the known limits. Two ranks saved a `StatefulDataLoader` over a wrapper, and three resumed by the loader's own `load_state_dict`. 50 of 240 samples were never trained on, with no error.
A drop that moves the epoch's samples has the same cause: any under `"uneven"`, and under `"drop"` once the epoch is released again.

**Cause.** The wrapper hides the dataset's state, so the loader saves a bare count. We had taken that for beyond repair, since no code of ours seemed to run in the save. But the read checks know the loader's iterator from its first batch.

**Fix.** They note the epoch, the ranks and those drops on the iterator, in a field that torchdata saves and restores but uses only for iterable datasets. A resume's first batch raises if the note differs within the same epoch.
It cannot be exact, since the epoch has been divided by then, and the wrapper may map its indices in any way.

| other design | why not |
|---|---|
| A new key in the state | `torch.distributed.checkpoint` loads only known keys, and the loader drops the state before a wrapper with a fixed length first calls the dataset. |
| Patch torchdata's class | It would touch loaders of other data. |
| Compare the epoch too | A sampler with a state of its own may rightly go on to the next. |

**Cost.** It also refuses a drop that lay wholly ahead of the count, and a sampler that draws with replacement. `check_reads=False` lets those go on.

**Left at first.** A state of 0.3.0 has no note. Two ranks and three save the same counts after five batches, so no fix is possible.

And a count that leaves other ranks none of the dataset passes: 80 of 240 samples were lost. With no loader processes and a wrapper of fixed length, nothing calls the dataset.
We tried a patch of `__next__` in torchdata's class, of 17 lines, that checks the note before an iterator's first batch. One rank saved, in an epoch of 30 batches, and two resumed, with and without loader processes.

| saved after | today | patched |
|---|---|---|
| 15 batches, just what a new rank has | an empty pass | refused |
| 28, 30, or the pass's end | torchdata raises `StopIteration` | the same |

So it finds the loss, which under the stock sampler was silent only where the count equals the new length. It is not in. It changes a private class for loaders of any data.
And by our reasoning, not by a run, it refuses a right loop that saves after its epoch's last step and throws the rest away, for which the empty pass is correct.

**Later.** A tester of this fix found that, and three faults that are mended. `check_reads=False` did not lift the refusal. The check waited for the loader's first process, which may have no batch left.
And with readers the note had only the total of ranks, though a count from within a step holds only for the same number on each machine.

**Both of those that were left now raise** (`test_a_wrappers_count_of_0_3_0_skips_no_wrong_sample_on_other_ranks`, `test_a_wrappers_count_that_leaves_other_ranks_nothing_skips_no_wrong_sample`).

**Tests.** `test_hidden_datasets.py`.

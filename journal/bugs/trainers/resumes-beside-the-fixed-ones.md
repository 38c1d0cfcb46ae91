# Resumes that lay just beside the fixed ones

**Found by** a tester of resumes, who read [those fixes](../../what-a-count-means.md). The last row was a known limit.

| how it showed | cause | fix |
|---|---|---|
| After `gather()`, other ranks lost or repeated batches. | A rank at its epoch's edge, or with no mark, ignored what it had gathered. | That holds for as long as the rank stands where it did. |
| A `Stream` in one loader process resumed from its start. | Only several processes were refused. | One is too. |
| Steps times batch size skipped a batch after bad files. | The count was guessed to be a sum of lengths. | Whole batches [are steps](../../resumes-that-cannot-be-told-apart.md). |
| A state of 0.3.0 lost samples after a drop in its epoch. | Going back released the epoch with that drop. | Only drops of earlier epochs have filled holes. |
| The JAX guide's resume skipped samples after a drop. | It saved a count. | It saves a step and its keys. |
| A shuffling loader raised `StopIteration` in a shorter epoch. | torchdata winds on a finished pass. | Its counts are cleared if they are too large. Always clearing them replayed a sampler with replacement. |
| The Trainer replaced a subclass's schedule. | One from `create_optimizer` passed for the stock one. | That call is watched. |
| A subclass's `create_scheduler` raised `TypeError`. | The refit passed an optimizer, which the stock Trainer does not. | It does only if the method takes one. |
| A resume's first step had another rate. | The checkpoint's rate is of the last epoch's curve. | A resume always refits. |
| A job that lacked one of many drops accepted a state. | Only 128 were checked. | Some of the job's drops must add up to the state's digest, unless the state names all of its own. |

**Tests.** In `test_stamps.py`, `test_epoch_lengths.py` and `test_stream_refusals.py`.

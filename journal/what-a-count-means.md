# A state says what its count is of

## The problem

A tester of the clients showed a dozen resumes that lost or repeated samples with no error. In each, the state held a count, and something had changed which samples that count stood for: a drop, an addition, the tail, the global batch or the ranks.
Of the corpus, a state knew only how many samples had changed.

## The design

- **The stamp** follows the job's id. The worker makes it, and keeps it up to date in the lease file, so saving waits for nothing. It lists the additions, and has the count and a digest of the dropped samples. A dataset refuses every slice until the job has those changes.
- **The meaning** follows the tail. It has the epoch's steps, a digest of the additions that the epoch reads, the global batch and the layout.
- **The layout** says which drops have moved samples, and by how many steps the epoch ends early. A resumed epoch keeps it, under any tail or sampler. Later drops are padded, as for a rank that restarts.

Both are texts inside existing fields, since `torch.distributed.checkpoint` loads only the keys that it knows.

## Options

| question | rejected | chosen |
|---|---|---|
| Has the job dropped the same samples? | A count takes any drop that is as large. The whole set may take 3 MB in each state. | A sum of hashes, which does not depend on how drops were grouped. If the job has dropped more in the same command, it must have up to 128 samples that the stamp names. Beyond 128 it is refused. |
| A resume from `"drop"` with a batch sampler | Refusing: another error advises that very change. | The sampler batches the filled steps, so the global batches stay the same. |
| `"uneven"` after a drop, when ranks have lost different numbers | A count for each rank, which a StatefulDataLoader cannot gather. | The state lists how many samples each rank took after each drop. Every rank works out its own place. |
| Ranks at different batches, and another global batch | Converting: their batches would overlap. | It raises. Ranks that loaded their own states first compare them, and go on if they were level. |
| An addition that is repeated on new machines | Comparing lengths, which are equal. | A count within an epoch raises, since the order depends on the epoch of the addition. |

States of 0.3.0 have no layout. Drops beyond their count of changed samples are taken to be later ones.

## What it costs

A stamp takes up to 1.5 kB, and 45 bytes for each addition. A slice's header carries the coded list of dropped samples. Workers count the holes of the next epoch too.

`test_drawn_training.py` draws programs, jobs, changes and resumes together, and judges by the weights.

# Resumes that cannot be told apart

A tester of the known limits reproduced the first two. For each, a right program makes the same calls as the wrong one, so any refusal hits both.

| the wrong program | the right one | what we looked at |
|---|---|---|
| Under Accelerate, a generator cuts each batch into rows and carries the rest over. A resume loses that rest. | The same generator throws the rest away. | Both take one batch for each `backward` and step. The rest is a variable of the program's. |
| torchdata's own `load_state_dict` of a state of 0.3.0, over a wrapper that hides the dataset, on other ranks | The same on the same ranks | The state has only the loader's counts. [Later ones have a note](bugs/trainers/a-wrappers-count-on-other-ranks.md). |
| A `commit` while a buffer holds earlier samples | The same commit with the buffer empty | The buffer is the program's. |
| A `Stream` stage copies its items, and yields each with the next one's mark | One changes each item, and yields it with its own | Both take two samples and yield new objects under the second's mark, if the right one leaves out the first. What they hold is the program's. |
| A look at all of `marked()`, and a later commit | Gradients that are carried over a short pass | [Loops that could mean two things](loops-that-could-mean-two-things.md) has this and the next two. |
| A save after Accelerate's first step, on a batch that has several | A save after an ordinary first step | The second step has yet to happen. [The resumed loop may show it](bugs/trainers/a-first-step-did-not-finish-its-batch.md). |
| A count of epochs that is one behind, with no `set_epoch` | A count that is right | The loader never sees the count. The guides' loops now all call `set_epoch`. |
| `consumed` is a sum of lengths, after bad files have taken just one batch's worth | It is steps times batch size, with one batch read ahead | The count and the reads are the same. We take the guide's form, which can only repeat. |
| A state of 0.3.0 from an epoch that was released again after a drop within it | One from the epoch's first release, after that drop | Both count the same changes. We take the first release, which can only repeat. |
| A checkpoint that names no job, under another corpus | The same under its own | The text has only members and counts, and is the same for both. |
| A collator drops one of 4 samples, and gives fields of 3 and 11 rows | One keeps all 4, which have 3 boxes and 11 tokens | The batches have the same shapes. A count of rows is believed only if all fields agree. |
| A checkpoint of 0.1.0 with 4 batches a step, resumed with 6 | One with 6 | After 7 batches [Lightning's counts](bugs/trainers/lightning-misread-old-checkpoints.md) are the same. |
| Each of N ranks reads its own random 1/N of the samples, as a division | The same reads, as an early end with a seed for each rank | The indices have the same distribution, but for overlaps. We refuse both. |

A peek on one rank, before the others have asked for the epoch, cannot return: the slice is released only once all have asked, since the release takes the last one away.

## A packer under Accelerate

We ran both generators, with 7 of each batch's 8 samples in a step. They gave batches of the same shapes, and the states were equal after each of three steps. The first then owed 3 samples, and the second none.
So a resume that is exact for one is wrong for the other, and unlike a second step on a batch, nothing in the resumed run shows which it is. To refuse every generator around the loader would refuse tqdm.

## A collator that drops samples

We tried to weigh a batch by its labels' rows, if those are fewer than its samples and no field has a row for each sample. The open test's loss then went from 5.47 to the right 4.71.
But a collator that keeps all samples, of which some have no label, went from the right 4.5 to 4.27. So it was left out. A refusal would hit that collator too.

## Why the sum of lengths and the state of 0.3.0 do not raise

The guides promise that their twins resume: steps times batch size behind a prefetcher, and any state after a drop. Neither loses a sample, except [behind a sampler that shuffles](bugs/trainers/a-shuffled-state-of-0-3-0.md), where the state of 0.3.0 does raise.
0.3.0 miscounts that sum in the same way: 216 for 220, in the same test.

For the state of 0.3.0 we tried the rule that 0.3.0 has in effect: if its epoch is the released one, the state is of that release. That mended the epoch that was begun anew.
But a resume releases the epoch itself. So a second resume of the twin, as after a crash before the next save, lost 24 of its 120 samples. The rule was left out.

No other rule can do better. We ran both programs on 0.3.0 itself, with 240 samples. Each drops 24 in epoch 0, goes on to epoch 1, and comes back. One saves after 120 samples of the first release, and the other of the second.
The two states were equal in every field, and both jobs had released epochs 0, 1 and 0 around the same drop. Yet 24 of the 120 samples differed.
0.3.0 resumed the second exactly, and lost those 24 of the first. We resume the first exactly, and repeat them for the second.

## Later

The sum of lengths and the collator [now raise](where-two-readings-differ.md), and their twins have a way on.

# A checkpoint's missing field is never guessed

**The problem.** Seven known issues had one cause. A checkpoint lacked a field, and the loader took the likeliest value in silence. Each had a page that ended in "no fix is possible", since a right program and a wrong one [make the same calls](resumes-that-cannot-be-told-apart.md).
That is true of an exact resume. But the loader can always see that the field is missing, so it can ask.

| the checkpoint lacks | the guess was | when it was wrong |
|---|---|---|
| its job, in a text | this job | another shuffle's samples were left out |
| its epoch, in a text | the epoch asked for | each later epoch lost its first samples |
| the ranks of a wrapper's count | these ranks | 50 of 240 samples were lost |
| which ranks of a split model were ahead | the machines' order is the same | a few batches were lost and repeated |
| whether a pass began before a drop | it did | samples that had filled holes came twice |
| the accumulation, in Lightning's of 0.1.0 | today's | a few batches were lost or repeated |
| whether the loop has the epoch that 0.2.0 named | it has | owed batches got no pass |

**The rule.** Such a checkpoint is refused by one function, `require_as_saved`. The error says what is lacking, what the user confirms with `RESHUFFLE_AS_SAVED=1`, and what to do if that is false.
Going through the other loaders found an eighth guess: Accelerate's checkpoint of 0.1.0 was taken to be from a step whenever today's accumulation divided its count of batches.

A checkpoint is refused only if the field matters. A text whose counts are all 0 leaves nothing out. A state from between two epochs needs no job. A split model's order matters only if some machine was ahead in one replica and behind in another.

| other design | why not |
|---|---|
| A warning | A wrong answer with a warning is still a wrong answer. |
| An argument of each load | Lightning, the Trainer, Accelerate and `torch.distributed.checkpoint` make those calls themselves. And an argument stays in the program, so it would answer for every later checkpoint. |
| A key that the program adds to the state | We had one, `begun_before_drop`. It served one case and needed an edit of the program, so the switch replaces it. |
| Refuse to make a text that names no epoch | The error would come in a save, and cost the training since the last one. `epoch=` is the way to name it. |

A dataset passes bare texts to its worker, since its state names the job and the epoch in fields of its own. Those texts are stored and compared, so they stay as they were.

**A wrapper's count is checked before the sampler moves.** The check used to run at the first batch, and a count that left the new ranks nothing had none. It now runs in `StatefulDataLoader._get_iterator`.
We had [turned such a patch down](bugs/trainers/a-wrappers-count-on-other-ranks.md), as it touches a private method for loaders of any data. It now does nothing unless the loader holds one of our datasets, and no public hook comes early enough.
It also makes the note there. Otherwise a mixture that saves before its first sample of ours would have no note, and need the switch.

**Cost.** Texts that 0.4.0 made from bare names need the switch once. So can one rare state of 0.3.0 or 0.4.0, which equals that of 0.2.0: ranks had gathered equal marks before an epoch's last batches, and saved in the next epoch with no commit or `gather()` since. New states say which epoch was read.
A tester met that state with carried gradients. Such a loop's state has the note `step_batches`, which 0.2.0 never wrote, so it now loads unasked. With no accumulation it still equals 0.2.0's.
A wrapper's count of 0.4.0 also needs the switch if it was saved before the pass came to our samples. It holds nothing of ours, so it is truly ambiguous.

**Tests.** `test_ambiguous_resumes.py`, `test_hidden_datasets.py`, and those that use `only_as_saved`.

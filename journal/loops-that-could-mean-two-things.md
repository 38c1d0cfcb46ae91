# Loops whose calls could mean two things

## The problem

After [commits](the-position-is-committed.md) replaced inference, some programs still went wrong with no error. We knew of five, and a second reader's programs showed more.
In each, two programs make the same calls and need different answers.

## What each now does

| the program | now | why not otherwise |
|---|---|---|
| resumes a state of 0.2.0 that owes batches of the job's last epoch | the process exits with 1 | Returning their epoch from `next_epoch` would step the scheduler twice, for every such state from an earlier epoch. |
| divides the dataset by hand in its only epoch | the process exits with 1 | Until it ends, it reads as a whole shuffled pass does. |
| commits marks, counts its own epochs, names none, and saves before a new pass's first commit | it resumes in that pass, led by the owed batches | Refusing would also refuse every endless loop over `marked()`. |
| never steps its prepared optimizer | a save at the first batch is refused if a checksum of the weights has changed | Tensors' versions miss writes to `.data`. Refusing all saves before the first step would refuse ordinary programs. |
| sets the dataset's epoch under a stock Accelerate loader | raises if that loader's count differs | Choosing by the stack took a second loader's peek for the next epoch. |
| gives a used or loaded `EpochLoader` to a new Lightning Trainer | raises | Ignoring the Trainer's epoch would miss a rollback to an earlier checkpoint. |
| catches a bad batch on one rank | a flag in the group's store makes that epoch's counts each rank's own, until `gather` | Gathering in the save would hang a rank that saves alone. |
| reads a whole resumed rest as a look, of any length | the next pass raises, or the first commit | Raising at once would stop programs that only read. |
| calls `end_epoch` after a long look at the next pass | raises | |
| takes several steps on one batch under Accelerate | refused from the second step on | |

Python's `atexit` cannot set an exit status, and `os._exit` there would skip the handlers that were registered earlier. So `_exit.py` registers the C library's `_exit`, which runs after all of Python's clean-up.

## The check of `len`

It refused every accumulating loop that had asked for `len`, as for a log line, and left a short step to the end of a resumed pass. Deferring it to the next call would have missed a job's last epoch.
Now the state notes what a whole pass has shown: a commit of its short last step, or none. With none, `len` is free. With one, a resumed pass that lacks it raises, even if only tqdm asked.
Before the first whole pass, and behind a prefetcher, nothing is known and the earlier rule holds. What that lets through fails the process, unless a commit, `end_epoch` or `set_epoch` follows.

## The wait in `state_dict(consumed=)`

Without it, ranks with unequal counts could not share a state. So a rank that saves alone says so, with `alone=True`. That also keeps it from putting the ranks' counts of saves out of step.

The store's own calls have no timeout, so a save hung for ever once the store's machine was frozen. Each call now runs on a thread, which a save gives 10 s.

## What no call shows

- A loop that reads `next_epoch` and then starts elsewhere. Its short pass warns.
- `consumed=` short of the dataset's length at the end of an epoch under `drop_last`. The samples are exact, the epoch's end runs again, and saving warns.
- A marks loop that names no epoch, and works out its count from what it has committed. In the third row's case it now gets one pass too many. It was already wrong if it saved at an epoch's last batch with that epoch's number.
- A look through `marked()` that uses up a resumed rest. A prefetcher that runs on across epochs does the same.
- Accelerate's very first step on a batch that has several.

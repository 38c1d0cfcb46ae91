# Loops whose calls could mean two things

## The problem

After [commits](the-position-is-committed.md) replaced inference, some programs still went wrong with no error. We knew of five, and a second reader's programs showed more.
In each, two programs make the same calls and need different answers.

## What each now does

| the program | now | why not otherwise |
|---|---|---|
| resumes a state of 0.2.0 that owes batches of the job's last epoch | the process exits with 1 | Returning their epoch from `next_epoch` would step the scheduler twice, for every such state from an earlier epoch. |
| divides the dataset by hand in its only epoch | the process exits with 1 | Until it ends, it reads as a whole shuffled pass does. |
| commits marks, counts its own epochs, names none, and saves before a new pass's first commit | refused, as with counts | It used to resume in that pass, to spare endless loops a line. That gave one pass too many to a loop that works out its count from its commits. |
| never steps its prepared optimizer | a save at the first batch is refused if a checksum of the weights has changed | Tensors' versions miss writes to `.data`. Refusing all saves before the first step would refuse ordinary programs. |
| sets the dataset's epoch under a stock Accelerate loader | raises if that loader's count differs | Choosing by the stack took a second loader's peek for the next epoch. |
| gives a used or loaded `EpochLoader` to a new Lightning Trainer | raises | Ignoring the Trainer's epoch would miss a rollback to an earlier checkpoint. |
| catches a bad batch on one rank | a flag in the group's store makes that epoch's counts each rank's own, until `gather` | Gathering in the save would hang a rank that saves alone. |
| reads a whole resumed rest as a look, of any length; or through `marked()`, and stops at its last batch | the next pass raises, or the first commit | Raising at once would stop programs that only read. |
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

## A loop with its own count of epochs

Take a state that owes the last batches of epoch e, saved behind a prefetcher that had run out. Three programs load it, read `next_epoch`, and begin a pass:

| program | its first pass must be |
|---|---|
| starts its `range` at `next_epoch` | whatever fits the number that it was given |
| only logs that, and has saved e as its count, within the pass | the owed batches |
| only logs that, and has saved e + 1, after the pass | the owed batches, and all of epoch e + 1 |

They make the same calls until one of them stops, and the loader is not told of a job's end. So one answer serves all three, and is wrong for the second or the third, unless it refuses the first too.
The first is the documented loop. Hence the contract: to read `next_epoch` after a load is to say that the loop starts there, and `set_epoch` overrules that. The short pass warns.

| option | why not |
|---|---|
| `next_epoch` is e + 1, and the owed batches lead | The second program is then wrong, and a job's last epoch has no pass for them. |
| return an object that notes whether it became a `range`'s start | `range` does not tell a subclass of `int`. Any other type breaks `json` and `isinstance` at rare resumes, and a comparison would still have to be guessed at. |
| refuse unless `set_epoch` is called | The documented loop would be refused behind any prefetcher. |

A loop that commits marks and reads nothing had said nothing, and was let through for the sake of endless loops. It is now refused like any other, and an endless loop says where it starts.
That deleted a note from the state.

## Statements that can be false

[The guide](../docs/resuming.md#what-your-calls-say) lists them. For each, a right program makes the same calls, and is one that must keep working.

| the statement | the right program |
|---|---|
| `consumed=` short of the dataset's length under `drop_last`, after the epoch's end has run. The samples are exact, and saving warns | saves after the last whole batch, before that end; or reads the remainder by hand |
| a commit of a later mark, after a look has read `marked()` until it stopped | carries its gradients over a rest that is shorter than a step |
| Accelerate's very first step, on a batch that has several. From the second step on, states are refused | any that saves after its first step |
| a count of its own that is one behind, saved at an epoch's last batch | saves `epoch + 1` there, or counts only steps |

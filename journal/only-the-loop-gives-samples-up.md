# Only the loop gives samples up

**The problem.** A prefetcher may take any error for the end of a pass. We kept a list of the errors that stand, and of those that fail the exit. Each kind that it lacked lost the rest of an epoch in silence: a transform's error, `EpochRepeated`, and a `Timeout` in the last epoch.
We had called that a limit, since a right loop that gives up its pass makes the same calls. But that loop can make one more call, and the wrong one cannot get its samples back.

**The rule.** An error on another thread than the loop's stands, whatever its kind, until the pass gets beyond that batch or `set_epoch` names the same epoch. And no commit passes over a whole epoch that `set_epoch` has not left.
The loop's thread is the one that made the loader, or the main thread. Before, it was only the main thread, which is wrong under Ray Train.

| tried | result |
|---|---|
| Any batch that is handed out clears the error, as before | A look at the first batch cleared it. The pass now keeps the number of the batch. |
| Only `TooManyErrors` stands in place of the last batch, as before | A transform's error there lost that batch. |
| Lightning and the Trainer stay exempt | Behind a wrapper that swallows errors, both went on to the next epoch. Only errors on the loop's thread are exempt now. |
| No exemption at all | A thread that reads ahead fails when a right program destroys its group, or as the interpreter ends. Both are the program's own act, and give the pass up. |
| Only epochs of over three batches count as passed over | `next(iter(loader))` reads all of a one-batch epoch. |
| A commit for every user of Accelerate | It refuses the guide's own loop. |

**One state.** Three flags said whether a pass was read through, might be a look, or had an error that also stands at its end. The rule would have needed a fourth. `_pass.py` now has five states and one table of transitions.

**Cost.** A loop that leaves its pass after its prefetcher has met an error, even one beyond the last batch that it wanted, must call `set_epoch` or exit with status 1. A loop with no `set_epoch` must commit in every epoch.

**Left.** A look through all of a *resumed* pass of `marked()` is still taken for training. Its twin is a merger that holds a short rest.
We tried to refuse both, in 9255a3311: the first commit after a resume raised if it passed over all of the rest, and no `set_epoch` had left that. The look then raised.
But so did the guide's own loop, which counts only steps behind a merger that reads across epochs: with four batches to a step, at 3 of 12 save points. One program of `test_loops.py` failed too. A rare resume is the worst time to learn of that, so it was undone.

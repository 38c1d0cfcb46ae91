# A resumed loop names its epoch

**The problem.** A loop saved its own count of epochs after an epoch's last step, and resumed with no `set_epoch`. The loader was one epoch further, so the loop trained an epoch too many.
We demanded `set_epoch` only for a state that owed batches, and took any other loop to be at `next_epoch`. That was a guess. Every guide and example already calls `set_epoch` after a load, and our modules for Lightning and the Trainer name each epoch themselves.

A second bug hid even that demand. A prefetcher that swallows errors turned the refusal into an empty pass, and `end_epoch()` then gave the owed batches up.

**The rule.** After a load, the loader raises `PositionUnknown` at a commit, at the end of a pass, at `end_epoch()` after a read and at a second pass, until the epoch is named.
A refusal stands: each of those raises it again, and if the program never names an epoch, the process exits with status 1.

| where to raise | result |
|---|---|
| At the first batch | Not built. The guide allows `next(iter(loader))` at any time. |
| At the fourth batch, where a peek ends | Built first. A test of a look at five batches failed, and the guide allows one such look, as for normalization statistics. |
| At a commit or the end of a pass | Kept. A loop that trains meets it at its first step, before it can save. |

**Cost.** Several dozen tests had skipped the call. Most needed one line in a helper.

**Tests.** `test_a_resumed_loop_may_only_look_until_it_names_its_epoch`, `test_a_refused_pass_whose_error_was_swallowed_fails_the_process`.

**Later: any error that ends a pass stands.** A tester resumed on other ranks behind such a prefetcher. That `StateMismatch` was not one of the two refusals that stood, so the next `set_epoch` skipped 72 of 96 samples.
A longer list of refusals would have left out `Timeout` and a loader process that dies. So the pass now keeps whatever error ended it, and neither a later epoch nor `end_epoch()` is allowed until a new iterator has handed out a batch, or the same epoch has been named again.
`EpochRepeated` on the main thread is exempt, since its advice is to name the next epoch; a test that follows that advice showed it.
The last epoch has no later call. There a refusal or a `Timeout` fails the process at exit, if it was raised off the main thread. Other errors do not, since a thread that reads ahead can meet them while a right program destroys its process group.

**Later still: part of that was taken back.** A tester found three right programs that it broke.

| the program | the cause | now |
|---|---|---|
| A `break` out of a prefetcher, then `dataset.set_epoch(e + 1)` | The abandoned thread's error stood | The dataset counts the program's calls before it moves, and a pass keeps no error from after such a call |
| It handles `Timeout` behind a prefetcher, and exits with 75 | The exit status became 1 | `Timeout` no longer fails the exit |
| A trainer on a thread follows `EpochRepeated`'s advice | The exemption was only for the main thread | It holds on any thread |

The advice to try again with `set_epoch(e)` repeated the committed batches. It now loads the loader's own state first, and a test follows it.

`TooManyErrors` was still lost, since the error of one batch does not end the iterator. It now stands until the iterator is asked again, and off the main thread it fails the exit. No program of 0.4.0 can meet it.

## An error that a prefetcher swallows

A transform's error does not stand. A thread that reads ahead can meet one beyond the batch at which a right loop breaks, and a right loop may catch one and give up the pass. The loader sees the same calls as when a prefetcher swallows it: a batch that raises, no further read, and the next `set_epoch`.
The same holds for `EpochRepeated`, and for a `Timeout` in the last epoch. A prefetcher must pass errors on.

That was given up: [such errors now stand](only-the-loop-gives-samples-up.md), and the right loop says what it means in one call.

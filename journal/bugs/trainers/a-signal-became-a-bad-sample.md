# A signal became a bad sample

**Found by** a reading of the code.

**How it showed.** Under `on_error="skip"`, an exception that a signal handler raised within the transform was swallowed, and a good sample was skipped.

**Cause.** Python runs a handler on top of any code.

**Fix.** An exception passes through if its traceback has a call with a signal's number and the calling frame, as only a handler gets. Looking the handler up would miss one that removes itself.

**What that missed.** Three more programs each lost one sample of 40, and their exception. All three were reproduced under `reshuffle run`.

| program | now |
|---|---|
| It sets a timer, as a limit on the job's time. Timers' signals counted as the sample's, since a transform may limit its own time with one | The timers are read before each batch. One that was running then is the program's. The clock's timer must also have been due, since a transform may set an earlier one and put the program's back |
| Its handler begins with `del number, frame` | A frame that lacks its arguments is compared with the installed handlers. A first try compared every frame, and took a plain call of such a function for a signal |
| Its decoder catches any exception and raises its own, with no `from` | The exceptions behind it count, except one that the program was handling already |

**Cost.** Three system calls for each batch, under `on_error` only. A transform that leaves its timer running from batch to batch now has its time limit raise.

**Tests.** Those of signals and timers in `tests/test_bad_samples.py`.

## Still open

A `SIGALRM` from another process finds no timer running, and so looks like the transform's own limit. The kernel knows the sender, but Python does not tell a handler.
Calling the transform again, to see whether it sets a timer, would repeat its effects and its random draws.

We built the other way, in 7c54f8cb9: an idle timer is set far ahead before each batch, and if it still runs when the handler has raised, the transform has set none. Each of these ran 20 times, always with the same result:

| the transform | today | with that timer |
|---|---|---|
| gets the signal from outside | is skipped, wrongly | raises, rightly |
| sets a limit, and cancels it | is skipped | is skipped |
| puts the earlier timer back as it was | is skipped | is skipped, and our timer runs on |
| puts it back, less the time that has passed | is skipped | ends training |
| sets its limit only if no timer runs | is skipped | has no limit |

It broke two of four right programs, so it was undone.

# Expected failures that could not fail

**The problem.** A listed test counted as showing its bug if it ended in any `AssertionError`. The rig asserts too, so a test that died in its set-up passed for a test of its bug.
A reviewer found one: the test of a drop in another job's mount point never got as far as the drop. Another checked only what `init` printed.

| option | result |
|---|---|
| Only give the rig an error of its own | A test's own set-up asserts too, and some bugs are a refusal or a hang that the rig reports. |
| List a piece of each failure's message | Most failures are bare comparisons, whose text changes with the data. |
| Mark the lines in which the bug shows | Chosen, together with the first. |

`with bug_shows():` turns a failed assertion in its block into `BugShows`, and pytest expects only that. The rig raises `RigError`, which passes through the block unless the test names it, with a piece of its message.
Both are kinds of `AssertionError`, so a test that is not listed fails as usual, and programs that catch the rig's failures needed no change.

We ran all 116 listed Python tests with their tracebacks recorded, and marked the statement at which each failed.
The change proved its worth at once: a slip in the rig's imports broke every trainer that a launch starts, and five listed tests would have gone on passing as expected failures.

The test that demanded a first epoch of half a pass now asserts the real limit, one pass. [The other limits](the-limits-and-their-proofs.md) each have a passing test beside the expected failure.

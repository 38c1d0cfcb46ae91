# Starting over read the settings' pipe again

**Found by** reading. A sender once had the same bug.

**How it showed.** An elastic launch that loses a machine as it begins starts over. With `--config <(...)`, it then ran with none of those settings, and with no error: a named job went on as an unnamed one, in another folder.

**Cause.** `start_over` ran the line as it was typed, and the pipe was empty by then.

**Fix.** It runs the line that has every setting as a flag, as nodes do when they start afresh.

**Test.** `test_a_launch_that_starts_over_keeps_the_settings_that_came_through_a_pipe`.

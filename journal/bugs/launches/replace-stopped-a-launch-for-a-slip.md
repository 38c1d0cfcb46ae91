# `--replace` with a mistyped flag stopped a healthy launch

Found by a tester who followed leads. The running launch ended, and the new line was then refused.

**Cause.** The stop came before any comparison.

**Fix.** The line is first held to the launch's settings and, if it names other files, to its manifest.

**Test.** `test_a_line_that_is_refused_replaces_no_launch`.

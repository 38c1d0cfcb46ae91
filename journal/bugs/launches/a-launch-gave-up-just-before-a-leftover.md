# A launch gave up just before the leftover that it waited for

Found by the check of promises, seed 920064.

**How it showed.** Most machines had moved to a new launch, and one of the old one's masters still answered. The new launch gave up at `--launch-timeout`, and the leftover ended by itself a little later.

**Cause.** Both had the same limit, and the leftover's begins only once it has missed the others.

**Fix.** Once the earlier launch's master misses half of its machines, the wait is extended, once, by as long as that launch takes to end. Its flags are taken to be this line's.
To start beside it [was tried before](a-leftover-held-a-launch-up.md), and split a job. To stop it without `--replace` could interrupt a command that is saving.

**Cost.** Such a wait can last twice `--launch-timeout`, or that and `--evict-after`. `--replace` still spares it.

**Test.** `test_a_launch_outlasts_a_leftover_that_is_bound_to_end` in tests/test_launch_waits.py.

# A `dp_rank` from before a restart refused a loader

**Found by** a tester's reading of the code.

**How it showed.** Loaders were made before the process group, and a restart gave the ranks each other's `dp_rank`. Both were refused for sharing one. A stale key can refuse a right program, but never lets a wrong one pass.

**Cause.** The key had no name of the group, and [torchrun's store outlasts a restart](a-save-took-a-count-from-before-a-restart.md).

**Fix.** It has that name, and training checks only once the ranks have agreed on it. A check from before that is repeated, so that all ranks meet under one key.

**Still open** for a `ValidationLoader` that is read before any dataset has joined the group. Agreeing on a name is a collective call, and one rank may read alone.

**Tests.** `test_an_early_loader_is_not_refused_for_a_dp_rank_from_before_a_restart`, and the expected failure `test_an_early_validation_is_not_refused_for_a_dp_rank_from_before_a_restart`.

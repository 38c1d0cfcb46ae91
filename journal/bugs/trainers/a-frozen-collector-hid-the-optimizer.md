# A frozen collector hid the optimizer

Found by a tester of the clients. Case: `gc_freeze_hides_the_optimizer`.

**How it showed.** After `gc.freeze()`, a state from before a run's first step counted the batches that had only accumulated, and a resume missed them.

**Cause.** [Before the first step](batches-fetched-ahead.md), the loader finds optimizers through the garbage collector, which does not search frozen objects.

**Fix.** If any are frozen, it also looks among the callers' variables and globals, and what those refer to. A loop that is going to step has its optimizer there, in all but odd cases.

**Cost.** That look, as each pass begins until a step is seen.

**Test.** `test_an_optimizer_is_found_though_the_collector_is_frozen` in `test_epoch_loader.py`.

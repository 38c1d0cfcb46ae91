# The JAX guide miscounted its steps

**Found by** a tester of the known limits.

**How it showed.** Its loop left out half of a weighted mixture, and hung if the machines did not divide the readers.

**Cause.** It counted from `corpus_samples`, which ignores weights, as `divided_samples` did.

**Fix.** The loop goes by the shortest slice, and stops if the machines do not divide the readers. `divided_samples` counts the epoch.

**Test.** `test_divided_samples_are_those_of_the_weighted_epoch`, and `test_guides.py` runs the loop.

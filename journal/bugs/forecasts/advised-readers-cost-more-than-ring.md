# The advised readers cost more than `ring`

Found by a tester under stress. With 200 workers and 200,000 samples of sigma 1, the 1,600 readers that `plan` advised cost 10% more than `ring`.

**Cause.** A band is some 30 rows in the order of size, and an XOR is as long as its longest sample. With 125 rows a band spans many sizes. The advice counted only samples and workers.

**Fix.** `plan` halves the readers until its forecast is under `ring`'s: here to 400, at 0.99. If no number is, it keeps the first, and says as before that `ring` is cheaper. The bands cannot change, since they decide slices.

**Cost.** Up to four more forecasts of the grid. With fewer readers, shares are less even after a machine is lost.

**Test.** `test_the_advised_readers_cost_less_than_ring_though_sizes_are_uneven`.

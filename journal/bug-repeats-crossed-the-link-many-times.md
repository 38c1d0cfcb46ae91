# A repeated source crossed the link many times

Found by a tester of the promises, with 8 workers and a `--repeat` of 4.

**An early start under `peers`** cost 2.7 passes, since it was not split into a stream of each sample and an exchange of the repeats. Now it is, and costs 1.01. A read that comes to a repeat before that exchange fetches it.

**The rest of an epoch** cost 2.55 passes on empty disks, since each worker fetched its own part. A rest that weighs over a pass now comes as one plain stream, followed under `peers` by that exchange. It costs 1.01.

**Left.** No stream has a rest in reading order, so one that starts early is still fetched.

**Tests.** `test_an_early_start_sends_a_repeated_source_once`, `test_the_rest_of_an_epoch_sends_a_repeated_source_once`.

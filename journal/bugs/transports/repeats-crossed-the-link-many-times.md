# A repeated source crossed the link many times

Found by a tester of the promises, with 8 workers and a `--repeat` of 4.

**An early start under `peers`** cost 2.7 passes, since it was not split into a stream of each sample and an exchange of the repeats. Now it is, and costs 1.01.

That fix ended the early start, as a tester of the workers found: an epoch was released only in its last leg, after 16 s in place of 0.1. It is now released in the first.
A read that comes to a repeat before the exchange waits 1.5 s, and then has only that sample fetched, since to fetch ahead would bring the extra passes back. So such reads are slow until the pass has come. With no limit, 5 of 2,000 simulated jobs waited too long. To copy repeats while the stream runs, a peer would have to answer "not yet". That was not tried.

**The rest of an epoch** cost 2.55 passes on empty disks, since each worker fetched its own part. A rest that weighs over a pass now comes as one plain stream, followed under `peers` by that exchange. It costs 1.01.

**A rest that starts early** was still fetched, since no stream had its order. The goal now names its first step, and a sample goes out with its first turn that some reader has yet to take. That costs 1.01.
Under `peers` that stream goes to the first readers of the whole epoch, so there such a rest is released once it is over.

**Both waits had no end,** as a tester of the core found. With half of the workers dead the exchange never began, and with no master the stream of a rest stood still. A worker now fetches after 5 s with no master, or 5 s after its own part of the stream has come.
That may cost the extra passes again (`test_a_dead_worker_does_not_stop_the_others_reads_of_repeats`, `test_a_rest_that_started_early_is_read_to_its_end_with_no_master`).

**A fractional `--repeat`** under `peers`, found by a tester of the disks, cost over 1.05 passes on new disks. The first leg had one tick of each band, and so the end of one pass and the start of the next, which share samples.
It now has each sample's first draw (`Clocks::between_peers`), and costs 1.01.
Before a rest, that leg could outweigh the slice, and took seed 202001000149 over its budget. What a worker only passes on now has to fit in its spare.

**New disks under the old master** cost up to 2.2 passes, as a tester of the workers found. The master took the layout to stand, so each worker fetched its own slice. Once most members have come back with other disks, it now begins as on empty ones.
That costs 1.01 if nothing was fetched before then. The tester's case, whose workers return one by one and fetch meanwhile, still counts 1.1 to 1.2. Jobs with rounds, or whose epochs weigh no more than a pass, are as before.

**With `--scheme uncoded` or no spare,** each pass of an epoch was sent by itself, for 2.5 passes with no warning. That tester saw it too. If the steps would send over a pass, every epoch now comes as a jump does.
With 4 workers that costs 0.67 to 0.70, where `plan` says 0.72. With rounds it cannot: a small disk must be sent a sample again for a later round.

**Tests.** `test_a_repeated_source_that_is_not_coded_costs_one_pass`, `test_a_repeated_source_comes_once_to_new_disks_under_the_old_master`, `test_an_early_start_sends_a_repeated_source_once`, `test_the_rest_of_an_epoch_sends_a_repeated_source_once`, `test_between_peers_a_repeated_source_starts_early`,
`test_a_rest_that_starts_early_sends_a_repeated_source_once`, `test_a_fractional_repeat_costs_one_pass_on_new_disks`.

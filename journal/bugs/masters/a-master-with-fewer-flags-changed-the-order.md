# A master's flags changed the order in mid-epoch

Found by a tester of masters, and one who followed leads. After a power cut, a master without `--seed`, or with an `--order-seed` that it had called ignored, released the epoch again in another order.

**Cause.** The order's seed and offset counted as given together, and a contradiction was only logged.

**Fix.** Each comes from the record unless it is given. A master exits with 2 where it used to ignore one.

**Test.** `test_a_master_with_fewer_flags_keeps_the_order` and `test_a_master_exits_over_an_order_that_the_running_job_has_not`.

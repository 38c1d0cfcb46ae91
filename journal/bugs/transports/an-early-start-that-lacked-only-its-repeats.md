# An early start that lacked only its repeats cost another pass

**Found by** a sweep of the simulation, in seed 202061700048.

**How it showed.** Under `peers`, a mixture with repeats started early, and its master crashed. Senders sent 2.67 MB, where the same job with no crash took 1.2.

**Cause.** Trainers finished the epoch by fetching, and asked for the next. The new master found the first leg whole. But it took any leg before the last for a stream with everything missing, so it cut that short, and had the senders bring the next epoch afresh.

**Fix.** Between peers, an early start whose present leg is nearly whole goes on to its repeats, which workers copy from each other. The next epoch is then an exchange.

**Test.** `an_early_start_that_lacks_only_its_repeats_is_not_followed_by_another_pass`.

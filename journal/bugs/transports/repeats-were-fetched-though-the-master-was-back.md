# Repeats were fetched though the master was back

**Found by** the simulation, in seed 202061700048. It had passed before only because ten crashes earned it a larger allowance than its four did now.

**How it showed.** Under `peers`, a mixture with repeats started early, and its master was down for 6 s. Senders sent 1.82 MB, where the same job with no crash took 1.2.

**Cause.** After 5 s with no master, a worker stops waiting for the exchange of repeats, and fetches them. That verdict lasted for the whole plan, so most of those fetches began after the master had returned.

**Fix.** It lasts only while the start is held up.

**Test.** That seed, in `an_early_start_that_lacks_only_its_repeats_is_not_followed_by_another_pass`.

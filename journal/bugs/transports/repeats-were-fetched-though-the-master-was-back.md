# Repeats were fetched though the master was back

**Found by** the simulation, in seed 202061700048. It had passed before only because ten crashes earned it a larger allowance than its four did now.

**How it showed.** Under `peers`, a mixture with repeats started early, and its master was down for 6 s. Senders sent 1.82 MB, where the same job with no crash took 1.2.

**Cause.** After 5 s with no master, a worker stops waiting for the exchange of repeats, and fetches them. That verdict lasted for the whole plan, so most of those fetches began after the master had returned.

**Fix.** It lasts only while the start is held up.

**Test.** That seed showed it until new messages changed its course. `an_early_start_that_lacks_only_its_repeats_is_not_followed_by_another_pass` runs the same job, in a course that need not have so long an outage.

## What is left

If the master stays down for a second or two beyond those 5 s, all repeats have been fetched by the time that it returns. Five of the first 285 courses of that job then break promise 4's allowance, with up to 1.82 MB for 1.2. To wait instead would stop the trainers for the whole outage. `repeats_are_not_fetched_from_senders_while_the_master_is_down` shows it.

# After any drop, a restart threw the next epoch away

**Found by** a tester of the core. [Running on](../../running-on.md) bred it.

**How it showed.** Five epochs after a drop, a restart of the master or the workers made an epoch cost 0.35 of uncoded, for 0.18.

**Cause.** A disk kept what had come ahead only in a job that had never dropped a sample, so that XORs of dropped samples would be erased.

**Fix.** It gives that up only until the release that follows a drop, as the rule for turning ahead does.

**Test.** `workers_that_restart_ahead_of_a_release_keep_what_the_next_stream_has_brought`.

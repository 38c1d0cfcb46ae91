# An unsealed record could use up a job's numbers

A lead of a tester of security, who read it in the code. It was shown on the master's own rig, and not on processes.

**Cause.** After a launch or `keep --force`, a blank master believes an unsealed record. Its numbers had the same limit as a sealed one's, so a made-up generation or version of the roster just below that left no room to count on. Such a term was refused already.
A release's serial had no limit.

**Fix.** An unsealed record is held to half of the limit, and the serial counts too.

**Test.** `an_unsealed_record_cannot_use_up_the_numbers_that_later_masters_need`.

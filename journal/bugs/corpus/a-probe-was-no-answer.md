# An outage ended a launch whose store had answered its probes

**Found by:** a tester of stores. Three machines of four had read the bucket. It failed for 30 s as the fourth came, and all exited with 2.

**Cause.** An outage is waited out only once the store has answered the process, since a mistyped address looks the same. The probe went past the `Retrier`, which keeps that note.

**Fix.** Probes go through the `Retrier`. The note is not taken in the HTTP layer, since Azure's logins use the same connector, and their answers say nothing of the store. [A resume's check](a-resume-waited-for-its-corpus.md) already does not wait, so this did not make it hang.

**Test.** `test_a_launch_whose_store_has_answered_its_probes_waits_out_an_outage`.

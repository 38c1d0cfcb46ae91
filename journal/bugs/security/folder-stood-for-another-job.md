# A folder stood for whoever had its port

Found in the review of 0.1.0.

**How it showed.** `reshuffle members OLD_DIR remove w1` removed w1 from another job, which had port 7400 by then. `status OLD_DIR` showed that job's
epochs, if it had the same corpus and seed.

**Cause.** The folder gave only an address. `status` compared the two jobs' settings, which the next experiment mostly shares, and `members` compared nothing.

**Fix.** A master posts its incarnation, a random number of its process, beside its address, and names it in each status. A command that was given a folder
passes over any other master. That needs no record, so it holds for a master that has only just started too. A change goes over the same connection as
the status that was checked, so the port cannot change hands in between.

**Cost.** The folder of a master that was replaced in another folder shows its own last record, even if the replacement has the same address.

**Test.** `test_a_folder_stands_for_its_own_job_and_not_for_whoever_has_its_port_now` in `tests/test_status_and_report.py`.

**Cases.** `masters/members_hits_another_job`, `launch/members_changes_another_job`, `launch/status_shows_another_job`.

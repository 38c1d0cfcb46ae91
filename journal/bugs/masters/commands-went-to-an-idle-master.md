# Commands went to an idle master

Found by testers of the masters, of leads and of plain use. Cases: `status_and_members_go_to_the_idle_master`, `status_of_a_standbys_folder_calls_a_healthy_job_dead`,
`a_standbys_folder_does_not_lead_corpus_to_the_leader`, `drop_on_a_stopped_job_advises_what_was_done`.

**How it showed.** With no leader, `status` called all workers absent and `members` failed. A standby's folder showed a healthy job as dead. A change to a job that had ended was told to give the folder of a job that has ended.

**Cause.** Commands chose the highest term, and a folder stood only for its own master. All commands shared the advice of `status`.

**Fix.** Commands choose the master with most live workers. The leader tells standbys the addresses that its workers list, and a folder leads to whichever of those has the workers of the same run.
A standby that is asked by its address says that it stands by.

**Test.** The first three in `tests/test_operators_view.py`.

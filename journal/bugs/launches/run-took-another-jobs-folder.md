# `run` took another job's folder, though its own lay beside it

**How it showed.** Two experiments ran side by side under one `--dir`. Launched again, the second took `run-0`, deleted the first one's record and samples, and began anew.
A link on its line that led elsewhere by then went unnoticed. If the two differed only in their scheme, it went on as the first. Found by a tester of the operator's tools.

**Cause.** A folder was chosen by its last rank alone, and the search ended at the first number that was missing.

**Fix.** All folders are looked at. Those whose job this line could have begun come first, the closest match before the others, and the rank decides among equals.

**Cost.** None.

**Test.** `test_each_of_two_experiments_under_one_dir_finds_its_own_folder_again` in `tests/test_run.py`.

**Later.** A tester of this fix found that a trial's folder outranked the job's own, if that had 0.1.0's note or an older path, and the names changed. All folders of one job now match equally well.
And on a machine with no master, 0.1.0's notes told no jobs apart, so the worker's record is read there. The test is `test_a_launch_finds_its_folders_by_the_notes_of_the_first_release`.
A survivor that was now of rank 0 took the folder in which it had been tried alone, so a launch of several prefers a folder of several (`test_a_survivor_passes_over_the_folder_in_which_it_was_tried_alone`).
That first went by the launch's first members, so a job that had begun on one machine and grown lost to a trial on two. `launch.json` now says whether the line allowed only one machine
(`test_a_job_that_began_on_one_machine_keeps_its_folders_after_a_trial_on_two`).

**In the end.** Each of those guesses left another form: an elastic trial that stayed alone, a job that had shrunk to one machine, 0.1.0's notes. The size of a launch and a machine's rank say nothing of which was the trial.
Two facts do. A launch knows [which launches it has taken over from](an-earlier-launch-went-on.md), so the folders of a job fall into lines. And a folder notes whether another line was running beside it as it began.
The job is the line that was there first, or by 0.1.0's notes that of the lowest number. The rank chooses only among the folders of its last launch, for machines that have several `run`s.

The second line may still be the job, launched again beside a leftover by machines of which none remembered that. So each machine tells the head of such a line, unless it is of one machine and has not reached the first one's epoch.
If it has as many members as the new launch but other names, and as many machines remember it, the launch is refused and names both folders. In any other case the choice costs at most a slice's fetch.

At first any line that was behind was passed over. A tester of `run` tried two machines alone, began the job before those trials had exited, and let it shrink to the two. Its next launch took the trials' folders,
and so other slices (`trial_was_there_first`, `test_trials_that_were_there_first_and_read_more_epochs_do_not_pass_for_the_job`). The cost is that such a launch is refused, also where the line that is behind was a trial.

The tests are `test_a_survivor_passes_over_*`, `test_a_job_that_*` and `test_a_machine_is_refused_if_either_of_its_folders_may_be_the_jobs_and_their_slices_differ` in `tests/test_run.py`.

**Cases.** `run_takes_the_wrong_folder`, also with `--link`, `relaunch_takes_the_trials_folder`, `upgrade_takes_the_other_jobs_folder`, `survivor_takes_the_trials_folder`, `grown_job_takes_the_trials_folders`, `survivor_folder`.

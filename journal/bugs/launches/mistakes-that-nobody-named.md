# Mistakes that nobody named

Found in the review of 0.1.0.

**How it showed.** Machines that shared a `--dir` without working locks, ranks of separate launches whose workers had distinct names, and `up` on another job's
workers all waited in silence. `--report` could be empty, and three commands panicked on a closed pipe.

`run` showed none of the forecast's warnings, and a sender that restarted while its corpus's folder was away exited with 2, for good under systemd.

**Cause.** Nothing compared the folders or the launches. The report came from the first master's folder, whether or not that had led.

**Fix.** A machine refuses a folder that holds another's link to the socket. Ranks compare their launch. `up` reads its workers' headers. The report is of the
furthest status seen.

`run` forecasts as `up` does, with its workers' disk limit. A sender that has a manifest joins the job without its folder, and `status` says what it misses.

**Cost.** A sender that is started by hand with a manifest and a mistyped folder warns and waits, where it used to exit.

**Tests.** `test_machines_that_share_a_folder_which_locks_do_not_guard_are_told`, `test_ranks_are_told_if_each_machine_took_itself_for_the_only_one` and `test_the_report_is_of_whichever_master_led` in tests/test_run.py;
`test_a_run_folder_of_another_job_that_has_lost_its_record` and `test_a_reader_that_has_gone_is_no_error` in tests/test_bad_input.py.

The last in tests/test_run.py; `test_a_sender_that_restarts_while_the_corpus_is_missing_waits_for_it` in tests/test_blocked.py.

**Cases.** `shuffle/run_hides_the_warnings`, `shuffle/own_spare_is_never_warned_of`, `launch/shared_dir_without_locks`, `launch/each_alone_under_its_old_name`, `launch/up_waits_in_silence`, `launch/report_from_an_idle_standby`,
`launch/closed_pipe_panics`.

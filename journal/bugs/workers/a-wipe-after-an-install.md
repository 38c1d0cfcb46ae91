# A wipe after an install

Found in the review of 0.1.0. Case: `disk/wipe_after_the_program_is_replaced`.

**How it showed.** A worker whose folder was emptied neither started afresh nor exited, if the program's file had been replaced since it began. No trainer could reach it, and it told the master that all was well.

**Cause.** It ran its own path again, which by then ended in " (deleted)", and only logged the failure.

**Fix.** If that path is gone it runs `/proc/self/exe`. If that fails too, it exits.

**Cost.** Such a process is named `exe` in `ps`; its command line is as before.

**Tests.** `test_a_worker_whose_program_was_replaced_still_starts_afresh`.

# A launcher in a script's file started a job on each machine

Found in the listing of promises.

**How it showed.** With `-- bash train.sh`, each machine indexed the corpus for a job of its own, until the dataset raised `MembershipMismatch`.

**Cause.** `run` looked for a launcher only in the text of `sh -c`.

**A fix that was undone.** It looked in a shell script's file too, and refused a count of several machines unless the script had branches.
A tester of launches found right scripts that 0.3.0 ran and this refused: a range from 1, a here-document, and a line after `exit`. Only the shell [can know what a script will run](../../what-a-launch-cannot-tell.md), so the bug stays open.

**Tests.** `test_a_launcher_that_a_program_starts_is_refused` in tests/test_open_launches.py is expected to fail. `test_a_script_is_not_refused_for_a_launcher_that_it_never_runs` in tests/test_run.py fails with the refusal.

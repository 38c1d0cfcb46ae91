# A launcher in a script's file started a job on each machine

Found in the listing of promises.

**How it showed.** With `-- bash train.sh`, each machine indexed the corpus for a job of its own, until the dataset raised `MembershipMismatch`.

**Cause.** `run` looked for a launcher only in the text of `sh -c`.

**Fix.** It looks in a shell script's file too, and refuses a count of several machines. If the script has branches or functions, or computes the count, it may be right on one machine, and `run` only warns.

**What is left.** [What an arbitrary program will start](what-a-launch-cannot-tell.md) cannot be known before it runs.

**Test.** `test_a_launcher_for_several_machines_in_a_script_file_is_refused` in tests/test_run.py.

# Ranks with no process group fetched earlier rounds

**Found by** a developer, as the cost of another fix.

**How it showed.** With `--rounds`, a resume asked for the whole slice. 0.3.0 had asked for the rest, and hung if ranks had loaded different counts.

**Cause.** All ranks must ask for the same steps, and none knew what the others asked.

**Fix.** They are told. Each asks for its rest. A worker or master that sees different requests says so, and all then ask for the whole. The job says from which step its epoch was released, so a rank that restarts alone asks for that slice too.

**Cost.** About a second if the ranks differ.

**Tests.** `test_in_rounds_ranks_with_no_process_group_ask_only_for_the_rest`, `test_with_rounds_trainers_with_no_group_resume_from_unequal_counts`.

## A second resume

A tester of the latest fixes hung it, with one rank that had not saved since the first. "The whole" was each state's own slice, and the newer state's was a rest.
A state now takes its count over to the whole epoch, so all ranks fall back to step 0.

**Test.** `test_with_rounds_trainers_resume_though_only_one_has_saved_since_a_resume`.

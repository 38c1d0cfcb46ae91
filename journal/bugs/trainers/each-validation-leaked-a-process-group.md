# Each validation of a split model leaked a process group

Found by a tester of split models. 0.3.0 has it too.

**How it showed.** The guide's loop makes a `ValidationLoader` for each pass. With four ranks, it ran out of 1,024 files after about 143.

**Cause.** Each loader has a Gloo group of its own, which lasted until the exit.

**Fix.** Making a loader, which is a collective call, destroys the groups whose loaders have gone on all ranks. One group for all loaders would not do, since a thread may read one while another validates.

**Test.** `test_each_new_validation_loader_frees_the_process_group_of_the_last`.

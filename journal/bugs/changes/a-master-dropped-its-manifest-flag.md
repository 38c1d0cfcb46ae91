# A master with `--manifest` and no `--corpus` kept no change files

Found by a tester of the promises. A confirmed drop was lost on new machines.

**Cause.** The flag was read only together with `--corpus`.

**Fix.** It is read by itself, and a master that is started by hand without it takes the recorded one.

**Test.** `test_a_master_with_no_corpus_keeps_changes_beside_its_manifest`.

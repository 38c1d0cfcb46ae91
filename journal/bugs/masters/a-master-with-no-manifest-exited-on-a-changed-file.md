# A master with no manifest exited while a file was changed

**How it showed.** A master restarted with its record and an emptied cache, while a plain file was changed or added for a while. It exited with 2, so nothing started it again. Found by reading the code.

**Cause.** It indexed the corpus as it was then, and took its own record for another job's. Only a corpus that could not be indexed at all was waited for.

**Fix.** If it is given no sound `--manifest`, and the record has the same corpus path, selection, seed and spare, the master waits until the corpus gives the job's manifest, as a sender does. It first tries the other `--corpus-rules`, since for a job that 0.1.0 began the remedy is that flag.

**Cost.** A master that is started with no manifest in an old `--dir`, on a corpus that was changed for good, waits and names `--dir`, where it exited. It hashes the corpus twice more before it waits, and once after.

**Test.** `test_a_master_with_no_manifest_waits_until_the_jobs_corpus_is_put_back` in `tests/test_replacements.py`.

**Bugs of the fix.** At first a master waited even with a sound manifest of other samples, so `up` on a grown corpus hung and printed nothing. And it could exit if the corpus was put back while it tried the other rules.
Found by a tester of the corpus (cases `up_waits_on_a_changed_corpus`, `master_waits_for_another_job`, `corpus_put_back_during_a_try`). Now such a `--manifest` asks for another job, and is refused; a master that waits keeps what it makes of the changed corpus apart.
One in the cache asks for nothing, since a sender may have made it (`head_shares_a_cache_beside_a_stray`). `up` also refuses if its master takes back a manifest that `index` had set aside.
The tests are `test_a_master_goes_on_if_the_corpus_is_put_back_while_it_tries`, `test_a_master_waits_though_a_sender_has_indexed_the_changed_corpus_in_its_cache`, `test_up_refuses_a_changed_corpus_though_its_manifest_was_made_again`, `test_up_refuses_a_changed_corpus_though_its_folder_has_lost_the_manifest` and `test_a_master_that_is_given_the_manifest_of_other_samples_names_its_dir`.

**A sender made the manifest that they share.** Found by its author, reading the code. If both had lost one `--manifest` and the sender was first to index the changed corpus, the master took that for an operator's choice, and exited with 2.
Now a sender that makes a named manifest leaves its digest beside it, in `NAME.as-found`, and the master waits beside a manifest with that digest. It still exits if it looks in the moment between the two writes.
The test is `test_a_master_waits_though_a_sender_has_made_their_manifest_of_the_changed_corpus`.
Nothing removed that note, so `up` on a grown corpus hung again. And a standby that made the manifest left none. Found by a tester of the vote (cases `up_waits_beside_a_senders_manifest`, `a_standby_makes_the_shared_manifest`).
Now a master leaves it too, and `up` and `index` delete it. The tests are `test_a_manifest_that_a_sender_has_made_is_refused_once_somebody_asks_for_it` and the one after it.

**Closed later.** While it waited it answered no roll call, so workers that had all restarted elected no other master. They do now
(`test_a_master_whose_corpus_has_changed_does_not_hold_up_another_after_a_power_cut`).

# A file that was added while senders indexed ended the launch

Found by a tester of corpora. Two machines shared a home folder, a shard arrived during indexing, and both exited: they "see different corpora".

**Cause.** The machine that had waited for the manifest listed the corpus again, took its own launch's manifest for another job's, and indexed anew.

**Fix.** Whoever indexes notes the launch's round and the digest beside the manifest, under a lock (`launch/src/one_listing.rs`). A machine of that round takes the manifest, and ignores only new files.
It does so for a folder only if that is the very same one, since a copy that lacks files must still be refused.

**With a cache each,** machines list at about the same time, and a file may come between. If they disagree, the head has all of them list once more, and those that hold no such job take in what is new. A second disagreement is refused.
Letting the smallest listing win would never refuse, but then one machine with half a corpus, or one that lies, would shrink the job in silence.

**Tests.** `test_machines_that_share_a_home_folder_begin_though_a_file_is_added_while_they_index` and `test_machines_with_a_cache_each_begin_though_a_file_comes_between_their_listings`.

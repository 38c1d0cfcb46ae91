# A file that was added while senders indexed ended the launch

Found by a tester of corpora. Two machines shared a home folder, a shard arrived during indexing, and both exited: they "see different corpora".

**Cause.** The machine that had waited for the manifest listed the corpus again, took its own launch's manifest for another job's, and indexed anew.

**Fix.** Whoever indexes notes the launch's round and the digest beside the manifest, under a lock (`launch/src/one_listing.rs`). A machine of that round takes the manifest, and ignores only new files.
It does so for a folder only if that is the very same one, since a copy that lacks files must still be refused.

**Left.** Machines with a cache each list at about the same time, and are still refused if a file comes between those listings. Letting the smallest listing win would end that, but then one machine with half a corpus,
or one that lies, would shrink the job in silence.

**Test.** `test_machines_that_share_a_home_folder_begin_though_a_file_is_added_while_they_index`.

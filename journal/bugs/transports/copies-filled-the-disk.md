# Mirrors and old shares filled the disk

**Found by** a tester of the corpus's connectors, in 0.3.0.

**How it showed.** Mirrors of 16 sources took 75% of a disk that a worker needed. Eight senders with one home folder filled it.
And after ranks had changed, senders with room for 1.6 shares ended the launch with "no room".

**Cause.** Each source and each sender took a fifth of the disk for itself. And a sender kept the copy of every file of the manifest, whoever held it now.

**Fix.** The fifth counts all mirrors under one `--staging`. Each mirror reserves its room and then looks at the disk, so machines that write at once see one another.
A sender that is short of room deletes copies outside its share, if they are older than itself. A newer one is that of another sender with the same folder.

**Tests.** `test_the_mirrors_of_all_sources_together_keep_to_a_fifth_of_the_disk`, `test_so_do_those_of_senders_that_share_a_cache` and
`test_an_earlier_share_makes_room_when_ranks_change` in `tests/test_shares.py`.

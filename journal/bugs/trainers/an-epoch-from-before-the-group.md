# An epoch from before the process group was read whole by every rank

**Found by** a tester of the Python client. 0.5.0 has it.

**How it showed.** Under `mp.spawn`, a program called `next_pass_length()` or `peek` before `init_process_group()`. Each rank then read all 208 samples of the first epoch, with no error.
So did a plain dataset whose only `set_epoch` came before the group, and a `Stream` that had been looked at. A `ValidationLoader` kept a lone rank's batches.

**Cause.** With no group and no `LOCAL_WORLD_SIZE`, each rank is taken for its machine's only one. What had been opened on that guess stayed open.

**Fix.** The guess is noted, and is void once a group has more ranks than it counted on. An `EpochLoader` then opens its span again, and a `ValidationLoader` lays out its batches again.
A plain loader, an iterator that has begun and a `Stream` cannot ask the other ranks, so they raise. A dataset still allows a look at the first batches.
A `LOCAL_WORLD_SIZE` of 1 counts as no word in a spawned process, which may have inherited it from a launcher's only one.

**Tests.** `test_a_loader_that_was_asked_before_the_process_group_divides_its_first_epoch`, `test_an_epoch_from_before_the_process_group_is_not_read_whole_by_every_rank`.

# A checkpoint named no epoch

**Found by** a tester of JAX. A loop that read its saved `reshuffle.checkpoint` for every epoch left out the first samples of each.

**Cause.** The text had members, counts and a job. [The first fix](resumes-without-pytorch.md) knew only the very object, on one connection. To compare texts instead would refuse a program that saves at the same step of each epoch, and miss a new process.

**Fix.** Made as the guide says, from the last slice's own `members`, the text ends in that slice's epoch. `after=` passes it on. `Worker.epoch` and `reshuffle slice` refuse it for any other.
With readers, `part.checkpoint` names it after `from_step=` (`test_with_readers_a_slices_checkpoint_is_refused_in_another_epoch`).
A count of 0 leaves nothing out, and names none.

A text from bare names or an earlier release cannot name one: it is the same for every epoch, so a wrong program and a right one make the same calls. The first fix stays for those.

**Test.** `test_a_checkpoint_that_is_read_again_skips_nothing_in_the_next_epoch`. One test that spelled out the text now expects the epoch too.

**Later.** A tester of this fix saw that a second `worker.epoch`, or a copy of the slice, made the first no longer the last, so its text named no epoch.
Slices of one epoch now share their list of members (`test_a_checkpoint_names_its_epoch_though_the_slice_was_opened_again`).

**Cost.** Earlier releases refuse the new text.

# A replica's random generators drifted apart

Found by a tester of split models. 0.3.0 has it too.

**How it showed.** Ranks of one replica with the same `torch.manual_seed` drew different numbers in the loop, as for mixup.

**Cause.** A DataLoader's new iterator draws a seed, and only readers made one.

**Fix.** Every rank draws one seed as a pass begins.

**Later.** A transform that ran in the trainer's process still drew only on the reader. It now has generators of its own, as it would in a loader's process, which are swapped in for each batch.
Their seed is a hash of the generator's state after the iterator's draw, so it differs in each pass and costs no further draw. A fixed fallback seed for iterators that hide theirs would have repeated the augmentations in each epoch.
A prefetcher's thread swaps nothing, since the loop draws meanwhile. There the guide still asks for loader processes. To broadcast the reader's state instead would overwrite generators that differ on purpose, as for dropout.

**Test.** `test_a_replicas_ranks_with_one_seed_draw_the_same_numbers`.

**The first seed was the same on every reader.** A split model seeds its ranks alike, so a tester found 48 distinct draws among 96 samples, even with NumPy seeded apart. Loader processes had always had that weakness.
Every rank now draws one seed, and a reader mixes its rank into it. That seeds its loader's processes, or else the three generators, each also mixed with the state of the global one that it stands in for.
One hash of all three states would be simpler, but an unseeded `random` would then make PyTorch's draws differ from run to run.

**Why a prefetcher's thread stays a limit.** `random` and NumPy each have one generator for the whole process, and a draw does not say which thread made it. While a transform and the loop both run, any swap gives the loop the transform's numbers.
Nor can we refuse: a state that has moved may have been moved by the loop, and to refuse all such threads would stop programs with no random transform. We [later chose to refuse](../../where-two-readings-differ.md) all the same, once a state has moved.

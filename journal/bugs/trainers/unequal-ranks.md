# Unequal numbers of ranks repeat or leave out many samples

Who found it was not recorded.

**How it shows.** With one rank on one machine and two on another, `pad` repeats half as many samples as the corpus has, and warned. It now raises.

**Cause.** Every machine has a slice of S samples, to within one. Under `pad` and `drop` every rank takes the same number L, or DDP hangs. A machine with r ranks so reads rL samples of its own slice.
That can be S, to within r, for only one value of r.

**Why it stays open.** A fix must give up one of the three. Slices are fixed by the seed and the membership alone, and no version may change them. `tail="uneven"` gives up equal numbers, and is exact.
Sending samples to another machine's ranks would put them on the network, uncoded, in every epoch.

**Test.** `test_padding_serves_machines_with_unequal_numbers_of_ranks`.

**Cases.** `trainers/unequal_ranks_repeat_many_samples`.

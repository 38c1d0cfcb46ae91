# A replica's random generators drifted apart

Found by a tester of split models. 0.3.0 has it too.

**How it showed.** Ranks of one replica with the same `torch.manual_seed` drew different numbers in the loop, as for mixup.

**Cause.** A DataLoader's new iterator draws a seed, and only readers made one.

**Fix.** Every rank draws one seed as a pass begins. A transform that runs in the trainer's process still draws only on the reader, as the guide now says.

**Test.** `test_a_replicas_ranks_with_one_seed_draw_the_same_numbers`.

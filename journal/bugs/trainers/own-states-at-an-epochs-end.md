# Ranks' own states at an epoch's end wait, or part

**Found by** a reading of [the fixes for loaders from before the process group](a-loader-kept-the-ranks-that-it-had-guessed.md). A tester of the Python client found the later ones. None loses a sample.

A loop commits marks, and saves each rank's state with no `gather()`. A rank that has finished its epoch cannot tell whether the others have, so it asks them through the store as it loads.

**Fixed:** after such a resume, a rank with nothing left saved the others' old positions beside its own. At the next load it took that for a gathered state, told nobody, and went back an epoch while the others waited.
Positions that were only pieced together in a load are no longer saved. `test_own_states_from_after_a_resume_agree_on_the_epoch` shows it.

These are open:

- **The same after a resume from a gathered state,** which the rank cannot tell from one that still serves all.
- **If ranks load in turn,** between barriers, it waits for its whole patience of 120 s. That holds for any loader, and not only for early ones. 0.5.0 has it too: with a patience of 6 s, its first rank waited 6.0 s. Its early loaders did not wait, but the second rank raised `PositionUnknown`.
- **It does not ask** if its loader is from before the group and `LOCAL_WORLD_SIZE` is set, or if it loads before the group. Its `next_epoch` is then one higher than that of a rank which owes batches.
- **A gathered state of a batch sampler** is refused before the group, since its ranks on each machine are compared with a guess.

These were weighed, and not built:

| design | why not |
|---|---|
| Wait in `next_epoch` and at the first pass, and not in the load | Every such resume at an epoch's end would take a new path, with saves, copies and frameworks between the load and the answer. Three fixes of that kind have each bred a bug. |
| Ask also if `LOCAL_WORLD_SIZE` is set | The group has no name yet, so after a restart the answer may be an earlier attempt's, and be saved again. |
| Every rank tells and waits at every load with positions | Gathered states, which frameworks save, would begin to wait as well. |

**Tests.** The expected failures `test_own_states_from_after_a_gathered_one_agree_on_the_epoch`, `test_a_gathered_state_of_global_batches_loads_before_the_process_group`, `test_ranks_may_load_their_own_states_of_a_finished_epoch_in_turn` and `test_early_loaders_under_torchrun_resume_their_own_states_in_one_epoch`.

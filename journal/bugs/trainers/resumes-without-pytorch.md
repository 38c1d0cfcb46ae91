# Resumes without PyTorch, and a schedule that lagged

**Found by** a tester of JAX and Lightning.

| how it showed | cause | fix | test |
|---|---|---|---|
| The JAX guide's second resume missed 75 of 960 samples. | Its steps counted in the epoch's rest, and it asked for the whole. | The guide saves `part.checkpoint`. The client never sees those steps, so it cannot check them. | `test_the_jax_guides_resumes_on_other_machines_and_then_on_the_same` |
| Its `from_step=` repeated samples with no drop. | Its batches go by position, and a corpus that the readers do not divide has holes. | No one step can name where such machines stand, so the guide now makes batches of whole steps. | `test_the_jax_guides_whole_steps_repeat_nothing_in_an_epoch_with_holes` |
| One machine's place repeated a step on the others. | They took its keys for dropped ones. | A place names its worker and members, and any other raises. | `test_the_guides_place_without_pytorch_holds_across_a_drop` |
| A `reshuffle.checkpoint` left out samples in the next epoch too. | It named no epoch. | A connection refuses the very text that has just resumed another epoch. [The text now names it too](a-checkpoint-named-no-epoch.md). | `test_a_checkpoint_is_refused_in_another_epoch` |
| Lightning's schedule lagged an epoch, if a resume left the saved one no batch. | Lightning steps it in the last batch. | The loader takes that step. | `test_lightning_steps_an_epochs_schedule_once_though_a_resume_leaves_no_batch` |

**Cost.** None.

# A second Lightning Trainer reset the first one's position

Found by a tester of the clients. Case: `lightning_second_trainer_resets_the_position`.

**How it showed.** After a fit that `max_steps` had cut short, another Trainer validated with the same data module, and the first then saved. The resume missed the rest of the epoch, with no sign.

**Cause.** The data module gave the position of the last Trainer that it had been handed to, and that one had read nothing. So did a second data module that the same Trainer had validated with.

**Fix.** While a Trainer saves, it is its data module's Trainer, and the position is that of the loader of its latest fit.

**Cost.** The data module wraps one more private method of Lightning, `dump_checkpoint`.

**Test.** `test_lightning_saves_the_position_of_the_trainer_that_saves` in `test_epoch_loader.py`.

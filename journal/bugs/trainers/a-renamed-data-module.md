# A data module of another name lost the position

**How it showed.** Found by a tester of the clients. A Lightning run that was resumed with a subclass of `DataModule` trained on its epoch's first batches again. So did one whose subclass has a `state_dict` of its own.

**Cause.** Lightning files a data module's state under the name of its class, and passes over any other in silence.

**Fix.** The data module takes over the Trainer's `restore_datamodule`. If no state has reached it, it looks for ours under any name, and then for the one that Lightning saves of each loader.

**Cost.** One more private name of Lightning. A fit that resumes from a checkpoint of another job raises `StateMismatch`, whatever the class is called.

**Tests.** `test_lightning_resumes_whatever_a_subclass_does_to_its_state`.

**Cases.** `lightning_subclass_loses_the_position`.

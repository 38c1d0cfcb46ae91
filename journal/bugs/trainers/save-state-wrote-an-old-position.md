# The Trainer's `save_state` wrote an old position

Found by a tester of the clients. Case: `hf_save_state_has_a_stale_position`.

**How it showed.** A callback stopped training at step 17, and the script ended with `save_model()` and `save_state()`. A resume from that folder repeated the batches since the checkpoint of step 12, with no sign.

**Cause.** The stock Trainer asks callbacks for their states only as it writes a checkpoint, and `save_state` writes the last answers.

**Fix.** The position is brought up to date in `save_state`, and as training ends.
At first that crashed a subclass whose wrapper of the loader has no state (`hf_wrapped_loader_crashes_at_the_end`, found by a tester of this fix). Such a wrapper is no longer asked.

**Cost.** None.

**Tests.** `test_the_hugging_face_trainers_save_state_has_the_position` and `test_a_trainer_that_saves_no_checkpoint_may_wrap_its_loader` in `test_epoch_loader.py`.

"""docs/transformers.md: "A checkpoint's trainer_state.json holds the position, so a resume starts at the next
sample".

With enable_jit_checkpoint, SIGTERM makes the Trainer save inside a step, before the optimizer has run. Our
position counts that step's batches as trained, so they never reach the weights. The stock Trainer, which goes
by global_step, misses none.

Cause: transformers.py:52 saves the batches handed out, and not those of the steps that have ended.
"""

import os
import signal
import time

import _rig

SAMPLES = 120


def main():
    import torch
    import transformers

    import reshuffle.torch
    from reshuffle.transformers import Trainer

    with _rig.job(SAMPLES) as (socket,):

        def train(checkpoint):
            def preempt(model, _inputs):
                if checkpoint is None and len(model.trained) == 50:
                    os.kill(os.getpid(), signal.SIGTERM)
                    time.sleep(5)  # the Trainer acts on it after three seconds

            model = _rig.counting_model(SAMPLES)
            model.register_forward_pre_hook(preempt)
            arguments = _rig.hf_arguments(
                num_train_epochs=1,
                per_device_train_batch_size=5,
                gradient_accumulation_steps=4,
                enable_jit_checkpoint=True,
                save_steps=1000,
                lr_scheduler_type="constant",
            )
            optimizers = torch.optim.SGD(model.parameters(), lr=1), None
            if _rig.CONTROL:
                dataset, kind = [{"x": x} for x in range(SAMPLES)], transformers.Trainer
            else:
                dataset, kind = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode), Trainer
            kind(model, arguments, train_dataset=dataset, optimizers=optimizers).train(checkpoint)
            return model

        assert len(train(None).trained) < SAMPLES
        if untouched := int((train(True).weights == 0).sum()):
            return f"after SIGTERM and a resume, {untouched} of {SAMPLES} samples never reached the weights"


_rig.run(main)

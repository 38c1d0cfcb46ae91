"""docs/transformers.md: "If a resume changes the number of steps in an epoch, training still ends after
num_train_epochs".

With ignore_data_skip and dataloader_drop_last, a resume whose epoch has no whole batch left (a larger batch,
or more machines) is taken for an empty dataset. train() returns at once, and the remaining epochs never run.

Cause: transformers.py:155-158 starts in an epoch whose rest is 0, and not in the next.
"""

import _rig

SAMPLES, EPOCHS = 120, 3


def main():
    import reshuffle.torch
    from reshuffle.transformers import Trainer

    with _rig.job(SAMPLES) as (socket,):

        def train(batch_size, checkpoint=None, **options):
            arguments = _rig.hf_arguments(
                num_train_epochs=EPOCHS,
                per_device_train_batch_size=batch_size,
                dataloader_drop_last=True,
                ignore_data_skip=not _rig.CONTROL,
                **options,
            )
            model = _rig.counting_model(SAMPLES)
            dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
            Trainer(model, arguments, train_dataset=dataset).train(checkpoint)
            return len(model.trained)

        train(10, max_steps=11, save_steps=11)
        if (trained := train(20, "out/checkpoint-11", save_strategy="no")) < 2 * SAMPLES:
            return f"two whole epochs were left, and train() returned after {trained} samples"


_rig.run(main)

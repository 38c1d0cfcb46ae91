"""docs/transformers.md: "a resume starts at the next sample"; docs/pytorch.md: "len(loader) is always that of
a whole epoch".

With auto_find_batch_size, a resumed run that runs out of memory makes its loader again. That takes what was
left of the resumed epoch for a whole one, so every later epoch is cut as short. A second Lightning Trainer on
the same DataModule does the same.

Cause: torch/_epoch_loader.py:57 takes len(loader), and Dataset.__len__ (torch/_dataset.py:187) leaves out
what was skipped.
"""

import _rig

SAMPLES, EPOCHS = 120, 3


def main():
    import reshuffle.torch
    from reshuffle.transformers import Trainer

    with _rig.job(SAMPLES) as (socket,):

        def train(checkpoint=None, largest_batch=10, **options):
            def refuse_large_batches(_model, _args, batch):
                if len(batch["x"]) > largest_batch:
                    raise RuntimeError("CUDA out of memory.")

            model = _rig.counting_model(SAMPLES)
            model.register_forward_pre_hook(refuse_large_batches, with_kwargs=True)
            arguments = _rig.hf_arguments(
                num_train_epochs=EPOCHS, per_device_train_batch_size=10, auto_find_batch_size=True, **options
            )
            dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
            Trainer(model, arguments, train_dataset=dataset).train(checkpoint)
            return model.trained

        first = train(max_steps=9, save_steps=9)
        rest = train("out/checkpoint-9", largest_batch=10 if _rig.CONTROL else 9, save_strategy="no")
        if problem := _rig.judge(first + rest, SAMPLES, EPOCHS):
            return f"resumed at sample {len(first)} and retried with a smaller batch: {problem}"


_rig.run(main)

"""docs/pytorch.md: "You may peek at ... a loader's first three batches as often as you like";
docs/resuming.md: "none repeated or missed".

A peek at an EpochLoader sets the count of trained batches to 1. In mid-epoch, every later checkpoint of the
epoch then resumes too early, and between epochs too late. Shown with a Lightning callback that logs a batch;
the other frameworks share the cause.

Cause: torch/_epoch_loader.py:81 and :86 keep one count, `taken`, for all iterators of the epoch.
"""

import _rig

SAMPLES, EPOCHS = 120, 2


def main():
    import lightning
    from torch.utils.data import DataLoader

    import reshuffle.torch
    from reshuffle.lightning import DataModule

    def peek(trainer):
        if not _rig.CONTROL:
            next(iter(trainer.train_dataloader))

    def save(trainer, module):
        trainer.save_checkpoint("saved.ckpt")
        module.saved_after = len(module.trained)

    class InMidEpoch(lightning.Callback):
        def on_train_batch_end(self, trainer, module, *_):
            if trainer.global_step == 12:
                peek(trainer)
            if trainer.global_step == 15:
                save(trainer, module)

    class BetweenEpochs(lightning.Callback):
        def on_train_epoch_end(self, trainer, module):
            if trainer.current_epoch == 0:
                peek(trainer)
                save(trainer, module)

    with _rig.job(SAMPLES) as (socket,):

        def fit(callback=None, checkpoint=None):
            module = _rig.lightning_module()()
            data = DataModule(
                DataLoader(reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode), 6)
            )
            trainer = _rig.quiet_lightning(max_epochs=EPOCHS, callbacks=callback, enable_checkpointing=False)
            trainer.fit(module, datamodule=data, ckpt_path=checkpoint)
            return module

        problems = []
        for callback in (InMidEpoch(), BetweenEpochs()):
            try:
                first = fit(callback)
            except reshuffle.Error:
                continue
            trained = first.trained[: first.saved_after] + fit(checkpoint="saved.ckpt").trained
            if problem := _rig.judge(trained, SAMPLES, EPOCHS):
                problems.append(f"a peek {type(callback).__name__}, then a resume: {problem}")
        return "; ".join(problems)


_rig.run(main)

"""Lightning on the digits, through reshuffle. Run it again to resume. docs/lightning.md has the commands."""

import os

import lightning
import torch
from common import BATCH, SAVE_EVERY_STEPS, accuracy, decode, make_model, make_optimizer, make_parser
from lightning.pytorch.callbacks import ModelCheckpoint
from torch.utils.data import DataLoader

import reshuffle.lightning
import reshuffle.torch


class Classifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.model = make_model()

    def training_step(self, batch):
        images, labels = batch
        return torch.nn.functional.cross_entropy(self.model(images), labels)

    def configure_optimizers(self):
        optimizer = make_optimizer(self.model)
        schedule = torch.optim.lr_scheduler.LinearLR(
            optimizer, 1, 0.1, self.trainer.estimated_stepping_batches
        )
        return [optimizer], [{"scheduler": schedule, "interval": "step"}]


def main():
    options = make_parser(__doc__).parse_args()
    dataset = reshuffle.torch.Dataset(tail="pad", transform=decode, elastic=True)  # reshuffle
    data = reshuffle.lightning.DataModule(DataLoader(dataset, BATCH, num_workers=1))  # reshuffle

    classifier = Classifier()
    trainer = lightning.Trainer(
        devices=int(os.environ["LOCAL_WORLD_SIZE"]),
        num_nodes=int(os.environ["GROUP_WORLD_SIZE"]),
        strategy="ddp",
        max_epochs=options.epochs,
        callbacks=ModelCheckpoint(options.output, every_n_train_steps=SAVE_EVERY_STEPS, save_last=True),
        logger=False,
    )
    trainer.fit(classifier, datamodule=data, ckpt_path="last")
    trainer.print(f"accuracy {accuracy(classifier.model, options.digits):.3f}")


if __name__ == "__main__":
    main()

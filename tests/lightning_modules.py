"""What the tests' Lightning modules share. Import it only where it is needed: Lightning loads slowly."""

import lightning
import torch
from torch.utils.data import DataLoader

from reshuffle.lightning import DataModule


class Plain(lightning.LightningModule):
    def __init__(self, model):
        super().__init__()
        self.model = model

    def training_step(self, batch):
        return self.model(**batch)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters())


class Manual(lightning.LightningModule):
    """Steps by hand. `steps` is for counting the steps on each sample."""

    automatic_optimization = False

    def __init__(self, *counts):
        super().__init__()
        self.steps = torch.nn.Parameter(torch.zeros(101))
        for name in counts:
            self.register_buffer(name, torch.zeros(()))

    def training_step(self, batch, batch_idx):
        self.manual_backward(-self.steps[batch["x"]].sum())
        if (batch_idx + 1) % 5 == 0:
            self.optimizers().step()
            self.optimizers().zero_grad()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 1.0)


class Validated(DataModule):
    def val_dataloader(self):
        return DataLoader([0])

"""Which training framework is reading the dataset, and what its user must change."""

from collections.abc import Collection
from dataclasses import dataclass


@dataclass(frozen=True)
class Framework:
    """The advice that errors give. tests/train_with.py follows each piece, and docs/pytorch.md shows it."""

    packages: tuple[str, ...]
    to_stop_dividing: str
    to_set_epoch: str = "call dataset.set_epoch(epoch) before each pass"


PLAIN_PYTORCH = Framework((), "give the DataLoader the whole dataset and no sampler")

# The first match counts, since each Trainer is built on the library listed after it.
FRAMEWORKS = (
    Framework(
        ("transformers",),
        "override Trainer.get_train_dataloader() to return a plain DataLoader of the dataset",
        "call dataset.set_epoch(int(state.epoch)) in a TrainerCallback's on_epoch_begin()",
    ),
    Framework(("accelerate",), "leave the DataLoader out of accelerator.prepare(), and give it no sampler"),
    Framework(
        ("lightning.pytorch", "pytorch_lightning"),
        "pass Trainer(use_distributed_sampler=False), and give the DataLoader no sampler",
        "call dataset.set_epoch(self.current_epoch) in train_dataloader(), "
        "and pass Trainer(reload_dataloaders_every_n_epochs=1)",
    ),
    Framework(
        ("lightning.fabric", "lightning_fabric"),
        "pass setup_dataloaders(loader, use_distributed_sampler=False), and give the DataLoader no sampler",
    ),
)


def framework_of(modules: Collection[str]) -> Framework:
    """The framework that a call came through, given the names of the modules on its stack."""
    for framework in FRAMEWORKS:
        if any(module.startswith(f"{package}.") for module in modules for package in framework.packages):
            return framework
    return PLAIN_PYTORCH

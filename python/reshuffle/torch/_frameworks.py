"""Which training framework is reading the dataset, and what its user must change."""

from collections.abc import Collection
from dataclasses import dataclass, fields

from reshuffle._position import Position


@dataclass(frozen=True)
class Framework:
    """The advice that errors give. The examples and tests/train_with.py follow each piece."""

    packages: tuple[str, ...]
    to_stop_dividing: str
    to_set_epoch: str = "call dataset.set_epoch(epoch) before each pass"


PLAIN_PYTORCH = Framework((), "give the DataLoader the whole dataset and no sampler")
EPOCH_LOADER = Framework(
    ("reshuffle.torch._epoch_loader",),
    PLAIN_PYTORCH.to_stop_dividing,
    "call loader.set_epoch(epoch) after a pass that stops early",
)

USE_OUR_TRAINER = "use reshuffle.transformers.Trainer in place of transformers.Trainer"
USE_OUR_DATA_MODULE = "pass trainer.fit(model, datamodule=reshuffle.lightning.DataModule(loader))"

# The first match counts, since each Trainer is built on the library listed after it.
FRAMEWORKS = (
    EPOCH_LOADER,
    Framework(("transformers",), USE_OUR_TRAINER, USE_OUR_TRAINER),
    Framework(
        ("accelerate",),
        "use reshuffle.accelerate.prepare(accelerator, loader) in place of accelerator.prepare()",
    ),
    Framework(("lightning.pytorch", "pytorch_lightning"), USE_OUR_DATA_MODULE, USE_OUR_DATA_MODULE),
    Framework(
        ("lightning.fabric", "lightning_fabric"),
        "pass setup_dataloaders(loader, use_distributed_sampler=False), and give the DataLoader no sampler",
    ),
)


def framework_of(modules: Collection[str]) -> Framework:
    """The framework that a call came through, given the names of the modules on its stack."""
    for framework in FRAMEWORKS:
        if any(
            f"{module}.".startswith(f"{package}.") for module in modules for package in framework.packages
        ):
            return framework
    return PLAIN_PYTORCH


def is_loader_state(state: object) -> bool:
    """Whether a part of a framework's checkpoint is the state of an `EpochLoader`."""
    return isinstance(state, dict) and state.keys() == {it.name for it in fields(Position)}

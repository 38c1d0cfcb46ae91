"""The checks' errors, with what the user of each training framework must change."""

from collections.abc import Collection
from dataclasses import dataclass

from reshuffle.errors import DividedTwice, EpochRepeated

OPT_OUT = "If this is what you want, pass Dataset(check_reads=False)."


@dataclass(frozen=True)
class Framework:
    """The examples and tests/train_with.py follow each piece of advice."""

    packages: tuple[str, ...]
    to_stop_dividing: str = "give the DataLoader the whole dataset and no sampler"
    to_set_epoch: str = "call dataset.set_epoch(epoch) before each pass"

    def divided_twice(self, problem: str, hint: str = "") -> DividedTwice:
        return DividedTwice(
            f"this dataset is already divided among the ranks, but {problem}, so the rest would never be "
            f"trained on. To fix it, {self.to_stop_dividing}. {hint}{OPT_OUT}"
        )


def epoch_repeated(epoch: int, fix: str) -> EpochRepeated:
    return EpochRepeated(
        f"epoch {epoch} is being read again with no new set_epoch(), so this rank would train on the "
        f"same samples again. To fix it, {fix}. {OPT_OUT}"
    )


EPOCH_LOADER = Framework(
    ("reshuffle.torch._epoch_loader",),
    to_set_epoch="call loader.set_epoch(epoch) after a pass that stops early",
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
        prefixes = tuple(f"{package}." for package in framework.packages)
        if any(f"{module}.".startswith(prefixes) for module in modules):
            return framework
    return Framework(())

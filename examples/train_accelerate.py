"""Accelerate on the digits, through reshuffle. Run it again to resume.

docs/accelerate.md has the commands.
"""

import shutil

import torch
from accelerate import Accelerator
from common import BATCH, SAVE_EVERY_STEPS, accuracy, decode, make_model, make_optimizer, make_parser
from torch.utils.data import DataLoader

import reshuffle.accelerate
import reshuffle.torch


def save(accelerator, output, number):
    """Renames a checkpoint once every rank has written its part, so that a kill never leaves half of one."""
    accelerator.save_state(output / "unfinished")
    accelerator.wait_for_everyone()
    if accelerator.is_main_process:
        (output / "unfinished").rename(output / f"checkpoint-{number}")
        shutil.rmtree(output / f"checkpoint-{number - 1}", ignore_errors=True)
    accelerator.wait_for_everyone()


def main():
    options = make_parser(__doc__).parse_args()
    accelerator = Accelerator(cpu=not torch.cuda.is_available())
    dataset = reshuffle.torch.Dataset(tail="pad", transform=decode, elastic=True)  # reshuffle
    loader = reshuffle.accelerate.prepare(accelerator, DataLoader(dataset, BATCH, num_workers=1))  # reshuffle

    model = make_model()
    model, optimizer = accelerator.prepare(model, make_optimizer(model))
    saves = max((int(path.name.split("-")[1]) for path in options.output.glob("checkpoint-*")), default=0)
    if saves:
        accelerator.load_state(options.output / f"checkpoint-{saves}")

    for epoch in range(loader.next_epoch, options.epochs):
        loader.set_epoch(epoch)  # reshuffle
        for step, (images, labels) in enumerate(loader, 1):
            with accelerator.accumulate(model):
                accelerator.backward(torch.nn.functional.cross_entropy(model(images), labels))
                optimizer.step()
                optimizer.zero_grad()
            if step % SAVE_EVERY_STEPS == 0:
                saves += 1
                save(accelerator, options.output, saves)
    accelerator.print(f"accuracy {accuracy(accelerator.unwrap_model(model), options.digits):.3f}")
    accelerator.end_training()


if __name__ == "__main__":
    main()

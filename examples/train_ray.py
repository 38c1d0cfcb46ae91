"""Ray Train on the digits. Ray starts reshuffle's nodes, and resumes from a checkpoint after a failure.

docs/ray.md has the commands.
"""

import tempfile
from pathlib import Path

import ray.train
import ray.train.torch
import torch
from common import BATCH, decode, make_model, make_optimizer, make_parser
from torch.utils.data import DataLoader

import reshuffle.ray
import reshuffle.torch

SAVE_EVERY_STEPS = 15


def report(metrics, parts):
    """Every rank reports, and the first adds a checkpoint."""
    with tempfile.TemporaryDirectory() as folder:
        checkpoint = None
        if ray.train.get_context().get_world_rank() == 0:
            torch.save({name: part.state_dict() for name, part in parts.items()}, Path(folder, "state.pt"))
            checkpoint = ray.train.Checkpoint.from_directory(folder)
        ray.train.report(metrics, checkpoint)


def train(config):
    dataset = reshuffle.torch.Dataset(tail="pad", transform=decode, elastic=True)  # reshuffle
    loader = reshuffle.torch.EpochLoader(DataLoader(dataset, BATCH))  # reshuffle

    model, device = make_model(), ray.train.torch.get_device()
    ddp_model = ray.train.torch.prepare_model(model)
    optimizer = make_optimizer(model)
    parts = {"model": model, "optimizer": optimizer, "loader": loader}
    if checkpoint := ray.train.get_checkpoint():
        with checkpoint.as_directory() as folder:
            for name, state in torch.load(Path(folder, "state.pt"), map_location=device).items():
                parts[name].load_state_dict(state)

    for epoch in range(loader.next_epoch, config["epochs"]):
        loader.set_epoch(epoch)  # reshuffle
        for step, (images, labels) in enumerate(loader, 1):
            loss = torch.nn.functional.cross_entropy(ddp_model(images.to(device)), labels.to(device))
            loss.backward()
            optimizer.step()
            optimizer.zero_grad()
            loader.commit(step)  # reshuffle
            if step % SAVE_EVERY_STEPS == 0:
                report({"epoch": epoch, "loss": loss.item()}, parts)


def main():
    parser = make_parser(__doc__)
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--credentials", type=Path, help="from `reshuffle credentials`, for several machines")
    options = parser.parse_args()
    ray.init(runtime_env={"working_dir": str(Path(__file__).parent)})
    trainer = ray.train.torch.TorchTrainer(
        train,
        train_loop_config={"epochs": options.epochs},
        torch_config=reshuffle.ray.TorchConfig(  # reshuffle
            corpus=options.digits / "train",
            flags=["--credentials", options.credentials] if options.credentials else [],
        ),
        scaling_config=ray.train.ScalingConfig(num_workers=options.ranks, placement_strategy="SPREAD"),
        run_config=ray.train.RunConfig(
            name="digits",
            storage_path=str(options.output),
            failure_config=ray.train.FailureConfig(max_failures=3),
            checkpoint_config=ray.train.CheckpointConfig(num_to_keep=2),
        ),
    )
    print(trainer.fit().metrics)


if __name__ == "__main__":
    main()

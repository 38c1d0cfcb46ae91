"""FSDP2 on the digits, with the same global batches on any machines and ranks. Run it again to resume.

The job needs `--readers` that divide the global batch. docs/readers.md has the commands.
"""

import time

import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from common import SAVE_EVERY_STEPS, decode, make_model, make_optimizer, make_parser
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader

import reshuffle.torch

GLOBAL_BATCH = 48


class Sharded:
    """This rank's shard of the model, with its optimizer."""

    def __init__(self) -> None:
        self.model = fully_shard(make_model(), mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
        self.optimizer = make_optimizer(self.model)

    def state_dict(self) -> dict:
        return dict(zip(("model", "optimizer"), get_state_dict(self.model, self.optimizer), strict=True))

    def load_state_dict(self, state: dict) -> None:
        set_state_dict(
            self.model, self.optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"]
        )


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--step-s", type=float, default=0, help="slows each step, to leave time for a kill")
    options = parser.parse_args()
    dist.init_process_group("gloo")
    dataset = reshuffle.torch.Dataset(tail="drop", transform=decode, elastic=True)  # reshuffle
    sampler = dataset.batch_sampler(global_batch=GLOBAL_BATCH)  # reshuffle
    loader = reshuffle.torch.EpochLoader(DataLoader(dataset, batch_sampler=sampler))  # reshuffle

    sharded = Sharded()
    state = {"sharded": sharded, "loader": loader}
    # A checkpoint gets its metadata last, so one that a kill cut short is passed over.
    step = max((int(path.parent.name) for path in options.output.glob("*/.metadata")), default=0)
    if step:
        dcp.load(state, checkpoint_id=options.output / str(step))

    for epoch in range(loader.next_epoch, options.epochs):
        loader.set_epoch(epoch)  # reshuffle
        for n, (images, labels) in enumerate(loader, 1):
            # Ranks have unequal parts of the batch, and FSDP takes the mean of their gradients.
            loss = nn.functional.cross_entropy(sharded.model(images), labels, reduction="sum") / GLOBAL_BATCH
            (loss * dist.get_world_size()).backward()
            sharded.optimizer.step()
            sharded.optimizer.zero_grad()
            loader.commit(n)  # reshuffle
            step += 1
            dist.all_reduce(total := loss.detach().clone())
            if dist.get_rank() == 0:
                print(f"step {step}: loss {total:.6f}", flush=True)
            if step % SAVE_EVERY_STEPS == 0:
                dcp.save(state, checkpoint_id=options.output / str(step))
            time.sleep(options.step_s)
    dist.barrier()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()

"""Pipeline, tensor and data parallelism on the digits, through reshuffle. Run it again to resume.

Two stages, each split over two ranks, so it needs a multiple of four ranks. docs/model-parallelism.md has the
commands.
"""

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from common import decode, make_parser
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.utils.data import DataLoader

import reshuffle.torch

BATCH = 15
MICROBATCHES = 3
SAVE_EVERY_STEPS = 15


class Stage:
    """This rank's part of the model, with its optimizer."""

    def __init__(self, mesh):
        self.mesh, self.number = mesh, mesh.get_local_rank("pp")
        torch.manual_seed(self.number)
        inputs = torch.empty(BATCH // MICROBATCHES, 64, requires_grad=self.number > 0)
        outputs = torch.empty(BATCH // MICROBATCHES, 10 if self.number else 64, requires_grad=True)
        self.model = nn.Sequential(nn.Linear(64, 64), nn.Tanh(), nn.Linear(64, outputs.shape[1]))
        parallelize_module(self.model, mesh["tp"], {"0": ColwiseParallel(), "2": RowwiseParallel()})
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=0.02, momentum=0.9)
        stage = PipelineStage(
            self.model, self.number, 2, torch.device("cpu"), inputs, outputs, group=mesh.get_group("pp")
        )
        self.schedule = ScheduleGPipe(stage, MICROBATCHES, loss_fn=nn.functional.cross_entropy)

    def step(self, images, labels):
        """The first stage needs the images, and the last the labels of the same samples."""
        losses = []
        if self.number == 0:
            self.schedule.step(images)
        else:
            self.schedule.step(target=labels, losses=losses)
        for parameter in self.model.parameters():
            gradient = parameter.grad.to_local()
            dist.all_reduce(gradient.div_(self.mesh["dp"].size()), group=self.mesh.get_group("dp"))
        self.optimizer.step()
        self.optimizer.zero_grad()
        return sum(losses) / MICROBATCHES

    def state_dict(self):
        return dict(zip(("model", "optimizer"), get_state_dict(self.model, self.optimizer), strict=True))

    def load_state_dict(self, state):
        set_state_dict(
            self.model, self.optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"]
        )


def main():
    options = make_parser(__doc__).parse_args()
    dist.init_process_group("gloo")
    mesh = init_device_mesh("cpu", (2, dist.get_world_size() // 4, 2), mesh_dim_names=("pp", "dp", "tp"))
    dataset = reshuffle.torch.Dataset(tail="pad", transform=decode, elastic=True)  # reshuffle
    loader = DataLoader(dataset, BATCH, drop_last=True)  # a pipeline's batches all have one shape
    loader = reshuffle.torch.EpochLoader(loader, dp_rank=mesh.get_local_rank("dp"))  # reshuffle

    stage = Stage(mesh)
    state = {f"stage{stage.number}": stage, "loader": loader}
    # A checkpoint gets its metadata last, so one that a kill cut short is passed over.
    saves = max((int(path.parent.name) for path in options.output.glob("*/.metadata")), default=0)
    if saves:
        dcp.load(state, checkpoint_id=options.output / str(saves))

    for epoch in range(loader.next_epoch, options.epochs):
        loader.set_epoch(epoch)  # reshuffle
        for step, (images, labels) in enumerate(loader, 1):
            loss = stage.step(images, labels)
            loader.commit(step)  # reshuffle
            if step % SAVE_EVERY_STEPS == 0:
                saves += 1
                dcp.save(state, checkpoint_id=options.output / str(saves))
        if dist.get_rank() == dist.get_world_size() - 1:
            print(f"epoch {epoch}: loss {loss:.3f}", flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()

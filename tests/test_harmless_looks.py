"""Reading and saving leave the program, its batches and PyTorch as they were."""

import gc
import json
import re
import subprocess
import sys
import weakref
from collections import UserDict
from itertools import islice
from pathlib import Path

import numpy as np
import pytest
import torch
from torch._subclasses import FakeTensorMode

import reshuffle
from loop_judge import COUNTS, MARKS, Run, judge, new_loader
from stop_and_resume import fetch_ahead
from test_loops import endless, epochs, plain


@pytest.fixture
def socket(up):
    return up(1).socket("w0")


TRAINING = """
import sys, torch, torch._dynamo
from torch.nn.modules import module

def globals_of_pytorch():
    optimizer = sys.modules["torch.optim.optimizer"]
    hooks = {name: dict(it) for owner in (module, optimizer) for name, it in vars(owner).items()
             if name.startswith("_global_") and isinstance(it, dict)}
    assert "_global_optimizer_post_hooks" in hooks
    owners = torch.autograd, torch.autograd.graph, torch.Tensor, torch.optim.Optimizer
    return hooks, [{name: it for name, it in vars(owner).items() if callable(it)} for owner in owners]

before = globals_of_pytorch()
from loop_judge import COUNTS, Run, new_loader
from test_loops import accumulating, epochs
epochs(Run(new_loader(sys.argv[1]), COUNTS), work=accumulating)
assert globals_of_pytorch() == before
"""


def test_importing_and_training_leave_pytorchs_global_hooks_and_autograd_alone(socket):
    subprocess.run([sys.executable, "-c", TRAINING, socket], cwd=Path(__file__).parent, check=True)


def test_only_the_checks_look_at_frames_source_or_the_collector():
    package = Path(reshuffle.__file__).parent
    looks = (
        r"(import|from) (gc|ast|dis|linecache|tokenize)\b|_getframe|currentframe|getsource|f_locals|f_back"
    )
    looking = {path.name for path in package.rglob("*.py") if re.search(looks, path.read_text())}
    assert looking == {"stack.py"}


def test_marks_and_commits_import_no_framework():
    program = "import sys, reshuffle._course; assert not {'torch', 'numpy'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", program], check=True)


def test_a_dictionary_from_locals_stays_as_it_was(socket):
    def train(run, rate=0.1):
        settings = locals()
        for batch in islice(run, 3):
            plain(run, batch)
        return settings

    assert set(train(Run(new_loader(socket), COUNTS))) == {"rate", "run"}


class Sealed(torch.Tensor):
    @classmethod
    def __torch_function__(cls, *_arguments, **_options):
        raise NotImplementedError


class Touchy:
    def __getattribute__(self, _name):
        raise RuntimeError

    __eq__ = __len__ = __bool__ = __getattribute__


def of_unknown_size():
    from torch.fx.experimental.symbolic_shapes import ShapeEnv

    return FakeTensorMode(shape_env=ShapeEnv()).from_tensor(torch.zeros(5), static_shapes=False)


ODD = {
    "none": lambda: None,
    "numpy": lambda: [np.array(1), np.array([None, {}]), np.ma.zeros(2)],
    "keys": lambda: {(1, 2): 1, None: 2, torch.zeros(2): 3},
    "touchy": Touchy,
    "sparse": lambda: [torch.eye(2).to_sparse(), torch.zeros(2, device="meta"), torch.zeros(2).to_mkldnn()],
    "nested": lambda: torch.nested.nested_tensor([torch.zeros(1), torch.zeros(2)], layout=torch.jagged),
    "lazy": torch.nn.UninitializedBuffer,
    "sealed": lambda: torch.zeros(2).as_subclass(Sealed),
    "symbolic": of_unknown_size,
    "namesake": lambda: type("ndarray", (), {"__slots__": ()})(),
    "unhashable_class": lambda: type("Meta", (type,), {"__hash__": None})("Odd", (), {})(),
}


@pytest.mark.parametrize("make", ODD.values(), ids=ODD)
def test_a_batch_may_be_anything(socket, make):
    def collate(samples):
        return UserDict(x=torch.tensor([it["x"] for it in samples]), odd=make())

    judge(socket, epochs, COUNTS, batch_size=50, collate_fn=collate)


def test_no_batch_is_kept_alive(socket):
    batches, seen = endless(run := Run(new_loader(socket), MARKS)), []
    gc.disable()
    try:
        for _ in range(20):
            plain(run, batch := next(batches))
            seen.append(weakref.ref(batch["x"]))
            assert not any(it() is not None for it in seen[:-1])
    finally:
        gc.enable()


@pytest.mark.filterwarnings("ignore:Dynamo does not know")
def test_a_compiled_function_may_fetch_commit_and_save(socket):
    graphs, loader, model = [], new_loader(socket), torch.nn.Linear(1, 1)

    @torch.compile(backend=lambda graph, _: graphs.append(graph.code) or graph)
    def train(pairs):
        batch, mark = next(pairs)
        model(batch["x"][:, None] / 100).mean().backward()
        loader.commit(mark)
        return loader.state_dict()

    pairs = fetch_ahead(loader.marked(), 1)
    assert [json.loads(train(pairs)["dataset"])["start"] for _ in range(4)] == [8, 16, 24, 32]
    assert all("linear" in it or "getitem" in it for it in graphs), graphs

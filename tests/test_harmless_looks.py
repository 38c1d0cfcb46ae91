"""An EpochLoader looks at the program's frames, batches and weights. No right program may notice."""

import gc
import subprocess
import sys
import tracemalloc
import weakref
from collections import UserDict, deque
from itertools import islice
from pathlib import Path

import numpy as np
import pytest
import torch
from torch._subclasses import FakeTensorMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.data import DataLoader

from cluster import in_parallel
from reshuffle.torch import EpochLoader
from stop_and_resume import fetch_ahead
from test_loops import BATCH, LOOPS, Loop, Places, endless, plain, prefetcher, preloader, wrong_states


@pytest.fixture
def dataset(up):
    return Places(up(1).socket("w0"), tail="pad")


@pytest.fixture
def loop(dataset):
    return Loop(EpochLoader(DataLoader(dataset, BATCH)))


def test_a_long_for_statement_that_has_run_often_is_known_as_one(dataset):
    """Python 3.10 points before the instruction of a long one, and 3.12 behind that of a busy one."""
    source = "def run(loop):\n before = None\n for batch in loop.loader:\n  if before: plain(loop, batch, 0)"
    exec(source + "\n  before = batch" * 200, names := {"plain": plain})
    for _ in range(2):
        names["run"](loop := Loop(EpochLoader(DataLoader(dataset, BATCH))))
        assert not loop.wrong_states()


def test_a_dictionary_from_locals_stays_as_it_was(loop):
    def train(rate=0.1):
        settings = locals()
        for batch in islice(loop.loader, 3):
            plain(loop, batch, 0)
        return settings

    assert set(train()) == {"rate", "loop"}


@pytest.mark.skipif(sys.version_info >= (3, 13), reason="no variable outlives an exec any more")
def test_a_variable_from_exec_stays(loop):
    def train():
        exec("rate = 1")
        for batch in islice(loop.loader, 3):
            plain(loop, batch, 0)
        return eval("rate")

    assert train() == 1


def test_a_program_may_resize_an_array(loop):
    losses = np.zeros(1)
    for batch in islice(loop.loader, 3):
        losses.resize(len(losses) + 1, refcheck=False)
        plain(loop, batch, 0)


def test_a_program_may_swap_tensors(loop):
    average = torch.zeros(3)
    for batch in islice(loop.loader, 3):
        torch.utils.swap_tensors(average, torch.ones(3))
        plain(loop, batch, 0)


@pytest.mark.parametrize("kind", [dict.fromkeys, set, deque, type("Names", (list,), {})])
def test_a_large_variable_is_not_gone_through(loop, kind):
    def train(_large):
        for batch in islice(loop.loader, 3):
            plain(loop, batch, 0)

    train(None)
    large = kind(range(1_000_000))
    tracemalloc.start()
    try:
        train(large)
        assert tracemalloc.get_traced_memory()[1] < 4_000_000
    finally:
        tracemalloc.stop()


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
def test_batches_and_variables_may_be_anything(dataset, make):
    def collate(samples):
        return UserDict(x=torch.tensor([it["x"] for it in samples]), odd=make())

    for run in (*LOOPS, prefetcher, preloader):
        loop = Loop(EpochLoader(DataLoader(dataset, BATCH, collate_fn=collate)))
        run(loop.loader, lambda batch, loop=loop, _odd=make(): plain(loop, batch, 0))  # noqa: B008
        assert not loop.wrong_states(), run


def test_a_loop_may_run_with_any_mapping_for_its_variables(loop):
    class Names:
        def __getitem__(self, name):
            return vars(self)[name]

        def __setitem__(self, name, value):
            vars(self)[name] = value

    exec("for batch in loop.loader: plain(loop, batch, 0)", {"loop": loop, "plain": plain}, Names())
    assert not loop.wrong_states()


def test_a_loop_may_be_traced(dataset):
    def trace(frame, *_):
        return trace if "test_loops" in frame.f_code.co_filename else None

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        for run in (*LOOPS, prefetcher, preloader):
            assert not wrong_states(dataset, run, plain, (0, 4)), run
    finally:
        sys.settrace(before)


def test_no_batch_is_kept_alive(loop):
    batches, seen = endless(loop.loader), []
    gc.disable()
    try:
        for _ in range(20):
            plain(loop, batch := next(batches), 0)
            seen.append(weakref.ref(batch["x"]))
            assert not any(it() is not None for it in seen[:-1])
    finally:
        gc.enable()


def test_backward_passes_may_run_on_several_threads(loop):
    for batch in loop.loader:
        in_parallel(torch.Tensor.backward, [loop.loss(batch) for _ in range(4)])
        loop.step()
    assert not loop.wrong_states()


def test_an_optimizer_may_have_odd_weights_or_none(loop):
    class Wrapper(torch.optim.Optimizer):
        def __init__(self):
            self.param_groups = None

    weights = [torch.nn.UninitializedParameter(), torch.zeros(2, device="meta"), torch.eye(2).to_sparse()]
    weights += [torch.zeros(2, dtype=torch.int8), torch.zeros(2, 2).t(), torch.tensor(1j).conj().imag]
    _optimizers = torch.optim.SGD(weights), Wrapper()
    for batch in loop.loader:
        loop.save()
        plain(loop, batch, 0)
    assert not loop.wrong_states()


def test_a_first_backward_pass_may_be_a_dry_run(loop):
    for number, batch in enumerate(loop.loader):
        if not number:
            with FakeTensorMode(allow_non_fake_inputs=True):
                (loop.model.weight * 2).sum().backward()
            loop.optimizer.zero_grad()
            loop.save()
        plain(loop, batch, 0)
    assert not loop.wrong_states()


def test_a_recorded_backward_pass_has_no_checksum_in_it(loop):
    def operations():
        recorded = []

        class Recorder(TorchDispatchMode):
            def __torch_dispatch__(self, operation, _types, arguments=(), options=None):
                recorded.append(operation)
                return operation(*arguments, **options or {})

        loop.optimizer.zero_grad()
        with Recorder():
            loop.model(torch.ones(1)).sum().backward()
        return recorded

    expected = operations()
    for _ in islice(loop.loader, 1):
        assert operations() == expected


def test_a_debugger_may_fetch_a_batch_while_it_stands_in_a_frame(loop):
    """Before Python 3.13 the frame then takes its variables back from the dictionary that a look fills."""
    batches = iter(loop.loader)

    def debugger(frame, event, _):
        if event == "line":
            plain(loop, next(batches), 0)
        return debugger if frame.f_code is stopped.__code__ else None

    def stopped(rate):
        return rate

    before = sys.gettrace()
    sys.settrace(debugger)
    try:
        assert stopped(0.1) == 0.1
    finally:
        sys.settrace(before)


def test_a_model_may_swap_its_weights_before_the_first_step(loop):
    torch.__future__.set_swap_module_params_on_conversion(True)
    try:
        for batch in islice(loop.loader, 1):
            loop.loss(batch).backward()
            loop.model.load_state_dict(loop.model.state_dict())
    finally:
        torch.__future__.set_swap_module_params_on_conversion(False)


@pytest.mark.filterwarnings("ignore:Dynamo does not know")
def test_a_compiled_function_may_fetch_and_save(loop):
    graphs = []

    @torch.compile(backend=lambda graph, _: graphs.append(graph.code) or graph)
    def train(batches):
        x = next(batches)["x"]
        loop.loader.state_dict()
        loop.model(x[:, None] / 100).mean().backward()
        return x

    batches = fetch_ahead(loop.loader, 1)
    for _ in range(4):
        loop.waiting = train(batches).tolist()
        loop.step()
    assert not loop.wrong_states()
    assert all("linear" in it or "getitem" in it for it in graphs), graphs


PRIVATE_NAMES = {
    "_current_graph_task_id": torch._C,
    "_len_torch_dispatch_stack": torch._C,
    "DisableTorchFunction": torch._C,
    "_get_sequence_nr": torch.autograd,
    "_disable_dynamo": torch,
    "_engine_run_backward": torch.autograd,
}


@pytest.mark.parametrize("name", PRIVATE_NAMES)
def test_pytorch_may_lack_a_private_name(up, name):
    """It is gone for the package, from its import on. PyTorch itself needs it back."""
    program = f"""
import sys, torch, torch._dynamo
owner, name = {PRIVATE_NAMES[name].__name__}, {name!r}
hidden = getattr(owner, name)
delattr(owner, name)
from reshuffle.torch._steps import step_watch
step_watch()
def find(wanted):
    if wanted != name or sys._getframe(1).f_globals["__name__"].startswith("reshuffle."):
        raise AttributeError(wanted)
    return hidden
if owner is torch._C:
    owner.__getattr__ = find
else:
    setattr(owner, name, hidden)
from test_loops import *
assert not wrong_states(Places({str(up(1).socket("w0"))!r}, tail="pad"), for_statement, accumulating, (0, 4))
"""
    subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parent, check=True)

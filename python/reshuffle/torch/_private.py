"""The private names of PyTorch by which a loader follows training. It may lack any of them."""

import functools
import itertools
import sys
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from typing import Any, ParamSpec, TypeVar

import torch

P = ParamSpec("P")
T = TypeVar("T")

without_overrides: Callable[[], Any] = getattr(torch._C, "DisableTorchFunction", nullcontext)
_graph_task: Callable[[], int] = getattr(torch._C, "_current_graph_task_id", lambda: -1)
_dispatch_modes: Callable[[], int] = getattr(torch._C, "_len_torch_dispatch_stack", lambda: 0)
count_nodes: Callable[[], int] = getattr(torch.autograd, "_get_sequence_nr", itertools.count().__next__)
"""Rises with each forward pass on this thread that a backward pass could follow."""
# The public one imports the compiler at once, which takes seconds.
_disable: Callable[..., Any] = getattr(torch, "_disable_dynamo", torch.compiler.disable)


def is_in_backward() -> bool:
    return _graph_task() >= 0


def has_dispatch_mode() -> bool:
    return _dispatch_modes() > 0


def graph_of(losses: Iterable[Any]) -> list[Any]:
    nodes = [node for it in losses if (node := getattr(it, "grad_fn", None)) is not None]
    seen = set(nodes)
    for node in nodes:
        for other, _ in node.next_functions:
            if other is not None and other not in seen:
                seen.add(other)
                nodes.append(other)
    return nodes


def is_leaf(node: Any) -> bool:
    return type(node).__name__ == "AccumulateGrad"


def uses_of_weights(losses: Iterable[Any]) -> list[int]:
    """What `count_nodes` stood at whenever the forward pass of these took a weight."""
    uses = (it for it in graph_of(losses) if any(is_leaf(other) for other, _ in it.next_functions))
    return [it._sequence_nr() for it in uses if hasattr(it, "_sequence_nr")]


def uncompiled(function: Callable[P, T]) -> Callable[P, T]:
    """Keeps `torch.compile` out of a function that a compiled one may come to call."""
    disabled: Callable[P, T] = _disable(function)

    @functools.wraps(function)
    def call(*arguments: P.args, **options: P.kwargs) -> T:
        return (disabled if "torch._dynamo" in sys.modules else function)(*arguments, **options)

    return call


def call_before_backward(hook: Callable[[Iterable[Any]], None]) -> None:
    """PyTorch has no such hook, so this wraps the function that `backward` and `grad` both end in."""
    autograd: Any = torch.autograd
    if (run := getattr(autograd, "_engine_run_backward", None)) is None:
        return
    call_hook = _disable(lambda losses: hook(losses))

    @functools.wraps(run)
    def run_backward(*arguments: Any, **options: Any) -> Any:
        call_hook(arguments[0] if arguments and options.get("accumulate_grad") else ())
        return run(*arguments, **options)

    autograd._engine_run_backward = _disable(run_backward, recursive=False)
    autograd.graph._engine_run_backward = autograd._engine_run_backward

"""Finds out over how many tokens a loss is a mean, where nothing says whether the model shifts its labels."""

import inspect
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

_SIGNATURES = {it: inspect.signature(it) for it in (functional.cross_entropy, functional.nll_loss)}


class Means(TorchFunctionMode):
    """Notes each mean cross-entropy that is computed within it, with the count that it divides by."""

    def __init__(self) -> None:
        super().__init__()
        self._means: list[tuple[torch.Tensor, torch.Tensor]] = []
        self._is_of_use = True

    @contextmanager
    def noting(self, has_tokens: bool) -> Iterator[None]:
        """Surrounds a batch. A model that shows no such mean, as a compiled one, is then left alone."""
        self._means = []
        if not (has_tokens and self._is_of_use):
            yield
            return
        with self:
            yield
        self._is_of_use = bool(self._means)

    def __torch_function__(
        self,
        func: Callable[..., Any],
        types: object,
        args: Sequence[Any] = (),
        kwargs: Mapping[str, Any] | None = None,
    ) -> Any:
        result = func(*args, **kwargs or {})
        is_a_loss = func is functional.cross_entropy or func is functional.nll_loss
        if is_a_loss and not torch.compiler.is_compiling():
            self._note(func, result, args, kwargs or {})
        return result

    def _note(self, func: Any, mean: torch.Tensor, args: Sequence[Any], kwargs: Mapping[str, Any]) -> None:
        given = _SIGNATURES[func].bind(*args, **kwargs).arguments
        target, weights = given["target"], given.get("weight")
        if given.get("reduction", "mean") == "mean" and not (mean.ndim or target.is_floating_point()):
            counts = target != given.get("ignore_index", -100)
            self._means.append(
                (mean, (counts if weights is None else weights[target * counts] * counts).sum())
            )

    def count_behind(self, loss: torch.Tensor, otherwise: Any) -> torch.Tensor:
        """That of the mean which is this very loss, if any is."""
        count = torch.as_tensor(otherwise).to(loss.device, torch.float32)
        for mean, own in self._means:
            is_it = torch.isclose(mean.to(count), loss.float(), rtol=0, atol=0, equal_nan=True)
            count = torch.where(is_it, own.to(count), count)
        return count

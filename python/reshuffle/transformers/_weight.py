"""Finds out over how many tokens a loss is a mean, where nothing says whether the model shifts its labels."""

import inspect
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

_SIGNATURES = {it: inspect.signature(it) for it in (functional.cross_entropy, functional.nll_loss)}
_ADDITIONS = torch.add, torch.Tensor.add, torch.Tensor.add_


def _uncompiled() -> AbstractContextManager[object]:
    """A compiled model hides its calls. PyTorch can set that aside from 2.6 on."""
    return (
        torch.compiler.set_stance("force_eager") if hasattr(torch.compiler, "set_stance") else nullcontext()
    )


class Means(TorchFunctionMode):
    """Notes each mean cross-entropy that is computed within it, with the count that it divides by.

    A sum of such a mean and other terms has that count too.
    """

    def __init__(self) -> None:
        super().__init__()
        self._means: list[tuple[torch.Tensor, torch.Tensor]] = []
        self._is_of_use = True

    @contextmanager
    def noting(self, has_tokens: bool, *, has_count: bool) -> Iterator[None]:
        """Surrounds a batch. A model that shows no such mean is then left alone.

        Args:
            has_count: Whether the model is given the count of labels. If not, it runs uncompiled.
        """
        self._means = []
        if not (has_tokens and self._is_of_use):
            yield
            return
        with nullcontext() if has_count else _uncompiled(), self:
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
        if torch.compiler.is_compiling():
            return result
        if func is functional.cross_entropy or func is functional.nll_loss:
            self._note(func, result, args, kwargs or {})
        elif self._means and func in _ADDITIONS:
            self._note_sum(result, args)
        return result

    def _note(self, func: Any, mean: torch.Tensor, args: Sequence[Any], kwargs: Mapping[str, Any]) -> None:
        given = _SIGNATURES[func].bind(*args, **kwargs).arguments
        target, weights = given["target"], given.get("weight")
        if given.get("reduction", "mean") == "mean" and not (mean.ndim or target.is_floating_point()):
            counts = target != given.get("ignore_index", -100)
            self._means.append(
                (mean, (counts if weights is None else weights[target * counts] * counts).sum())
            )

    def _note_sum(self, total: torch.Tensor, terms: Sequence[Any]) -> None:
        """Terms with different counts leave it none."""
        counts = [count for mean, count in self._means if any(mean is it for it in terms)]
        if counts and not total.ndim:
            own = torch.stack([it.to(total.device, torch.float32) for it in counts])
            self._means.append((total, torch.where(own.min() == own.max(), own[0], math.nan)))

    def count_behind(self, loss: torch.Tensor, otherwise: Any) -> torch.Tensor:
        """That of the mean which is this very loss, if any is."""
        count = unknown = torch.as_tensor(otherwise).to(loss.device, torch.float32)
        for mean, own in self._means:
            is_it = torch.isclose(mean.to(count), loss.float(), rtol=0, atol=0, equal_nan=True)
            count = torch.where(is_it, own.to(count), count)
        return torch.where(count.isnan(), unknown, count)

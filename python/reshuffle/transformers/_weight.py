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

    A sum of such a mean and other terms has that count too, unless the batch has means with other counts.
    """

    def __init__(self) -> None:
        super().__init__()
        self._means: list[tuple[torch.Tensor, torch.Tensor]] = []
        self._is_of_use = True

    @contextmanager
    def noting(self, has_tokens: bool, *, has_count: bool) -> Iterator[None]:
        """Surrounds a batch.

        Args:
            has_count: Whether the model is given the count of labels. It is then left alone once it has shown
                no such mean. Any other runs uncompiled throughout, so that all ranks run the same code.
        """
        self._means = []
        if not (has_tokens and self._is_of_use):
            yield
            return
        with nullcontext() if has_count else _uncompiled(), self:
            yield
        self._is_of_use = bool(self._means) or not has_count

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
        """Every mean so far must have the same count, since any other term may be a multiple of one."""
        if not total.ndim and any(mean is it for mean, _ in self._means for it in terms):
            own = torch.stack([it.to(total.device, torch.float32) for _, it in self._means])
            self._means.append((total, torch.where(own.min() == own.max(), own[0], math.nan)))

    def count_behind(self, loss: torch.Tensor) -> torch.Tensor:
        """That of the mean which is this very loss, or else NaN."""
        count = torch.tensor(math.nan, dtype=torch.float32, device=loss.device)
        for mean, own in self._means:
            is_it = torch.isclose(mean.to(count), loss.float(), rtol=0, atol=0, equal_nan=True)
            count = torch.where(is_it, own.to(count), count)
        return count

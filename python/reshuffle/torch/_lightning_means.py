"""Keeps the means of Lightning's `self.log` exact, though ranks have had unequal numbers of samples.

With `sync_dist`, Lightning averages the ranks' counts. As integers, unequal ones would be rounded down.
"""

import sys
from collections.abc import Callable
from functools import wraps
from typing import Any

_RESULTS = "trainer.connectors.logger_connector.result"
_mended: set[type] = set()


def count_in_floats() -> None:
    """Holds for all metrics that are made from now on. It imports nothing that the program has not."""
    for package in "lightning.pytorch", "pytorch_lightning":
        metric: Any = getattr(sys.modules.get(f"{package}.{_RESULTS}"), "_ResultMetric", None)
        if metric and metric not in _mended:
            _mended.add(metric)
            metric.compute = _in_floats(metric.compute)


def _in_floats(compute: Callable[[Any], Any]) -> Callable[[Any], Any]:
    @wraps(compute)
    def method(metric: Any) -> Any:
        if metric.is_tensor and metric.meta.is_mean_reduction:
            metric.cumulated_batch_size = metric.cumulated_batch_size.to(metric.value.dtype)
        return compute(metric)

    return method

"""Shows whether weights have changed though no optimizer was seen to step."""

from collections.abc import Iterable

import torch
from torch.nn.parameter import is_lazy

INTEGERS = {1: torch.uint8, 2: torch.int16, 4: torch.int32}


def checksums(weights: Iterable[torch.Tensor]) -> dict[int, int]:
    """A sum of each tensor's bits, by its `id`. It takes only this rank's shard, so it is not collective."""
    sums = {}
    for weight in weights:
        local = getattr(weight, "_local_tensor", weight)
        if not is_lazy(local) and type(data := local.data) is torch.Tensor and _is_dense(data):
            integer = INTEGERS.get(data.element_size(), torch.int64)
            sums[id(weight)] = int(data.contiguous().view(-1).view(integer).sum(dtype=integer))
    return sums


def _is_dense(data: torch.Tensor) -> bool:
    """FSDP frees the storage of weights that are not in use."""
    is_plain = data.layout == torch.strided and not (data.is_meta or data.is_quantized)
    return is_plain and data.numel() > 0 and data.untyped_storage().size() > 0

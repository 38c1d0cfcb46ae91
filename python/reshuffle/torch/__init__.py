"""A dataset for PyTorch's DataLoader. Needs the `torch` extra."""

from reshuffle._marks import one_for_one
from reshuffle.torch._buffers import BatchBuffer, collate_buffer
from reshuffle.torch._dataset import Dataset
from reshuffle.torch._epoch_loader import EpochLoader
from reshuffle.torch._image_folder import ImageFolder, ValidationImageFolder
from reshuffle.torch._losses import MachineLost
from reshuffle.torch._positions import Tail
from reshuffle.torch._stateful import load_loader_state
from reshuffle.torch._stream.stream import Stream
from reshuffle.torch._validation import ValidationDataset, ValidationLoader

__all__ = [
    "BatchBuffer",
    "Dataset",
    "EpochLoader",
    "ImageFolder",
    "MachineLost",
    "Stream",
    "Tail",
    "ValidationDataset",
    "ValidationImageFolder",
    "ValidationLoader",
    "collate_buffer",
    "load_loader_state",
    "one_for_one",
]

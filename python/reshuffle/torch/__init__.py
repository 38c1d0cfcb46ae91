"""A dataset for PyTorch's DataLoader. Needs the `torch` extra."""

from reshuffle.torch._dataset import Dataset
from reshuffle.torch._epoch_loader import EpochLoader
from reshuffle.torch._image_folder import ImageFolder
from reshuffle.torch._positions import Tail

__all__ = ["Dataset", "EpochLoader", "ImageFolder", "Tail"]

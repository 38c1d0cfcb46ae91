"""Images with their labels, from a tree with a folder for each class."""

import io
import os
from collections.abc import Callable
from typing import Any

from reshuffle import Error, Job
from reshuffle.torch._bad_samples import BadSample
from reshuffle.torch._dataset import Dataset
from reshuffle.torch._positions import Tail
from reshuffle.torch._validation import ValidationDataset


def _load_rgb(sample: bytes) -> Any:
    from PIL import Image

    return Image.open(io.BytesIO(sample)).convert("RGB")


class _LabelledImages:
    """Turns a key and its bytes into `(image, label)`."""

    transform: Callable[..., Any] | None
    target_transform: Callable[[int], Any] | None
    loader: Callable[[bytes], Any]

    def _learn_classes(self, job: Job, *, is_validation: bool) -> None:
        self.classes, self._depth = job.classes, job.class_depths[is_validation]
        self.class_to_idx = {name: label for label, name in enumerate(self.classes)}
        if not self.classes:
            raise Error(
                "this corpus has no classes; ImageFolder needs plain files in a folder for each class, "
                "and not so many folders that their names outgrow the limit in docs/corpora.md"
            )

    def _item(self, key: str, sample: bytes) -> tuple[Any, Any]:
        folders = key.split("/")[self._depth : -1]
        label = self.class_to_idx.get(folders[0]) if folders else None
        if label is None:
            raise BadSample(f"{key} lies in no class's folder; leave it out with --exclude")
        try:
            image = self.loader(sample)
        except OSError as error:
            raise BadSample(f"{key} is not an image ({error}); leave it out with --exclude") from error
        return (
            self.transform(image) if self.transform else image,
            self.target_transform(label) if self.target_transform else label,
        )


class ImageFolder(_LabelledImages, Dataset[tuple[Any, Any]]):
    """A `Dataset` of `(image, label)`, with the `classes` and `class_to_idx` of torchvision's ImageFolder.

    Args:
        transform: Takes the image, and returns what to train on.
        target_transform: The same for the label.
        loader: Turns a file's bytes into an image; by default one of Pillow's, in RGB.
        options: As for `Dataset`.
    """

    def __init__(
        self,
        socket: str | os.PathLike[str] | None = None,
        *,
        tail: Tail,
        transform: Callable[[Any], Any] | None = None,
        target_transform: Callable[[int], Any] | None = None,
        loader: Callable[[bytes], Any] = _load_rgb,
        **options: Any,
    ) -> None:
        super().__init__(socket, tail=tail, **options)
        self.transform, self.target_transform, self.loader = transform, target_transform, loader
        self._learn_classes(self._await_job(), is_validation=False)


class ValidationImageFolder(_LabelledImages, ValidationDataset[tuple[Any, Any]]):
    """A `ValidationDataset` with the arguments, classes and labels of `ImageFolder`."""

    def __init__(
        self,
        socket: str | os.PathLike[str] | None = None,
        *,
        transform: Callable[[Any], Any] | None = None,
        target_transform: Callable[[int], Any] | None = None,
        loader: Callable[[bytes], Any] = _load_rgb,
        **options: Any,
    ) -> None:
        super().__init__(socket, **options)
        self.transform, self.target_transform, self.loader = transform, target_transform, loader
        self._learn_classes(self._await_job(), is_validation=True)

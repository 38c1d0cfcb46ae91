"""Read each epoch's slice of the corpus from this machine's reshuffle worker.

    with reshuffle.connect(socket) as worker:
        for epoch in range(10):
            part = worker.epoch(epoch)
            for key, sample in zip(part.keys, part):
                ...

PyTorch users want `reshuffle.torch.Dataset`.
"""

from reshuffle import _native
from reshuffle._checkpoint import checkpoint
from reshuffle._marks import Mark, one_for_one
from reshuffle._open import OpenCorpus, open
from reshuffle._progress import Progress
from reshuffle._row import row
from reshuffle._slice import Slice
from reshuffle._stages import bucket, group, pack
from reshuffle._stream_mark import StreamMark
from reshuffle._validation import ValidationPart
from reshuffle._webdataset import fields
from reshuffle._worker import Job, Worker, connect
from reshuffle.errors import (
    DividedTwice,
    EpochRepeated,
    Error,
    FellBehind,
    MembershipMismatch,
    PositionUnknown,
    Refused,
    Removed,
    SampleDropped,
    SliceExpired,
    StateMismatch,
    Timeout,
    TooManyErrors,
    Unreachable,
    Unreadable,
)

__version__ = _native.VERSION

__all__ = [
    "DividedTwice",
    "EpochRepeated",
    "Error",
    "FellBehind",
    "Job",
    "Mark",
    "MembershipMismatch",
    "OpenCorpus",
    "PositionUnknown",
    "Progress",
    "Refused",
    "Removed",
    "SampleDropped",
    "Slice",
    "SliceExpired",
    "StateMismatch",
    "StreamMark",
    "Timeout",
    "TooManyErrors",
    "Unreachable",
    "Unreadable",
    "ValidationPart",
    "Worker",
    "bucket",
    "checkpoint",
    "connect",
    "fields",
    "group",
    "one_for_one",
    "open",
    "pack",
    "row",
]

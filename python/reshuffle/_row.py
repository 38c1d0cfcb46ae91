"""A sample from Parquet, Arrow, JSONL or MDS, as that format's own reader would give it."""

import datetime
import io
import json
import pickle
import struct
import uuid
import zoneinfo
from collections.abc import Callable
from decimal import Decimal
from itertools import accumulate, pairwise
from typing import Any, cast

from reshuffle import _native

_MESSAGEPACK_MAPS = frozenset([*range(0x80, 0x90), 0xDE, 0xDF])
_UNIX_EPOCH = datetime.datetime(1970, 1, 1)

# MDS names an array's type by its bits, plus 1 if it is signed or 2 if it is a float.
_MDS_DTYPES = {
    bits + offset: f"{kind}{bits}"
    for offset, kind in enumerate(["uint", "int", "float"])
    for bits in (8, 16, 32, 64)
}


# `allow_unsafe_types` makes pickled columns readable; the gain was not measured. Off, since whoever wrote the
# corpus could run code in the trainer. Turn it on only for an MDS corpus with such columns that you trust. No
# journal entry discusses it; see docs/corpora.md.
def row(sample: bytes, *, allow_unsafe_types: bool = False) -> dict[str, Any]:
    """The columns of a row: `{"text": "...", "label": 3}`.

    Values are those of pyarrow's `to_pylist()` for Parquet and Arrow, of `json.loads` for JSONL, and of
    `StreamingDataset` for MDS.

    Args:
        allow_unsafe_types: Whether to load MDS's `pkl` columns, which can run any code.
    """
    if sample.startswith(b"{"):
        return cast(dict[str, Any], json.loads(sample))
    if sample and sample[0] in _MESSAGEPACK_MAPS:
        decode = _decode_unsafely if allow_unsafe_types else _decode
        return cast(dict[str, Any], _native.unpack_row(sample, decode))
    raise ValueError("this sample is not a row; use its bytes as they are, or `fields` for a tar shard's")


def _decode(encoding: str, data: bytes) -> Any:
    """Makes a value that was stored under the name of its encoding, which may have `:parameters`."""
    name, _, parameters = encoding.partition(":")
    if name == "timestamp":
        return _timestamp(int(data), parameters)
    if name == "ndarray":
        return _ndarray(data, *filter(None, parameters.split(":")))
    if name in _MDS_DTYPES.values():
        return _ndarray(data, name, "1")[0]
    if name.startswith("list["):
        return [_decode(name[5:-1], item) for item in _items(data[4:])]
    if name == "pkl":
        raise ValueError("this row holds a pickle, which can run any code; pass allow_unsafe_types=True")
    if name not in _DECODERS:
        raise ValueError(f"this row has a column in the unknown encoding {name!r}; leave it out of --columns")
    return _DECODERS[name](data)


def _decode_unsafely(encoding: str, data: bytes) -> Any:
    return pickle.loads(data) if encoding == "pkl" else _decode(encoding, data)


def _duration(nanoseconds: int) -> datetime.timedelta:
    if nanoseconds % 1000:
        import pandas  # Python's own types stop at microseconds, so pyarrow turns to pandas too

        precise: datetime.timedelta = pandas.Timedelta(nanoseconds)
        return precise
    return datetime.timedelta(microseconds=nanoseconds // 1000)


def _timestamp(nanoseconds: int, zone: str) -> datetime.datetime:
    if nanoseconds % 1000:
        import pandas

        precise: datetime.datetime = pandas.Timestamp(nanoseconds, tz=zone or None)
        return precise
    moment = _UNIX_EPOCH + _duration(nanoseconds)
    if not zone:
        return moment
    is_offset = zone[0] in "+-"
    tzinfo = datetime.datetime.strptime(zone, "%z").tzinfo if is_offset else zoneinfo.ZoneInfo(zone)
    return moment.replace(tzinfo=datetime.timezone.utc).astimezone(tzinfo)


def _ndarray(data: bytes, dtype: str | None = None, shape: str | None = None) -> Any:
    """The type and the shape precede the values, unless the column's encoding fixes them."""
    import numpy

    start = 0
    if dtype is None:
        dtype, start = _MDS_DTYPES[data[0]], 1
    if shape is None:
        axes, width = data[start] >> 2, 1 << (data[start] & 3)
        lengths = numpy.frombuffer(data, f"<u{width}", axes, start + 1).tolist()
        start += 1 + axes * width
    else:
        lengths = [int(length) for length in shape.split(",")]
    return numpy.frombuffer(data[start:], dtype).reshape(lengths)


def _items(data: bytes) -> list[bytes]:
    """Splits a count, that many sizes, and the items."""
    (count,) = struct.unpack_from("<I", data)
    offsets = accumulate(struct.unpack_from(f"<{count}I", data, 4), initial=4 + 4 * count)
    return [data[start:end] for start, end in pairwise(offsets)]


def _image_file(data: bytes) -> Any:
    from PIL import Image

    return Image.open(io.BytesIO(data))


def _image_files(data: bytes) -> list[Any]:
    return [_image_file(item) for item in _items(data)]


def _raw_image(data: bytes) -> Any:
    from PIL import Image

    width, height, mode_bytes = struct.unpack_from("<3I", data)
    return Image.frombytes(data[12 : 12 + mode_bytes].decode(), (width, height), data[12 + mode_bytes :])


_DECODERS: dict[str, Callable[[bytes], Any]] = {
    # Arrow's types, under the names that crates/corpus/src/formats/arrow_rows.rs gives them.
    "date": lambda data: (_UNIX_EPOCH + _duration(int(data))).date(),
    "decimal": lambda data: Decimal(data.decode()),
    "duration": lambda data: _duration(int(data)),
    "map": lambda data: [tuple(pair) for pair in _native.unpack_row(data, _decode)],
    "time": lambda data: (_UNIX_EPOCH + _duration(int(data) // 1000 * 1000)).time(),
    "uuid": lambda data: uuid.UUID(bytes=data),
    # MDS's encodings, under their own names.
    "jpeg": _image_file,
    "jpeg_array": _image_files,
    "jpegarray": _image_files,
    "json": json.loads,
    "pil": _raw_image,
    "png": _image_file,
    "str_decimal": lambda data: Decimal(data.decode()),
    "str_float": float,
    "str_int": int,
}

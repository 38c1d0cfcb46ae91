"""The writer and the local reader of MosaicML Streaming, which `make tools` installs with no dependencies."""

import importlib
import sys
import types
from pathlib import Path

PACKAGE = Path(sys.prefix) / "streaming/streaming"


def load():
    """Returns (MDSWriter, LocalDataset). Skips the packages' `__init__`, which import every cloud's SDK."""
    assert PACKAGE.exists(), f"{PACKAGE} is missing; run `make tools develop`"
    for name, folder in [("streaming", PACKAGE), ("streaming.base", PACKAGE / "base")]:
        sys.modules.setdefault(name, types.ModuleType(name)).__path__ = [str(folder)]
    writer = importlib.import_module("streaming.base.format.mds").MDSWriter
    return writer, importlib.import_module("streaming.base.local").LocalDataset

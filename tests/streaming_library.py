"""The writer and the readers of MosaicML Streaming, which `make tools` installs with no dependencies."""

import importlib
import sys
import types
from pathlib import Path

PACKAGE = Path(sys.prefix) / "streaming/streaming"


def load(module):
    """Imports `streaming.base.MODULE`. Skips the packages' `__init__`, which import every cloud's SDK."""
    assert PACKAGE.exists(), f"{PACKAGE} is missing; run `make tools develop`"
    for name, folder in [("streaming", PACKAGE), ("streaming.base", PACKAGE / "base")]:
        sys.modules.setdefault(name, types.ModuleType(name)).__path__ = [str(folder)]
    return importlib.import_module(f"streaming.base.{module}")

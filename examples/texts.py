"""Writes three small sources of text as JSONL, with no download: Python's help, code and docstrings."""

import argparse
import builtins
import inspect
import json
from pathlib import Path
from pydoc_data.topics import topics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    sources = {
        "help": topics.values(),
        "code": [inspect.getsource(it) for it in (argparse, inspect)],
        "docstrings": [it.__doc__ or "" for it in vars(builtins).values()],
    }
    for name, texts in sources.items():
        paragraphs = sorted({" ".join(it.split()) for text in texts for it in text.split("\n\n")})
        (folder / name).mkdir(parents=True, exist_ok=True)
        (folder / name / "texts.jsonl").write_text(
            "".join(json.dumps({"text": it}) + "\n" for it in paragraphs)
        )
        print(f"wrote {len(paragraphs)} paragraphs to {folder / name}")


if __name__ == "__main__":
    main()

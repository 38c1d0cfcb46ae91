"""Writes the paragraphs of Python's own help topics as JSONL: a small corpus of text, with no download."""

import argparse
import json
from pathlib import Path
from pydoc_data.topics import topics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    folder.mkdir(parents=True, exist_ok=True)
    paragraphs = sorted({" ".join(it.split()) for text in topics.values() for it in text.split("\n\n")})
    (folder / "help.jsonl").write_text("".join(json.dumps({"text": it}) + "\n" for it in paragraphs))
    print(f"wrote {len(paragraphs)} paragraphs to {folder}")


if __name__ == "__main__":
    main()

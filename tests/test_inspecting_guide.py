"""The examples of docs/inspecting.md run as pasted."""

import json
import sys

from pages import ROOT, code_blocks, paste

GUIDE = ROOT / "docs/inspecting.md"


def test_the_examples_agree_with_each_other(tmp_path):
    (tmp_path / "data").mkdir()
    for name in "ab":
        rows = (json.dumps({"text": f"{name}{number}"}) for number in range(20))
        (tmp_path / f"data/{name}.jsonl").write_text("\n".join(rows))
    (tmp_path / "examples.py").write_text("\n".join(code_blocks(GUIDE, "python")))
    printed = paste(
        "".join(code_blocks(GUIDE, "sh")) + f"{sys.executable} examples.py", tmp_path
    ).splitlines()
    shown = [json.loads(line) for line in printed if line.startswith("{")]
    assert [line.keys() for line in shown] == [json.loads(*code_blocks(GUIDE, "json")).keys()] * 8
    assert printed[-5:] == [
        "a.jsonl#0 {'text': 'a0'}",
        "True",
        """[b'{"text": "b3"}', b'{"text": "a7"}']""",
        """40 b'{"text": "b3"}'""",
        str([line["key"] for line in shown]),
    ]

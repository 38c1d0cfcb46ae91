"""The guides that are a launch line and a whole script run as pasted."""

import json
import re

import numpy as np
from PIL import Image

import streaming_library
from pages import ROOT, code_blocks, paste


def launch_line(guide, folder):
    """Also saves the guide's script as train.py."""
    [line], [script] = (code_blocks(ROOT / "docs" / guide, language) for language in ("sh", "python"))
    (folder / "train.py").write_text(script)
    return line.strip()


def test_jax_and_grain_train_in_step_on_two_machines(tmp_path, digits):
    (tmp_path / "digits").symlink_to(digits)
    line = launch_line("jax.md", tmp_path)
    printed = paste(f"HEAD=127.0.0.1; RANK=0; {line} >first &\nRANK=1; {line}; wait $!; cat first", tmp_path)
    losses = [float(loss) for loss in re.findall(r"epoch \d: 46 steps, loss ([\d.]+)", printed)]
    assert len(losses) == 6
    assert losses[:3] == losses[3:]
    assert losses[-1] < 0.7


def test_timm_trains_and_validates_on_each_image_once(tmp_path):
    rng = np.random.default_rng(0)
    for split, count in [("train", 33), ("val", 11)]:
        for number in range(count):
            path = tmp_path / f"imagenet/{split}/n{number % 3}/{number}.jpg"
            path.parent.mkdir(parents=True, exist_ok=True)
            Image.fromarray(rng.integers(0, 256, (80, 70, 3), np.uint8)).save(path)
    printed = paste(launch_line("timm.md", tmp_path), tmp_path)
    assert len(re.findall(r"epoch [01]: 2 steps, \d+ of 11 right", printed)) == 4


def test_shards_of_streaming_give_each_row_once_an_epoch(tmp_path):
    writer = streaming_library.load("format.mds").MDSWriter
    with writer(out=str(tmp_path / "mds"), columns={"id": "int", "text": "str"}, size_limit=4000) as out:
        for number in range(60):
            out.write({"id": number, "text": "word " * number})
    printed = paste(launch_line("from-streaming.md", tmp_path).replace("s3://bucket/", ""), tmp_path)
    for epoch in range(2):
        batches = map(json.loads, re.findall(rf"epoch {epoch}: (\[.*?\])", printed))
        assert sorted(number for batch in batches for number in batch) == list(range(60))

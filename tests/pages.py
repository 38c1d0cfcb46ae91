"""Reads the code out of a page of the manual, and runs it as a reader would."""

import functools
import os
import subprocess
from pathlib import Path

from markdown_it import MarkdownIt

from cluster import PATIENCE_S, TORCH_VARIABLES

ROOT = Path(__file__).parents[1]


@functools.cache
def tokens(page):
    return MarkdownIt().enable("table").parse(page.read_text())


def code_blocks(page, language, section=None):
    heading, blocks = None, tokens(page)
    for at, block in enumerate(blocks):
        if block.type == "heading_open":
            heading = blocks[at + 1].content
        elif block.info == language and section in (None, heading):
            yield block.content


def paste(script, folder):
    """Runs a script in a folder that stands for a clone, and returns what it printed.

    Namespaces of its own give it the fixed ports that it uses, and end whatever it leaves running.
    """
    (folder / "examples").symlink_to(ROOT / "examples")
    namespaces = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]
    variables = TORCH_VARIABLES | {"PYTHONPATH": str(ROOT / "python"), "XDG_CACHE_HOME": str(folder)}
    done = subprocess.run(
        [*namespaces, "bash", "-ec", f"ip link set lo up\n{script}"],
        cwd=folder,
        env=os.environ | variables,
        capture_output=True,
        text=True,
        timeout=2 * PATIENCE_S,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout

"""Tells from a program's source whether a value starts a loop. See journal/bug-a-resume-cost-an-epoch.md."""

import ast
import inspect
import linecache
import re
import zlib
from collections.abc import Iterator
from contextlib import suppress
from types import FrameType, FunctionType
from typing import Any

import torch.distributed as dist

from reshuffle.torch._loader import callers

# The files of which ranks have different versions. Nothing says which of them is running.
_disputed: set[str] = set()


def lines_of(file: str, names: dict[str, Any] | None = None) -> list[str]:
    return [] if file in _disputed else linecache.getlines(file, names)


def file_digests() -> dict[str, int]:
    """Of the callers' source. 0 if it is not here, as where Ray has sent a function."""
    files = {it.f_code.co_filename: it.f_globals for it in callers() if it.f_code.co_filename[:1] != "<"}
    return {it: zlib.crc32("".join(linecache.getlines(it, names)).encode()) for it, names in files.items()}


def share_files(digests: list[dict[str, int]], group: "dist.ProcessGroup | None") -> None:
    """Gives all ranks the same source or none, since they must judge the program alike. A collective call."""
    versions = {file: {it[file] for it in digests if file in it} for file in set().union(*digests)}
    _disputed.update(disputed := {file for file, found in versions.items() if len(found - {0}) > 1})
    if missing := {file for file, found in versions.items() if 0 in found} - disputed:
        by_rank: list[Any] = [None] * len(digests)
        dist.all_gather_object(by_rank, {it: linecache.getlines(it) for it in missing}, group)
        use_files({file: max((it[file] for it in by_rank), key=len) for file in missing})


def main_files() -> dict[str, list[str]]:
    """The source of the script that is calling."""
    files = {it.f_code.co_filename for it in callers() if it.f_globals.get("__name__") == "__main__"}
    return {it: linecache.getlines(it) for it in files}


def use_files(files: dict[str, list[str]]) -> None:
    """In place of what is here, which may be an earlier version."""
    for file, lines in files.items():
        if lines:
            linecache.cache[file] = sum(map(len, lines)), None, lines, file


def is_start_of_a_loop(attribute: str) -> bool:
    """Whether the program is reading this attribute to start a `range` or a `while`.

    It may first return the value, give it a name, or pass it to a function.
    """
    value = rf"[\w.]+\.{attribute}"
    for frame in callers():
        lines, number = lines_of(frame.f_code.co_filename, frame.f_globals), frame.f_lineno
        whole = _unbroken(lines)
        line = next(filter(None, reversed(whole[:number])), "") if number <= len(whole) else ""
        line = line.partition("#")[0].strip()
        if re.fullmatch(f"return {value}", line):
            value = r"[\w.]+\(.*\)"
            continue
        uses = [(value, line), *_parameters(value, frame, lines, range(number, number + 1))]
        if named := re.fullmatch(rf"([\w.]+) *= *{value}", line):
            name, last = re.escape(named[1]), max(it or 0 for *_, it in frame.f_code.co_lines())
            if _is_assigned(name, rest := "".join(whole[number:last])):
                return False  # as when one rank reads it, and sends it to the others
            uses += [(name, "".join(whole) if "." in named[1] else rest)]
            uses += _parameters(name, frame, lines, range(number + 1, last + 1))
        return any(re.search(rf"range\(\s*{it} *,|while {it} *<", source) for it, source in uses)
    return False


def _unbroken(lines: list[str]) -> list[str]:
    """Puts each statement, or the head of a block, on its first line, and leaves its other lines empty."""
    whole = list(lines)
    with suppress(SyntaxError, ValueError, RecursionError):
        for node in ast.walk(ast.parse("".join(lines))):
            if not isinstance(node, ast.stmt) or hasattr(node, "decorator_list"):
                continue
            parts = (it for it in ast.iter_child_nodes(node) if isinstance(it, ast.expr))
            first, last = node.lineno, max((it.end_lineno or 0 for it in parts), default=0)
            # A statement that follows another, or a block's head, on its line must not overwrite that.
            if first < last <= len(lines) and not lines[first - 1][: node.col_offset].strip():
                # A "#" in a string would be taken for a comment.
                head = ast.unparse(node).partition("\n")[0].replace("#", "")
                whole[first - 1 : last] = [f"{head}\n", *[""] * (last - first)]
    return whole


def _is_assigned(name: str, source: str) -> bool:
    return bool(re.search(rf"^\s*{name} *= ", source, re.MULTILINE))


def _parameters(value: str, frame: FrameType, lines: list[str], within: range) -> Iterator[tuple[str, str]]:
    """Each parameter that the value is given for in those lines, with its function's source."""
    with suppress(SyntaxError, ValueError, OSError, RecursionError):
        nodes = list(ast.walk(ast.parse("".join(lines))))
        for call in (it for it in nodes if isinstance(it, ast.Call)):
            given = [*enumerate(call.args), *((it.arg, it.value) for it in call.keywords)]
            for key in (
                key for key, it in given if it.lineno in within and re.fullmatch(value, ast.unparse(it))
            ):
                for function in _functions(ast.unparse(call.func).rpartition(".")[2], nodes, frame):
                    names = [
                        it.arg for it in function.args.posonlyargs + function.args.args if it.arg != "self"
                    ]
                    name = "".join(names[key : key + 1]) if isinstance(key, int) else key
                    if name and not _is_assigned(name, source := ast.unparse(function)):
                        yield name, source


def _functions(name: str, nodes: list[ast.AST], frame: FrameType) -> list[ast.FunctionDef]:
    """Those of that name in the frame's file, or else the one that it has imported."""
    found = [it for it in nodes if isinstance(it, ast.FunctionDef) and it.name == name]
    if not found and type(imported := frame.f_globals.get(name)) is FunctionType:
        return [it for it in ast.parse(inspect.getsource(imported)).body if isinstance(it, ast.FunctionDef)]
    return found

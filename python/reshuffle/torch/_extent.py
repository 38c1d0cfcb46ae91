"""Tells from a `for` statement's source how much of a pass it was written to read.

A short rest does not show that, since a peek reads all of it too. See journal/bug-peeks-and-short-rests.md.
"""

import ast
import enum
import inspect
from contextlib import suppress
from types import FrameType

from reshuffle.torch._loader import callers, consumer_at
from reshuffle.torch._passes import PEEK_BATCHES
from reshuffle.torch._source import lines_of
from reshuffle.torch._variables import variables_of


class Extent(enum.Enum):
    UNKNOWN = enum.auto()
    PEEK = enum.auto()
    WHOLE = enum.auto()


def current_extent(loader: object, length: int) -> Extent:
    """Of the statement that is asking this loader for a batch of a pass of that length."""
    frame = next(callers(), None)
    if frame is None or not consumer_at(frame).is_loop:
        return Extent.UNKNOWN
    with suppress(SyntaxError, ValueError, RecursionError):
        tree = ast.parse("".join(lines_of(frame.f_code.co_filename, frame.f_globals)))
        for loop in (it for it in ast.walk(tree) if isinstance(it, ast.For)):
            if loop.lineno <= frame.f_lineno <= (loop.iter.end_lineno or 0):
                return _extent(loop, frame, loader, length)
    return Extent.UNKNOWN


def _extent(loop: ast.For, frame: FrameType, loader: object, length: int) -> Extent:
    batches, bounds = loop.iter, []
    while isinstance(batches, ast.Call):
        match ast.unparse(batches.func).rpartition(".")[2], batches.args:
            case "enumerate" | "tqdm", [inner, *_]:
                batches = inner
            case (
                ("islice", [inner, bound])
                | ("zip", [ast.Call(ast.Name("range"), [bound]), inner])
                | ("zip", [inner, ast.Call(ast.Name("range"), [bound])])
            ):
                batches = inner
                bounds.append(bound)
            case _:
                return Extent.UNKNOWN
    if _value(batches, frame) is not loader:
        return Extent.UNKNOWN
    bounds += filter(None, (_bound_on_index(it, loop) for it in loop.body))
    for bound in bounds:
        # A variable may hold the length of this very pass.
        least = 0 if isinstance(bound, ast.Constant) else length
        if type(most := _value(bound, frame)) is int and least < most <= PEEK_BATCHES:
            return Extent.PEEK
    may_stop = any(isinstance(it, ast.Break | ast.Return) for it in ast.walk(loop))
    return Extent.UNKNOWN if bounds or may_stop else Extent.WHOLE


def _bound_on_index(statement: ast.stmt, loop: ast.For) -> ast.expr | None:
    """As in `if i == 2: break`, under `enumerate`."""
    match loop.target, loop.iter, statement:
        case (
            ast.Tuple([ast.Name(index), _]),
            ast.Call(ast.Name("enumerate"), [_], []),
            ast.If(
                ast.Compare(ast.Name(name), [ast.Eq() | ast.GtE() | ast.Gt()], [bound]), [*_, ast.Break()]
            ),
        ) if name == index:
            return bound
    return None


def _value(node: ast.AST, frame: FrameType) -> object:
    """That of a constant, a variable or an attribute, or else None. It runs none of the program's code."""
    match node:
        case ast.Constant(value):
            return value
        case ast.Name(name):
            return variables_of(frame).get(name, frame.f_globals.get(name))
        case ast.Attribute(owner, name):
            return inspect.getattr_static(_value(owner, frame), name, None)
    return None

"""Tells from a program's source whether `len(loader)` only serves to find the end of one pass.

Whatever could also want a whole epoch's length does not match. See journal/bug-a-last-step-never-came.md.
"""

import ast
import functools
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from reshuffle.torch._loader import callers
from reshuffle.torch._source import lines_of

SCOPES = (ast.Module, ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)
ARITHMETIC = (ast.BinOp, ast.Add, ast.Sub, ast.Constant, ast.Load)


class PassLoop(NamedTuple):
    """A `for` statement that goes through one pass, or with no lines an `islice` that does."""

    file: str
    header: range
    lines: range
    has_begun: bool
    """Whether the length is read in its body."""

    def is_running(self) -> bool:
        return any(it.f_code.co_filename == self.file and it.f_lineno in self.lines for it in callers())


def loop_that_ends_by_length() -> PassLoop | None:
    """The one for which the program is calling `len`, perhaps on a wrapper that hands the call on."""
    for frame in callers():
        lines, number = lines_of(frame.f_code.co_filename, frame.f_globals), frame.f_lineno or 0
        line = "".join(lines[number - 1 : number])
        if frame.f_code.co_name != "__len__":
            return _loop_at(frame.f_code.co_filename, number) if lines else None
        if not re.fullmatch(r"\s*return len\([\w.]+\)\s*(#.*\s*)?", line):
            break  # it may keep the number, or compute with it
    return None


@functools.lru_cache
def _loop_at(file: str, line: int) -> PassLoop | None:
    with suppress(SyntaxError, ValueError, RecursionError):
        tree = _Tree(ast.parse("".join(lines_of(file))))
        calls = [it for it in _calls(tree.root, "len") if it.lineno == line]
        if len(calls) != 1:
            return None
        if any(
            _is_one_pass(it, ast.unparse(calls[0].args[0])) and calls[0] in it.args
            for it in _calls(tree.root, "islice")
        ):
            return PassLoop(file, range(0), range(0), has_begun=False)
        if loop := tree.loop_of(calls[0]):
            header = range(loop.lineno, (loop.iter.end_lineno or 0) + 1)
            lines = range(loop.lineno, (loop.end_lineno or 0) + 1)
            return PassLoop(file, header, lines, line in lines and line not in header)
    return None


class _Tree:
    def __init__(self, root: ast.AST) -> None:
        self.root = root
        self._parents = {child: it for it in ast.walk(root) for child in ast.iter_child_nodes(it)}

    def loop_of(self, call: ast.Call) -> ast.For | None:
        """`call` is of `len`."""
        loader, value = ast.unparse(call.args[0]), self._plus_constants(call)
        match self._parents[value]:
            case ast.Assign(targets=[ast.Name(id=name)]) as assignment:
                reads = [it for it in self._names(name, call) if it is not assignment.targets[0]]
                loops = {self._loop_that_uses(self._plus_constants(it), loader) for it in reads}
                loop = loops.pop() if len(loops) == 1 else None
                return loop if loop and self._is_for_each_pass(assignment, loop) else None
        return self._loop_that_uses(value, loader)

    def _loop_that_uses(self, value: ast.AST, loader: str) -> ast.For | None:
        match self._parents[value]:
            case ast.Compare(left=left, comparators=[right]):
                other = right if left is value else left
                loops = (it for it in self._around(value) if isinstance(it, ast.For))
                return next((it for it in loops if self._is_index(other, it, loader)), None)
            case ast.Call(func=ast.Name(id="range"), args=[_] | [ast.Constant(), _]) as call:
                loop = self._parents[call]
                return loop if isinstance(loop, ast.For) and self._calls_next(loop, loader) else None
        return None

    def _is_index(self, value: ast.AST, loop: ast.For, loader: str) -> bool:
        """Whether it counts the loop's batches from a fixed number, and so not from where a resume began."""
        match [it for it in ast.walk(value) if not isinstance(it, ARITHMETIC)]:
            case [ast.Name(id=name)] if name == self._index_of(loop, loader):
                uses = (it for it in ast.walk(loop) if isinstance(it, ast.Name) and it.id == name)
                return sum(isinstance(it.ctx, ast.Store) for it in uses) == 1
        return False

    def _index_of(self, loop: ast.For, loader: str) -> str | None:
        match loop.target, self._stands_for(loop.iter, loop, loader):
            case ast.Name(id=index), ast.Call(func=ast.Name(id="range"), args=[_] | [ast.Constant(), _]):
                return index if self._calls_next(loop, loader) else None
            case ast.Tuple(elts=[ast.Name(id=index), _]), ast.Call(
                func=ast.Name(id="enumerate"), args=[over, *start], keywords=keywords
            ):
                is_fixed = all(
                    isinstance(it, ast.Constant) for it in [*start, *(it.value for it in keywords)]
                )
                is_over_it = ast.unparse(self._stands_for(over, loop, loader)) == loader
                return index if is_fixed and is_over_it else None
        return None

    def _stands_for(self, batches: ast.AST, loop: ast.For, loader: str) -> ast.AST:
        """The same without progress bars, and without a name that it was given just for this loop."""
        name = ast.unparse(batches := _without_bar(batches))
        given = None if name == loader else self._given_to(name, loop)
        return _without_bar(given or batches)

    def _calls_next(self, loop: ast.For, loader: str) -> bool:
        """Whether each turn begins by taking a batch from an iterator that was made for this loop."""
        first = loop.body[0]
        while isinstance(first, ast.With | ast.Try):
            first = first.body[0]
        calls = [] if isinstance(first, ast.If | ast.For | ast.While) else _calls(first, "next")
        iterators = (self._given_to(ast.unparse(it.args[0]), loop) for it in calls)
        return any(it and _is_one_pass(it, loader) for it in iterators)

    def _given_to(self, name: str, loop: ast.For) -> ast.AST | None:
        """The value that a variable gets before each run of the loop, if nothing else there reads it."""
        match [self._parents[it] for it in self._names(name, loop) if it.lineno < loop.lineno]:
            case [ast.Assign(value=value) as assignment] if self._is_for_each_pass(assignment, loop):
                return value
            case [ast.withitem(context_expr=value) as item] if self._parents[item] is self._parents[loop]:
                return value
        return None

    def _is_for_each_pass(self, statement: ast.stmt, loop: ast.For) -> bool:
        """Whether it comes before each run of the loop, with no change of epoch in between."""
        block, lines = self._parents[statement], range(statement.lineno, loop.lineno)
        between = (it for it in ast.walk(block) if isinstance(it, ast.Attribute) and it.lineno in lines)
        is_moved = any(it.attr in ("set_epoch", "load_state_dict") for it in between)
        return block is self._parents[loop] and bool(lines) and not is_moved

    def _plus_constants(self, value: ast.AST) -> ast.AST:
        while isinstance(it := self._parents[value], ast.BinOp) and isinstance(it.op, ast.Add | ast.Sub):
            if not isinstance(it.right, ast.Constant):
                break
            value = it
        return value

    def _names(self, name: str, near: ast.AST) -> list[ast.Name]:
        scope = next(it for it in self._around(near) if isinstance(it, SCOPES))
        return [it for it in ast.walk(scope) if isinstance(it, ast.Name) and it.id == name]

    def _around(self, node: ast.AST) -> Iterator[ast.AST]:
        """The nodes that it lies in, as far as its function."""
        while not isinstance(node, SCOPES):
            yield (node := self._parents[node])


def _calls(node: ast.AST, function: str) -> list[ast.Call]:
    calls = (it for it in ast.walk(node) if isinstance(it, ast.Call) and it.args)
    return [it for it in calls if isinstance(it.func, ast.Name) and it.func.id == function]


def _is_one_pass(iterator: ast.AST, loader: str) -> bool:
    if isinstance(iterator, ast.IfExp):
        return _is_one_pass(iterator.body, loader) and _is_one_pass(iterator.orelse, loader)
    return ast.unparse(iterator) in (f"iter({loader})", f"islice({loader}, len({loader}))")


def _is_bar(node: ast.AST) -> bool:
    return isinstance(node, ast.Call) and bool(node.args) and ast.unparse(node.func).endswith("tqdm")


def _without_bar(node: ast.AST) -> ast.AST:
    return node.args[0] if isinstance(node, ast.Call) and _is_bar(node) else node

"""Prints python-api.md from the package's signatures and docstrings. `make format` runs it.

It reads the source and imports nothing, so it needs none of the frameworks.
"""

from collections.abc import Iterator
from pathlib import Path

import griffe

LINE_LENGTH = 100
STARS = {griffe.ParameterKind.var_positional: "*", griffe.ParameterKind.var_keyword: "**"}
HEAD = """# Python API

<!-- Made from the docstrings by python_api.py. Change those, and run `make format`. -->

To get started, read [the PyTorch guide](pytorch.md) or [the one without PyTorch](python-client.md)."""


def public_members(parent) -> list:
    """What a module exports, or what a class defines and documents. Exceptions come last."""
    if parent.is_class:
        members = [member for member in parent.members.values() if member.docstring or is_data(member)]
    elif parent.exports:
        members = [parent[name] for name in sorted(parent.exports, key=str.lower)]
    else:
        members = [member for member in parent.members.values() if not member.is_alias and member.docstring]
    public = (member for member in members if not member.name.startswith("_"))
    return sorted(public, key=lambda member: (is_exception(member), member.name != "Error"))


def is_data(member) -> bool:
    return "property" in member.labels or (member.is_attribute and "dataclass" in member.parent.labels)


def is_exception(member) -> bool:
    return member.canonical_path.startswith("reshuffle.errors.")


def signature(name: str, function) -> str:
    arguments = []
    for parameter in function.parameters:
        if parameter.kind is griffe.ParameterKind.keyword_only and "*" not in arguments:
            arguments.append("*")
        if parameter.annotation:  # all but `self` and `cls`
            stars = STARS.get(parameter.kind, "")
            default = f" = {parameter.default}" if parameter.default and not stars else ""
            arguments.append(f"{stars}{parameter.name}: {parameter.annotation}{default}")
    returns = "" if function.name == "__init__" else f" -> {function.returns}"
    inside = ", ".join(arguments)
    if len(name + inside + returns) > LINE_LENGTH:
        inside = "".join(f"\n    {argument}," for argument in arguments) + "\n"
    return f"```text\n{name}({inside}){returns}\n```"


def prose(member) -> Iterator[str]:
    for section in member.docstring.parse("google", warnings=False) if member.docstring else []:
        if section.kind is griffe.DocstringSectionKind.text:
            yield section.value
        else:
            yield "\n".join(
                f"- `{item.name}`: {' '.join(item.description.split())}" for item in section.value
            )


def describe(path: str, member) -> Iterator[str]:
    yield f"### {path}"
    if member.is_function:
        yield signature(member.name, member)
    elif member.is_attribute:
        yield f"`{member.value or member.annotation}`"
    elif is_exception(member):
        yield f"Derives from {' and '.join(f'`{base}`' for base in member.bases)}."
    elif is_made_by_callers(path, member):
        yield signature(member.name, member["__init__"])
    yield from prose(member)
    for inner in public_members(member) if member.is_class else []:
        if inner.is_function:
            yield f"#### {member.name}.{inner.name}"
            yield signature(inner.name, inner)
            yield from prose(inner)
        else:
            annotation = f": `{inner.annotation}`" if inner.annotation else ""
            yield " ".join([f"**`{member.name}.{inner.name}`**{annotation}.", *prose(inner)])


def is_made_by_callers(path: str, member) -> bool:
    """The top module's classes are only ever returned, and a dataclass has no constructor in the source."""
    return path.count(".") > 1 and "__init__" in member.members and "dataclass" not in member.labels


def page() -> Iterator[str]:
    source = Path(__file__).parents[1] / "python"
    package = griffe.load("reshuffle", search_paths=[source], allow_inspection=False)
    yield HEAD
    # The top module exports all of `errors`.
    names = [name for name in package.modules if not name.startswith("_") and name != "errors"]
    names.sort(key=lambda name: (name != "torch", name))
    modules = {module.path: module for module in [package, *(package[name] for name in names)]}
    yield " · ".join(f"[{name}](#{name.replace('.', '')})" for name in modules)
    for name, module in modules.items():
        yield f"## {name}"
        yield module.docstring.value
        for member in public_members(module):
            yield from describe(f"{name}.{member.name}", member)


if __name__ == "__main__":
    print("\n\n".join(page()))

"""Parses a script, which may be for an older or newer Python than that of the worker."""

import ast
import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

MAX_STATEMENT_LINE_COUNT = 100
_COMMENT = re.compile(rb"#.*")
_CLAUSE_HEADER = re.compile(rb"^(?:try|else|finally|(?:elif|except)\b[^:]*)\s*:\s*")


def parse_source(source: bytes, is_python: bool) -> list[ast.AST]:
    """Return every node. After a syntax error, return those of each statement that is valid alone, if `is_python`."""
    if tree := _parse_module(source):
        return list(ast.walk(tree))
    return [node for tree in _iter_valid_statements(source) for node in ast.walk(tree)] if is_python else []


def read_exported_names(path: Path) -> list[str]:
    """Return the literal names in `__all__` of the file at `path`, if it is readable."""
    names = []
    with contextlib.suppress(OSError):
        for node in parse_source(path.read_bytes(), is_python=True):
            match node:
                case (
                    ast.Assign([ast.Name("__all__")])
                    | ast.AugAssign(ast.Name("__all__"))
                    | ast.AnnAssign(ast.Name("__all__"))
                ):
                    names += [str(child.value) for child in ast.walk(node) if isinstance(child, ast.Constant)]
    return [name for name in names if name.isidentifier()]


def _parse_module(source: bytes) -> ast.Module | None:
    with contextlib.suppress(SyntaxError, ValueError, RecursionError, MemoryError):
        return ast.parse(source)
    return None


def _iter_valid_statements(source: bytes) -> Iterator[ast.AST]:
    """Try each line as the start of a statement, which extends to the line that closes its brackets."""
    lines = source.replace(b"\\\r\n", b" ").replace(b"\\\n", b" ").splitlines()
    codes = [_COMMENT.sub(b"", line) for line in lines]
    depth_changes = [sum(map(code.count, b"([{")) - sum(map(code.count, b")]}")) for code in codes]
    for start_index in range(len(lines)):
        depth = 0
        for index in range(start_index, min(start_index + MAX_STATEMENT_LINE_COUNT, len(lines))):
            if (depth := depth + depth_changes[index]) <= 0:
                break
        if tree := _parse_module(_CLAUSE_HEADER.sub(b"", b"\n".join(lines[start_index : index + 1]).lstrip())):
            yield ast.increment_lineno(tree, start_index)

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
    """Return every node. After a syntax error, return those of each statement that is valid alone, if `is_python`.

    Statements are in breadth-first order either way, because the digest depends on the order of the imports.
    """
    if tree := _parse_module(source):
        return list(ast.walk(tree))
    statements = sorted(_iter_valid_statements(source), key=lambda pair: pair[0]) if is_python else []
    return [node for _, statement in statements for node in ast.walk(statement)]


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


def _iter_tree_depths(lines: list[bytes]) -> Iterator[int]:
    """Infer from the indentation how deep in the syntax tree the statement of each line is, after any clause header."""
    blocks = [(-1, 0)]  # The indentation of each enclosing line, and the depth of its body.
    elif_counts: dict[int, int] = {}  # By indentation. Each `elif` is a child of the clause before it.
    for line in lines:
        code = line.lstrip()
        if code and not code.startswith((b")", b"]", b"}")):
            indentation = len(line) - len(code)
            while blocks[-1][0] >= indentation:
                blocks.pop()
            elif_count = elif_counts.get(indentation, 0) if re.match(rb"(?:elif|else)\b", code) else 0
            elif_counts[indentation] = elif_count = elif_count + bool(re.match(rb"elif\b", code))
            blocks.append((indentation, blocks[-1][1] + 1 + elif_count + bool(re.match(rb"except\b", code))))
        yield blocks[-1][1] - (not _CLAUSE_HEADER.match(code))


def _iter_valid_statements(source: bytes) -> Iterator[tuple[int, ast.AST]]:
    """Yield each statement with its depth. One may start at any line, and extends to that which closes its brackets."""
    lines = source.replace(b"\\\r\n", b" ").replace(b"\\\n", b" ").splitlines()
    codes = [_COMMENT.sub(b"", line) for line in lines]
    depth_changes = [sum(map(code.count, b"([{")) - sum(map(code.count, b")]}")) for code in codes]
    for start_index, tree_depth in enumerate(_iter_tree_depths(codes)):
        depth = 0
        for index in range(start_index, min(start_index + MAX_STATEMENT_LINE_COUNT, len(lines))):
            if (depth := depth + depth_changes[index]) <= 0:
                break
        if tree := _parse_module(_CLAUSE_HEADER.sub(b"", b"\n".join(lines[start_index : index + 1]).lstrip())):
            for statement in ast.increment_lineno(tree, start_index).body:
                yield tree_depth + hasattr(statement, "body"), statement

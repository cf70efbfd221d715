"""Finds the directories that a Python file adds to `sys.path`, without executing it.

Only expressions of strings, `__file__`, variables, `os.path` and `pathlib` are evaluated. No other directory is
guessed, because an edit of a hashed file stops the run even if nothing imports that file.
"""

import ast
import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path

INSERTING_NAMES = ("sys.path.insert", "sys.path")
APPENDING_NAMES = ("sys.path.append", "sys.path.extend", "site.addsitedir")
# By the last part of the name. A method gets its object as the first argument. A relative path stays relative.
_FUNCTIONS: dict[str, Callable[..., str]] = {
    **dict.fromkeys(("str", "fspath", "abspath", "absolute", "normpath", "as_posix"), os.path.normpath),
    **dict.fromkeys(("realpath", "resolve"), os.path.normpath),
    **dict.fromkeys(("Path", "join", "joinpath", "cwd", "getcwd"), lambda *parts: str(Path(*parts))),
    "dirname": lambda path: _get_ancestor(path, 1),
    "expanduser": os.path.expanduser,
    "expandvars": os.path.expandvars,
    "home": lambda: os.path.expanduser("~"),
}
_NAMESPACES = ("os", "os.path", "path", "osp", "pathlib", "Path", "pathlib.Path")


def iter_search_paths(nodes: list[ast.AST], path: Path) -> Iterator[tuple[Path, bool]]:
    """Yield each directory that the `nodes` of the file at `path` add, and whether it precedes the existing entries."""
    variables = {"__file__": str(path)}
    statements = [node for node in nodes if isinstance(node, ast.Expr | ast.Assign | ast.AugAssign | ast.AnnAssign)]
    for statement in sorted(statements, key=lambda node: (node.lineno, node.col_offset)):
        expressions: list[ast.expr] = []
        is_inserted = False
        match statement:
            case ast.Expr(ast.Call(function, [*_, argument])):
                if (name := _get_dotted_name(function)) in INSERTING_NAMES + APPENDING_NAMES:
                    expressions, is_inserted = [argument], name in INSERTING_NAMES
            case ast.AugAssign(target, ast.Add(), value) if _get_dotted_name(target) == "sys.path":
                expressions = [value]
            case ast.Assign([target], value) if _get_dotted_name(target) == "sys.path":
                is_inserted = not (isinstance(value, ast.BinOp) and _get_dotted_name(value.left) == "sys.path")
                expressions = [value.left, value.right] if isinstance(value, ast.BinOp) else [value]
            case ast.Assign([ast.Name(name)], value) | ast.AnnAssign(ast.Name(name), _, ast.expr() as value):
                if (text := _evaluate_path(value, variables)) is not None:
                    variables[name] = text
        for expression in expressions:
            elements = expression.elts if isinstance(expression, ast.List | ast.Tuple) else [expression]
            for element in reversed(elements) if is_inserted else elements:
                if (text := _evaluate_path(element, variables)) is not None and text.isprintable():
                    yield Path(text), is_inserted


def _get_dotted_name(node: ast.AST) -> str:
    """Return an empty string unless `node` has at most three parts. Ignores a subscript, as in `sys.path[:0]`."""
    match node.value if isinstance(node, ast.Subscript) else node:
        case ast.Name(name):
            return name
        case ast.Attribute(ast.Name(module), name):
            return f"{module}.{name}"
        case ast.Attribute(ast.Attribute(ast.Name(module), attribute), name):
            return f"{module}.{attribute}.{name}"
    return ""


def _get_ancestor(path: str, level: int) -> str:
    return os.path.normpath(os.path.join(path, *[os.pardir] * min(level, len(path) + 2)))


def _evaluate_path(expression: ast.AST, variables: dict[str, str]) -> str | None:
    """Return None if the value of `expression` is unknown."""

    def evaluate_node(node: ast.AST) -> str:
        match node:
            case ast.Constant(str(text)):
                return text
            case ast.Name(name):
                return variables[name]
            case ast.FormattedValue(value):
                return evaluate_node(value)
            case ast.JoinedStr(values):
                return "".join(map(evaluate_node, values))
            case ast.BinOp(left, ast.Add(), right):
                return evaluate_node(left) + evaluate_node(right)
            case ast.BinOp(left, ast.Div(), right):
                return os.path.join(evaluate_node(left), evaluate_node(right))
            case ast.Attribute(ast.Name("os"), "pardir" | "curdir" | "sep" as name):
                return str(getattr(os, name))
            case ast.Attribute(value, "parent"):
                return _get_ancestor(evaluate_node(value), 1)
            case ast.Subscript(ast.Attribute(value, "parents"), ast.Constant(int(index))):
                return _get_ancestor(evaluate_node(value), index + 1)
            case ast.Call(ast.Name(name), arguments):
                return _FUNCTIONS[name](*map(evaluate_node, arguments))
            case ast.Call(ast.Attribute(value, name), arguments):
                is_function = _get_dotted_name(value) in _NAMESPACES and _get_dotted_name(value) not in variables
                return _FUNCTIONS[name](*map(evaluate_node, arguments if is_function else [value, *arguments]))
        raise KeyError(node)

    with contextlib.suppress(KeyError, TypeError, ValueError, RecursionError):
        return evaluate_node(expression)
    return None

"""`python journal/generate_index.py` rewrites journal/README.md from the title of each entry."""

from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).parent
INTRODUCTION = """# Design journal

Each decision has one file: the problem, the options with their numbers, and the wrong guesses. Each bug has one too:
who found it, its cause, its fix and its test. An entry describes the code of its time, so it may name commands that
no longer exist.
The current figures are in [performance](../docs/performance.md) and [scale](../docs/scale.md).

`python journal/generate_index.py` writes this index.
"""


def format_index():
    sections = [INTRODUCTION]
    bug_directories = sorted((JOURNAL_DIRECTORY / "bugs").iterdir())
    for directory in (JOURNAL_DIRECTORY / "decisions", JOURNAL_DIRECTORY / "measurements", *bug_directories):
        heading = ": ".join(directory.relative_to(JOURNAL_DIRECTORY).parts).capitalize()
        lines = []
        for path in sorted(directory.glob("*.md")):
            title = path.read_text().partition("\n")[0].removeprefix("# ")
            lines.append(f"- [{path.stem}]({path.relative_to(JOURNAL_DIRECTORY)}): {title}\n")
        sections.append(f"## {heading}\n\n{''.join(lines)}")
    return "\n".join(sections)


if __name__ == "__main__":
    (JOURNAL_DIRECTORY / "README.md").write_text(format_index())

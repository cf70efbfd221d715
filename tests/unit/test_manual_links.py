"""The relative links of the Markdown files."""

import re
from pathlib import Path

from journal.generate_index import format_index

ROOT = Path(__file__).parents[2]
PAGES = [path for directory in (".", "docs", "benchmarks") for path in (ROOT / directory).glob("*.md")]
PAGES += (ROOT / "journal").rglob("*.md")


def read_prose(path):
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def iter_links(page):
    for name, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", re.sub("`[^`]*`", "", read_prose(page))):
        yield (page.parent / name).resolve() if name else page, anchor


def test_every_link_has_a_target():
    broken_links = [
        f"{page}: {target}#{anchor}"
        for page in PAGES
        for target, anchor in iter_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_readme_links_to_every_page():
    assert set(ROOT.resolve().glob("docs/*.md")) <= {target for target, _ in iter_links(ROOT / "README.md")}


def test_index_of_the_journal_is_current():
    assert (ROOT / "journal/README.md").read_text() == format_index(), "run `python journal/generate_index.py`"

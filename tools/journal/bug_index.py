"""Writes journal/bugs/README.md, the index of the notes on bugs. With --check, it fails if that file is out of date."""

import re
import sys
from collections import defaultdict
from pathlib import Path

BUGS = Path("journal/bugs")
INDEX = BUGS / "README.md"
TESTS = Path("src/test/java/shardproof")
NO_AREA = "Without a test in Java"
OPEN_PART = re.compile(r"^\*\*(Still open|Open|What remains|Left|A gap|What cannot be closed)\.", re.MULTILINE)
HEAD = """# Notes on bugs

`python3 tools/journal/bug_index.py` writes this index. A note stands under the package of the first test that it names.
Notes are not rewritten, so **left open** tells how the bug stood then. The [known issues](../../README.md#known-issues) are those of today.
"""


def index() -> str:
    packages = {test.stem: ".".join(test.parent.relative_to(TESTS).parts) for test in sorted(TESTS.rglob("*Test.java"))}
    areas: dict[str, list[str]] = defaultdict(list)
    for note in sorted(BUGS.glob("*.md")):
        if note == INDEX:
            continue
        text = note.read_text(encoding="utf-8")
        title = next(line for line in text.splitlines() if line.startswith("# ")).removeprefix("# ")
        named = (packages[name] for name in re.findall(r"\b\w+Test\b", text) if packages.get(name))
        status = " (**left open**)" if OPEN_PART.search(text) else ""
        areas[next((f"`{package}`" for package in named), NO_AREA)].append(f"- [{title}]({note.name}){status}\n")
    order = sorted(areas, key=lambda area: (area == NO_AREA, area.strip("`")))
    return HEAD + "".join(f"\n## {area}\n\n{''.join(areas[area])}" for area in order)


def main() -> None:
    if sys.argv[1:] != ["--check"]:
        INDEX.write_text(index(), encoding="utf-8")
    elif INDEX.read_text(encoding="utf-8") != index():
        sys.exit(f"{INDEX} is out of date. Run: python3 tools/journal/bug_index.py")


if __name__ == "__main__":
    main()

"""A table whose owed rows are not at their home stops the gates of all others. Their operators know that they are
unrelated, and waive as the manual says. The checker holds each such refusal to a cause."""

import re
from collections.abc import Iterator

from record import Json

REASON = "the source is another table"


def is_called_for(entry: Json, refusal: str | None) -> bool:
    """Notes in the entry if the refusal names the column that only one table has."""
    found = re.search(r"may hold the last (?:lasting )?copy of (?:the|its) column number_(\w+)", refusal or "")
    if found:
        entry["waivedFor"] = found[1].replace("_", "-")
    return bool(found)


def check(entries: list[Json]) -> Iterator[tuple[str, str]]:
    """The table must be another one, and its archive must have changed since it was set up, or its records be lost."""
    used: set[str] = set()
    changed: dict[str, float] = {}
    for entry in sorted(entries, key=lambda each: each["invoked"]):
        if entry["op"].endswith("verify"):
            used.add(_table(entry))
        elif entry["op"].endswith("write") and entry["path"].startswith("archive/") and _table(entry) in used:
            changed.setdefault(_table(entry), entry["invoked"])
    recoveries = [entry["invoked"] for entry in entries if entry["op"] == "recover"]
    for entry in (entry for entry in entries if "waivedFor" in entry):
        named = entry["waivedFor"]
        causes = recoveries + ([changed[named]] if named in changed else [])
        if named == _table(entry) or not any(at < entry["returned"] for at in causes):
            yield "no refusal without a cause", f"line {entry['line']}: a waiver was needed for {named}"


def _table(entry: Json) -> str:
    return str(entry.get("table") or entry.get("job"))

"""A table whose owed rows are not at their home stops the gates of all others. Their operators know that they are
unrelated, and waive as the manual says. The checker holds each table that was waived to a cause."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator

from record import Json

REASON = "the source is another table"
# The column that only one table has.
OWN_COLUMN = r"number_(\w+)"
BLANK_OF_A_WIDE_JOB = r"may have lost a release of shard \d+ of the job ((?:ballast|wide)-\d+) "
EVERY_TABLE = "*"

Period = tuple[float, float]


def is_called_for(entry: Json, refusal: str | None) -> bool:
    """Notes in the entry which table the refusal names."""
    found = re.search(rf"may hold the last (?:lasting )?copy of (?:the|its) column {OWN_COLUMN}", refusal or "")
    if found:
        entry["waivedFor"] = _tables(found[0])[0]
    elif found := re.search(BLANK_OF_A_WIDE_JOB, refusal or ""):
        entry["waivedFor"] = found[1]
        entry["waivedBlank"] = True
    return bool(found)


def named(refusal: str | None) -> list[str]:
    """The last copies that a refusal advises to waive. A waiver has to name them as they were shown."""
    return sorted(set(re.findall(r"--risk (last-copy:\S+:[0-9a-f]+)", refusal or "")))


def note_given_up(entry: Json, reply: Json) -> None:
    """A refusal names one table, but the waiver gives up all that are unproved. Older waivers come with it."""
    columns = {column for waiver in reply.get("waivers", []) for column in waiver["act"].get("columns", [])}
    entry["waivers"] = _tables(" ".join(sorted(columns)))


def check(entries: list[Json]) -> Iterator[tuple[str, str]]:
    """The table must be another one, and its rows must have been out of reach at some time during the request."""
    causes = _causes(sorted(entries, key=lambda each: each["invoked"]))

    def has_cause(table: str, call: Json) -> bool:
        # The leader may go on with a request that its caller has given up.
        until = math.inf if "error" in call else call["returned"]
        return any(start < until and end > call["invoked"] for start, end in causes[table] + causes[EVERY_TABLE])

    recovered = min((entry["invoked"] for entry in entries if entry["op"] == "recover"), default=math.inf)
    waiving = [entry for entry in entries if "waivedFor" in entry]
    for entry in waiving:
        # A wide job has no files, so no fault of a store explains its blank.
        if entry.get("waivedBlank") and entry["returned"] < recovered:
            yield (
                "no refusal without a cause",
                f"line {entry['line']}: {entry['waivedFor']} had a blank before any recovery",
            )
        own = _table(entry)
        needless = (
            {entry["waivedFor"]} if entry["waivedFor"] == own or not has_cause(entry["waivedFor"], entry) else set()
        )
        # Any of these may have signed a waiver that this answer shows.
        signers = [call for call in waiving if _table(call) == own and call["invoked"] < entry["returned"]]
        for table in set(entry.get("waivers", [])) - {own}:
            if not any(has_cause(table, call) for call in signers):
                needless.add(table)
        for table in sorted(needless):
            yield "no refusal without a cause", f"line {entry['line']}: a waiver was needed for {table}"


def _causes(entries: list[Json]) -> dict[str, list[Period]]:
    causes: dict[str, list[Period]] = defaultdict(list)
    first_files = {entry["job"]: entry["files"] for entry in entries if entry["op"] == "job"}
    used: set[str] = set()
    for entry in entries:
        table = _table(entry)
        if entry["op"] == "recover":
            causes[EVERY_TABLE].append((entry["invoked"], math.inf))
        elif entry["op"] == "fault" and "store" in entry["kind"]:
            causes[EVERY_TABLE].append((entry["invoked"], entry["returned"]))
        elif entry["op"].endswith("verify") and table not in first_files:
            used.add(table)
        elif entry["op"].endswith("write") and entry["path"].startswith("archive/") and table in used:
            # A careless operator or a custodian may lose owed rows for good.
            causes[table].append((entry["invoked"], math.inf))
    for job, files in first_files.items():
        causes[job] += _damaged(files, [entry for entry in entries if entry["op"] == "write" and entry["job"] == job])
    return causes


def _damaged(first_files: Json, writes: list[Json]) -> Iterator[Period]:
    """While an archive file is not as it was at first. Rows that came to both sides may be owed ever after."""
    since: dict[str, float] = {}
    exported = [write["content"] for write in writes if write["path"].startswith("source/") and write["content"]]
    for write in (write for write in writes if write["path"].startswith("archive/")):
        path, content = write["path"], write["content"]
        if "/new-" in path:
            # The writer's rows lie outside the range, but a file can vanish under a read.
            yield from [] if content else [(write["invoked"], write["returned"])]
        elif content == first_files.get(path):
            yield since.pop(path, write["invoked"]), write["returned"]
        elif path not in first_files and content in exported:
            yield write["invoked"], math.inf
        else:
            since.setdefault(path, write["invoked"])
    yield from ((start, math.inf) for start in since.values())


def _tables(text: str) -> list[str]:
    return [name.replace("_", "-") for name in re.findall(OWN_COLUMN, text)]


def _table(entry: Json) -> str:
    return str(entry.get("table") or entry.get("job"))

"""The checker's rules for checkpoints and for the members. Each rule yields its name, and what breaks it."""

import math
from collections.abc import Iterator

from record import Json

NO_ANSWER = 3


def check(entries: list[Json]) -> Iterator[tuple[str, str]]:
    for entry in entries:
        if entry["op"] == "checkpoints" and "reply" in entry:
            # No fault of a run may lose an entry, so the ledger descends from every checkpoint that it has issued.
            if entry["reply"]["rolledBack"] or set(entry["reply"]["standings"]) - {"SUPERSEDED"}:
                yield "checkpoints kept", f"line {entry['line']}: {entry['reply']}"
        elif entry["op"] == "old ledger" and set(entry["exits"].values()) != {NO_ANSWER}:
            yield "no pass on an old ledger", f"line {entry['line']}: {entry['exits']}"
    yield from _members_kept(entries)
    for spell in (entry for entry in entries if entry["op"] == "removed node"):
        for entry in entries:
            asked = entry.get("server") == spell["server"] and not entry.get("passOn")
            if asked and "reply" in entry and entry["invoked"] > spell["invoked"]:
                yield "a removed node answers nothing", f"line {entry['line']}"


def _members_kept(entries: list[Json]) -> Iterator[tuple[str, str]]:
    """A node is listed from the end of its addition until its removal begins, and never before or after those."""
    lists = [entry for entry in entries if entry["op"] == "list members" and "reply" in entry]
    began: dict[tuple[str, str], float] = {}
    done: dict[tuple[str, str], float] = {}
    for change in (entry for entry in entries if entry["op"] == "members"):
        act = change["words"][0], change["words"][1].partition("=")[0]
        began.setdefault(act, change["invoked"])
        if change.get("status") == 0:
            done[act] = change["returned"]
    for name in {name for entry in lists for name in entry["reply"]["names"]} | {name for _, name in began}:
        added = done.get(("add", name), math.inf) if ("add", name) in began else -math.inf
        for entry in lists:
            if name in entry["reply"]["names"]:
                early = entry["returned"] < began.get(("add", name), -math.inf)
                wrong = early or entry["invoked"] > done.get(("remove", name), math.inf)
            else:
                wrong = added < entry["invoked"] and entry["returned"] < began.get(("remove", name), math.inf)
            if wrong:
                yield "members kept", f"line {entry['line']} is wrong about {name}: {entry['reply']['names']}"

"""The checker's rules for what an archive owes. Each rule yields its name, and what breaks it."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from documents import statement
from record import Json

OPEN = ("proved", "unproved")
# A status, and the obligations that it shows for one shard, by their ids.
Sighting = tuple[Json, dict[str, Json]]


def check(entries: list[Json]) -> Iterator[tuple[str, str]]:
    jobs = {entry["job"] for entry in entries if entry["op"] == "job"}
    sightings: dict[tuple[str, int], list[Sighting]] = defaultdict(list)
    requests: dict[tuple[str, int], list[Json]] = defaultdict(list)
    for entry in (entry for entry in entries if entry.get("job") in jobs):
        if entry["op"] in ("certificate", "check", "release", "withdraw"):
            requests[entry["job"], entry["shard"]].append(entry)
        for shown in entry.get("reply", {}).get("shards", []):
            owed = {each["id"]: each for each in shown.get("obligations", []) if each["state"] != "blank"}
            sightings[entry["job"], shown["shard"]].append((entry, owed))
    for shard, seen in sightings.items():
        yield from _gates_oblige([entry for entry in requests[shard] if entry["op"] != "withdraw"], seen)
        yield from _none_vanishes(seen)
        yield from _only_acts_end([entry for entry in requests[shard] if entry["op"] == "withdraw"], seen)


def _gates_oblige(gates: list[Json], seen: list[Sighting]) -> Iterator[tuple[str, str]]:
    """Each verdict that has passed a gate has an obligation of its own, of that kind and for its rows."""
    passed: dict[tuple[str, int, int], float] = {}
    for entry in sorted(filter(_succeeded, gates), key=lambda entry: -entry["returned"]):
        signed = statement(entry["certificate"] or entry["reply"]["certificate"])
        # Only the command asks for a certificate without a check.
        kind = "check" if entry["op"] == "certificate" and "exit" not in entry else entry["op"]
        passed[kind, signed["archiveRows"], signed["generation"]] = entry["returned"]
    for entry, owed in seen:
        due = Counter((kind, rows) for (kind, rows, _), since in passed.items() if since < entry["invoked"])
        if lacking := due - Counter((each["kind"], each["rows"]) for each in owed.values()):
            yield "a gate obliges", f"line {entry['line']} lacks {sorted(lacking)}"


def _none_vanishes(seen: list[Sighting]) -> Iterator[tuple[str, str]]:
    first: dict[str, float] = {}
    for entry, owed in seen:
        first |= {name: min(entry["returned"], first.get(name, math.inf)) for name in owed}
    for entry, owed in seen:
        if gone := [name for name, since in first.items() if since < entry["invoked"] and name not in owed]:
            yield "obligation kept", f"line {entry['line']} lacks {gone}"


def _only_acts_end(acts: list[Json], seen: list[Sighting]) -> Iterator[tuple[str, str]]:
    for entry, owed in seen:
        asked = {act["id"] for act in acts if act["invoked"] < entry["returned"]}
        done = {act["id"] for act in acts if _succeeded(act) and act["returned"] < entry["invoked"]}
        for name, each in owed.items():
            if each["state"] not in OPEN and (name not in asked or each["kind"] == "release"):
                yield "only an act ends an obligation", f"line {entry['line']}: {each}"
            if name in done and each["state"] != "withdrawn":
                yield "act kept", f"line {entry['line']}: {each}"


def _succeeded(entry: Json) -> bool:
    return "reply" in entry and not entry["reply"].get("refusal")

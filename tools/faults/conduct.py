"""The checker's rules for a majority, a recovery, manifests, a full disk and secrets. Each yields its name, and
what breaks it."""

from collections.abc import Iterator
from itertools import pairwise

import waivers
from documents import statement
from record import Json

MAJORITY_ANSWERS_S = 20
# What the upgrade steps ask a supervisor to allow between SIGTERM and SIGKILL.
WORKER_STOPS_S = 30


def check(entries: list[Json]) -> Iterator[tuple[str, str]]:
    replies = [entry for entry in entries if "reply" in entry]
    for outage in (entry for entry in entries if entry["op"] == "outage"):
        for entry in replies + [entry for entry in entries if "request" in entry and "output" in entry]:
            if outage["invoked"] < entry["invoked"] and entry["returned"] < outage["returned"]:
                yield "no answer without a majority", f"line {entry['line']}, during line {outage['line']}"
    yield from (("a majority answers", what) for what in _silences(entries))
    for recovery in (entry for entry in entries if entry["op"] == "recover"):
        before = {verdict for entry in replies if entry["returned"] < recovery["invoked"] for verdict in _upheld(entry)}
        for entry in replies:
            if entry["invoked"] > recovery["returned"] and (kept := before & _upheld(entry)):
                yield "a recovery voids all", f"line {entry['line']} upholds {kept} after line {recovery['line']}"
    for entry in replies:
        if entry.get("manifestLost") and not entry["reply"].get("refusal"):
            yield "no pass without a manifest", f"line {entry['line']}"
        if entry["op"] == "manifest":
            written = sorted(f"{checksum}  {path}" for path, checksum in entry["written"].items())
            if sorted(entry["reply"]["lines"]) != written:
                yield "true manifest", f"line {entry['line']}"
        for shown in entry["reply"].get("shards", []):
            if shown.get("code") == "work-store" or "No space left" in (shown.get("reason") or ""):
                yield "a full disk only stalls", f"line {entry['line']}: {shown}"
    yield from waivers.check(entries)
    yield from (("no secret shown", entry["what"]) for entry in entries if entry["op"] == "leak")
    for entry in entries:
        if entry["op"] == "terminate" and entry["code"] != 0:
            yield "a worker stops cleanly", f"line {entry['line']}: {entry['node']} exited with {entry['code']}"
        elif entry["op"] == "terminate" and entry["returned"] - entry["invoked"] > WORKER_STOPS_S:
            yield "a worker stops cleanly", f"line {entry['line']}: {entry['node']} took over {WORKER_STOPS_S} s"


def _silences(entries: list[Json]) -> Iterator[str]:
    """The readers ask all the time, from the start of the load until it is calm."""
    for load in (entry for entry in entries if entry["op"] == "load"):
        excused = sorted((e["invoked"], e["returned"]) for e in entries if e["op"] == "no majority")
        answers = sorted(e["returned"] for e in entries if e["op"] == "status" and "reply" in e)
        moments = [
            load["invoked"],
            *(at for at in answers if load["invoked"] < at < load["returned"]),
            load["returned"],
        ]
        for since, until in pairwise(moments):
            for start, end in [*excused, (until, until)]:
                if min(start, until) - since > MAJORITY_ANSWERS_S:
                    yield f"no status from {since:.1f} s to {min(start, until):.1f} s"
                    break
                since = max(since, end)


def _upheld(entry: Json) -> set[tuple[str, int, int]]:
    """The verdicts, by job, shard and generation, that a reply says stand."""
    reply = entry["reply"]
    if entry["op"] in ("certificate", "check", "release") and not reply.get("refusal"):
        return {(entry["job"], entry["shard"], statement(entry["certificate"] or reply["certificate"])["generation"])}
    return {
        (entry["job"], shown["shard"], shown["generation"])
        for shown in reply.get("shards", [])
        if shown["verdict"] in ("VERIFIED", "MISMATCH")
    }

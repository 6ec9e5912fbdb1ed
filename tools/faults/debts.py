"""The checker's rules for the custodian. Its requests and writes come one after another, so a replay knows which rows are
owed at each of them. Each rule yields its name, and what breaks it."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from documents import is_signed, statement
from record import Json
from truth import Files

SHARDS = 4
Row = tuple[Any, ...]
Broken = Iterator[tuple[str, object]]


def check(entries: list[Json], losses: list[Json]) -> Iterator[tuple[str, str]]:
    """After one of the `losses`, which are recoveries and losses of the work store, a sound request may be refused."""
    key = next((e["reply"]["publicKey"] for e in entries if e["op"] == "identity" and "reply" in e), None)
    debts: dict[str, Debt] = {}
    for entry in (entry for entry in entries if entry["op"].startswith("custodian")):
        if entry["op"] == "custodian":
            lost_at = min((e["invoked"] for e in losses if e["returned"] > entry["invoked"]), default=math.inf)
            debts[entry["table"]] = Debt(entry, key, lost_at)
        for rule, what in debts[entry["table"]].replay(entry):
            yield rule, f"line {entry['line']}: {what}"


class Debt:
    def __init__(self, start: Json, public_key: str | None, lost_at: float) -> None:
        self._table = start["table"]
        self._files: Files = start["files"]
        self._first_day = start.get("firstDay", 0)
        self._public_key = public_key
        self._lost_at = lost_at
        self._excused = False
        self._owed: set[Row] = set()
        self._open: dict[str, Json] = {}
        self._acts: dict[str, Json] = {}
        self._audits: list[str] = []
        self._retired: set[int] = set()
        self._releases: Counter[int] = Counter()

    def replay(self, entry: Json) -> Broken:
        step, output = entry["op"].removeprefix("custodian "), entry.get("output")
        self._excused = entry["returned"] > self._lost_at
        if step == "write":
            self._files = self._files | {entry["path"]: entry["content"]}
        elif output is None:
            if entry.get("status", 0) not in (0, 421, 503):
                yield from self._needless(entry)
        elif step == "check":
            yield from self._release(output["outcomes"][0])
        elif step in ("erase", "withdraw", "retire"):
            yield from self._act(step, entry["request"], output) if "act" in output else self._needless(output)
        elif step == "findings":
            yield from self._audit(output["signed"])
        elif step == "neighbour":
            yield from self._neighbours_gate(output)
        elif step == "history":
            yield from self._history(output["events"])
        elif step == "verdicts":
            for shown in output["shards"]:
                yield from self._verdict(shown)

    def _verdict(self, shown: Json) -> Broken:
        shard = shown["shard"]
        if shown["verdict"] == "VERIFIED" and not self._is_whole(shard):
            yield "no wrong VERIFIED", shown
        if shown["verdict"] != "VERIFIED" and self._is_whole(shard) and shard not in self._retired:
            yield from self._needless(shown)
        states = [each["state"] for each in shown.get("obligations", []) if each["kind"] == "release"]
        if len(states) < self._releases[shard]:
            yield "obligation kept", shown
        if shard in self._retired and set(states) != {"retired"}:
            yield "act kept", shown
        if shard not in self._retired and not set(states) <= {"proved", "unproved"}:
            yield "only an act ends an obligation", shown

    def _release(self, outcome: Json) -> Broken:
        shard = outcome["shard"]
        if outcome.get("refusal"):
            yield from self._needless(outcome) if self._is_whole(shard) else ()
            return
        if not self._is_whole(shard):
            yield "no release without its rows", f"shard {shard}"
        yield from self._genuine(outcome["signed"]["receipt"])
        self._owed.update(self._rows("source/", shard))
        self._releases[shard] += 1

    def _neighbours_gate(self, answer: Json) -> Broken:
        """It waives every table that is unproved. This one's owed rows may have no other copy than in that source."""
        archived = {row for shard in range(SHARDS) for row in self._rows("archive/", shard)}
        at_home = self._owed <= archived
        if not answer["refusal"] and self._table not in answer["waivers"]:
            yield from [] if at_home else [("no pass beside a loss", self._owed - archived)]
        elif all(map(self._is_whole, range(SHARDS))):
            yield from self._needless(answer)

    def _act(self, step: str, request: Json, output: Json) -> Broken:
        act = output["act"]
        yield from self._genuine(output["signed"])
        if statement(output["signed"]) != act:
            yield "genuine documents", "another act is signed"
        if request["reason"] in self._acts:
            if act != self._acts[request["reason"]]:
                yield "a repeat is the same act", act
            return
        self._acts[request["reason"]] = act
        if step == "erase":
            self._open[act["id"]] = request["selection"]
            if act["rows"] != sum(_selects(request["selection"], row) for row in self._owed):
                yield "an erasure counts its rows", act
        elif step == "withdraw":
            del self._open[request["ids"][0]]
        else:
            self._retired.update(request["shards"])
            self._owed = {row for row in self._owed if row[0] % SHARDS not in self._retired}

    def _audit(self, signed: str) -> Broken:
        yield from self._genuine(signed)
        record = statement(signed)
        self._audits.append("passed" if record["passed"] else "failed")
        found = {shown["shard"]: shown for shown in record["shards"]}
        for shard in self._releases.keys() - self._retired:
            shown = found.get(shard, {"verdict": "left out"})
            if not self._is_whole(shard) and (record["passed"] or shown["verdict"] == "VERIFIED"):
                yield "an audit finds each loss", shown
            if self._is_whole(shard) and shown["verdict"] != "VERIFIED":
                yield from self._needless(shown)
        archived = [row for shard in range(SHARDS) for row in self._rows("archive/", shard)]
        if record["passed"] and self._remainder(archived) == Counter(archived) and not self._excused:
            self._owed, self._open = set(self._remainder(self._owed)), {}

    def _history(self, events: list[Json]) -> Broken:
        causes = " ".join(event.get("cause", "") for event in events)
        yield from (("act kept", act) for reason, act in self._acts.items() if reason not in causes)
        told = iter(event["cause"] for event in events if event["what"] == "AUDITED")
        if not all(audit in told for audit in self._audits):
            yield "audits kept", self._audits

    def _is_whole(self, shard: int) -> bool:
        due = {row for row in self._owed if row[0] % SHARDS == shard} | set(self._rows("source/", shard))
        left = self._remainder(due)
        return left == self._remainder(self._rows("archive/", shard)) and len({row[:2] for row in left}) == len(left)

    def _remainder(self, rows: Iterable[Row]) -> Counter[Row]:
        """What the open erasures leave of these rows."""
        for selection in self._open.values():
            rows = [
                (*row[:2], selection["set"][0]["text"], row[3]) if _selects(selection, row) else row
                for row in rows
                if selection.get("set") or not _selects(selection, row)
            ]
        return Counter(rows)

    def _rows(self, folder: str, shard: int) -> list[Row]:
        held = (row for path, rows in self._files.items() if path.startswith(folder) for row in rows)
        return [row for row in map(tuple[Any, ...], held) if row[0] % SHARDS == shard and row[3] >= self._first_day]

    def _needless(self, refusal: Json) -> Broken:
        if not self._excused and refusal.get("code") != "try-again":
            yield "no refusal without a cause", refusal

    def _genuine(self, envelope: str) -> Broken:
        if self._public_key and not is_signed(envelope, self._public_key):
            yield "genuine documents", "a signature is false"


def _selects(selection: Json, row: Row) -> bool:
    return [str(row[0])] in selection["lines"]

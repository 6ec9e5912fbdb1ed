"""Holds a record against the promises. It reads nothing else: no node, no store, no log."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise, product
from posixpath import dirname
from typing import Any

import conduct
import debts
import lineage
import losses
import obligations
from documents import flaw, statement
from record import Json
from truth import Spell, Timeline, in_range

STANDING = ("VERIFIED", "MISMATCH")
GATES = ("certificate", "check", "release")
# A history keeps each release, and this many other events of each shard.
EVENTS_KEPT = 100
OWN_WRITES = ("careless write", "custodian write")
WORK_STORE_LOSSES = ("wipe work store", "damage work store")


@dataclass(frozen=True)
class Violation:
    rule: str
    detail: str


@dataclass(frozen=True)
class Sighting:
    """What one reply says of one shard. Each verdict has a generation of its own, which a void ends."""

    entry: Json
    generation: int
    stands: bool
    shown: Json


def report(entries: list[Json]) -> int:
    violations = check(entries)
    printed: Counter[str] = Counter()
    for violation in violations:
        printed[violation.rule] += 1
        if printed[violation.rule] <= 5:
            print(f"VIOLATION {violation.rule}: {violation.detail}")
    faults = Counter(entry["kind"] for entry in entries if entry["op"] == "fault")
    answered = Counter(entry["op"] for entry in entries if "reply" in entry or "output" in entry)
    histories = {
        entry["job"]: entry["reply"]["events"] for entry in entries if entry["op"] == "history" and "reply" in entry
    }
    print("Faults:", json.dumps(faults, sort_keys=True))
    print("Answered:", json.dumps(answered, sort_keys=True))
    print(
        "Events:",
        json.dumps(Counter(event["what"] for events in histories.values() for event in events), sort_keys=True),
    )
    calm = next((entry["returned"] for entry in entries if entry["op"] == "load"), math.inf)
    statuses = sorted(e["returned"] for e in entries if e["op"] == "status" and "reply" in e and e["invoked"] < calm)
    silence_s, since = max(((after - before, before) for before, after in pairwise(statuses)), default=(0, 0))
    print(f"Longest time without a status: {silence_s:.1f} s, from {since:.1f} s")
    writes = sum(entry["op"] in ("write", "delete-released", *OWN_WRITES) for entry in entries)
    print(f"{faults.total()} faults, {writes} file changes, {answered.total()} replies, {len(violations)} violations")
    return 1 if violations else 0


def check(entries: list[Json]) -> list[Violation]:
    violations = [
        *_whole_run(entries),
        *(Violation(*found) for rules in (conduct, lineage, losses, obligations) for found in rules.check(entries)),
        *_rising(
            "checkpoints kept",
            [(e, e["reply"]["entries"]) for e in entries if e["op"] == "checkpoints" and "reply" in e],
        ),
    ]
    by_job: dict[str, list[Json]] = defaultdict(list)
    for entry in entries:
        by_job[entry.get("job", "")].append(entry)
    wipes = [entry for entry in entries if entry.get("kind") in WORK_STORE_LOSSES]
    spoilers = list(filter(spoils_scans, entries))
    recoveries = [entry for entry in entries if entry["op"] == "recover"]
    violations += (Violation(*found) for found in debts.check(entries, wipes + recoveries))
    for job in (entry for entry in entries if entry["op"] in ("job", "passing job")):
        violations += _manifests_kept(job, by_job[job["job"]], wipes)
    endings = list(_endings(entries))
    for job in (entry for entry in entries if entry["op"] == "job"):
        writes = [entry for entry in by_job[job["job"]] if entry["op"] == "write"]
        replies = [entry for entry in by_job[job["job"]] if "reply" in entry]
        violations += _ledger_order(replies)
        deletions = [entry for entry in by_job[job["job"]] if entry["op"] == "delete-released"]
        violations += _work_done_once(job | {"deletions": deletions}, replies, writes, spoilers, recoveries)
        around = job | {
            "deletions": deletions,
            "elsewhere": _changes_elsewhere(job, entries),
            "endings": endings,
            "outdated": _voided_for("no longer proved elsewhere", replies),
            "unbound": _voided_for("the obligation for which it kept rows has ended", replies),
        }
        for shard in range(job["shards"]):
            violations += _shard(around, shard, replies, Timeline(job, writes, shard), recoveries)
    return violations


def spoils_scans(entry: Json) -> bool:
    return bool(entry["op"] == "fault" and entry["kind"].startswith(("bad worker", *WORK_STORE_LOSSES)))


def _endings(entries: list[Json]) -> Iterator[Json]:
    """Each obligation that an act may have ended, with the time of the first request for that act."""
    asked: dict[str, float] = {}
    for entry in entries:
        if entry["op"] == "withdraw" and not entry.get("reply", {}).get("refusal"):
            yield entry
        elif entry["op"] == "custodian retire":
            invoked = asked.setdefault(entry["request"]["reason"], entry["invoked"])
            ended = entry.get("output", {}).get("act", {}).get("obligations", [])
            yield from ({"id": each, "invoked": invoked} for each in ended)


def _changes_elsewhere(job: Json, entries: list[Json]) -> list[Json]:
    """The writes to other jobs' archives, which may hold or lose rows that a list's advice has counted on."""
    return [
        entry
        for entry in entries
        if (entry["op"] in OWN_WRITES or (entry["op"] == "write" and entry["job"] != job["job"]))
        and entry["path"].startswith("archive/")
    ]


def _voided_for(cause: str, replies: list[Json]) -> set[tuple[int, int]]:
    """The shard and generation of each void that a history puts down to this cause."""
    events = (event for entry in replies if entry["op"] == "history" for event in entry["reply"]["events"])
    return {(e["shard"], e["generation"]) for e in events if e["what"] == "VOID" and cause in str(e)}


def sightings(replies: list[Json], shard: int) -> Iterator[Sighting]:
    for entry in replies:
        reply = entry["reply"]
        if "shards" in reply:
            shown = reply["shards"][shard]
            yield Sighting(entry, shown["generation"], shown["verdict"] in STANDING, shown)
        elif entry["op"] == "history":
            events = [e for e in reply["events"] if e["shard"] == shard and e["what"] in (*STANDING, "VOID")]
            if events and events[-1]["what"] == "VOID":
                yield Sighting(entry, events[-1]["generation"] + 1, False, {"atLeast": True})
        elif entry["op"] in GATES and entry["shard"] == shard:
            if not reply.get("refusal"):
                signed = statement(entry["certificate"] or reply["certificate"])
                shown = {"verdict": "VERIFIED", "manifest": "sha256:" + signed["manifestSha256"]}
                yield Sighting(
                    entry,
                    signed["generation"],
                    True,
                    shown | {name: signed[name] for name in ("sourceRows", "archiveRows")},
                )
            elif reply.get("code") == "certificate-void":
                yield Sighting(entry, statement(entry["certificate"])["generation"] + 1, False, {"atLeast": True})


def _whole_run(entries: list[Json]) -> Iterator[Violation]:
    for entry in entries:
        if entry["op"] == "stuck":
            yield Violation("progress", entry["what"])
        if entry.get("status") == 500 or entry.get("exit", 0) not in range(4):
            yield Violation("no crash", f"{_name(entry)}: {entry.get('error')}")
        note = entry.get("reply", {}).get("note", "")
        if "broke off" in note and entry["op"] == "verify":
            yield Violation("no crash", f"{_name(entry)}: {note}")
        if "exit" in entry and "shards" in entry.get("reply", {}) and not note:
            verdicts = {shown["verdict"] for shown in entry["reply"]["shards"]}
            if entry["exit"] != (1 if "MISMATCH" in verdicts else 0 if verdicts == {"VERIFIED"} else 3):
                yield Violation("exit code", f"{_name(entry)} exited with {entry['exit']} for {sorted(verdicts)}")
        if entry.get("calm") and ("reply" not in entry or note or entry["reply"].get("refusal")):
            yield Violation("progress", f"{_name(entry)} failed after the faults had ended")
    settled = {entry["job"] for entry in entries if entry.get("final") and _settled(entry)}
    for entry in entries:
        if entry["op"] == "job" and entry["job"] not in settled:
            yield Violation("progress", f"{entry['job']} came to no verdicts after the faults had ended")
    if not any(entry["op"] == "end" for entry in entries):
        yield Violation("progress", "the run did not reach its end")
    identities = [entry for entry in entries if entry["op"] == "identity" and "reply" in entry]
    yield from _all_equal("same key", [(entry, entry["reply"]) for entry in identities])
    for entry in entries:
        passed = entry["op"] in GATES and "reply" in entry and not entry["reply"].get("refusal")
        if passed and identities and (cause := flaw(entry, identities[0]["reply"])):
            yield Violation("genuine documents", f"{_name(entry)}: {cause}")


def _manifests_kept(job: Json, own: list[Json], wipes: list[Json]) -> Iterator[Violation]:
    """The clean-up may take no part of a manifest that a verdict, a release or an event names."""
    wiped = min((wipe["invoked"] for wipe in wipes if wipe["returned"] > job["invoked"]), default=math.inf)
    for entry in (entry for entry in own if "reply" in entry and entry["returned"] < wiped):
        if entry["reply"].get("code") == "manifest-lost" or entry["reply"].get("lost"):
            yield Violation("manifest kept", f"{_name(entry)}: {entry['reply']}")


def _ledger_order(replies: list[Json]) -> Iterator[Violation]:
    """`ledgerEntries` counts every entry of the job, so a read that is stale by even one entry shows."""
    statuses = [entry for entry in replies if "shards" in entry["reply"]]
    submits = [entry for entry in replies if entry["op"] == "submit"]
    histories = [entry for entry in replies if entry["op"] == "history"]
    yield from _rising("linearizable reads", [(e, e["reply"]["counters"].get("ledgerEntries", 0)) for e in statuses])
    yield from _rising("runs kept", [(e, e["reply"]["run"]) for e in submits])
    for run, count in Counter(entry["reply"]["run"] for entry in submits).items():
        if count > 1:
            yield Violation("runs kept", f"{submits[0]['job']}: {count} requests were given the run {run}")
    yield from _histories_continue(histories)


def _histories_continue(histories: list[Json]) -> Iterator[Violation]:
    """Each reply against every one that had returned before it began. Of equal replies, the first and last suffice."""
    equal: dict[str, list[Json]] = defaultdict(list)
    for entry in histories:
        equal[json.dumps(entry["reply"]["events"])].append(entry)
    firsts = [min(group, key=lambda entry: entry["returned"]) for group in equal.values()]
    lasts = [max(group, key=lambda entry: entry["invoked"]) for group in equal.values()]
    for earlier, later in product(firsts, lasts):
        if earlier["returned"] < later["invoked"] and not _continues(
            earlier["reply"]["events"], later["reply"]["events"]
        ):
            yield Violation("history kept", f"{_name(later)} does not continue {_name(earlier)}")


def _continues(earlier: list[Json], later: list[Json]) -> bool:
    present = {(event["shard"], event["generation"], event["what"], event["at"]) for event in later}
    oldest = {shard: _oldest_kept(later, shard) for shard in {event["shard"] for event in earlier}}
    kept = [
        event
        for event in earlier
        if (event["shard"], event["generation"], event["what"], event["at"]) in present
        or event["what"] == "RELEASED"
        or event["generation"] > oldest[event["shard"]]
    ]
    return kept == later[: len(kept)]


def _oldest_kept(events: list[Json], shard: int) -> int:
    """The generation up to which a history may have dropped a shard's events."""
    own = [event["generation"] for event in events if event["shard"] == shard and event["what"] != "RELEASED"]
    return int(own[0]) if len(own) >= EVENTS_KEPT else -1


def _work_done_once(
    job: Json, replies: list[Json], writes: list[Json], wipes: list[Json], recoveries: list[Json]
) -> Iterator[Violation]:
    """The files are tiny: the archive and each shard are one scan, and each write calls for one more. A
    recovery has the archive read again, in which a file that was written later may have a scan of its own. Only a wiped
    work store or a bad worker excuses any other. Each verify that leaves every shard with a verdict clears the account.

    A deletion that leaves some of a shard's released files calls for one scan of those, which inherits them all. It
    comes with the shard's next verdict, and so only in a run for which something else has changed."""
    owed, counted, since = job["shards"] + 1, 0, -math.inf
    excused, wipes_left = 0, list(wipes)
    partial = _partial_deletions(job)
    for entry in (
        entry for entry in replies if entry["op"] == "verify" and _settled(entry) and entry["invoked"] > since
    ):
        while wipes_left and wipes_left[0]["invoked"] < entry["returned"]:
            wipe = wipes_left.pop(0)
            # A wipe takes time, and can hit an object and then its replacement.
            excused += 2 * len(job["files"]) * (wipe["returned"] > job["invoked"])
        owed += sum(write["returned"] > since and write["invoked"] < entry["returned"] for write in writes)
        later = {w["path"] for w in writes if w["path"].startswith("archive/") and w["invoked"] < entry["returned"]}
        owed += sum(
            1 + len(later)
            for each in recoveries
            if max(since, job["invoked"]) < each["returned"] and each["invoked"] < entry["returned"]
        )
        scans = entry["reply"]["counters"].get("scanTasks", 0)
        while partial and partial[0]["invoked"] < entry["returned"] and 0 < owed < scans - counted:
            partial.pop(0)
            owed += 1
        excused -= max(0, scans - counted - owed)
        if excused < 0:
            yield Violation(
                "finished tasks not redone",
                f"{_name(entry)}: {scans - counted} more scans, where {owed} were called for",
            )
        owed, counted, since, excused = 0, scans, entry["invoked"], max(0, excused)


def _partial_deletions(job: Json) -> list[Json]:
    left = Counter(dirname(path) for path in job["files"])
    partial = []
    for deletion in job["deletions"]:
        left[dirname(deletion["path"])] -= 1
        if left[dirname(deletion["path"])] > 0:
            partial.append(deletion)
    return partial


def _shard(
    job: Json, shard: int, replies: list[Json], timeline: Timeline, recoveries: list[Json]
) -> Iterator[Violation]:
    seen = list(sightings(replies, shard))
    bounds = {id(sighting.entry) for sighting in seen if "atLeast" in sighting.shown}
    hidden = {id(s.entry) for s in seen if s.shown.get("code") == "file-damaged" and _hides(s.entry, replies, timeline)}
    ranks = [(sighting.entry, (sighting.generation, sighting.stands)) for sighting in seen]
    for earlier, later in _reversals(ranks):
        if id(later[0]) not in bounds and not (id(later[0]) in hidden and later[1][0] == earlier[1][0]):
            rule = "void kept" if later[1][1] else "verdict kept"
            yield Violation(
                rule,
                f"shard {shard}: (generation, stands) is {earlier[1]} in {_name(earlier[0])}, then {later[1]} in {_name(later[0])}",
            )

    for sighting in seen:
        if sighting.entry.get("calm") and not sighting.stands:
            yield Violation("progress", f"{_name(sighting.entry)}, after the faults had ended: {sighting.shown}")
    yield from _refusals(seen, timeline)

    yield from _releases(seen, timeline)

    verdicts: dict[int, list[Sighting]] = defaultdict(list)
    for sighting in seen:
        if sighting.stands:
            verdicts[sighting.generation].append(sighting)
    listings = [entry for entry in replies if _listed(entry)]
    for generation, own in verdicts.items():
        yield from _one_verdict(own)
        yield from _in_history(shard, own, replies)
        yield from _against_files(
            job,
            shard,
            own,
            [s for s in seen if s.generation != generation or not s.stands],
            listings,
            timeline,
            recoveries,
        )


def _hides(entry: Json, replies: list[Json], timeline: Timeline) -> bool:
    """An unreadable file in a live archive hides a verdict that stands, until the first listing after its repair."""
    listings = (e for e in replies if _listed(e) and not e["reply"].get("refusal"))
    since = max((e["invoked"] for e in listings if e is entry or e["returned"] < entry["invoked"]), default=-math.inf)
    return timeline.may_be_stopped(entry | {"invoked": since})


def _releases(seen: list[Sighting], timeline: Timeline) -> Iterator[Violation]:
    statuses = [sighting for sighting in seen if "shards" in sighting.entry["reply"]]
    counts = [(status.entry, status.shown.get("releases") or 0) for status in statuses]
    passes = [(s.entry, 1) for s in seen if s.entry["op"] == "release" and s.stands]
    for earlier, later in _reversals(counts + passes):
        if later[0]["op"] != "release":
            yield Violation("release kept", f"{_name(earlier[0])} gave {earlier[1]}, and {_name(later[0])} {later[1]}")
    for count in {count for _, count in counts if count}:
        # The release is of this generation or a later one.
        generation = max((s.generation for s in statuses if (s.shown.get("releases") or 0) < count), default=0)
        since = _began(generation, seen)
        changed = min((w["invoked"] for w in timeline.source_writes if w["returned"] > since), default=math.inf)
        for s in statuses:
            if s.shown.get("releases") == count and not s.shown.get("released") and s.entry["returned"] < changed:
                yield Violation("release kept", f"{_name(s.entry)}: an unchanged source is not released: {s.shown}")


def _refusals(seen: list[Sighting], timeline: Timeline) -> Iterator[Violation]:
    """No fault is a cause: the files must have called for each refusal, at some time in its own generation."""
    refusals = [sighting for sighting in seen if sighting.shown.get("verdict") == "REFUSED"]
    began = {generation: _began(generation, seen) for generation in {refusal.generation for refusal in refusals}}
    for refusal in refusals:
        entry, reason = refusal.entry, refusal.shown.get("reason") or ""
        spells = timeline.during(began[refusal.generation], entry["returned"])
        if refusal.shown.get("code") == "released-rows-at-risk":
            listed = timeline.during(entry["invoked"], entry["returned"]) if _listed(entry) else spells
            at_risk = _overwritten(spells, timeline) or _rewritten(listed, timeline)
            caused = bool(refusal.shown.get("releases")) and at_risk
        else:
            named = any(isinstance(rows, str) and path in reason for s in spells for path, rows in s.files.items())
            caused = refusal.shown.get("code") == "file-damaged" and named
        if not caused:
            yield Violation("no refusal without a cause", f"{_name(entry)}: {refusal.shown}")


def _overwritten(spells: list[Spell], timeline: Timeline) -> bool:
    """Whether the archive had a key that the source lacked, after a source file was overwritten."""
    first = {path: rows for path, rows in timeline.spells[0].files.items() if path.startswith("source/")}
    overwrites = (s.start for s in timeline.spells if any(s.files.get(p, rows) != rows for p, rows in first.items()))
    since = next(overwrites, math.inf)
    return any(spell.start >= since and kind == "extra" for spell in spells for kind, *_ in spell.answer.offenders)


def _rewritten(spells: list[Spell], timeline: Timeline) -> bool:
    """Whether the sides were equal, but without a row that the shard began with."""
    first = timeline.rows(timeline.spells[0], "source/")
    return any(s.answer.verdict == "VERIFIED" and not first <= timeline.rows(s, "archive/") for s in spells)


def _began(generation: int, seen: list[Sighting]) -> float:
    """The listings that bear on a generation began after the last sight of an older one."""
    older = (s for s in seen if s.generation < generation and "atLeast" not in s.shown)
    return max((float(sighting.entry["invoked"]) for sighting in older), default=-math.inf)


def _one_verdict(own: list[Sighting]) -> Iterator[Violation]:
    for field in ("verdict", "manifest", "sourceRows", "archiveRows", "offenders"):
        yield from _all_equal("re-reads agree", [(s.entry, s.shown[field]) for s in own if field in s.shown])
    for document in ("certificate", "receipt"):
        yield from _all_equal(
            "same certificate", [(s.entry, text) for s in own if (text := s.entry["reply"].get(document))]
        )


def _in_history(shard: int, own: list[Sighting], replies: list[Json]) -> Iterator[Violation]:
    first = min(own, key=lambda sighting: sighting.entry["returned"])
    releases = [("RELEASED", sighting.entry) for sighting in own if sighting.entry["op"] == "release"]
    for what, told in [(first.shown["verdict"], first.entry), *releases]:
        wanted = (shard, first.generation, what, first.shown["manifest"])
        later = next((e for e in replies if e["op"] == "history" and e["invoked"] > told["returned"]), None)
        if later and what != "RELEASED" and first.generation <= _oldest_kept(later["reply"]["events"], shard):
            continue
        if later and not any(
            (e["shard"], e["generation"], e["what"], e.get("manifest")) == wanted for e in later["reply"]["events"]
        ):
            yield Violation("history kept", f"{_name(later)} lacks {wanted} of {_name(told)}")


def _against_files(
    job: Json,
    shard: int,
    own: list[Sighting],
    others: list[Sighting],
    listings: list[Json],
    timeline: Timeline,
    recoveries: list[Json],
) -> Iterator[Violation]:
    """Some one state of the files must explain the verdict, and agree with every listing made while it stood."""
    first = min(own, key=lambda sighting: sighting.entry["returned"])
    last_stood = max(sighting.entry["invoked"] for sighting in own)
    shown = max((sighting.shown for sighting in own), key=len)
    title = f"shard {shard}, generation {first.generation}, first in {_name(first.entry)}"

    spells = timeline.during(_began(first.generation, others), first.entry["returned"])
    fitting = [spell for spell in spells if _explains(job, spell, shown, timeline)]
    if not fitting:
        rule = "no wrong VERIFIED" if shown["verdict"] == "VERIFIED" else "right offenders"
        yield Violation(rule, f"{title}: {shown}, but the files gave {[spell.answer for spell in spells]}")
        return
    passed = [("no pass after a change", s.entry) for s in own if _listed(s.entry)]
    outlived = [
        ("change recorded", e)
        for e in listings
        if first.entry["returned"] < e["invoked"] and e["returned"] < last_stood
    ]
    for rule, entry in passed + outlived:
        folder = "source/" if rule == "change recorded" and timeline.may_be_stopped(entry) else ""
        fitting = [spell for spell in fitting if timeline.could_list(spell.files, entry, folder)]
        if not fitting:
            yield Violation(rule, f"{title}: it stood after {_name(entry)}, which met other files")
            return
    older = (s for s in others if s.stands and s.generation < first.generation)
    release = next((s.entry for s in older if s.entry["op"] == "release"), None)
    if release and shown["verdict"] == "VERIFIED":
        then = timeline.during(release["invoked"], release["returned"])
        released = set.intersection(*(timeline.rows(spell, "source/") for spell in then))
        if not any(released <= timeline.rows(spell, "archive/") for spell in fitting):
            yield Violation("released rows kept", f"{title}: the archive lacks a row of {_name(release)}")
    for entry in (sighting.entry for sighting in own if "files" in sighting.entry["reply"]):
        if not any(_prints(job, spell, entry) for spell in fitting):
            yield Violation("released files", f"{title}: {_name(entry)} printed {entry['reply']['files']}")
    ended = min(
        (s.entry for s in others if s.generation > first.generation), key=lambda entry: entry["returned"], default=None
    )
    if ended and any(last_stood < each["returned"] and each["invoked"] < ended["returned"] for each in recoveries):
        return
    # A write that had ended before a listing upheld the verdict cannot be what ended it.
    upheld = max(
        (entry["invoked"] for _, entry in passed + outlived if not timeline.may_be_stopped(entry)), default=-math.inf
    )
    # The entry of a misplaced source row says whether the archive has a copy, which may lie in any shard's files.
    if ended and any(each.get("archiveCopy") for each in shown.get("offenders", [])):
        changes = (write for write in timeline.archive_writes if write["returned"] > max(upheld, fitting[0].start))
        if any(write["invoked"] < ended["returned"] for write in changes):
            return
    if (
        ended
        and _advice_outdated(job, shown, _began(first.generation, others), ended)
        and (shard, first.generation) in job["outdated"]
    ):
        return
    # The next run lists a shard anew if its advice names an obligation that has ended.
    if (
        ended
        and (shard, first.generation) in job["unbound"]
        and any(act["id"] in shown.get("reason", "") and act["invoked"] < ended["returned"] for act in job["endings"])
    ):
        return
    if ended and not any(
        spell.voids and fitting[0].start < spell.start < ended["returned"] and before.end > upheld
        for before, spell in pairwise(timeline.spells)
    ):
        yield Violation("no void without a change", f"{title}: gone in {_name(ended)}")


def _advice_outdated(job: Json, shown: Json, began: float, ended: Json) -> bool:
    """A list that lets archive rows go rests on owed rows being proved in other archives."""
    endangers = any(each["kind"] != "missing" for each in shown.get("offenders", []))
    return endangers and any(
        began < each["returned"] and each["invoked"] < ended["returned"] for each in job["elsewhere"]
    )


def _prints(job: Json, spell: Spell, release: Json) -> bool:
    """Whether a release printed just the covered files that are still there and hold no row outside the range."""
    covered = {p for p, rows in spell.files.items() if p.startswith("source/") and all(in_range(job, r) for r in rows)}
    gone = {each["path"] for each in job["deletions"] if each["returned"] < release["invoked"]}
    going = {each["path"] for each in job["deletions"] if each["invoked"] < release["returned"]}
    printed = [path.removeprefix(job["root"]) for path in release["reply"]["files"]]
    return len(set(printed)) == len(printed) and covered - going <= set(printed) <= covered - gone


def _explains(job: Json, spell: Spell, shown: Json, timeline: Timeline) -> bool:
    answer = spell.answer
    if (answer.verdict, answer.source_rows, answer.archive_rows) != (
        shown["verdict"],
        shown["sourceRows"],
        shown["archiveRows"],
    ):
        return False
    listed = [
        (each["kind"], *(int(each["key"][column]) for column in job["key"])) for each in shown.get("offenders", [])
    ]
    if sorted(listed) == sorted(answer.offenders):
        return True
    # While its source is as released, a shard is compared with digests alone, and names files in place of keys.
    as_released = timeline.rows(spell, "source/") == timeline.rows(timeline.spells[0], "source/")
    return bool(as_released and shown.get("released") and shown.get("code") == "released-rows-differ" and not listed)


def _listed(entry: Json) -> bool:
    """Whether the request compared the stores with the ledger."""
    return entry["op"] in GATES or (entry["op"] == "verify" and not entry["reply"].get("note"))


def _settled(entry: Json) -> bool:
    return (
        "reply" in entry
        and not entry["reply"].get("note")
        and all(shown["verdict"] in STANDING for shown in entry["reply"]["shards"])
    )


def _all_equal(rule: str, values: list[tuple[Json, Any]]) -> Iterator[Violation]:
    if other := next((pair for pair in values if pair[1] != values[0][1]), None):
        yield Violation(rule, f"{_name(values[0][0])} has {values[0][1]}, but {_name(other[0])} has {other[1]}")


def _rising(rule: str, values: list[tuple[Json, Any]]) -> Iterator[Violation]:
    for earlier, later in _reversals(values):
        yield Violation(rule, f"{_name(earlier[0])} gave {earlier[1]}, and then {_name(later[0])} gave {later[1]}")


def _reversals(values: Iterable[tuple[Json, Any]]) -> Iterator[tuple[tuple[Json, Any], tuple[Json, Any]]]:
    """Pairs in which a request, invoked after another had returned, got less."""
    moments = [(pair[0][edge], edge, pair) for pair in values for edge in ("invoked", "returned")]
    highest = None
    for _, edge, pair in sorted(moments, key=lambda moment: moment[:2]):
        if edge == "returned" and (highest is None or pair[1] > highest[1]):
            highest = pair
        elif edge == "invoked" and highest and pair[1] < highest[1]:
            yield highest, pair


def _name(entry: Json) -> str:
    return f"line {entry['line']} ({entry['op']} {entry.get('job', '')} at {entry['invoked']:.2f} s)"

"""Doctors a clean record, once for each way in which the product could go wrong, to show that the checker notices.

The record must be rich enough: each plant needs something to doctor, such as a void or a release."""

import base64
import copy
import json
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import checker
from documents import statement
from record import Json

Record = list[Json]
PROCESSES = 3


def report(clean: Record) -> int:
    if checker.check(clean):
        print("The record has violations of its own.")
        return 1
    missed = 0
    with ProcessPoolExecutor(PROCESSES) as pool:
        broken = pool.map(partial(_broken_rules, json.dumps(clean)), [plant for plant, _ in PLANTS])
        for (plant, rule), rules in zip(PLANTS, broken, strict=True):
            print(f"{'caught' if rule in rules else 'MISSED'}  {plant.__name__.replace('_', ' ')}: {rule}")
            missed += rule not in rules
    print(f"{len(PLANTS) - missed} of {len(PLANTS)} planted bugs caught")
    return 1 if missed else 0


def _broken_rules(clean: str, plant: Callable[[Record], None]) -> set[str]:
    entries = json.loads(clean)
    plant(entries)
    return {violation.rule for violation in checker.check(entries)}


def _shown(entries: Record, verdict: str) -> Iterator[tuple[Json, Json]]:
    return (
        (entry, shown)
        for entry in entries
        for shown in entry.get("reply", {}).get("shards", [])
        if shown["verdict"] == verdict
    )


def _answered(entries: Record, op: str) -> list[Json]:
    return [entry for entry in entries if entry["op"] == op and "reply" in entry and not entry["reply"].get("refusal")]


def _append(entries: Record, entry: Json) -> Json:
    """Has a copy of the entry happen after all else."""
    now = max(each["returned"] for each in entries) + 1
    entries.append(copy.deepcopy(entry) | {"invoked": now, "returned": now + 0.1, "line": len(entries) + 1})
    return entries[-1]


def _final(entries: Record, job: str | None = None) -> Json:
    """A job's last verify. The first job's will do, unlike one that a fault made for itself."""
    name = job or next(entry["job"] for entry in entries if entry["op"] == "job")
    return next(entry for entry in entries if entry.get("final") and entry["job"] == name)


def _reread(entries: Record, job: str | None = None) -> Json:
    final = _final(entries, job)
    reply: Json = _append(entries, final | {"op": "status"})["reply"]
    return reply


def _current_certificate(entries: Record) -> Json:
    """That of the first job, in which every change voids."""
    return [entry for entry in _answered(entries, "certificate") if entry["job"] == _final(entries)["job"]][-1]


def _late_file(entries: Record, job: str) -> None:
    _append(
        entries, {"op": "write", "job": job, "path": "archive/workspace=0/planted", "content": [[0, -1, "late", 0]]}
    )


def unread_row_differs(entries: Record) -> None:
    job = next(entry for entry in entries if entry["op"] == "job")
    job["files"]["archive/workspace=0/part-1.parquet"][0][2] = "planted"


def offender_left_out(entries: Record) -> None:
    for _, shown in _shown(entries, "MISMATCH"):
        shown.update(offenders=[], code=None)


def file_counted_twice(entries: Record) -> None:
    for _, shown in _shown(entries, "VERIFIED"):
        shown["archiveRows"] += 9


def verdict_forgotten(entries: Record) -> None:
    _reread(entries)["shards"][0]["verdict"] = "PENDING"


def verdict_changed(entries: Record) -> None:
    _reread(entries)["shards"][0]["manifest"] = "sha256:planted"


def void_forgotten(entries: Record) -> None:
    entry, shown = next(_shown(entries, "VOID"))
    _reread(entries, entry["job"])["shards"][shown["shard"]] = shown | {
        "verdict": shown["voided"],
        "generation": shown["generation"] - 1,
    }


def void_for_no_reason(entries: Record) -> None:
    """A change that came and went may excuse the void of a verdict that followed it, so the plant brings a verdict of
    its own, which no change can excuse."""
    job, shard = next(
        (entry["job"], shown["shard"])
        for entry in entries
        if entry.get("final") and entry["job"].startswith("job")
        for shown in entry["reply"]["shards"]
        if not shown.get("released")
    )
    _void_a_new_verdict(entries, job, shard)


def wipe_voids_a_half_deleted_shard(entries: Record) -> None:
    release = _answered(entries, "release")[0]
    job, shard = release["job"], release["shard"]
    _append(entries, {"op": "delete-released", "job": job, "path": f"source/shard={shard}/part-0.parquet"})
    _append(entries, {"op": "fault", "kind": "wipe work store"})
    _void_a_new_verdict(entries, job, shard)


def _void_a_new_verdict(entries: Record, job: str, shard: int) -> None:
    _reread(entries, job)
    _reread(entries, job)["shards"][shard]["generation"] += 1
    shown = _reread(entries, job)["shards"][shard]
    shown.update(verdict="VOID", generation=shown["generation"] + 2)


def refused_for_no_reason(entries: Record) -> None:
    _reread(entries)["shards"][-1].update(verdict="REFUSED", code="released-rows-at-risk")


def refused_for_a_store_that_was_down(entries: Record) -> None:
    _reread(entries)["shards"][-1].update(verdict="REFUSED", code="store-unavailable")


def refused_for_an_overwrite_long_mended(entries: Record) -> None:
    job = next(entry for entry in entries if entry["op"] == "job")
    path = "source/shard=1/part-0.parquet"
    for rows in (job["files"][path][1:], job["files"][path]):
        _append(entries, {"op": "write", "job": job["job"], "path": path, "content": rows})
    _reread(entries)
    shown = _reread(entries)["shards"][1]
    shown.update(verdict="REFUSED", releases=1, code="released-rows-at-risk", generation=shown["generation"] + 1)


def void_for_a_change_that_a_listing_had_passed(entries: Record) -> None:
    final = _final(entries)
    _reread(entries)
    _late_file(entries, final["job"])
    _append(entries, entries[-1] | {"content": None})
    _append(entries, final)
    shown = _reread(entries)["shards"][-1]
    shown.update(verdict="VOID", generation=shown["generation"] + 1)


def refused_for_an_overwrite_that_never_was(entries: Record) -> None:
    _reread(entries)["shards"][0].update(verdict="REFUSED", releases=1, code="released-rows-at-risk")


def released_row_altered_on_both_sides(entries: Record) -> None:
    release = _answered(entries, "release")[0]
    job, shard = next(e for e in entries if e["op"] == "job" and e["job"] == release["job"]), release["shard"]
    for path in (f"source/shard={shard}/part-0.parquet", f"archive/workspace={shard}/part-0.parquet"):
        content = [[shard, 0, "planted", 0], *job["files"][path][1:]]
        _append(entries, {"op": "write", "job": job["job"], "path": path, "content": content})
    _reread(entries, job["job"])["shards"][shard]["generation"] += 1
    entries[-1]["op"] = "verify"


def check_passes_lost_manifest(entries: Record) -> None:
    _append(entries, _current_certificate(entries) | {"manifestLost": True})


def manifest_names_a_file_twice(entries: Record) -> None:
    lines = _answered(entries, "manifest")[0]["reply"]["lines"]
    lines.append(lines[0])


def release_forgotten(entries: Record) -> None:
    release = _answered(entries, "release")[0]
    _reread(entries, release["job"])["shards"][release["shard"]]["releases"] = None


def second_release_forgotten(entries: Record) -> None:
    for count in (1001, 1000):
        _reread(entries)["shards"][0].update(releases=count, released=True)


def unchanged_source_no_longer_released(entries: Record) -> None:
    _reread(entries)["shards"][0].update(releases=1000, released=None)


def clean_up_takes_a_page_of_the_history(entries: Record) -> None:
    _append(entries, {"op": "passing job", "job": "planted"})
    _append(entries, {"op": "evidence", "job": "planted", "reply": {"lost": ["planted"]}})


def clean_up_shuts_the_gate(entries: Record) -> None:
    _append(entries, {"op": "passing job", "job": "planted"})
    _append(entries, {"op": "check", "job": "planted", "reply": {"refusal": "planted", "code": "manifest-lost"}})


def release_names_another_file(entries: Record) -> None:
    _answered(entries, "release")[0]["reply"]["files"] = ["planted"]


def check_passes_late_file(entries: Record) -> None:
    fetched = _current_certificate(entries)
    _late_file(entries, fetched["job"])
    _append(entries, fetched | {"op": "check", "certificate": fetched["reply"]["certificate"]})


def seen_change_not_recorded(entries: Record) -> None:
    fetched = _current_certificate(entries)
    _late_file(entries, fetched["job"])
    _append(entries, fetched | {"reply": {"refusal": "files changed"}})
    _reread(entries, fetched["job"])


def certificate_signed_anew(entries: Record) -> None:
    _append(entries, _current_certificate(entries))["reply"]["certificate"] += "\n"


def signature_forged(entries: Record) -> None:
    reply = _current_certificate(entries)["reply"]
    forged = {"signatures": [{"sig": base64.b64encode(bytes(64)).decode()}]}
    reply["certificate"] = json.dumps(json.loads(reply["certificate"]) | forged)


def receipt_withheld(entries: Record) -> None:
    next(entry for entry in _answered(entries, "release") if "exit" not in entry)["reply"]["receipt"] = None


def release_left_out_of_history(entries: Record) -> None:
    for entry in _answered(entries, "history"):
        entry["reply"]["events"] = [event for event in entry["reply"]["events"] if event["what"] != "RELEASED"]


def evidence_not_rebuilt(entries: Record) -> None:
    _answered(entries, "check")[-1]["reply"]["refusal"] = "the manifest is lost"


def verify_needs_a_second_try(entries: Record) -> None:
    next(entry for entry in entries if entry.get("calm"))["reply"]["shards"][-1]["verdict"] = "REFUSED"


def key_replaced(entries: Record) -> None:
    _append(entries, _answered(entries, "identity")[0])["reply"]["publicKey"] = "planted"


def read_stale_by_one_entry(entries: Record) -> None:
    _reread(entries)["counters"]["ledgerEntries"] -= 1


def acknowledged_run_lost(entries: Record) -> None:
    _append(entries, next(entry for entry in _answered(entries, "submit") if entry["job"].startswith("job")))


def history_rewritten(entries: Record) -> None:
    _append(entries, _answered(entries, "history")[-1])["reply"]["events"][0]["what"] = "planted"


def history_rewritten_behind_a_slow_read(entries: Record) -> None:
    first = _append(entries, _answered(entries, "history")[-1])
    slow, last = _append(entries, first), _append(entries, first)
    slow.update(invoked=first["invoked"], returned=last["invoked"] + 0.05)
    for entry in (slow, last):
        entry["reply"]["events"][-1]["by"] = "planted"


def scan_redone(entries: Record) -> None:
    entries[:] = [entry for entry in entries if not checker.spoils_scans(entry)]
    final = _final(entries)
    _append(entries, final)
    _append(entries, final)
    _append(entries, final)["reply"]["counters"]["scanTasks"] += 1


def job_never_ends(entries: Record) -> None:
    del _final(entries)["reply"]


def wrong_exit_code(entries: Record) -> None:
    _final(entries)["exit"] = 3


def leader_fails(entries: Record) -> None:
    _append(entries, {"op": "status", "status": 500})


def minority_answers(entries: Record) -> None:
    outage = _append(entries, {"op": "outage"})
    _reread(entries)
    outage["returned"] = entries[-1]["returned"] + 1


def certificate_outlives_a_recovery(entries: Record) -> None:
    fetched = _current_certificate(entries)
    _append(entries, {"op": "recover"})
    _append(entries, fetched | {"op": "check", "certificate": fetched["reply"]["certificate"]})


def full_disk_refuses(entries: Record) -> None:
    _reread(entries)["shards"][-1].update(verdict="REFUSED", reason="No space left on device")


def table_needs_a_waiver_for_itself(entries: Record) -> None:
    _answered(entries, "check")[-1]["waivedFor"] = _answered(entries, "check")[-1]["job"]


def unchanged_table_stops_another(entries: Record) -> None:
    entries[:] = [entry for entry in entries if entry["op"] != "recover"]
    _answered(entries, "check")[-1]["waivedFor"] = "planted"


def mended_table_stops_another(entries: Record) -> None:
    entries[:] = [entry for entry in entries if entry["op"] != "recover"]
    mended = next(entry["job"] for entry in entries if entry["op"] == "job" and entry["job"].startswith("rewritten"))
    [entry for entry in _answered(entries, "check") if entry["job"] != mended][-1]["waivedFor"] = mended


def waiver_gives_up_an_unchanged_table(entries: Record) -> None:
    entries[:] = [entry for entry in entries if entry["op"] != "recover"]
    next(entry for entry in entries if "waivedFor" in entry)["waivers"] = ["planted"]


def blank_follows_only_a_fault_of_a_store(entries: Record) -> None:
    call = _answered(entries, "check")[0]
    entries[:] = [entry for entry in entries if entry["op"] != "recover" or entry["invoked"] > call["returned"]]
    call.update(waivedFor="wide-0", waivedBlank=True)
    fault = next(entry for entry in entries if entry["op"] == "fault")
    entries.append(fault | {"kind": "planted store", "invoked": call["invoked"], "returned": call["returned"]})


def key_is_logged(entries: Record) -> None:
    _append(entries, {"op": "leak", "what": "planted"})


def majority_is_silent(entries: Record) -> None:
    _append(entries, {"op": "load"})["returned"] += 21


def majority_is_silent_after_an_outage(entries: Record) -> None:
    load = _append(entries, {"op": "load"})
    _append(entries, {"op": "no majority"})
    load["returned"] += 25


def worker_crashes_on_sigterm(entries: Record) -> None:
    _append(entries, {"op": "terminate", "node": "planted", "code": 143})


def _live_job(entries: Record) -> str:
    return str(next(entry["job"] for entry in entries if entry["op"] == "job" and entry["live"]))


def _live_file(entries: Record, content: list[list[int | str]] | str) -> None:
    _append(entries, {"op": "write", "job": _live_job(entries), "path": "archive/workspace=0/p", "content": content})


def _check_live_shard(entries: Record) -> None:
    job = _live_job(entries)
    _append(entries, [entry for entry in _answered(entries, "check") if entry["job"] == job][-1])


def live_archive_hides_a_copy_in_another_folder(entries: Record) -> None:
    _live_file(entries, [[3, 0, "text 3 0", 0]])
    _check_live_shard(entries)


def live_archive_passes_beside_an_unreadable_file(entries: Record) -> None:
    _live_file(entries, "planted")
    _check_live_shard(entries)


def _live_file_voids_the_last_shard(entries: Record, content: list[list[int | str]] | str) -> None:
    job = _live_job(entries)
    _reread(entries, job)
    _reread(entries, job)["shards"][-1]["generation"] += 1
    _live_file(entries, content)
    shown = _reread(entries, job)["shards"][-1]
    shown.update(verdict="VOID", generation=shown["generation"] + 2)


def row_of_another_shard_voids_a_live_one(entries: Record) -> None:
    _live_file_voids_the_last_shard(entries, [[0, -5, "late", 0]])


def row_outside_the_range_voids_a_live_shard(entries: Record) -> None:
    _live_file_voids_the_last_shard(entries, [[3, -5, "late", 1000]])


def unreadable_file_voids_a_live_shard(entries: Record) -> None:
    _live_file_voids_the_last_shard(entries, "planted")


def repaired_file_still_hides_a_live_verdict(entries: Record) -> None:
    job = _live_job(entries)
    _live_file(entries, "planted")
    _append(entries, entries[-1] | {"content": None})
    _append(entries, _final(entries, job))
    _reread(entries, job)["shards"][-1].update(verdict="REFUSED", code="file-damaged", reason="archive/workspace=0/p")


def release_prints_a_row_outside_the_range(entries: Record) -> None:
    release = next(entry for entry in _answered(entries, "release") if entry["job"] == _live_job(entries))
    release["reply"]["files"].append(release["reply"]["files"][0].replace("part-0", "part-2"))


def _careless(entries: Record, command: str) -> Json:
    return next(entry for entry in entries if entry["op"] == f"careless {command}")


def audit_misses_a_loss(entries: Record) -> None:
    _careless(entries, "audit")["exit"] = 0


def only_copy_is_called_extra(entries: Record) -> None:
    next(entry for entry in entries if entry.get("why") == "lost")["why"] = "called extra"


def release_prints_an_archive_file(entries: Record) -> None:
    _careless(entries, "release")["output"]["files"].append("archive/workspace=0/part-0.parquet")


def range_is_narrowed_after_a_release(entries: Record) -> None:
    _append(entries, _careless(entries, "verify"))["terms"]["before"] = 1


def edited_job_keeps_its_verdicts(entries: Record) -> None:
    _careless(entries, "verify")["terms"]["sources"].reverse()


def _owed(reply: Json, state: str) -> Json:
    return next(each for shown in reply["shards"] for each in shown.get("obligations", []) if each["state"] == state)


def gate_records_nothing(entries: Record) -> None:
    for entry in entries:
        for shown in entry.get("reply", {}).get("shards", []):
            shown["obligations"] = [each for each in shown.get("obligations", []) if each["kind"] != "release"]


def obligation_replaced(entries: Record) -> None:
    _owed(_reread(entries), "proved")["id"] = "planted"


def obligation_ends_by_itself(entries: Record) -> None:
    shown = _reread(entries)["shards"]
    next(each for one in shown for each in one.get("obligations", []) if each["kind"] == "release")["state"] = "retired"


def withdrawal_forgotten(entries: Record) -> None:
    act = _answered(entries, "withdraw")[0]
    owed = _reread(entries, act["job"])["shards"][act["shard"]]["obligations"]
    next(each for each in owed if each["id"] == act["id"])["state"] = "proved"


def _custodial(entries: Record, step: str) -> list[Json]:
    """The steps of the first custodian, whose story is whole."""
    table = next(entry["table"] for entry in entries if entry["op"] == "custodian")
    return [e for e in entries if e["op"] == f"custodian {step}" and e["table"] == table and "error" not in e]


def _audit_after(entries: Record, step: str, passed: bool) -> None:
    """Gives the next audit the signed record of another."""
    audits, line = _custodial(entries, "findings"), _custodial(entries, step)[0]["line"]
    other = next(each["output"] for each in audits if statement(each["output"]["signed"])["passed"] == passed)
    next(each for each in audits if each["line"] > line)["output"] = other


def withdrawn_erasure_still_excuses_a_loss(entries: Record) -> None:
    _audit_after(entries, "withdraw", passed=True)


def half_done_erasure_fails_an_audit(entries: Record) -> None:
    withdrawn = _custodial(entries, "withdraw")[0]["request"]["ids"]
    entries.remove(next(e for e in _custodial(entries, "erase") if e["output"]["act"]["id"] in withdrawn))
    for withdrawal in _custodial(entries, "withdraw"):
        entries.remove(withdrawal)
    _audit_after(entries, "erase", passed=False)


def top_up_passes_without_a_late_row(entries: Record) -> None:
    late = next(each for each in _custodial(entries, "write") if each["path"].startswith("source/") and each["content"])
    late["content"].append([late["content"][0][0], -1, "never archived", 0])


def retirement_forgotten(entries: Record) -> None:
    shard = _custodial(entries, "retire")[0]["request"]["shards"][0]
    _append(entries, _custodial(entries, "verdicts")[-1])["output"]["shards"][shard]["obligations"][0]["state"] = (
        "proved"
    )


def erasure_counts_a_row_twice(entries: Record) -> None:
    _custodial(entries, "erase")[0]["output"]["act"]["rows"] += 1


def repeated_erasure_is_recorded_twice(entries: Record) -> None:
    _custodial(entries, "erase")[-1]["output"]["act"]["id"] = "another"


def audits_left_out_of_history(entries: Record) -> None:
    history = _custodial(entries, "history")[-1]["output"]
    history["events"] = [event for event in history["events"] if event["what"] != "AUDITED"]


def _go_on(entries: Record, step: str, **fields: object) -> Json:
    """Adds a step to the story of the first cataloguer, or else of the first custodian."""
    return _append(entries, {"op": f"custodian {step}", "table": _keeper(entries)["table"], **fields})


def _keeper(entries: Record) -> Json:
    starts = [entry for entry in entries if entry["op"] == "custodian"]
    return next((start for start in starts if start.get("firstDay")), starts[0])


def _last_sound(entries: Record, step: str) -> Json:
    """The keeper's last verdicts or findings in which shard 2 is VERIFIED."""
    table = _keeper(entries)["table"]
    outputs = (e["output"] for e in reversed(entries) if e["op"] == f"custodian {step}" and e["table"] == table)
    if step == "findings":
        return next(each for each in outputs if statement(each["signed"])["passed"])
    return next(each for each in outputs if each["shards"][2]["verdict"] == "VERIFIED")


def _empty_workspace(entries: Record) -> None:
    """No story erases or retires this one."""
    start = _keeper(entries)
    written = (e["path"] for e in entries if e["op"] == "custodian write" and e["table"] == start["table"])
    paths = [path for path in [*start["files"], *written] if path.startswith("archive/workspace=6/")]
    emptied = _go_on(entries, "write", path=paths[0], content=[])
    entries += [emptied | {"path": path} for path in paths[1:]]


def stale_catalog_passes_a_neighbours_gate(entries: Record) -> None:
    _empty_workspace(entries)
    _go_on(entries, "neighbour", output={"refusal": None, "waivers": []})


def stale_catalog_passes_a_rolling_audit(entries: Record) -> None:
    _empty_workspace(entries)
    _go_on(entries, "findings", output=_last_sound(entries, "findings"))


def _add_late_row(entries: Record, row: list[int | str], *folders: str) -> None:
    for folder in folders:
        _go_on(entries, "write", path=f"{folder}/planted.parquet", content=[row])
    _go_on(entries, "verdicts", output=_last_sound(entries, "verdicts"))


def skipped_file_hides_an_extra_row(entries: Record) -> None:
    _add_late_row(entries, [6, -1, "planted", 1], "archive/workspace=6")


def top_up_repeats_an_owed_key(entries: Record) -> None:
    start = _keeper(entries)
    owed = (row for path, rows in start["files"].items() if path.startswith("source/") for row in rows)
    row = next(row for row in owed if row[0] == 6)
    _add_late_row(entries, [*row[:2], "planted", row[3]], "source/shard=2", "archive/workspace=6")


def lost_catalog_makes_a_neighbour_waive(entries: Record) -> None:
    first = _custodial(entries, "verdicts")[0]
    answer = {"refusal": None, "waivers": [first["table"]]}
    entries.insert(entries.index(first), first | {"op": "custodian neighbour", "output": answer})


def outage_ends_a_custodians_run(entries: Record) -> None:
    _custodial(entries, "verdicts")[0]["output"]["shards"][0].update(verdict="REFUSED", code="store-unavailable")


def _after_a_bad_worker(entries: Record) -> Json:
    """The last shard of the first job, in a new generation."""
    _reread(entries)
    _append(entries, {"op": "fault", "kind": "bad worker"})
    shown: Json = _reread(entries)["shards"][-1]
    shown["generation"] += 1
    return shown


def wrong_hash_lists_a_sound_row(entries: Record) -> None:
    key = dict(zip(next(entry["key"] for entry in entries if entry["op"] == "job"), (3, 0), strict=True))
    _after_a_bad_worker(entries).update(verdict="MISMATCH", offenders=[{"kind": "altered", "key": key}])


def wrong_hash_refuses_a_shard(entries: Record) -> None:
    _after_a_bad_worker(entries).update(verdict="REFUSED", code="results-inconsistent")


def misread_refuses_a_sound_file(entries: Record) -> None:
    _after_a_bad_worker(entries).update(verdict="REFUSED", code="file-damaged", reason="archive/workspace=3/part-0")


def wrong_hash_passes_a_late_row(entries: Record) -> None:
    _late_file(entries, _final(entries)["job"])
    entries[-1].update(path="archive/workspace=3/planted", content=[[3, -1, "late", 0]])
    _after_a_bad_worker(entries)


def worker_ignores_sigterm(entries: Record) -> None:
    _append(entries, {"op": "terminate", "node": "planted", "code": 0})["returned"] += 31


def _show_checkpoint(entries: Record) -> Json:
    reply: Json = _append(entries, _answered(entries, "checkpoints")[-1])["reply"]
    return reply


def ledger_lacks_a_checkpoints_release(entries: Record) -> None:
    _show_checkpoint(entries)["standings"] = ["AHEAD"]


def sound_ledger_reports_a_rollback(entries: Record) -> None:
    _show_checkpoint(entries)["rolledBack"] = True


def checkpoint_goes_back(entries: Record) -> None:
    _show_checkpoint(entries)["entries"] -= 1


def old_ledger_passes_an_audit(entries: Record) -> None:
    _append(entries, {"op": "old ledger", "exits": {"audit": 0, "check": 3}})


def _list_members(entries: Record) -> list[str]:
    names: list[str] = _append(entries, _answered(entries, "list members")[-1])["reply"]["names"]
    return names


def addition_forgotten(entries: Record) -> None:
    _append(entries, {"op": "members", "words": ["add", "planted=host"], "status": 0})
    _list_members(entries)


def removed_member_returns(entries: Record) -> None:
    _append(entries, {"op": "members", "words": ["remove", "planted"], "status": 0})
    for listed in _answered(entries, "list members"):
        listed["reply"]["names"].append("planted")
    _list_members(entries)


def member_vanishes(entries: Record) -> None:
    _list_members(entries).pop()


def removed_node_answers(entries: Record) -> None:
    _append(entries, {"op": "removed node", "server": "planted"})
    _reread(entries)
    entries[-1]["server"] = "planted"


PLANTS: list[tuple[Callable[[Record], None], str]] = [
    (unread_row_differs, "no wrong VERIFIED"),
    (file_counted_twice, "no wrong VERIFIED"),
    (offender_left_out, "right offenders"),
    (verdict_forgotten, "verdict kept"),
    (verdict_changed, "re-reads agree"),
    (void_forgotten, "void kept"),
    (void_for_no_reason, "no void without a change"),
    (wipe_voids_a_half_deleted_shard, "no void without a change"),
    (refused_for_no_reason, "no refusal without a cause"),
    (refused_for_an_overwrite_that_never_was, "no refusal without a cause"),
    (refused_for_an_overwrite_long_mended, "no refusal without a cause"),
    (refused_for_a_store_that_was_down, "no refusal without a cause"),
    (void_for_a_change_that_a_listing_had_passed, "no void without a change"),
    (released_row_altered_on_both_sides, "released rows kept"),
    (check_passes_lost_manifest, "no pass without a manifest"),
    (manifest_names_a_file_twice, "true manifest"),
    (release_forgotten, "release kept"),
    (second_release_forgotten, "release kept"),
    (unchanged_source_no_longer_released, "release kept"),
    (clean_up_takes_a_page_of_the_history, "manifest kept"),
    (clean_up_shuts_the_gate, "manifest kept"),
    (release_names_another_file, "released files"),
    (check_passes_late_file, "no pass after a change"),
    (seen_change_not_recorded, "change recorded"),
    (certificate_signed_anew, "same certificate"),
    (signature_forged, "genuine documents"),
    (receipt_withheld, "genuine documents"),
    (release_left_out_of_history, "history kept"),
    (evidence_not_rebuilt, "progress"),
    (verify_needs_a_second_try, "progress"),
    (key_replaced, "same key"),
    (read_stale_by_one_entry, "linearizable reads"),
    (acknowledged_run_lost, "runs kept"),
    (history_rewritten, "history kept"),
    (history_rewritten_behind_a_slow_read, "history kept"),
    (scan_redone, "finished tasks not redone"),
    (job_never_ends, "progress"),
    (wrong_exit_code, "exit code"),
    (leader_fails, "no crash"),
    (minority_answers, "no answer without a majority"),
    (certificate_outlives_a_recovery, "a recovery voids all"),
    (full_disk_refuses, "a full disk only stalls"),
    (mended_table_stops_another, "no refusal without a cause"),
    (waiver_gives_up_an_unchanged_table, "no refusal without a cause"),
    (table_needs_a_waiver_for_itself, "no refusal without a cause"),
    (unchanged_table_stops_another, "no refusal without a cause"),
    (blank_follows_only_a_fault_of_a_store, "no refusal without a cause"),
    (key_is_logged, "no secret shown"),
    (majority_is_silent, "a majority answers"),
    (majority_is_silent_after_an_outage, "a majority answers"),
    (worker_crashes_on_sigterm, "a worker stops cleanly"),
    (live_archive_hides_a_copy_in_another_folder, "no pass after a change"),
    (live_archive_passes_beside_an_unreadable_file, "no pass after a change"),
    (row_of_another_shard_voids_a_live_one, "no void without a change"),
    (row_outside_the_range_voids_a_live_shard, "no void without a change"),
    (unreadable_file_voids_a_live_shard, "no void without a change"),
    (repaired_file_still_hides_a_live_verdict, "verdict kept"),
    (release_prints_a_row_outside_the_range, "released files"),
    (audit_misses_a_loss, "an audit finds each loss"),
    (only_copy_is_called_extra, "no row lost by advice"),
    (release_prints_an_archive_file, "released files"),
    (range_is_narrowed_after_a_release, "released terms kept"),
    (edited_job_keeps_its_verdicts, "no wrong VERIFIED"),
    (gate_records_nothing, "a gate obliges"),
    (obligation_replaced, "obligation kept"),
    (obligation_ends_by_itself, "only an act ends an obligation"),
    (withdrawal_forgotten, "act kept"),
    (withdrawn_erasure_still_excuses_a_loss, "an audit finds each loss"),
    (half_done_erasure_fails_an_audit, "no refusal without a cause"),
    (top_up_passes_without_a_late_row, "no release without its rows"),
    (retirement_forgotten, "act kept"),
    (erasure_counts_a_row_twice, "an erasure counts its rows"),
    (repeated_erasure_is_recorded_twice, "a repeat is the same act"),
    (audits_left_out_of_history, "audits kept"),
    (stale_catalog_passes_a_neighbours_gate, "no pass beside a loss"),
    (stale_catalog_passes_a_rolling_audit, "an audit finds each loss"),
    (skipped_file_hides_an_extra_row, "no wrong VERIFIED"),
    (top_up_repeats_an_owed_key, "no wrong VERIFIED"),
    (lost_catalog_makes_a_neighbour_waive, "no refusal without a cause"),
    (outage_ends_a_custodians_run, "no refusal without a cause"),
    (wrong_hash_lists_a_sound_row, "right offenders"),
    (wrong_hash_refuses_a_shard, "no refusal without a cause"),
    (misread_refuses_a_sound_file, "no refusal without a cause"),
    (wrong_hash_passes_a_late_row, "no wrong VERIFIED"),
    (worker_ignores_sigterm, "a worker stops cleanly"),
    (ledger_lacks_a_checkpoints_release, "checkpoints kept"),
    (sound_ledger_reports_a_rollback, "checkpoints kept"),
    (checkpoint_goes_back, "checkpoints kept"),
    (old_ledger_passes_an_audit, "no pass on an old ledger"),
    (addition_forgotten, "members kept"),
    (removed_member_returns, "members kept"),
    (member_vanishes, "members kept"),
    (removed_node_answers, "a removed node answers nothing"),
]

"""Known bugs of verdicts, the gate and audits."""

# The writers are installed apart from mypy.
# mypy: disable-error-code="import-not-found"
import os
import shutil
from datetime import datetime
from pathlib import Path

import pyarrow as pa
from story import STATE, equal_sides, expect, job, put, release, release_and_delete, require, rows, run, verify

MAPPED = "rule: map, map: map.csv"


def init_misses_later_offsets(trigger: bool) -> None:
    """`init` keeps a text whose offsets the archive lacks, even if they begin after its sample."""
    count = 30_000
    early, late = ["2024-01-01 10:00:00+00"] * count, ["2024-06-01 10:00:00+05:30"] * count
    texts = early + late if trigger else late + early
    instants = pa.array([datetime.fromisoformat(text) for text in texts], pa.timestamp("us", "UTC"))
    for shard in (0, 1):
        put(f"src/shard={shard}/a.parquet", rows(shard, range(2 * count)), sent=pa.array(texts))
        put(f"arc/ws={shard}/a.parquet", rows(shard, range(2 * count)), sent=instants)
    expect(0, run("init", "src", "arc"))
    require(verify().returncode != 0, "the draft is VERIFIED, though the archive lacks the offsets")


def unfinished_batch_above_the_shards(trigger: bool) -> None:
    """A batch that lacks its sibling's `_SUCCESS` is refused, wherever `{*}` stands."""
    for shard in (0, 1):
        put(f"src/a/shard={shard}/part.parquet", rows(shard, [0, 1]))
        put(f"src/b/shard={shard}/part.parquet", rows(shard, [2]))
        put(f"arc/ws={shard}/part.parquet", rows(shard, [0, 1, 2]))
    for batch in "a" if trigger else "ab":
        Path(f"src/{batch}/_SUCCESS").touch()
    job(source="src/{*}/shard={shard}/")
    reply = verify()
    require(not trigger or reply.returncode != 0, "an unfinished batch is VERIFIED")
    expect(3 if trigger else 0, reply)


def half_a_surrogate_in_json(trigger: bool) -> None:
    """An archive is refused if DuckDB cannot read its JSON column."""
    texts = pa.array([r'"\ud83d"' if trigger else r'"\ud83d\ude00"'])
    put("src/shard=0/a.parquet", rows(0, [0]), doc=texts)
    put("arc/ws=0/a.parquet", rows(0, [0]), doc=texts.cast(pa.json_()))
    job(shards=1)
    Path("job.yaml").write_text(Path("job.yaml").read_text().replace("body: string", "body: string, doc: json"))
    reply = verify()
    require(not trigger or reply.returncode != 0, "half a surrogate pair is VERIFIED")
    expect(3 if trigger else 0, reply)


def audit_passes_other_map(trigger: bool) -> None:
    """`audit` refuses a job file that gives released rows another shard."""
    equal_sides()
    job()
    expect(0, verify())
    release_and_delete(0)
    Path("map.csv").write_text("value,shard\n0,1\n1,0\n")
    folder = "arc" if trigger else "moved"
    os.rename("arc", folder)
    job(archive=f"{folder}/ws={{ws}}/", rule=MAPPED)
    reply = run("audit", "job.yaml", *STATE)
    require(reply.returncode != 0, "the audit passes under the kept rule")
    expect(2, reply)


def audit_ignores_grown_map(trigger: bool) -> None:
    """`audit` places a new workspace by the map that it was given."""
    equal_sides()
    Path("map.csv").write_text("value,shard\n0,0\n1,1\n")
    job(rule=MAPPED)
    expect(0, verify())
    release_and_delete(0)
    put("src/shard=1/new.parquet", rows(7, [0]))
    put("arc/ws=7/new.parquet", rows(7, [0]))
    Path("map.csv").write_text("value,shard\n0,0\n1,1\n7,1\n")
    folder = "arc" if trigger else "moved"
    os.rename("arc", folder)
    job(archive=f"{folder}/ws={{ws}}/", rule=MAPPED)
    reply = run("audit", "job.yaml", "--shard", 0, *STATE)
    require(reply.returncode != 3, "the audit is refused under the kept map")
    expect(0, reply)


def wipe_after_move_stops_own_job(trigger: bool) -> None:
    """After a wipe of the work store, a job whose archive was renamed goes on releasing."""
    equal_sides()
    job()
    expect(0, verify())
    release_and_delete(0)
    if trigger:
        os.rename("arc", "history")
        job(archive="history/ws={ws}/")
    expect(0, verify())
    shutil.rmtree("state/work")
    expect(0, verify())
    reply = release(1)
    require(reply.returncode != 1, f"the next shard is refused: {reply.stderr}")
    expect(0, reply)


STORIES = [
    init_misses_later_offsets,
    unfinished_batch_above_the_shards,
    half_a_surrogate_in_json,
    audit_passes_other_map,
    audit_ignores_grown_map,
    wipe_after_move_stops_own_job,
]

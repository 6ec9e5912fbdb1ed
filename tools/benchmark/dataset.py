"""Writes a workload's source, archive and job file, and the right answer, which follows from the damage that was done."""

# The writers are installed apart from mypy.
# mypy: disable-error-code="import-not-found"

from __future__ import annotations

import json
import shutil
import uuid
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import values
from process import CORES
from tables import WORKLOADS, Side, Table
from writers import write

START_MICROS = 1_704_067_200_000_000
SPAN_MICROS = 365 * values.DAY_MICROS
KINDS = ("missing", "duplicate", "altered", "extra")


@dataclass(frozen=True)
class Batch:
    """Some tenants' rows of one period, which one process makes and writes."""

    workload: str
    folder: Path
    seed: tuple[int, int]
    period: int
    periods: int
    first_sequence: int
    tenants: Any
    shards: Any
    counts: Any
    # The kind of each fault, and its shard.
    faults: list[tuple[str, int]]


def generate(workload: str, folder: Path, scale: float, seed: int) -> None:
    table = WORKLOADS[workload]
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    random = np.random.default_rng(seed)
    scale = 1 if table.rows <= 1000 else scale
    counts = _zipf_counts(round(table.rows * scale), max(round(table.tenants * scale), 2 * table.shards), table)
    tenants, shards = _tenants(table, len(counts), random)
    batches = _batches(workload, folder, seed, tenants, shards, counts)
    source_rows, archive_rows, offenders = Counter[int](), Counter[int](), []
    with ProcessPoolExecutor(CORES, get_context("spawn")) as pool:
        for source, archive, keys in pool.map(_write_batch, sorted(batches, key=lambda each: -each.counts.sum())):
            source_rows.update(source)
            archive_rows.update(archive)
            offenders += keys
    shard_of = dict(zip(_key_text(tenants), shards.tolist()))
    (folder / "shards.csv").write_text("value,shard\n" + "".join(f"{each},{n}\n" for each, n in shard_of.items()))
    counts_text = "".join(f"{shard},{source_rows[shard]}\n" for shard in range(table.shards))
    (folder / "counts.csv").write_text("shard,rows\n" + counts_text)
    (folder / "job.yaml").write_text(_job(workload, table))
    sizes = [file.stat().st_size for file in folder.rglob("part-*")]
    answer = {
        "sourceRows": [source_rows[shard] for shard in range(table.shards)],
        "archiveRows": [archive_rows[shard] for shard in range(table.shards)],
        "offenders": offenders,
    }
    schema = {
        "columns": [[each.name, each.type, each.nullable] for each in table.columns],
        "keyColumns": table.key_columns,
        "text": {"source": table.source.text, "archive": table.archive.text},
        "byPeriod": table.by_period,
        "csv": table.source.csv,
    }
    (folder / "schema.json").write_text(json.dumps(schema))
    (folder / "expected.json").write_text(json.dumps({**answer, "files": len(sizes), "bytes": sum(sizes)}))


def _zipf_counts(rows: int, tenants: int, table: Table) -> Any:
    """One row each; then the whale's share; then the rest in proportion to 1/2, 1/3 and so on."""
    weights = 1 / np.arange(2, tenants + 1)
    shares = np.concatenate([[table.whale_share], (1 - table.whale_share) * weights / weights.sum()])
    return 1 + np.diff(np.round(np.cumsum(shares) * (rows - tenants)), prepend=0).astype(np.int64)


def _tenants(table: Table, count: int, random: Any) -> tuple[Any, Any]:
    """The tenants, and the shard of each. Every shard gets one."""
    numbers = random.permutation(count) + 1
    shards = numbers % table.shards
    if table.columns[0].type == "int":
        return pa.array(numbers), shards
    if table.columns[0].type == "string":
        return pa.array([f"{table.columns[0].name}-{number * 40503 % (1 << 24):06x}" for number in numbers]), shards
    drawn = [int.from_bytes(each) for each in values.random_uuids(random, count).to_pylist()]
    fitted = [each - each % table.shards + int(shard) for each, shard in zip(drawn, shards)]
    return pa.array([each.to_bytes(16) for each in fitted], pa.binary(16)), shards


def _batches(workload: str, folder: Path, seed: int, tenants: Any, shards: Any, counts: Any) -> list[Batch]:
    table = WORKLOADS[workload]
    random = np.random.default_rng(seed)
    damaged = np.argsort(-np.bincount(shards, counts))[: table.damage.shards].tolist()
    least, most = table.damage.faults
    hits = [shard for shard in damaged for _ in range(random.integers(least, most + 1))]
    faults = [(KINDS[number % len(KINDS)], shard) for number, shard in enumerate(hits)]
    order = pc.sort_indices(tenants).to_numpy().astype(np.int64)
    groups = [order] if table.by_period else [order[shards[order] == shard] for shard in range(table.shards)]
    batches: list[Batch] = []
    first_sequence = 1
    for members in groups:
        periods = -(-counts[members].sum() // table.batch_rows)
        present = set(shards[members].tolist())
        own = [(fault, random.integers(periods)) for fault in faults if fault[1] in present]
        for period in range(periods):
            share = (counts[members] + (period + members) % periods) // periods
            due = [fault for fault, when in own if when == period]
            place = (workload, folder, (seed, len(batches)), period, periods, first_sequence)
            batches.append(Batch(*place, tenants.take(members), shards[members], share, due))
            first_sequence += share.sum()
    return batches


def _write_batch(batch: Batch) -> tuple[Counter[int], Counter[int], list[list[object]]]:
    table = WORKLOADS[batch.workload]
    random = np.random.default_rng(batch.seed)
    member = np.repeat(np.arange(len(batch.counts)), batch.counts)
    shard, count = batch.shards[member], len(member)
    # A document's revisions follow each other within days.
    begun = np.repeat(random.random(count // values.REVISIONS + 1), values.REVISIONS)[:count]
    in_time = np.argsort(begun + np.arange(count) % values.REVISIONS * 1e-3)
    rank = np.empty(count, np.int64)
    rank[in_time] = np.arange(count)
    step = SPAN_MICROS // batch.periods // count
    micros = START_MICROS + SPAN_MICROS // batch.periods * batch.period + rank * step + random.integers(0, step, count)
    shared = values.Rows(random, batch.tenants.take(member), batch.first_sequence + rank, micros)
    rows = pa.table({column.name: column.make(shared) for column in table.columns})

    hit = _place_faults(batch, table, shard, in_time, random)
    order = {"key": np.arange(count), "time": in_time, "shuffled": random.permutation(count)}[table.order]
    source = order[~np.isin(order, hit["extra"])]
    for number, part in _grouped(source, shard):
        _write_files(table, table.source, rows, part, batch.folder / f"source/shard={number}", batch.period)
    archive = np.concatenate([in_time[~np.isin(in_time, hit["missing"])], hit["duplicate"]])
    archived = _alter(rows, table.altered, hit["altered"])
    if table.by_period:
        _write_files(table, table.archive, archived, archive, batch.folder / f"archive/period={batch.period}", 0)
    else:
        names, archived = _key_text(batch.tenants), archived.remove_column(0)
        for number, part in _grouped(archive, member):
            folder = batch.folder / f"archive/{table.columns[0].name}={names[number]}"
            _write_files(table, table.archive, archived, part, folder, batch.period)

    offenders: list[list[object]] = []
    for kind, numbers in hit.items():
        keys = [_key_text(rows[column.name].take(numbers).combine_chunks()) for column in table.key]
        offenders += [[number, kind, *key] for number, *key in zip(shard[numbers].tolist(), *keys)]
    return _by_shard(shard[source]), _by_shard(shard[archive]), offenders


def _place_faults(batch: Batch, table: Table, shard: Any, in_time: Any, random: Any) -> dict[str, Any]:
    """The rows that each kind of fault hits. No row is hit twice, and a fault takes at most a tenth of its shard."""
    hit = {kind: np.empty(0, np.int64) for kind in KINDS}
    for kind, number in batch.faults:
        own = in_time[shard[in_time] == number]
        length = min(table.damage.rows, max(1, len(own) // 10))
        start = random.integers(len(own) - length + 1)
        run = own[start : start + length]
        hit[kind] = np.concatenate([hit[kind], run[~np.isin(run, np.concatenate(list(hit.values())))]])
    return hit


def _alter(rows: Any, name: str, numbers: Any) -> Any:
    if len(numbers) == 0:
        return rows
    column = rows[name].combine_chunks()
    old = column.take(numbers)
    if pa.types.is_large_string(column.type):
        new = pc.utf8_slice_codeunits(old, 0, -1)
    else:
        new = pc.add(old.cast(pa.int64()), 1).cast(column.type)
    picks = np.arange(len(column))
    picks[numbers] = len(column) + np.arange(len(numbers))
    return rows.set_column(rows.schema.get_field_index(name), name, pa.concat_arrays([column, new]).take(picks))


def _grouped(numbers: Any, group_of: Any) -> list[tuple[int, Any]]:
    ordered = numbers[np.argsort(group_of[numbers], kind="stable")]
    groups, starts = np.unique(group_of[ordered], return_index=True)
    return list(zip(groups.tolist(), np.split(ordered, starts[1:])))


def _by_shard(shards: Any) -> Counter[int]:
    return Counter(dict(enumerate(np.bincount(shards).tolist())))


def _write_files(table: Table, side: Side, rows: Any, numbers: Any, folder: Path, period: int) -> None:
    types = {column.name: column.type for column in table.columns}
    for index, part in enumerate(np.array_split(numbers, -(-len(numbers) // side.file_rows))):
        taken = rows.take(part)
        stored = {name: _stored(taken[name].chunk(0), types[name], side) for name in taken.column_names}
        write(side, pa.table(stored), folder / f"part-{period:04}-{index:04}.{'csv.gz' if side.csv else 'parquet'}")


def _stored(column: Any, column_type: str, side: Side) -> Any:
    if column_type == "uuid":
        return values.uuid_text(column) if "uuid" in side.text else pa.ExtensionArray.from_storage(pa.uuid(), column)
    return column.cast(pa.string()) if column_type in side.text else column


def _key_text(column: Any) -> list[str]:
    """As shardproof prints keys, but for timestamps, which are microseconds."""
    if pa.types.is_fixed_size_binary(column.type):
        return [str(uuid.UUID(bytes=each)) for each in column.to_pylist()]
    return [
        str(each) for each in (column.cast(pa.int64()) if pa.types.is_timestamp(column.type) else column).to_pylist()
    ]


def _job(workload: str, table: Table) -> str:
    tenant = table.columns[0].name
    folders = "" if table.by_period else f"{tenant}={{{tenant}}}/"
    rule = "rule: map, map: shards.csv" if table.by_map else "rule: modulo"
    return "\n".join(
        [
            f"name: {workload}",
            "columns:",
            *(f'  {column.name}: "{column.type}"' for column in table.columns),
            f"key: [{', '.join(column.name for column in table.key)}]",
            f"shards: {{count: {table.shards}, column: {tenant}, {rule}}}",
            'source: {path: "source/shard={shard}/"'
            + (", format: csv, rows: counts.csv}" if table.source.csv else "}"),
            f'archive: {{path: "archive/{folders}"' + (", format: csv}" if table.archive.csv else "}"),
            "",
        ]
    )

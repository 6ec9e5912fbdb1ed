"""Iceberg tables with a past: deletes, imports, renamings and partitions, each combined with the forms that it may take.

Each has the values that it should end with, and Spark's statements. `{t}` is the table, `{p}` its folder and `{s}` those values.
A history whose name begins with `everyday` or `cured` must pass.
"""

import math
from collections.abc import Iterator
from typing import Any

import pyarrow as pa  # type: ignore[import-not-found]

History = tuple[str, pa.Array, list[str]]

NUMBERS = pa.array([0, 1, 2], pa.int64())
COMPACT = "CALL ice.system.rewrite_data_files(table => '{t}', options => map('rewrite-all', 'true'))"
DELETES = {
    "vector": "'format-version' = '3'",
    "positions": "'format-version' = '2', 'write.delete.granularity' = 'partition'",
}
PAIR = pa.struct([("a", pa.int64()), ("b", pa.int64())])

# How a struct is wrapped: Spark's type and value, the path of its fields, and the same for pyarrow.
NESTINGS: dict[str, tuple[str, str, str, Any, Any]] = {
    "list": ("ARRAY<%s>", "array(%s)", "v.element", pa.list_(PAIR), lambda pair: [pair]),
    "lists": (
        "ARRAY<ARRAY<%s>>",
        "array(array(%s))",
        "v.element.element",
        pa.list_(pa.list_(PAIR)),
        lambda pair: [[pair]],
    ),
    "map_of_lists": (
        "MAP<STRING, ARRAY<%s>>",
        "map('k', array(%s))",
        "v.value.element",
        pa.map_(pa.string(), pa.list_(PAIR)),
        lambda pair: [("k", [pair])],
    ),
    "list_in_struct_in_list": (
        "ARRAY<STRUCT<s: ARRAY<%s>>>",
        "array(struct(array(%s)))",
        "v.element.s.element",
        pa.list_(pa.struct([("s", pa.list_(PAIR))])),
        lambda pair: [{"s": [pair]}],
    ),
}

# The struct's first fields and their values, the changes of the table, and what its field b then holds.
CHANGES = {
    "kept": ("a: BIGINT, b: BIGINT", "1, 2", [], 2),
    "renamed": ("a: BIGINT, old: BIGINT", "1, 2", ["RENAME COLUMN %s.old TO b"], 2),
    "replaced": ("a: BIGINT, b: BIGINT", "1, 2", ["DROP COLUMN %s.b", "ADD COLUMN %s.b BIGINT"], None),
    "added": ("a: BIGINT", "1", ["ADD COLUMN %s.b BIGINT"], None),
    "reordered": ("b: BIGINT, a: BIGINT", "2, 1", ["ALTER COLUMN %s.a FIRST"], 2),
}


def create(column: str, rest: str = "") -> str:
    return f"CREATE TABLE {{t}} (id BIGINT, v {column}) USING iceberg {rest}"


def imported(folder: str, query: str) -> list[str]:
    return [f"INSERT OVERWRITE DIRECTORY '{{p}}/data/{folder}' USING parquet {query}", added(folder)]


def added(folder: str) -> str:
    return f"CALL ice.system.add_files('{{t}}', '`parquet`.`{{p}}/data/{folder}`')"


def with_cure(name: str, values: pa.Array, statements: list[str]) -> Iterator[History]:
    yield name, values, statements
    yield f"cured_{name}", values, [*statements, COMPACT]


def deletions() -> Iterator[History]:
    for kind, properties in DELETES.items():
        merging = f"TBLPROPERTIES ({properties}, 'write.delete.mode' = 'merge-on-read')"
        two_files = [
            create("BIGINT", merging),
            *imported("a", "SELECT id, id AS v FROM range(0, 3, 1, 1)"),
            *imported("b", "SELECT id, id AS v FROM range(3, 6, 1, 1)"),
        ]
        twice = ["INSERT INTO {t} SELECT id, id FROM range(0, 5, 1, 1)", "DELETE FROM {t} WHERE id = 3"]
        yield f"everyday_{kind}_twice", NUMBERS, [create("BIGINT", merging), *twice, "DELETE FROM {t} WHERE id = 4"]
        yield from with_cure(
            f"{kind}_of_file_added_again",
            pa.array(range(5), pa.int64()),
            [*two_files, "DELETE FROM {t} WHERE id IN (1, 5)", "DELETE FROM {t} WHERE id < 3", added("a")],
        )
        for name, value in ((f"everyday_{kind}_in_partition", 0.5), (f"{kind}_beside_nan", math.nan)):
            yield (
                name,
                pa.array([value] * 2),
                [
                    create("DOUBLE", f"PARTITIONED BY (v) {merging}"),
                    f"INSERT INTO {{t}} SELECT id, double('{value}') FROM range(0, 3, 1, 1)",
                    "DELETE FROM {t} WHERE id = 2",
                ],
            )


def imports() -> Iterator[History]:
    wider = imported("a", "SELECT id, id AS v, 7L AS other FROM range(0, 3, 1, 1)")
    yield from with_cure("unmapped_column", NUMBERS, [create("BIGINT"), *wider])
    yield (
        "everyday_dropped_column",
        NUMBERS,
        [create("BIGINT, other BIGINT"), *wider, "ALTER TABLE {t} DROP COLUMN other"],
    )
    yield (
        "unmapped_field",
        pa.array([{"a": 0}]),
        [create("STRUCT<a: BIGINT>"), *imported("a", "SELECT 0L AS id, named_struct('a', 0L, 'b', 1L) AS v")],
    )


def nestings() -> Iterator[History]:
    for nesting, (kind, value, path, arrow, wrap) in NESTINGS.items():
        for change, (fields, first, steps, last) in CHANGES.items():
            name = f"{change}_field_in_{nesting}"
            statements = [
                create(kind % f"STRUCT<{fields}>"),
                f"INSERT INTO {{t}} SELECT 0, {value % f'struct({first})'}",
                *(f"ALTER TABLE {{t}} {step % path}" for step in steps),
            ]
            values = pa.array([wrap({"a": 1, "b": last})], arrow)
            if nesting in ("lists", "map_of_lists") and change in ("renamed", "replaced"):
                yield from with_cure(name, values, statements)
            else:
                yield f"everyday_{name}", values, statements


def partitions() -> Iterator[History]:
    one, two = pa.array([{"a": 7}, None, {"a": None}]), pa.array([{"a": 7, "b": 1}, None], PAIR)
    for name, values, fields, partition in (
        ("struct_of_partition", one, "a: BIGINT", "v.a"),
        ("everyday_struct_of_partition_without_nulls", one[:1], "a: BIGINT", "v.a"),
        ("cured_struct_of_partition", one, "a: BIGINT", "bucket(4, v.a)"),
        ("everyday_struct_with_partition", two, "a: BIGINT, b: BIGINT", "v.a"),
    ):
        yield (
            name,
            values,
            [create(f"STRUCT<{fields}>", f"PARTITIONED BY ({partition})"), "INSERT INTO {t} SELECT * FROM {s}"],
        )


HISTORIES = {
    f"iceberg__spark__{name}": (values, statements)
    for kind in (deletions, imports, nestings, partitions)
    for name, values, statements in kind()
}

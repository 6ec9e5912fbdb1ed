"""Writes the template files from which tools/scale makes a data set of any size. Usage: templates.py FOLDER [SETS]

A set is a square of cells, each of which holds rows of one workspace. A source file is a row of the square, shuffled,
and an archive file is a column. The workspace and revision columns hold markers in uncompressed dictionaries, which
the store replaces. The other columns are those of the benchmark's wide table, as pyarrow writes them.
"""

# The writers are installed apart from mypy.
# mypy: disable-error-code="import-not-found"

from __future__ import annotations

import json
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import values
from tables import WIDE

# A cell has the product of its row's and its column's weight in rows, so files have from 0.3 to 26 MB.
WEIGHTS = [2, 40, 6, 96, 12, 3, 64, 20, 8, 164, 16, 4, 48, 24, 10, 32]
WEIGHTS += [5, 80, 14, 2, 28, 128, 7, 18, 36, 3, 56, 9, 22, 44, 11, 12]
SIDE = len(WEIGHTS)
WORKSPACE_MARKER = 0x7A5A_1100_0000_0000
REVISION_MARKER = 0x7A5A_2200_0000_0000
PATCHED = ["workspace_id", "revision"]
# As long as the wide table's payload, but a part of it repeats, so that a row is stored in the target's 150 bytes.
PAYLOAD = [values.text(330, "blocks"), values.text(140, "log")]
KINDS = ["altered", "missing", "duplicate", "extra"]


def cell(random: Any, row: int, column: int) -> Any:
    count = WEIGHTS[row] * WEIGHTS[column]
    micros = 1_700_000_000_000_000 + row * values.DAY_MICROS + np.sort(random.integers(0, values.DAY_MICROS, count))
    numbers = np.arange(count)
    rows = values.Rows(random, pa.array(np.full(count, WORKSPACE_MARKER + column)), numbers, micros)
    made = {each.name: each.make(rows) for each in WIDE.columns}
    made["payload"] = pc.binary_join_element_wise(*(make(rows) for make in PAYLOAD), pa.scalar("", pa.large_string()))
    made["revision"] = pa.array(REVISION_MARKER + column * values.REVISIONS + numbers % values.REVISIONS)
    # The patched columns come first, so that the rest of a file is the same in every copy.
    return pa.table({name: made.pop(name) for name in PATCHED} | made)


def replaced(rows: Any, name: str, column: Any) -> Any:
    return rows.set_column(rows.schema.get_field_index(name), name, column)


def as_rds_exports(rows: Any) -> Any:
    rows = rows.sort_by("created_at")
    rows = replaced(rows, "document_id", values.uuid_text(rows["document_id"].combine_chunks()))
    return replaced(rows, "created_at", pc.binary_join_element_wise(rows["created_at"].cast(pa.string()), "+00", ""))


def damaged(random: Any, rows: Any, kind: str) -> tuple[Any, dict[str, Any]]:
    """The rows with one fault, and its key."""
    at = int(random.integers(len(rows)))
    row = rows.slice(at, 1)
    if kind == "altered":
        row = replaced(row, "author_id", pc.add(row["author_id"], 1))
    elif kind == "extra":
        row = replaced(row, "document_id", values.random_uuids(random, 1))
    before = rows.slice(0, at if kind in ("altered", "missing") else at + 1)
    document = values.uuid_text(row["document_id"].combine_chunks())[0].as_py()
    offender = {"kind": kind, "document": document, "revision": row["revision"][0].as_py() % values.REVISIONS}
    return pa.concat_tables([before, *([] if kind == "missing" else [row]), rows.slice(at + 1)]), offender


def write(path: Path, rows: Any, codec: str) -> dict[str, Any]:
    """Returns where the markers lie, and what the CRC-32 of a patched copy needs."""
    others = [name for name in rows.column_names if name not in PATCHED]
    codecs = dict.fromkeys(PATCHED, "none") | dict.fromkeys(others, codec)
    pq.write_table(rows, path, compression=codecs, write_statistics=others)
    data = path.read_bytes()
    head = pq.read_metadata(path).row_group(0).column(1).data_page_offset

    def offsets(name: str, first: int) -> list[list[int]]:
        markers = pc.unique(rows[name]).to_pylist()
        return [[data.index(marker.to_bytes(8, "little"), 0, head), marker - first] for marker in markers]

    # A CRC is affine in its start value, so these give the whole file's from that of its head.
    zero = zlib.crc32(data[head:], 0)
    return {
        "head": head,
        "workspaces": offsets("workspace_id", WORKSPACE_MARKER),
        "revisions": offsets("revision", REVISION_MARKER),
        "tailCrc": zero,
        "tailCrcByBit": [zlib.crc32(data[head:], 1 << bit) ^ zero for bit in range(32)],
    }


def main(folder: Path, sets: int) -> None:
    folder.mkdir(parents=True)
    random = np.random.default_rng(20)
    files, offenders = {}, {}
    with ThreadPoolExecutor() as pool:
        for number in range(sets):
            square = [[cell(random, row, column) for column in range(SIDE)] for row in range(SIDE)]
            for index in range(SIDE):
                archived = pa.concat_tables([row[index] for row in square]).combine_chunks()
                bad, offenders[f"damaged-{number}-{index}"] = damaged(random, archived, KINDS[index % len(KINDS)])
                for side, rows, codec in (
                    ("source", as_rds_exports(pa.concat_tables(square[index])), "gzip"),
                    ("archive", archived, "zstd"),
                    ("damaged", bad, "zstd"),
                ):
                    name = f"{side}-{number}-{index}"
                    files[name] = pool.submit(write, folder / name, rows, codec)
    index_file = {
        "sets": sets,
        "side": SIDE,
        "tileRows": sum(WEIGHTS) ** 2,
        "revisions": values.REVISIONS,
        "columns": {each.name: each.type for each in WIDE.columns},
        "files": {name: written.result() for name, written in files.items()},
        "offenders": offenders,
    }
    (folder / "index.json").write_text(json.dumps(index_file))


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 1)

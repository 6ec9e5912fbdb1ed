"""Has pyiceberg write or read the tables of read_back_cases.py. Usage: read_back_pyiceberg.py FOLDER write|read"""

import math
import shutil
import sys
from pathlib import Path
from typing import Any

import pyarrow as pa  # type: ignore[import-not-found]
import read_back_cases as cases
from pyiceberg import expressions, manifest, partitioning, serializers, typedef  # type: ignore[import-not-found]
from pyiceberg.catalog.noop import NoopCatalog  # type: ignore[import-not-found]
from pyiceberg.table import (  # type: ignore[import-not-found]
    CommitTableResponse,
    StaticTable,
    Table,
    metadata,
    sorting,
    update,
)


class Folders(NoopCatalog):  # type: ignore[misc]
    """Keeps each table as a Hadoop catalog would keep its first version, since pyiceberg has no such catalog."""

    def commit_table(self, table: Table, _requirements: Any, updates: Any) -> CommitTableResponse:
        changed = update.update_table_metadata(table.metadata, updates)
        serializers.ToOutputFile.table_metadata(changed, table.io.new_output(table.metadata_location), overwrite=True)
        Path(table.metadata_location).with_name("version-hint.text").write_text("1")
        return CommitTableResponse(**{"metadata": changed, "metadata-location": table.metadata_location})


def metadata_file(name: str) -> str:
    hint = cases.table(name) / "metadata" / "version-hint.text"
    return str(hint.with_name(f"v{hint.read_text() if hint.exists() else 1}.metadata.json"))


def create(name: str, values: pa.Array) -> Table:
    catalog = Folders("folders")
    schema = catalog._convert_schema_if_needed(cases.rows(values).schema)
    empty = metadata.new_table_metadata(
        schema, partitioning.PartitionSpec(), sorting.UNSORTED_SORT_ORDER, str(cases.start(name, values)), {}
    )
    return Table(("tables", name), empty, metadata_file(name), catalog._load_file_io(), catalog)


def write() -> None:
    for case in cases.imports("iceberg"):
        table = create(f"iceberg__import__{case.name}", case.meant)
        file = Path(table.location(), "data", "a.parquet")
        case.write(file)
        entry = manifest.DataFile.from_args(
            content=manifest.DataFileContent.DATA,
            file_path=str(file),
            file_format=manifest.FileFormat.PARQUET,
            partition=typedef.Record(),
            record_count=len(case.meant),
            file_size_in_bytes=file.stat().st_size,
        )
        with table.transaction() as change:
            change.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
            with change.update_snapshot().fast_append() as append:
                append.append_data_file(entry)
    for name, values, partitioned in cases.written("iceberg"):
        table = create(f"iceberg__pyiceberg__{name}", values)
        try:
            if partitioned:
                table.update_spec().add_identity("v").commit()
            table.append(cases.rows(values))
        except Exception as failure:  # noqa: BLE001 # No engine partitions by every type.
            print(name, "is not written:", repr(failure)[:100])
            shutil.rmtree(table.location(), ignore_errors=True)


def scan(name: str, condition: Any = "true") -> pa.Table:
    return StaticTable.from_metadata(metadata_file(name)).scan(condition).to_arrow()


def find(name: str, value: pa.Scalar) -> list[int]:
    plain = value.as_py()
    if isinstance(plain, float) and math.isnan(plain):
        condition = expressions.IsNaN("v")
    elif value.type == pa.uuid():
        condition = expressions.AlwaysTrue()  # pyiceberg fails on any comparison of UUIDs, in every table.
    else:
        condition = expressions.EqualTo("v", plain) if value.is_valid else expressions.IsNull("v")
    return list(scan(name, condition)["id"].to_pylist())


if __name__ == "__main__":
    if sys.argv[2] == "write":
        write()
    else:
        cases.report("pyiceberg", ("iceberg",), scan, find)

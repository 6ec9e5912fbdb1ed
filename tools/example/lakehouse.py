"""Stands in for RDS and for a query engine in docs/tables.md.

The standard AWS_* variables say where the store is, and CATALOG where the Iceberg REST catalog is.
"""

import argparse
import json
import os
from typing import Any

import pyarrow as pa  # type: ignore[import-not-found, import-untyped, unused-ignore]
from pyarrow import fs, parquet

SHARDS = 2
WORKSPACES = 4
REVISIONS = 100
ONE_ROW = "workspace_id = 1 and revision = 7"


def rows(workspaces: range, revisions: range) -> Any:
    return pa.Table.from_pylist(
        [
            {"workspace_id": workspace, "revision": revision, "body": f"edit {revision % 10}"}
            for workspace in workspaces
            for revision in revisions
        ]
    )


def batches() -> list[Any]:
    return [rows(range(WORKSPACES), range(first, first + 25)) for first in range(0, REVISIONS, 25)]


def export(name: str) -> None:
    """Writes each shard as RDS exports a snapshot."""
    store = fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region=os.environ["AWS_REGION"])
    for shard in range(SHARDS):
        root = f"shardproof/exports/{name}/shard-{shard}"
        table = rows(range(shard, WORKSPACES, SHARDS), range(REVISIONS))
        parquet.write_table(table, f"{root}/app/public.{name}/1/part-00000.gz.parquet", filesystem=store)
        reports = {
            "export_info_1.json": {"status": "COMPLETE"},
            "export_tables_info_1.json": {"perTableStatus": [{"target": f"app.public.{name}", "status": "COMPLETE"}]},
        }
        for file, report in reports.items():
            with store.open_output_stream(f"{root}/{file}") as out:
                out.write(json.dumps(report).encode())


def iceberg(step: str) -> None:
    import boto3  # type: ignore[import-not-found]
    from pyiceberg.catalog.rest import RestCatalog  # type: ignore[import-not-found]

    endpoint, region = os.environ["AWS_ENDPOINT_URL"], os.environ["AWS_REGION"]
    if step == "create":
        boto3.client("s3tables", endpoint_url=endpoint, region_name=region).create_table_bucket(name="lake")
    settings = {
        "uri": os.environ["CATALOG"],
        "prefix": "lake",
        "warehouse": "s3://lake/",
        "rest.sigv4-enabled": "true",
        "rest.signing-name": "s3",
        "rest.signing-region": region,
        "s3.endpoint": endpoint,
        "s3.region": region,
        "s3.access-key-id": os.environ["AWS_ACCESS_KEY_ID"],
        "s3.secret-access-key": os.environ["AWS_SECRET_ACCESS_KEY"],
    }
    catalog = RestCatalog("lake", **settings)
    if step == "create":
        catalog.create_namespace("history")
        table = catalog.create_table("history.revisions", schema=batches()[0].schema)
        with table.update_spec() as spec:
            spec.add_identity("workspace_id")
        for batch in batches():
            table.append(batch)
        return
    table = catalog.load_table("history.revisions")
    if step == "compact":
        table.overwrite(table.scan().to_arrow())
    elif step == "delete":
        table.delete(ONE_ROW)
    else:
        table.manage_snapshots().rollback_to_snapshot(table.current_snapshot().parent_snapshot_id).commit()


def delta(step: str) -> None:
    from deltalake import DeltaTable, write_deltalake  # type: ignore[import-not-found]

    location, options = "s3://shardproof/lake/comments", {"allow_http": "true"}
    if step == "create":
        for batch in batches():
            write_deltalake(location, batch, mode="append", partition_by=["workspace_id"], storage_options=options)
        return
    table = DeltaTable(location, storage_options=options)
    if step == "compact":
        table.optimize.compact()
        table.create_checkpoint()
        table.vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)
    elif step == "delete":
        table.delete(ONE_ROW)
    else:
        table.restore(table.version() - 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("format", choices=["iceberg", "delta"])
    parser.add_argument("step", choices=["export", "create", "compact", "delete", "roll-back"])
    arguments = parser.parse_args()
    if arguments.step == "export":
        export(arguments.format)
    else:
        (iceberg if arguments.format == "iceberg" else delta)(arguments.step)


if __name__ == "__main__":
    main()

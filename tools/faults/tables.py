"""Keeps an archive's files as an Iceberg or Delta table. Each change is one commit, and replaced data files stay, so only
the metadata tells which rows the table holds. A change back to earlier rows names the earlier file again, as a rollback does."""

import hashlib
import json
import uuid
from abc import ABC, abstractmethod
from typing import Any

from parquet import varint
from record import Json
from servers import Catalog
from stores import Store


class Lake(ABC):
    def __init__(self, store: Store, folder: str, columns: dict[str, str]) -> None:
        self.url = store.url + folder
        self.settings: Json = {}
        self._store = store
        self._folder = folder
        self._types = {name: "long" if kind == "int" else kind for name, kind in columns.items()}
        self._uuid = str(uuid.uuid4())
        self._commits = 0
        self._written: set[str] = set()
        # Each data file's name, bytes and count of rows, by the path that it would have in a plain archive.
        self._files: dict[str, tuple[str, bytes, int]] = {}

    def put(self, path: str, content: bytes | None, rows: int = 0, suffix: str = "") -> None:
        old = self._files.pop(path, None)
        if content:
            name = f"data/{hashlib.sha256(path.encode() + content).hexdigest()[:16]}{suffix}.parquet"
            if name not in self._written:
                self._write(name, content)
            self._files[path] = (name, content, rows)
        self._commit(old[0] if old else None, path)
        self._commits += 1

    def compact(self, path: str) -> None:
        self.put(path, *self._files[path][1:], suffix=f"-{self._commits}")

    def _write(self, name: str, content: bytes) -> str:
        self._store.put(self._folder + name, content)
        self._written.add(name)
        return self.url + name

    @abstractmethod
    def _commit(self, removed: str | None, changed: str) -> None: ...


class Delta(Lake):
    def _commit(self, removed: str | None, changed: str) -> None:
        self.settings = {"format": "delta"}
        fields = [{"name": name, "type": kind, "nullable": True, "metadata": {}} for name, kind in self._types.items()]
        metadata = {
            "id": self._uuid,
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps({"type": "struct", "fields": fields}),
            "partitionColumns": [],
            "configuration": {},
        }
        actions: list[Json] = [{"commitInfo": {}}]
        if not self._commits:
            actions += [{"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}, {"metaData": metadata}]
        name, content, _ = self._files.get(changed, (None, b"", 0))
        if removed not in (None, name):
            actions.append({"remove": {"path": removed, "dataChange": True}})
        if name:
            added = {"path": name, "partitionValues": {}, "size": len(content), "modificationTime": 0}
            actions.append({"add": added | {"dataChange": True}})
        self._write(f"_delta_log/{self._commits:020}.json", "".join(json.dumps(a) + "\n" for a in actions).encode())


class Iceberg(Lake):
    def __init__(self, store: Store, folder: str, columns: dict[str, str], catalog: Catalog) -> None:
        super().__init__(store, folder, columns)
        self._catalog = catalog

    def _commit(self, removed: str | None, changed: str) -> None:
        number = self._commits + 1
        fields = [{"id": n, "name": c, "type": t, "required": False} for n, (c, t) in enumerate(self._types.items(), 1)]
        snapshot = {"snapshot-id": number, "sequence-number": number, "timestamp-ms": number, "schema-id": 0}
        mapping = [{"field-id": field["id"], "names": [field["name"]]} for field in fields]
        metadata = {
            "format-version": 2,
            "table-uuid": self._uuid,
            "location": self.url.rstrip("/"),
            "last-sequence-number": number,
            "last-updated-ms": number,
            "last-column-id": len(fields),
            "last-partition-id": 999,
            "default-sort-order-id": 0,
            "sort-orders": [{"order-id": 0, "fields": []}],
            "current-schema-id": 0,
            "schemas": [{"type": "struct", "schema-id": 0, "fields": fields}],
            "default-spec-id": 0,
            "partition-specs": [{"spec-id": 0, "fields": []}],
            "properties": {"schema.name-mapping.default": json.dumps(mapping)},
            "current-snapshot-id": number,
            "snapshots": [snapshot | {"manifest-list": self._manifests(number), "summary": {"operation": "overwrite"}}],
        }
        location = self._write(f"metadata/{number:05}-{self._uuid}.metadata.json", json.dumps(metadata).encode())
        self.settings = {"format": "iceberg", "catalog": self._catalog.point(self._uuid, location)}

    def _manifests(self, number: int) -> str:
        entries = [
            {
                ("status", 0): 1,
                ("snapshot_id", 1): number,
                ("sequence_number", 3): number,
                ("data_file", 2): {
                    ("content", 134): 0,
                    ("file_path", 100): self.url + name,
                    ("file_format", 101): "PARQUET",
                    ("partition", 102): {},
                    ("record_count", 103): rows,
                    ("file_size_in_bytes", 104): len(content),
                },
            }
            for name, content, rows in self._files.values()
        ]
        manifest = _avro(entries)
        listed = {
            ("manifest_path", 500): self._write(f"metadata/m{number}.avro", manifest),
            ("manifest_length", 501): len(manifest),
            ("partition_spec_id", 502): 0,
            ("content", 517): 0,
            ("sequence_number", 515): number,
            ("min_sequence_number", 516): number,
            ("added_snapshot_id", 503): number,
            ("added_files_count", 504): len(entries),
            ("existing_files_count", 505): 0,
            ("deleted_files_count", 506): 0,
            ("added_rows_count", 512): sum(rows for _, _, rows in self._files.values()),
            ("existing_rows_count", 513): 0,
            ("deleted_rows_count", 514): 0,
        }
        return self._write(f"metadata/snap-{number}.avro", _avro([listed]))


def _avro(records: list[Any]) -> bytes:
    """A record is a dict by each field's name and id."""
    sync = bytes(16)
    header = _datum(1) + _datum("avro.schema") + _datum(json.dumps(_schema("root", records[0]))) + _datum(0)
    block = b"".join(map(_datum, records))
    return b"Obj\1" + header + sync + _datum(len(records)) + _datum(len(block)) + block + sync


def _schema(name: str, value: object) -> object:
    if not isinstance(value, dict):
        is_narrow = name.endswith(("status", "content", "spec_id", "files_count"))
        return "string" if isinstance(value, str) else "int" if is_narrow else "long"
    fields = [{"name": n, "field-id": number, "type": _schema(n, each)} for (n, number), each in value.items()]
    return {"type": "record", "name": name, "fields": fields}


def _datum(value: Any) -> bytes:
    if isinstance(value, dict):
        return b"".join(map(_datum, value.values()))
    return varint(2 * value) if isinstance(value, int) else _datum(len(value)) + value.encode("ascii")

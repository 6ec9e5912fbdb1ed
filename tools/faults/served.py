"""A table whose source may lie in a database, and whose archive may be an Iceberg or Delta table. It takes the same
writes of whole files as any other, so the checker needs no further rules."""

from dataset import SHARDS, Content, Row, Table
from record import Json
from servers import Servers
from tables import Delta, Iceberg, Lake

SOURCES = ("database", "export of a database", "export")
ARCHIVES = ("iceberg", "delta", "files")


class ServedTable(Table):
    def __init__(self, name: str, servers: Servers, source: str, archive: str) -> None:
        super().__init__(name, servers.store.bucket)
        self._database = servers.database if source != "export" else None
        self._is_exported = source != "database"
        self._relation = name.replace("-", "_") + "_{shard}"
        self._source_rows: dict[str, list[Row]] = {}
        self._lake: Lake | None = None
        if archive == "iceberg":
            self._lake = Iceberg(self._store, f"{name}/table/", self.columns, servers.catalog)
        elif archive == "delta":
            self._lake = Delta(self._store, f"{name}/table/", self.columns)

    def job(self, live: bool) -> Json:
        job = super().job(live)
        if self._database:
            for shard in range(SHARDS):
                relation = self._relation.format(shard=shard)
                source = (
                    job["sources"][shard] if self._is_exported else {"path": f"{self._database.folder_url}{relation}/"}
                )
                job["sources"][shard] = source | {
                    "database": {"url": self._database.url, "table": relation, "connections": 2}
                }
        if self._lake:
            job["archivePath"] = self._lake.url
            job["archiveSettings"]["table"] = self._lake.settings
        return job

    def put(self, path: str, content: Content) -> None:
        assert not isinstance(content, str)
        if path.startswith("archive/") and self._lake:
            self._lake.put(path, self.encode(content) if content else None, len(content or []))
        elif path.startswith("archive/") or self._is_exported:
            super().put(path, content)
        if path.startswith("source/") and self._database:
            self._source_rows[path] = content or []
            self._database.execute(self._refill(path.rpartition("/")[0]))

    def compact(self, path: str) -> None:
        if self._lake:
            self._lake.compact(path)

    def _refill(self, folder: str) -> str:
        relation = self._relation.format(shard=folder.rpartition("=")[2])
        columns = "".join(f"{name} {'bigint' if kind == 'int' else 'text'}, " for name, kind in self.columns.items())
        rows = (row for path, held in self._source_rows.items() if path.startswith(folder) for row in held)
        return (
            f"CREATE TABLE IF NOT EXISTS {relation} ({columns}PRIMARY KEY ({', '.join(self.key)}));"
            f"DELETE FROM {relation};" + "".join(f"INSERT INTO {relation} VALUES {row};" for row in rows)
        )

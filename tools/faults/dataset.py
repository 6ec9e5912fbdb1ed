"""One job's files, and the changes that a mutator makes to them. Every row written goes into the record."""

import hashlib
import json
import random
from pathlib import Path

import parquet
from record import Json, Recorder
from stores import Store
from truth import bears

SHARDS = 4
WORKSPACES = 8
FILES_PER_SHARD = 3
ROWS_PER_WORKSPACE = 18
# A released shard's files may disappear without a void. So only DELETED_SHARD loses files among these, and only once
# its release has been confirmed.
RELEASED_SHARDS = (0, 1)
DELETED_SHARD = 0
REWRITTEN_SHARD = 1
# A job with a range compares the days before this one.
CUT_OFF = 100
FILES_BEFORE_COMPACTION = 8

Row = tuple[int, int, str, int]
# Rows; or text that is no data file; or None where there is no file.
Content = list[Row] | str | None


def assumptions(root: str) -> tuple[Json, Json]:
    """What the source and the archive of a job assume of the run's own S3 server."""
    if not root.startswith("s3://"):
        return {}, {}
    return {"assume": ["complete-listing"]}, {"assume": ["visible-expiry", "separate-copy"]}


class Table:
    """Its key has a name of its own, since jobs with the same key columns may void each other's `extra` keys."""

    def __init__(self, name: str, store: Store) -> None:
        self.name = name
        self.root = f"{store.url}{name}/"
        self.key = ["workspace", f"number_{name.replace('-', '_')}"]
        self.columns = dict.fromkeys(self.key, "int") | {"body": "string", "day": "int"}
        self.source = self.root + "source/shard={shard}/"
        self.archive = self.root + "archive/workspace={workspace}/"
        self._store = store

    def job(self, live: bool) -> Json:
        """As the API takes it."""
        of_source, of_archive = assumptions(self.root)
        return {
            "name": self.name,
            "columns": [{"name": column, "type": kind.upper()} for column, kind in self.columns.items()],
            "key": self.key,
            "shardColumn": "workspace",
            "sources": [{"path": self.source, "settings": of_source}] * SHARDS,
            "archivePath": self.archive,
            "archiveSettings": of_archive,
            "offenderCap": 1000,
            "live": live,
        }

    def put(self, path: str, content: Content) -> None:
        if content is None:
            self._store.delete(f"{self.name}/{path}")
        else:
            self._store.put(f"{self.name}/{path}", self.encode(content))

    def compact(self, path: str) -> None:
        """Gives an archive file another name in one step, which only a table format can do."""

    def encode(self, content: list[Row] | str) -> bytes:
        return content.encode() if isinstance(content, str) else parquet.encode(list(self.columns), content)


class Dataset:
    def __init__(
        self, name: str, store: Store, recorder: Recorder, folder: Path, live: bool = False, ranged: bool = False
    ) -> None:
        self.name = name
        self.table = Table(name, store)
        self.certificates: list[tuple[int, str]] = []
        self.printed: list[str] = []
        self.has_writer = live and ranged
        self._recorder = recorder
        self._serial = 1000
        self._damage: list[list[str]] = []
        self._deleted: set[str] = set()
        self._appended: dict[str, list[Row]] = {}
        self._sound = sound_files()
        if ranged:
            for shard in range(SHARDS):
                self._sound[_source(shard, "part-2")].append((shard, -1, "recent", CUT_OFF))
                self._sound[_archive(shard, "part-1")].append((shard, -2, "recent", CUT_OFF))

        root = self.table.root
        bounds = {"range": {"column": "day", "before": str(CUT_OFF)}} if ranged else {}
        of_source, of_archive = assumptions(root)
        self.job: Json = bounds | self.table.job(live)
        written = {
            "name": name,
            "columns": self.table.columns,
            "key": self.table.key,
            "shards": {"count": SHARDS, "column": "workspace", "rule": "modulo"},
            "source": {"path": self.table.source, **of_source},
            "archive": {"path": self.table.archive, "live": live, **of_archive},
        }
        self.job_file = folder / f"{name}.yaml"
        self.job_file.write_text(json.dumps(written | bounds))
        self._terms: Json = {"shards": SHARDS, "live": live, "before": CUT_OFF if ranged else None}
        with recorder.operation("job", job=name, root=root, key=self.table.key, files=self._sound, **self._terms):
            for path, rows in self._sound.items():
                self.table.put(path, rows)

    def mutate(self, dice: random.Random) -> None:
        deletable = [path for path in self.printed if path not in self._deleted]
        if deletable and dice.random() < 0.3:
            self._delete_released(deletable[0])
        elif dice.random() < (0, 0.7, 1)[len(self._damage)]:
            self._undo(self._damage.pop(dice.randrange(len(self._damage))))
        else:
            self._apply(self._draw_change(dice))

    def append(self, dice: random.Random) -> None:
        """Adds a file beyond the cut-off, which may repeat a compared key. Every so often, it compacts those files."""
        workspace = dice.randrange(WORKSPACES)
        path = _archive(workspace, f"new-{dice.getrandbits(48)}")
        compacted = self._appended if len(self._appended) >= FILES_BEFORE_COMPACTION else {}
        rows = [(workspace, dice.randrange(2 * ROWS_PER_WORKSPACE), "recent", CUT_OFF + 1)]
        rows += [held[0] for held in compacted.values() if held[0][0] == workspace]
        self._write(path, rows)
        for old in compacted:
            self._write(old, None)
        self._appended = ({} if compacted else self._appended) | {path: rows}

    def lose_archive_file(self) -> None:
        self._apply({_archive(SHARDS - 1, "part-0"): None})

    def rewrite_row(self, dice: random.Random) -> None:
        """Drops, alters or swaps one row of REWRITTEN_SHARD on both sides, which therefore stay equal."""
        self._serial += 1
        paths = [_source(REWRITTEN_SHARD, "part-0"), _archive(REWRITTEN_SHARD, "part-0")]
        workspace, number, body, day = self._sound[paths[0]][0]
        altered, swapped = (workspace, number, f"text {self._serial}", day), (workspace, self._serial, body, day)
        instead = dice.choice([[], [altered], [swapped]])
        self._apply({path: instead + self._sound[path][1:] for path in paths})

    def repair(self) -> None:
        while self._damage:
            self._undo(self._damage.pop())

    def checksums(self, shard: int) -> dict[str, str]:
        """The SHA-256 of each file that bears on the shard, once all damage is repaired."""
        return {
            self.table.root + path: hashlib.sha256(self.table.encode(rows)).hexdigest()
            for path, rows in self._sound.items()
            if bears(self._terms, shard, path, rows)
        }

    def _delete_released(self, path: str) -> None:
        self._deleted.add(path)
        with self._recorder.operation("delete-released", job=self.name, path=path):
            self.table.put(path, None)

    def _draw_change(self, dice: random.Random) -> dict[str, Content]:
        self._serial += 1
        late = f"late-{self._serial}"
        workspace = dice.randrange(WORKSPACES)
        shard = workspace % SHARDS
        archive, source = _archive(workspace, "part-0"), _source(workspace, "part-0")
        old = [self._sound[archive][0]]
        new = [(workspace, self._serial, "late", 0)]
        other = _archive(workspace, "part-1")

        def altered(path: str) -> list[Row]:
            # The file keeps its size, so only its version gives the change away.
            first, *rest = self._sound[path]
            return [(first[0], first[1], f"{self._serial:0{len(first[2])}}", first[3]), *rest]

        def past_cut_off(rows: list[Row]) -> list[Row]:
            return [(*rows[0][:3], CUT_OFF), *rows[1:]]

        changes: list[dict[str, Content]] = [
            {_archive(workspace, late): old},
            {_archive(workspace, late): new},
            {_archive(workspace + 1, late): new},
            {_archive(workspace + 1, late): old},
            {_archive(workspace, late): past_cut_off(old)},
            {_archive(workspace, late): self._sound[archive] + self._sound[other], archive: None, other: None},
            {archive: past_cut_off(self._sound[archive])},
            {_archive(workspace, late): "PAR1 cut short"},
            {archive: altered(archive)},
            {archive: self._sound[archive][::-1]},
            {archive: None},
        ]
        if shard != DELETED_SHARD:
            changes += [
                {_source(workspace, late): new},
                {_source(workspace, late): "PAR1 cut short"},
                {_source(workspace + 1, late): new}
                if (workspace + 1) % SHARDS != DELETED_SHARD
                else {source: altered(source)},
                {_source(workspace, late): old, _archive(workspace, late): old},
                {source: altered(source)},
                {source: self._sound[source][::-1]},
            ]
        if shard not in RELEASED_SHARDS:
            changes += [{source: None}, {_source(workspace, late): new, _archive(workspace, late): new}]
        return dice.choice(changes)

    def _apply(self, change: dict[str, Content]) -> None:
        if not any(path in paths for path in change for paths in self._damage):
            self._damage.append(list(change))
            for path, content in change.items():
                self._write(path, content)

    def _undo(self, paths: list[str]) -> None:
        for path in paths:
            self._write(path, self._sound.get(path))

    def _write(self, path: str, content: Content) -> None:
        with self._recorder.operation("write", job=self.name, path=path, content=content):
            self.table.put(path, content)


def sound_files() -> dict[str, list[Row]]:
    files: dict[str, list[Row]] = {}
    for workspace in range(WORKSPACES):
        for number in range(ROWS_PER_WORKSPACE):
            row = (workspace, number, f"text {workspace} {number}", number)
            files.setdefault(_source(workspace, f"part-{number % FILES_PER_SHARD}"), []).append(row)
            files.setdefault(_archive(workspace, f"part-{number % 2}"), []).append(row)
    return files


def _source(workspace: int, name: str) -> str:
    return f"source/shard={workspace % SHARDS}/{name}.parquet"


def _archive(workspace: int, name: str) -> str:
    return f"archive/workspace={workspace}/{name}.parquet"

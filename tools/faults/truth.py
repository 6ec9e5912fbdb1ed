"""What a job's files were at each moment, and the verdict that they deserve, worked out from the rows alone."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from record import Json

# Path to rows, or to text where the file is unreadable. A row is a workspace, a number, a body and a day.
Files = dict[str, Any]


@dataclass(frozen=True)
class Answer:
    verdict: str
    source_rows: int = 0
    archive_rows: int = 0
    offenders: frozenset[tuple[str, int, int]] = frozenset()


@dataclass
class Spell:
    """One state of a shard's files. A write takes effect at an unknown point, so neighbouring spells overlap."""

    files: Files
    answer: Answer
    start: float
    voids: bool = True
    end: float = math.inf


class Timeline:
    """The files that bear on one shard. The deletion of a released source is no change, and is left out."""

    def __init__(self, job: Json, writes: list[Json], shard: int) -> None:
        self.live = job["live"]
        self._job = job
        self._shard = shard
        files = {path: rows for path, rows in job["files"].items() if bears(job, shard, path, rows)}
        self.spells = [Spell(files, self._judge(files), -math.inf)]
        self.archive_writes = list(_with_compared_rows(job, writes))
        self.source_writes = [write for write in writes if write["path"].startswith(f"source/shard={shard}/")]
        for write in writes:
            path, content = write["path"], write["content"]
            added = {path: content} if content is not None and bears(job, shard, path, content) else {}
            if added or path in files:
                voids = not self._only_stops(path, added.get(path, files.get(path)))
                files = {other: rows for other, rows in files.items() if other != path} | added
                self.spells[-1].end = write["returned"]
                self.spells.append(Spell(files, self._judge(files), write["invoked"], voids))

    def during(self, start: float, end: float) -> list[Spell]:
        return [spell for spell in self.spells if spell.start <= end and spell.end >= start]

    def could_list(self, files: Files, entry: Json, folder: str = "") -> bool:
        """A listing is not atomic: it may meet each file at another moment of the request."""
        spells = self.during(entry["invoked"], entry["returned"])
        paths = (path for path in set(files).union(*(spell.files for spell in spells)) if path.startswith(folder))
        return all(any(spell.files.get(path) == files.get(path) for spell in spells) for path in paths)

    def may_be_stopped(self, entry: Json) -> bool:
        """Whether the request may have met an unreadable file in a live archive, which stops all and voids none."""
        spells = self.during(entry["invoked"], entry["returned"])
        return any(self._only_stops(path, rows) for spell in spells for path, rows in spell.files.items())

    def rows(self, spell: Spell, folder: str) -> set[tuple[Any, ...]]:
        """The compared rows below a folder."""
        readable = (rows for path, rows in spell.files.items() if path.startswith(folder) and not isinstance(rows, str))
        return {tuple(row) for rows in readable for row in rows if in_range(self._job, row)}

    def _only_stops(self, path: str, content: Any) -> bool:
        return bool(self.live and path.startswith("archive/") and isinstance(content, str))

    def _judge(self, files: Files) -> Answer:
        if any(isinstance(rows, str) for rows in files.values()):
            return Answer("REFUSED")
        compared = {path: [row for row in rows if in_range(self._job, row)] for path, rows in files.items()}
        return judge(compared, self._shard, self._job["shards"])


def in_range(job: Json, row: Sequence[Any]) -> bool:
    return job["before"] is None or bool(row[3] < job["before"])


def bears(job: Json, shard: int, path: str, content: Any) -> bool:
    if not path.startswith("archive/"):
        return path.startswith(f"source/shard={shard}/")
    if not job["live"] or isinstance(content, str):
        return True
    return any(row[0] % job["shards"] == shard and in_range(job, row) for row in content)


def _with_compared_rows(job: Json, writes: list[Json]) -> Iterator[Json]:
    """The writes to archive files that hold or held compared rows, of any shard."""
    files = dict(job["files"])
    for write in (write for write in writes if write["path"].startswith("archive/")):
        contents = (files.get(write["path"]), write["content"])
        if any(in_range(job, row) for rows in contents if isinstance(rows, list) for row in rows):
            yield write
        files[write["path"]] = write["content"]


def judge(files: Files, shard: int, shards: int) -> Answer:
    source: dict[tuple[int, int], list[Any]] = defaultdict(list)
    archive: dict[tuple[int, int], list[Any]] = defaultdict(list)
    misplaced = set()
    for path, rows in files.items():
        for workspace, number, *content in rows:
            if path.startswith("source/"):
                source[workspace, number].append(content)
                if workspace % shards != shard:
                    misplaced.add((workspace, number))
            elif workspace % shards == shard:
                archive[workspace, number].append(content)
                if not path.startswith(f"archive/workspace={workspace}/"):
                    misplaced.add((workspace, number))
    offenders = set()
    for key in {*source, *archive}:
        kinds = {
            "misplaced": key in misplaced,
            "duplicate": len(source[key]) > 1 or len(archive[key]) > 1,
            "missing": not archive[key],
            "extra": not source[key],
            "altered": source[key] != archive[key],
        }
        if kind := next((kind for kind, applies in kinds.items() if applies), None):
            offenders.add((kind, *key))
    counts = [sum(map(len, side.values())) for side in (source, archive)]
    return Answer("MISMATCH" if offenders else "VERIFIED", counts[0], counts[1], frozenset(offenders))

"""A data set of any size that takes no disk: each object is a template file with two dictionaries patched.

A shard's files form tiles. A tile is one set of templates (tools/benchmark/templates.py): as many source files as
archive files, which hold the same rows. Each archive file is one part of one workspace, and its part number goes into
its revisions, so that every key is unique. Each source file mixes the tile's workspaces in the order of time.
"""

import json
import mmap
import random
import struct
import zlib
from bisect import bisect_right
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from typing import Any

BUCKET = "estate"
PROFILE = "estate"
ZIPF_EXPONENT = 0.8
OFFENDER_CAP = 1000
# A full-size shard then has about a thousand bad rows, each in a file of its own.
FILES_PER_BAD_ROW = 40
CLEAN_EVERY = 10


class Template:
    def __init__(self, path: Path, facts: Any) -> None:
        with path.open("rb") as file:
            data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        self.size = len(data)
        self.tail = data[facts["head"] :]
        self._head = bytes(data[: facts["head"]])
        self._facts = facts

    def head(self, parts: dict[int, tuple[int, int]], revisions: int) -> bytearray:
        """The file's start, for the workspace and part of each column of the tile."""
        head = bytearray(self._head)
        for offset, column in self._facts["workspaces"]:
            struct.pack_into("<q", head, offset, parts[column][0])
        for offset, marker in self._facts["revisions"]:
            struct.pack_into("<q", head, offset, parts[marker // revisions][1] * revisions + marker % revisions)
        return head

    def crc32(self, head: bytearray) -> int:
        start, crc = zlib.crc32(head), int(self._facts["tailCrc"])
        for bit, effect in enumerate(self._facts["tailCrcByBit"]):
            crc ^= effect * (start >> bit & 1)
        return crc


@dataclass(frozen=True)
class Shard:
    """`starts` numbers the first archive file of each of the shard's workspaces, and ends with the count of files."""

    starts: list[int]
    damaged: frozenset[int]


class Estate:
    """Objects are numbered in the order of their keys: the archive's first, and then the source's."""

    def __init__(self, templates: Path, rows: int, workspaces: int, shards: int) -> None:
        self.repaired = False
        self._folder = templates
        self._index = json.loads((templates / "index.json").read_text())
        self._side: int = self._index["side"]
        ranks = list(range(1, workspaces + 1))
        random.Random(1).shuffle(ranks)
        weights = [rank**-ZIPF_EXPONENT for rank in ranks]
        scale = rows * self._side / self._index["tileRows"] / sum(weights)
        files = [max(1, round(weight * scale)) for weight in weights]
        self._shards = []
        for shard in range(shards):
            own = range(shard, workspaces, shards)
            files[max(own, key=files.__getitem__)] += -sum(files[shard::shards]) % self._side
            starts = [0, *accumulate(files[shard::shards])]
            bad = 0 if shard % CLEAN_EVERY == 0 else min(OFFENDER_CAP, max(1, starts[-1] // FILES_PER_BAD_ROW))
            self._shards.append(Shard(starts, frozenset(random.Random(shard).sample(range(starts[-1]), bad))))
        self._archive_starts: list[int] = [0, *accumulate(files)]
        self._source_starts = [0, *accumulate(shard.starts[-1] for shard in self._shards)]
        self._side_files: int = self._archive_starts[-1]

    def __len__(self) -> int:
        return 2 * self._side_files

    def key(self, number: int) -> str:
        if number < self._side_files:
            workspace, part = _place(self._archive_starts, number)
            return f"archive/workspace={workspace:07}/part-{part:06}.zstd.parquet"
        shard, part = _place(self._source_starts, number - self._side_files)
        return f"source/shard={shard:04}/part-{part:07}.gz.parquet"

    def source_paths(self) -> list[str]:
        return [f"s3://{BUCKET}/{self.key(number)}" for number in range(self._side_files, len(self))]

    def etag(self, number: int) -> str:
        """Like that of an upload in parts, which is no MD5 of the content. A repair changes it."""
        return f"{number:024x}{zlib.crc32(self._locate(number)[0].encode()):08x}-1"

    def template(self, number: int) -> Template:
        return self._templates[self._locate(number)[0]]

    def head(self, number: int) -> bytearray:
        name, shard, tile, columns = self._locate(number)
        parts = {column: self._part(shard, tile, column) for column in columns}
        return self._templates[name].head(parts, self._index["revisions"])

    def stored_bytes(self) -> int:
        """Exact but for the few bytes by which a damaged file differs, if there is one set of templates."""
        sound: list[int] = [each.size for name, each in self._templates.items() if not name.startswith("damaged")]
        return len(self) * sum(sound) // len(sound)

    def job(self, name: str, places: list[str], workers: int) -> str:
        # A lone worker releases nothing without it. Larger fleets are measured with the gate's second listing.
        one_store = ["one-store"] if workers == 1 else []
        return json.dumps(
            {
                "name": name,
                "columns": self._index["columns"],
                "key": ["workspace_id", "document_id", "revision"],
                "shards": {"count": len(self._shards), "column": "workspace_id", "rule": "modulo"},
                "source": {
                    "path": f"s3://{BUCKET}/source/shard={{shard}}/",
                    "profile": PROFILE,
                    "at": places,
                    "assume": one_store,
                    "shards": {str(shard): {"rows": self._rows(shard)} for shard in range(len(self._shards))},
                },
                "archive": {
                    "path": f"s3://{BUCKET}/archive/workspace={{workspace_id:07}}/",
                    "profile": PROFILE,
                    "at": places,
                    "assume": ["visible-expiry", *one_store],
                },
                "offenderCap": OFFENDER_CAP,
            }
        )

    def expected(self) -> Any:
        """The right answer, in the form of `verify --json`."""
        return {"shards": [self._answer(shard) for shard in range(len(self._shards))]}

    @cached_property
    def _templates(self) -> dict[str, Template]:
        return {name: Template(self._folder / name, facts) for name, facts in self._index["files"].items()}

    def _rows(self, shard: int) -> int:
        return self._tiles(shard) * int(self._index["tileRows"])

    def _damaged(self, shard: int) -> frozenset[int]:
        return frozenset() if self.repaired else self._shards[shard].damaged

    def _answer(self, shard: int) -> Any:
        offenders = []
        for file in self._damaged(shard):
            column, tile = divmod(file, self._tiles(shard))
            workspace, part = self._part(shard, tile, column)
            fault = self._index["offenders"][self._name("damaged", tile, column)]
            revision = part * self._index["revisions"] + fault["revision"]
            key = {"workspace_id": str(workspace), "document_id": fault["document"], "revision": str(revision)}
            offenders.append({"kind": fault["kind"], "key": key})
        rows = self._rows(shard)
        surplus = sum({"missing": -1, "altered": 0}.get(each["kind"], 1) for each in offenders)
        counts = {"sourceRows": rows, "archiveRows": rows + surplus}
        return {"shard": shard, "verdict": "MISMATCH" if offenders else "VERIFIED", "offenders": offenders} | counts

    def _locate(self, number: int) -> tuple[str, int, int, range]:
        """An object's template, its shard and tile, and the columns of the tile whose rows it holds."""
        if number >= self._side_files:
            shard, part = _place(self._source_starts, number - self._side_files)
            tile, row = divmod(part, self._side)
            return self._name("source", tile, row), shard, tile, range(self._side)
        workspace, part = _place(self._archive_starts, number)
        position, shard = divmod(workspace, len(self._shards))
        file = self._shards[shard].starts[position] + part
        column, tile = divmod(file, self._tiles(shard))
        kind = "damaged" if file in self._damaged(shard) else "archive"
        return self._name(kind, tile, column), shard, tile, range(column, column + 1)

    def _part(self, shard: int, tile: int, column: int) -> tuple[int, int]:
        """The workspace and part of an archive file. A tile's files lie far apart, so that it mixes workspaces."""
        position, part = _place(self._shards[shard].starts, column * self._tiles(shard) + tile)
        return position * len(self._shards) + shard, part

    def _tiles(self, shard: int) -> int:
        return self._shards[shard].starts[-1] // self._side

    def _name(self, kind: str, tile: int, index: int) -> str:
        return f"{kind}-{tile % self._index['sets']}-{index}"


def _place(starts: list[int], number: int) -> tuple[int, int]:
    """Which of some consecutive groups holds a number, and its position there."""
    group = bisect_right(starts, number) - 1
    return group, number - starts[group]

"""A custodian whose archive has enough files for several segments of the catalog. It compacts them, tops them up and
harms them, and loses, damages and rolls back the catalog in between. Each time it asks all who rely on the catalog: a
rolling audit, a `verify`, and the gate of an unrelated table. debts.py judges it."""

import itertools
import random
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import waivers
from clients import HttpClient
from custodian import Custodian, Refused
from dataset import SHARDS, WORKSPACES, Row, Table, sound_files
from machines import flip_byte
from record import Json, Recorder
from stores import Store

# A segment has up to 2,000 files.
SMALL_FILES = 4400
# The job compares the days from this one. An earlier job has the others, and tells it which files to skip.
FIRST_DAY = 1
NEIGHBOURS_FILE = "source/shard=0/part-0.parquet"

Files = dict[str, list[Row]]


class Cataloguer(Custodian):
    def __init__(self, name: str, store: Store, client: HttpClient, recorder: Recorder, work: Path) -> None:
        super().__init__(Table(name, store), client, recorder, _first_files(), FIRST_DAY)
        self._work = work
        self._serials = itertools.count(100_000)
        self._backup: dict[Path, bytes] = {}
        self._earlier = self._job | {
            "name": f"{name}-earlier",
            "range": {"column": "day", "before": str(FIRST_DAY)},
            "sources": [each | {"path": self._table.root + "earlier/shard={shard}/"} for each in self._job["sources"]],
        }
        self._neighbour = Table(f"neighbour-of-{name}", store)
        for path, rows in sound_files().items():
            self._neighbour.put(path, rows)

    def story(self) -> Iterator[bool]:
        """Goes on until a request is refused. It yields False after each round of all harms."""
        harms = [self._lose_file, self._alter_row, self._double_for_lost, self._compact_badly, self._hide_extra_row]
        with suppress(Refused):
            self._verify_other(self._earlier)
            self._release_all()
            self._audit()
            yield True
            while True:
                for harm in self._dice.sample(harms, len(harms)):
                    self._backup = {file: content for file in self._segments() if (content := _read(file))}
                    self._dice.choice([self._compact, self._move_into_earlier_file, self._top_up_anew])()
                    self._ask_all()
                    yield True
                    with self._changed(harm()):
                        self._ask_all()
                    yield True
                yield False

    def _ask_all(self) -> None:
        questions: list[Callable[[], None]] = [self._ask_neighbour, self._ask_neighbour, self._verify]
        questions += [lambda: self._audit(reread=0.04), lambda: self._verify_other(self._earlier)]
        for ask in self._dice.sample(questions, len(questions)):
            if self._dice.random() < 0.25:
                self._harm_catalog()
            ask()

    def _ask_neighbour(self) -> None:
        """A waiver holds for one verdict, so a new verdict shows which tables are unproved now."""
        job = self._neighbour.job(live=False)
        self._neighbour.put(NEIGHBOURS_FILE, sound_files()[NEIGHBOURS_FILE])
        self._verify_other(job)
        body = {"job": job, "claims": [{"shard": 0}], "waive": waivers.REASON}
        risks: list[str] = []
        reply = self._call("check", body, about=job["name"])
        while risks != (risks := waivers.named(reply["outcomes"][0].get("refusal"))) and risks:
            reply = self._call("check", body | {"risks": risks}, about=job["name"])
        outcome = reply["outcomes"][0]
        answer: Json = {"refusal": outcome.get("refusal"), "code": outcome.get("code")}
        waivers.note_given_up(answer, reply)
        self._recorder.note("custodian neighbour", table=self._table.name, output=answer)

    def _verify_other(self, job: Json) -> None:
        body = {"job": job, "shards": list(range(SHARDS))}
        self._finished(job["name"], self._call("verify", body, uuid.uuid4().hex, about=job["name"])["run"])

    def _harm_catalog(self) -> None:
        how, files = self._dice.choice(["lost", "partly lost", "damaged", "rolled back", "stale"]), self._segments()
        for file in files:
            older = [content for content in self._backup.values() if content != _read(file)] if how == "stale" else []
            if how in ("lost", "rolled back") or (how == "partly lost" and self._dice.random() < 0.3):
                file.unlink(missing_ok=True)
            elif how == "damaged":
                flip_byte(file, self._dice)
            elif older:
                # The object that it has replaced is most likely the one of the nearest size.
                size = len(_read(file))
                _put(file, min(older, key=lambda content: abs(len(content) - size)))
        for file, content in self._backup.items() if how == "rolled back" else ():
            _put(file, content)
        self._recorder.note("catalog harmed", how=how, objects=len(files))

    def _segments(self) -> list[Path]:
        """The job's scratch objects. The name of an audit's job shows how their folder's name begins."""
        return sorted(self._work.glob(f"scratch/{self._audited_as.split('-')[1]}*/*/*"))

    def _compact(self) -> None:
        self._apply(self._compaction(keep=slice(None)))

    def _move_into_earlier_file(self) -> None:
        """The job has skipped that file so far."""
        path = self._pick(compared=True)
        target = self._pick(compared=False, beside=path)
        self._apply({target: self._files[target] + self._files[path], path: []})

    def _top_up_anew(self) -> None:
        """At first, one late row has the key of an owed row."""
        owed = self._files[self._pick(compared=True)][0]
        workspace, serial = owed[0], next(self._serials)
        source = f"source/shard={workspace % SHARDS}/late-{serial}.parquet"
        archive = f"archive/workspace={workspace}/late-{serial}.parquet"
        late = [(workspace, serial, "late", FIRST_DAY)]
        for rows in ([*late, (workspace, owed[1], "again", FIRST_DAY)], late):
            self._apply({source: rows, archive: rows})
            if self._dice.random() < 0.5:
                self._harm_catalog()
            self._verify()
        self._release(workspace % SHARDS)

    def _lose_file(self) -> Files:
        return {self._pick(compared=True): []}

    def _alter_row(self) -> Files:
        """The file keeps its size."""
        path = self._pick(compared=True)
        return {path: [(*row[:2], row[2].swapcase(), row[3]) for row in self._files[path]]}

    def _double_for_lost(self) -> Files:
        path = self._pick(compared=True)
        return {path: [], f"{path.removesuffix('.parquet')}-double.parquet": self._files[self._pick(True, beside=path)]}

    def _compact_badly(self) -> Files:
        return self._compaction(keep=slice(1, None))

    def _hide_extra_row(self) -> Files:
        path = self._pick(compared=False)
        return {path: [(*row[:3], FIRST_DAY) for row in self._files[path]]}

    def _compaction(self, keep: slice) -> Files:
        first = self._pick(compared=True)
        paths = sorted({first, *(self._pick(compared=True, beside=first) for _ in range(3))})
        rows = [row for path in paths for row in self._files[path]]
        merged = f"{first.rpartition('/')[0]}/merged-{next(self._serials)}.parquet"
        return {merged: rows[keep]} | {path: [] for path in paths}

    def _pick(self, compared: bool, beside: str = "archive/") -> str:
        """An archive file in that one's folder, with only rows that the job compares, or with none."""
        folder = beside.rpartition("/")[0] + "/"
        return self._dice.choice(
            [
                path
                for path, rows in self._files.items()
                if path.startswith(folder) and path != beside and all((row[3] >= FIRST_DAY) == compared for row in rows)
            ]
        )

    def _apply(self, change: Files) -> None:
        for path, rows in change.items():
            self._write(path, rows)

    @contextmanager
    def _changed(self, change: Files) -> Iterator[None]:
        before = {path: self._files.get(path, []) for path in change}
        self._apply(change)
        try:
            yield
        finally:
            self._apply(before)


def _first_files() -> Files:
    files: Files = {}
    dice = random.Random(0)
    for number in range(SMALL_FILES):
        row = (number % WORKSPACES, number, "text", 0 if dice.random() < 0.2 else FIRST_DAY)
        files[f"archive/workspace={row[0]}/{number}.parquet"] = [row]
        side = "source" if row[3] >= FIRST_DAY else "earlier"
        files.setdefault(f"{side}/shard={row[0] % SHARDS}/all.parquet", []).append(row)
    return files


def _read(file: Path) -> bytes:
    """Empty if a sweep has taken it."""
    with suppress(FileNotFoundError):
        return file.read_bytes()
    return b""


def _put(file: Path, content: bytes) -> None:
    with suppress(FileNotFoundError):
        file.write_bytes(content)

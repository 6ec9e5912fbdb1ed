"""An operator who edits a job at random, deletes all that `release` prints, and removes each row that is called `extra`
unless told to keep it. It uses the command line alone, and nobody else touches its files."""

import json
import random
from pathlib import Path

from clients import CommandClient
from dataset import SHARDS, WORKSPACES, Row, Table, assumptions, sound_files
from record import Json, Recorder
from stores import Store

BY_MODULO = [workspace % SHARDS for workspace in range(WORKSPACES)]
# `sources` has each shard's folder, and `placing` each workspace's shard.
RIGHT: Json = {
    "name": "first",
    "sources": [f"source/shard={shard}/" for shard in range(SHARDS)],
    "archive": "archive/workspace={workspace}/",
    "placing": BY_MODULO,
    "map": False,
    "before": None,
    "body": True,
    "live": False,
}
EDITS: list[Json] = [
    {"name": "second"},
    {"name": "second", "before": 9},
    {"before": 9},
    {"body": False},
    {"live": True},
    {"map": True},
    {"map": True, "placing": [1, *BY_MODULO[1:]]},
    {"map": True, "placing": [*BY_MODULO[:-1], 0]},
    {"map": False, "sources": RIGHT["sources"][:2], "placing": [shard % 2 for shard in BY_MODULO]},
    {"sources": RIGHT["sources"][::-1]},
    {
        "name": "swapped",
        "sources": [f"archive/workspace={workspace}/" for workspace in range(WORKSPACES)],
        "archive": "source/shard={*}/",
        "placing": list(range(WORKSPACES)),
        "map": False,
    },
]


class Careless:
    def __init__(self, name: str, client: CommandClient, store: Store, recorder: Recorder, folder: Path) -> None:
        self._table = Table(name, store)
        self._client = client
        self._recorder = recorder
        self._folder = folder
        self._files = sound_files()
        self._terms = RIGHT
        self._released: dict[str, Json] = {}
        self._deleted: set[Row] = set()
        self._was_verified = False
        with recorder.operation("careless", table=name, files=dict(self._files)):
            for path, rows in self._files.items():
                self._table.put(path, rows)

    def open(self) -> None:
        """Puts a deletion, a loss and its audit into even the shortest record."""
        self._verify()
        self._release(0, share=1)
        self._lose_row("archive/workspace=0/part-0.parquet")

    def step(self, dice: random.Random) -> None:
        # Only for rows that were once VERIFIED is the advice promised to be safe.
        if self._was_verified:
            edits = dice.sample(EDITS, dice.choice([0, 1, 1, 1, 2]))
            self._terms = {name: value for terms in [RIGHT, *edits] for name, value in terms.items()}
            if max(self._terms["placing"]) + 1 != len(self._terms["sources"]):
                self._terms = RIGHT
        shards = self._verify()
        if not self._was_verified:
            return
        self._remove_extra_rows(shards)
        verified = [shown["shard"] for shown in shards if shown["verdict"] == "VERIFIED"]
        if verified and dice.random() < 0.7:
            self._release(dice.choice(verified), share=dice.choice([0.5, 1, 1]))
        if self._released and dice.random() < 0.3:
            only_copies = [path for path, rows in self._files.items() if rows[0] in self._deleted]
            self._lose_row(dice.choice(sorted(only_copies or self._files)))

    def _verify(self) -> list[Json]:
        shards: list[Json] = self._run("verify", self._terms, "--json").get("shards", [])
        self._was_verified |= {shown["verdict"] for shown in shards} == {"VERIFIED"}
        return shards

    def _remove_extra_rows(self, shards: list[Json]) -> None:
        extra = {
            (int(offender["key"]["workspace"]), int(offender["key"][self._table.key[1]]))
            for shown in shards
            for offender in shown.get("offenders", [])
            if offender["kind"] == "extra" and "keep" not in shown.get("reason", "") + offender.get("reason", "")
        }
        for path, rows in list(self._files.items()):
            if path.startswith(self._terms["archive"].split("/")[0]) and any(row[:2] in extra for row in rows):
                self._write(path, [row for row in rows if row[:2] not in extra], "called extra")

    def _release(self, shard: int, share: float) -> None:
        fetched = self._run("certificate", self._terms, f"--shard={shard}")
        if "certificate" in fetched:
            file = self._folder / f"{self._table.name}-certificate.json"
            file.write_text(fetched["certificate"])
            printed = self._run("release", self._terms, f"--shard={shard}", str(file)).get("files")
            if printed is not None:
                self._released[self._terms["name"]] = self._terms
                for path in printed[: round(share * len(printed))]:
                    self._deleted.update(self._files.get(path, []))
                    self._write(path, [], "printed")

    def _lose_row(self, path: str) -> None:
        rows = self._files[path]
        self._write(path, rows[1:], "lost")
        for terms in self._released.values():
            self._run("audit", terms, "--json")
        self._write(path, rows, "found")

    def _run(self, command: str, terms: Json, *arguments: str) -> Json:
        file = self._job_file(terms)
        job = f"--job={file}" if command == "release" else str(file)
        with self._client.operation(f"careless {command}", table=self._table.name, terms=terms) as entry:
            # A job that drops a column waives nothing, since that would give its own table's last copies up too.
            waives = terms["body"] and command in ("certificate", "release")
            ended = (self._client.run_gate if waives else self._client.run)(entry, command, *arguments, job)
            entry["stderr"] = ended.stderr[-500:]
            if command in ("verify", "audit") and ended.stdout:
                entry["output"] = json.loads(ended.stdout)
            elif command == "certificate" and ended.returncode == 0:
                entry["output"] = {"certificate": ended.stdout}
            elif command == "release" and ended.returncode == 0:
                entry["output"] = {"files": [line.removeprefix(self._table.root) for line in ended.stdout.splitlines()]}
        output: Json = entry.get("output", {})
        return output

    def _job_file(self, terms: Json) -> Path:
        table = self._table
        shards: Json = {"count": len(terms["sources"]), "column": "workspace", "rule": "modulo"}
        if terms["map"]:
            map_file = self._folder / f"{table.name}.csv"
            map_file.write_text("value,shard\n" + "".join(f"{w},{s}\n" for w, s in enumerate(terms["placing"])))
            shards |= {"rule": "map", "map": str(map_file)}
        uncompared = {} if terms["body"] else {"uncompared": ["body"]}
        waves = {str(shard): {"path": table.root + path} for shard, path in enumerate(terms["sources"])}
        of_source, of_archive = assumptions(table.root)
        job = {
            "name": f"{table.name}-{terms['name']}",
            "columns": {name: kind for name, kind in table.columns.items() if terms["body"] or name != "body"},
            "key": table.key,
            "shards": shards,
            "source": {"shards": waves, **uncompared, **of_source},
            "archive": {"path": table.root + terms["archive"], "live": terms["live"], **uncompared, **of_archive},
        }
        if terms["before"] is not None:
            job["range"] = {"column": "day", "before": terms["before"]}
        file = self._folder / f"{table.name}.yaml"
        file.write_text(json.dumps(job))
        return file

    def _write(self, path: str, rows: list[Row], why: str) -> None:
        with self._recorder.operation("careless write", table=self._table.name, path=path, content=rows, why=why):
            self._table.put(path, rows or None)
        self._files = {other: held for other, held in (self._files | {path: rows}).items() if held}

"""An operator who releases a table, and then erases, tops up, retires and audits it. Between the steps it loses a row and
puts it back. Nobody else touches its files, and it repeats each request until it is answered. debts.py judges it."""

import base64
import random
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from api import NoAnswer
from clients import HttpClient
from dataset import SHARDS, Row, Table, sound_files
from record import Json, Recorder

REDACTED = "removed"
# Longer than any fault.
PATIENCE_S = 900


class Refused(Exception):
    """The story cannot go on. Only the checker knows whether the refusal had a cause."""


class Custodian:
    def __init__(
        self,
        table: Table,
        client: HttpClient,
        recorder: Recorder,
        files: dict[str, list[Row]] | None = None,
        first_day: int = 0,
    ) -> None:
        self._table = table
        self._client = client
        self._recorder = recorder
        self._dice = random.Random(table.name)
        self._files = files or sound_files()
        self._audited_as = ""
        self._acts: list[tuple[str, Json, str]] = []
        with recorder.operation("custodian", table=table.name, files=dict(self._files), firstDay=first_day):
            for path, rows in self._files.items():
                self._table.put(path, rows)
        self._job = table.job(live=False) | ({"range": {"column": "day", "from": str(first_day)}} if first_day else {})

    def story(self) -> Iterator[bool]:
        """Yields after each step. Every step has a workspace of its own, so they may come in any order."""
        steps: list[Callable[[], None]] = [
            partial(self._erase, 0, redact=False),
            partial(self._erase, 1, redact=True),
            partial(self._withdraw_erasure, 2),
            partial(self._retire, 3),
            partial(self._top_up, 4),
            partial(self._top_up, 5),
        ]
        with suppress(Refused):
            for step in [self._release_all, *self._dice.sample(steps, len(steps))]:
                step()
                self._call("history", {"name": self._table.name})
                yield True
            for act in self._acts:
                self._call(*act)

    def _release_all(self) -> None:
        self._verify()
        for shard in range(SHARDS):
            self._release(shard)

    def _erase(self, workspace: int, redact: bool) -> None:
        def erased(every: int, row: Row) -> Row | None:
            if row[0] != workspace or row[1] % every:
                return row
            return (row[0], row[1], REDACTED, row[3]) if redact else None

        self._announce(workspace, redact)
        for every in (3, 1):
            self._rewrite(partial(erased, every))
            self._audit()
            with self._harming(workspace if redact and every == 1 else workspace + SHARDS):
                self._audit()

    def _withdraw_erasure(self, workspace: int) -> None:
        self._act("withdraw", {"name": self._table.name, "ids": [self._announce(workspace, redact=False)]})
        with self._harming(workspace):
            self._audit()

    def _retire(self, shard: int) -> None:
        self._act("retire", {"name": self._table.name, "shards": [shard]})
        self._rewrite(lambda row: None if row[0] == shard else row)
        self._audit()

    def _top_up(self, workspace: int) -> None:
        late = [(workspace, 5000 + number, "late", 7) for number in range(4)]
        path = f"archive/workspace={workspace}/{self._dice.choice(['late', 'part-0'])}.parquet"
        self._write(f"source/shard={workspace % SHARDS}/late.parquet", late)
        self._write(path, late[::-1] + self._files.get(path, []))
        with self._harming(workspace), suppress(Refused):
            self._verify()
            self._release(workspace % SHARDS)
        self._verify()
        self._release(workspace % SHARDS)
        with self._harming(workspace):
            self._audit()

    def _announce(self, workspace: int, redact: bool) -> str:
        selection: Json = {"columns": ["workspace"], "lines": [[str(workspace)]]}
        if redact:
            selection["set"] = [{"column": "body", "text": REDACTED}]
        return self._act("erase", {"job": self._job, "selection": selection})

    def _act(self, path: str, body: Json) -> str:
        while True:
            key = uuid.uuid4().hex
            act = (path, body | {"reason": f"reason {key}"}, key)
            reply = self._call(*act)
            if "act" in reply:
                self._acts.append(act)
                return str(reply["act"]["id"])
            if reply["code"] != "try-again":
                raise Refused

    def _release(self, shard: int) -> None:
        outcome = self._call("check", {"job": self._job, "claims": [{"shard": shard}], "release": True})["outcomes"][0]
        if outcome.get("refusal"):
            raise Refused
        for path in [path for path in self._files if path.startswith(f"source/shard={shard}/")]:
            self._write(path, [])

    def _verify(self) -> None:
        run = self._call("verify", {"job": self._job, "shards": list(range(SHARDS))}, uuid.uuid4().hex)["run"]
        self._recorder.note("custodian verdicts", table=self._table.name, output=self._finished(self._table.name, run))

    def _audit(self, **options: float) -> None:
        audit = self._call("audit", {"job": self._job, **options}, uuid.uuid4().hex)
        self._audited_as = audit["job"]["name"]
        self._table.compact(self._dice.choice([path for path in self._files if path.startswith("archive/")]))
        self._finished(audit["job"]["name"], audit["run"])
        signed = base64.b64decode(self._call("audit-record", {"name": audit["job"]["name"]})["bytes"]).decode()
        self._recorder.note("custodian findings", table=self._table.name, output={"signed": signed})

    def _finished(self, name: str, run: int) -> Json:
        deadline = time.monotonic() + PATIENCE_S
        while (status := self._call("status", {"name": name}))["finishedRun"] < run:
            if time.monotonic() > deadline:
                raise TimeoutError(f"run {run} of {name} did not end")
            time.sleep(0.05)
        return status

    def _call(self, path: str, body: Json, key: str | None = None, about: str | None = None) -> Json:
        """A request `about` another job is not replayed."""
        deadline = time.monotonic() + PATIENCE_S
        op = f"neighbour {path}" if about else f"custodian {path}"
        while "output" not in (entry := self._client.send(op, about or self._table.name, path, body, key)):
            if entry["status"] not in (0, 421, 503):
                if about:
                    raise NoAnswer(entry["status"], entry["error"])
                raise Refused
            if time.monotonic() > deadline:
                raise NoAnswer(entry["status"], entry["error"])
        output: Json = entry["output"]
        return output

    @contextmanager
    def _harming(self, workspace: int) -> Iterator[None]:
        folder = f"archive/workspace={workspace}/"
        path = self._dice.choice(sorted(path for path in self._files if path.startswith(folder)))
        first, *rest = rows = self._files[path]
        self._write(path, self._dice.choice([rest, [(first[0], first[1], "harmed", first[3]), *rest]]))
        try:
            yield
        finally:
            self._write(path, rows)

    def _rewrite(self, change: Callable[[Row], Row | None]) -> None:
        for path, rows in list(self._files.items()):
            if path.startswith("archive/") and (changed := [row for row in map(change, rows) if row]) != rows:
                self._write(path, changed)

    def _write(self, path: str, rows: list[Row]) -> None:
        with self._recorder.operation("custodian write", table=self._table.name, path=path, content=rows):
            self._table.put(path, rows or None)
        self._files = {other: held for other, held in (self._files | {path: rows}).items() if held}

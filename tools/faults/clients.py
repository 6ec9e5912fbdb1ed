"""Clients that record what they ask and get, in one form for the HTTP API and the command line."""

import base64
import hashlib
import json
import os
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import waivers
from api import Access, Api, NoAnswer
from dataset import DELETED_SHARD, SHARDS, Dataset
from record import Json, Recorder

READ_TIMEOUT_S = 1.5
LISTING_TIMEOUT_S = 6
COMMAND_TIMEOUT_S = 300


class Client:
    def __init__(self, name: str, access: Access, recorder: Recorder) -> None:
        self._name = name
        self._access = access
        self._recorder = recorder

    @contextmanager
    def operation(self, op: str, **fields: Any) -> Iterator[Json]:
        with self._recorder.operation(op, client=self._name, **fields) as entry:
            try:
                yield entry
            except NoAnswer as failure:
                entry.update(error=str(failure), status=failure.status)

    @staticmethod
    def _learn(data: Dataset, entry: Json) -> None:
        reply = entry.get("reply")
        if reply and not reply.get("refusal"):
            held = (entry["shard"], reply["certificate"])
            if held not in data.certificates:
                data.certificates.append(held)
            if "files" in reply and entry["shard"] == DELETED_SHARD:
                data.printed = [path.removeprefix(data.table.root) for path in reply["files"]]


class HttpClient(Client):
    def __init__(self, name: str, access: Access, recorder: Recorder) -> None:
        super().__init__(name, access, recorder)
        self._api = Api(access)

    def status(self, data: Dataset, server: str | None = None, pass_on: bool = False) -> Json:
        with self.operation("status", job=data.name, server=server, passOn=pass_on) as entry:
            body = {"name": data.name, "job": data.job, "offenders": True}
            if server is None:
                entry["reply"] = self._api.call("status", body, READ_TIMEOUT_S)
            else:
                entry["reply"] = self._api.ask(server, "status", body, READ_TIMEOUT_S, pass_on)
        return entry

    def verify(self, data: Dataset, patience_s: float, **marks: bool) -> Json:
        """`marks` go into the record: `calm` once faults and changes have ended, `final` for a job's last verify."""
        deadline = time.monotonic() + patience_s
        with self.operation("verify", job=data.name, **marks) as entry:
            run = None
            while time.monotonic() < deadline:
                if run is None:
                    run = self.submit(data.job)
                    continue
                reply = self.status(data).get("reply")
                if reply and reply["finishedRun"] >= run:
                    entry["reply"] = reply
                    break
                time.sleep(0.1)
        return entry

    def gate(
        self,
        op: str,
        data: Dataset,
        shard: int,
        certificate: str | None,
        timeout_s: float = LISTING_TIMEOUT_S,
        **marks: bool,
    ) -> Json:
        """Does `certificate`, `check` or `release`."""
        with self.operation(op, job=data.name, shard=shard, certificate=certificate, **marks) as entry:
            body = {
                "job": data.job,
                "claims": [{"shard": shard, "certificate": certificate}],
                "release": op == "release",
            }
            outcome = self._call(entry, "check", body, timeout_s)["outcomes"][0]
            entry["reply"] = {"refusal": outcome.get("refusal"), "code": outcome.get("code"), **outcome["signed"]}
            if "deletable" in outcome:
                entry["reply"]["files"] = [path for page in outcome["deletable"] for path in self._paths(page)]
        self._learn(data, entry)
        return entry

    def _call(self, entry: Json, path: str, body: Json, timeout_s: float, key: str | None = None) -> Json:
        reply = self._api.call(path, body, timeout_s, key)
        risks: list[str] = []
        # Another table can come to be at risk between a refusal and its waiver.
        while path == "check" and waivers.is_called_for(entry, refusal := reply["outcomes"][0].get("refusal")):
            if risks == (risks := waivers.named(refusal)):
                break
            reply = self._api.call(path, body | {"waive": waivers.REASON, "risks": risks}, timeout_s)
            waivers.note_given_up(entry, reply)
        return reply

    def _paths(self, page: str) -> list[str]:
        """The data files of a manifest's page."""
        node = self._api.call("manifest-node", {"sha256": page}, READ_TIMEOUT_S)
        lines = [line.split("\t") for line in base64.b64decode(node["bytes"]).decode().splitlines()[1:]]
        return [fields[5] for fields in lines if fields[0] != "passed-over"]

    def send(self, op: str, table: str, path: str, body: Json, key: str | None) -> Json:
        """Any request about a table that has rules of its own. A repeat under the same `key` takes effect once."""
        with self.operation(op, table=table, request=body | {"job": None}) as entry:
            entry["output"] = self._call(
                entry, path, body, READ_TIMEOUT_S if path == "status" else 4 * LISTING_TIMEOUT_S, key
            )
        return entry

    def withdraw(self, data: Dataset, shard: int, obligation: str, timeout_s: float = READ_TIMEOUT_S) -> None:
        with self.operation("withdraw", job=data.name, shard=shard, id=obligation) as entry:
            body = {"name": data.name, "ids": [obligation], "reason": "nothing was deleted", "dryRun": False}
            entry["reply"] = {"refusal": self._api.call("withdraw", body, timeout_s).get("refusal")}

    def forget(self, data: Dataset) -> Json:
        with self.operation("forget", job=data.name) as entry:
            entry["reply"] = self._api.call("forget", {"name": data.name}, LISTING_TIMEOUT_S)
        return entry

    def evidence(self, data: Dataset, **marks: bool) -> Json:
        """Reads every node of each manifest that the job's history names."""
        with self.operation("evidence", job=data.name, **marks) as entry:
            events = self._api.call("history", {"name": data.name}, LISTING_TIMEOUT_S)["events"]
            wanted = {event["manifest"].removeprefix("sha256:") for event in events if "manifest" in event}
            found: dict[str, bytes | None] = {}
            while wanted:
                name = wanted.pop()
                found[name] = content = self.node(name)
                lines = [line.split("\t") for line in (content or b"").decode().splitlines()]
                wanted |= {fields[1] for fields in lines if fields[0] in ("page", "archive")} - found.keys()
            entry["reply"] = {"nodes": len(found), "lost": [name for name, content in found.items() if not content]}
        return entry

    def node(self, name: str) -> bytes | None:
        """None if the cluster has no true copy of this node of a manifest."""
        try:
            content = base64.b64decode(self._api.call("manifest-node", {"sha256": name}, LISTING_TIMEOUT_S)["bytes"])
        except NoAnswer as failure:
            if name not in str(failure):
                raise
            return None
        return content if hashlib.sha256(content).hexdigest() == name else None

    def history(self, data: Dataset) -> Json:
        with self.operation("history", job=data.name) as entry:
            entry["reply"] = self._api.call("history", {"name": data.name}, READ_TIMEOUT_S)
        return entry

    def identity(self) -> None:
        with self.operation("identity") as entry:
            reply = self._api.call("overview", {}, READ_TIMEOUT_S)
            entry["reply"] = {"id": reply["id"], "publicKey": reply["publicKey"]}

    def checkpoints(self, seen: list[Json]) -> list[Json]:
        """Shows these to the ledger, and returns its present one if it answers."""
        with self.operation("checkpoints") as entry:
            reply = self._api.call("checkpoints", {"seen": seen, "elsewhere": []}, READ_TIMEOUT_S)
            entry["reply"] = {
                "standings": [each["standing"] for each in reply["seen"]],
                "rolledBack": reply.get("rolledBack", False),
                "entries": reply["current"]["entries"],
            }
            return [reply["current"]]
        return []

    def members(self) -> None:
        with self.operation("list members") as entry:
            entry["reply"] = {
                "names": [node["name"] for node in self._api.call("members", {}, READ_TIMEOUT_S)["nodes"]]
            }

    def workers(self) -> list[str]:
        try:
            return [worker["name"] for worker in self._api.call("overview", {}, READ_TIMEOUT_S)["workers"]]
        except NoAnswer:
            return []

    def submit(self, job: Json) -> int | None:
        entry = self.submit_to(None, job, READ_TIMEOUT_S)
        return int(entry["reply"]["run"]) if "reply" in entry else None

    def submit_to(self, server: str | None, job: Json, timeout_s: float) -> Json:
        with self.operation("submit", job=job["name"]) as entry:
            body = {"job": job, "shards": list(range(SHARDS)), "afresh": False, "release": False}
            if server is None:
                entry["reply"] = self._api.call("verify", body, timeout_s)
            else:
                entry["reply"] = self._api.ask(server, "verify", body, timeout_s, pass_on=True)
        return entry


class CommandClient(Client):
    def report(self, op: str, data: Dataset) -> Json:
        """Does `verify` or `status`."""
        with self.operation(op, job=data.name) as entry:
            ended = self.run(entry, op, data.job_file, "--json")
            if not ended.stdout:
                raise NoAnswer(0, ended.stderr[-500:])
            entry["reply"] = json.loads(ended.stdout)
        return entry

    def gate(self, op: str, data: Dataset, shard: int, certificate: str | None) -> Json:
        with self.operation(op, job=data.name, shard=shard, certificate=certificate) as entry:
            if certificate is None:
                ended = self.run_gate(entry, op, data.job_file, f"--shard={shard}")
            else:
                file = data.job_file.with_name(f"{self._name}-certificate.json")
                file.write_text(certificate)
                ended = self.run_gate(entry, op, file, f"--shard={shard}", f"--job={data.job_file}")
            if ended.returncode == 0:
                entry["reply"] = {"certificate": certificate or ended.stdout}
                if op == "release":
                    entry["reply"]["files"] = ended.stdout.splitlines()
            elif ended.returncode == 1:
                entry["reply"] = {"refusal": ended.stderr, "code": _code(ended.stderr)}
            else:
                raise NoAnswer(0, ended.stderr[-500:])
        self._learn(data, entry)
        return entry

    def manifest(self, data: Dataset, shard: int) -> None:
        with self.operation("manifest", job=data.name, written=data.checksums(shard), calm=True) as entry:
            ended = self.run(entry, "manifest", data.job_file, f"--shard={shard}")
            if ended.returncode:
                raise NoAnswer(0, ended.stderr[-500:])
            entry["reply"] = {"lines": ended.stdout.splitlines()}

    def run_gate(self, entry: Json, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        ended = self.run(entry, *arguments)
        risks: list[str] = []
        while ended.returncode == 1 and waivers.is_called_for(entry, ended.stderr):
            if risks == (risks := waivers.named(ended.stderr)):
                break
            ended = self.run(entry, *arguments, f"--waive={waivers.REASON}", *(f"--risk={risk}" for risk in risks))
        return ended

    def run(self, entry: Json, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = [self._access.launcher, *arguments, "--server", ",".join(self._access.servers)]
        environment = os.environ | {"SHARDPROOF_CREDENTIAL": str(self._access.credential)}
        try:
            ended = subprocess.run(
                command, env=environment, capture_output=True, text=True, check=False, timeout=COMMAND_TIMEOUT_S
            )
        except subprocess.TimeoutExpired as hung:
            self._recorder.note("stuck", what=f"`{arguments[0]}` did not end")
            raise NoAnswer(0, "timed out") from hung
        entry["exit"] = ended.returncode
        return ended


def _code(message: str) -> str | None:
    return next(iter(re.findall(r"\[([a-z-]+)\]", message)), None)

"""The end of a scale run: certificates, releases and audits for every shard, each held to the estate."""

import base64
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from estate import Estate
from machine import Machine, RunError


def certify_and_release(machine: Machine, job: Path, estate: Estate) -> Iterator[str]:
    """Yields a line about each step once it has been checked."""
    evidence = job.with_suffix(".evidence")
    expected = estate.expected()["shards"]
    server = ["--server", ",".join(machine.servers)]
    shards = ["--shards", f"0-{len(expected) - 1}", "--out", str(evidence), *server]

    def run(command: str, *options: str) -> tuple[Path, float]:
        answer = job.with_suffix(f".{command}.out")
        started = time.monotonic()
        with answer.open("w") as out, job.with_suffix(f".{command}.log").open("w") as log:
            line = [machine.launcher, command, *options]
            if status := subprocess.call(line, env=machine.environment(), stdout=out, stderr=log):
                raise RunError(f"{command} exited with {status}; see {log.name}")
        return answer, time.monotonic() - started

    _, seconds = run("certificate", str(job), *shards)
    for shard in expected:
        envelope = json.loads((evidence / f"shard-{shard['shard']}.certificate.json").read_text())
        stated = json.loads(base64.b64decode(envelope["payload"]))["predicate"]
        if any(stated[field] != shard[field] for field in ("shard", "sourceRows", "archiveRows")):
            raise RunError(f"the certificate of shard {shard['shard']} states other rows")
    yield f"{len(expected)} certificates in {seconds:.1f} s"

    _, seconds = run("check", str(evidence / "shard-1.certificate.json"), "--shard", "1", "--job", str(job), *server)
    yield f"checked one shard in {seconds:.1f} s"

    printed, seconds = run("release", str(evidence), "--job", str(job), *shards)
    files = sorted(printed.read_text().splitlines())
    if files != estate.source_paths():
        raise RunError(f"release did not print exactly the source's files; see {printed}")
    yield f"released exactly the {len(files):,} source files in {seconds:.1f} s"

    key, _ = run("public-key", *server)
    run("inspect-evidence", str(evidence), "--key", str(key))
    yield "every certificate and receipt is genuine"

    def counters() -> dict[str, int]:
        status, _ = run("status", str(job), "--json", *server)
        return dict(json.loads(status.read_text())["counters"])

    for share in ([], ["--reread", "4%"]):
        before = counters()
        _, seconds = run("audit", str(job), *share, *server)
        spent = {name: count - before.get(name, 0) for name, count in counters().items()}
        yield f"{' '.join(['audit', *share])} passed in {seconds:.1f} s, with the counters {json.dumps(spent)}"

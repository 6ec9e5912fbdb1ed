"""Reads certificates and receipts as docs/evidence.md describes them, and has OpenSSL verify their signatures."""

import base64
import hashlib
import json
import subprocess
import tempfile
from functools import cache
from pathlib import Path

from record import Json


def payload(envelope: str) -> bytes:
    return base64.b64decode(json.loads(envelope)["payload"])


def statement(envelope: str) -> Json:
    predicate: Json = json.loads(payload(envelope))["predicate"]
    return predicate


def flaw(entry: Json, identity: Json) -> str | None:
    """What is wrong with the documents of a `certificate`, `check` or `release` that passed."""
    reply = entry["reply"]
    wanted = {"deployment": identity["id"], "job": entry["job"], "shard": entry["shard"]}
    for kind in ("certificate", "receipt"):
        if envelope := reply.get(kind):
            if not is_signed(envelope, identity["publicKey"]):
                return f"the {kind}'s signature is false"
            if not wanted.items() <= statement(envelope).items():
                return f"the {kind} is not for {wanted}"
    certified = hashlib.sha256(payload(reply["certificate"])).hexdigest()
    if entry["op"] == "release" and "exit" not in entry:
        if not reply.get("receipt"):
            return "there is no receipt"
        if statement(reply["receipt"])["certificateSha256"] != certified:
            return "the receipt is for another certificate"
    return None


@cache
def is_signed(envelope: str, public_key: str) -> bool:
    content = payload(envelope)
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "key").write_text(public_key)
        Path(folder, "text").write_bytes(b"DSSEv1 28 application/vnd.in-toto+json %d %b" % (len(content), content))
        Path(folder, "signature").write_bytes(base64.b64decode(json.loads(envelope)["signatures"][0]["sig"]))
        command = "openssl pkeyutl -verify -pubin -inkey key -rawin -in text -sigfile signature"
        return subprocess.run(command.split(), cwd=folder, capture_output=True, check=False).returncode == 0

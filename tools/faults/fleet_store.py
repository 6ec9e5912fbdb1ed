"""The S3 of a fleet: it gives each worker a slow link, so that a lost worker costs what it would on many machines."""

import asyncio
import base64
import json
import math
import random
import socket
import struct
import time
import zlib
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

from bucket import Allowance
from s3 import Answer, Endpoint, Objects, Request, Stored, error

BYTES_A_SECOND = 4_000_000
LATENCY_S = 0.02
MISHAP_SHARE = 0.01
INPUTS = {"src": "source", "arc": "archive"}
WORK = "work"
INDEX = "index.json"
WRITES = "writes to an input"


def index(table: Path) -> None:
    """Notes each file's size and CRC-32, so that a store starts without reading them."""
    files = {
        bucket: {
            str(path.relative_to(table / side)): (path.stat().st_size, zlib.crc32(path.read_bytes()))
            for path in (table / side).rglob("*.parquet")
        }
        for bucket, side in INPUTS.items()
    }
    (table / INDEX).write_text(json.dumps(files))


def key_id(node: str, age: int) -> str:
    """Tells the store who asks, and with how old a key."""
    return f"{node}@{age}"


def _read(path: Path, at: int, end: int) -> bytes:
    with path.open("rb") as file:
        file.seek(at)
        return file.read(end - at)


class FleetStore:
    def __init__(self, host: str, table: Path, bytes_a_second: int, seed: int) -> None:
        self.buckets = {name: Objects() for name in (*INPUTS, WORK)}
        self.input_bytes = 0
        for bucket, files in json.loads((table / INDEX).read_text()).items():
            for key, (size, crc) in files.items():
                checksum = base64.b64encode(crc.to_bytes(4)).decode()
                read = partial(_read, table / INPUTS[bucket] / key)
                self.buckets[bucket].add(key, Stored(size, f'"{crc:08x}{size:024x}-3"', read, checksum))
                self.input_bytes += size
        self.dice = random.Random(seed)

        # The faults of buckets.
        self.down: set[str] = set()
        self.work_latency_s = LATENCY_S / 2
        self.requests_a_second = math.inf
        self.slow_down_share = 0.0
        self.slow_down_s = 0.0
        self.mishaps: tuple[str, ...] = ()
        self.least_key_age = 0
        # The buckets and nodes that get no answer.
        self.hung: set[str] = set()
        # The faults of nodes.
        self.bytes_a_second: dict[str, int] = defaultdict(lambda: bytes_a_second)
        self.flipped_share: dict[str, float] = {}

        self.counts: Counter[str] = Counter()
        self.served_bytes = 0
        self.standstill_s = 0.0
        self.read_at: float | None = None
        self._link_free_at: dict[str, float] = defaultdict(float)
        self._allowance = Allowance()
        self._endpoint = Endpoint(host, self._serve)
        self.environment = self._endpoint.environment

    def note_reading(self) -> None:
        if self.read_at:
            self.standstill_s = max(self.standstill_s, time.monotonic() - self.read_at)
            self.read_at = time.monotonic()

    async def _serve(self, request: Request) -> None:
        node, _, age = request.headers["authorization"].partition("Credential=")[2].partition("/")[0].partition("@")
        is_input = request.bucket in INPUTS
        await asyncio.sleep(LATENCY_S if is_input else self.work_latency_s)
        await self._outlast_hang(request, node)
        mishap = next((kind for kind in self.mishaps if self.dice.random() < MISHAP_SHARE), None)
        answer = await self._refusal(request, int(age), mishap) or self.buckets[request.bucket].answer(request)
        self.counts[WRITES] += is_input and request.method in ("PUT", "DELETE")
        body = request.begin(answer)
        breaks = mishap in ("reset", "stall") and len(body) > 1
        if breaks:
            body = body[: len(body) // 2]
        if is_input and answer.status < 300:
            self.note_reading()
        if is_input and answer.status < 300 and request.key:
            await self._trickle(request, node, self._flip(body, node))
        else:
            request.writer.write(body)
        if breaks:
            self.counts[f"{mishap}s"] += 1
            await request.writer.drain()
            if mishap == "stall":
                await request.reader.read()
            link = request.writer.get_extra_info("socket")
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            request.writer.transport.abort()
            raise ConnectionResetError

    async def _refusal(self, request: Request, key_age: int, mishap: str | None) -> Answer | None:
        is_input = request.bucket in INPUTS
        if request.bucket in self.down:
            status, code = 503, "ServiceUnavailable"
        elif key_age < self.least_key_age:
            status, code = 400, "ExpiredToken"
        elif is_input and not self._allowance.grant(self.requests_a_second):
            status, code = 503, "SlowDown"
        elif is_input and self.slow_down_share and self.dice.random() < self.slow_down_share:
            await asyncio.sleep(self.slow_down_s)
            status, code = 503, "SlowDown"
        elif mishap == "error":
            status, code = 500, "InternalError"
        else:
            return None
        self.counts[code] += 1
        return error(status, code)

    def _flip(self, body: bytes, node: str) -> bytes:
        if not body or self.dice.random() >= self.flipped_share.get(node, 0):
            return body
        self.counts["flipped bodies"] += 1
        flipped = bytearray(body)
        flipped[self.dice.randrange(len(body))] ^= 1 << self.dice.randrange(8)
        return bytes(flipped)

    async def _trickle(self, request: Request, node: str, body: bytes) -> None:
        rest = memoryview(body)
        while rest:
            rate = self.bytes_a_second[node]
            piece, rest = rest[: rate // 64], rest[rate // 64 :]
            self._link_free_at[node] = max(self._link_free_at[node], time.monotonic() - 0.05) + len(piece) / rate
            await asyncio.sleep(self._link_free_at[node] - time.monotonic())
            await self._outlast_hang(request, node)
            self.served_bytes += len(piece)
            self.note_reading()
            request.writer.write(piece)
            await request.writer.drain()

    async def _outlast_hang(self, request: Request, node: str) -> None:
        while not request.reader.at_eof() and not request.writer.is_closing():
            if node not in self.hung and request.bucket not in self.hung:
                return
            await asyncio.sleep(0.2)
        raise ConnectionResetError

"""A bucket in memory that answers slowly, so that a job on tiny files lasts as long on a busy machine as on an idle one."""

import asyncio
import bisect
import hashlib
import math
import threading
import time
from collections import Counter
from contextlib import suppress
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

NAME = "costs"
PAGE_KEYS = 1000
SAVED_REQUESTS = 30

Answer = tuple[int, dict[str, str], bytes]


class Bucket:
    """It has the calls of a `stores.Store`, and checks no signature."""

    def __init__(self, host: str) -> None:
        self.url = f"s3://{NAME}/"
        self.delay_s = 0.03
        self.delay_s_per_listed_key = 0.0
        self.delay_s_per_read = 0.0
        self.requests_a_second = math.inf
        self.hangs = False
        self.requests: Counter[str] = Counter()
        # When each read of a source file began.
        self.read_at: list[float] = []
        self._objects: dict[str, bytes] = {}
        self._keys: list[str] = []
        self._granted_until = 0.0
        self._connections: set[asyncio.Task[None] | None] = set()
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        self._server = asyncio.run_coroutine_threadsafe(
            asyncio.start_server(self._serve, host, 0, backlog=1024), loop
        ).result()
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://{host}:{self._server.sockets[0].getsockname()[1]}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "unchecked",
            "AWS_SECRET_ACCESS_KEY": "unchecked",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def put(self, path: str, content: bytes) -> None:
        is_new = path not in self._objects
        self._objects[path] = content
        if is_new:
            bisect.insort(self._keys, path)

    def delete(self, path: str) -> None:
        if self._objects.pop(path, None) is not None:
            self._keys.remove(path)

    def paths(self) -> list[str]:
        return list(self._keys)

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # The loop holds its tasks only weakly.
        self._connections.add(asyncio.current_task())
        with suppress(OSError, asyncio.IncompleteReadError):
            while True:
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                method, target, _ = first.split(" ")
                asked = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
                sent = await reader.readexactly(int(asked.get("content-length", 0)))
                status, headers, body = await self._answer(method, target, asked, sent)
                head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
                head = f"HTTP/1.1 {status} -\r\nContent-Length: {len(body)}\r\nServer: MinIO\r\n{head}\r\n"
                writer.write(head.encode() + (b"" if method == "HEAD" else body))
                await writer.drain()
        writer.close()
        self._connections.discard(asyncio.current_task())

    async def _answer(self, method: str, target: str, headers: dict[str, str], body: bytes) -> Answer:
        granted = self._grant()
        await asyncio.sleep(self.delay_s)
        while self.hangs:
            await asyncio.sleep(0.1)
        self.requests["granted" if granted else "turned away"] += 1
        if not granted:
            return _error(503, "SlowDown")
        url = urlsplit(target)
        key = unquote(url.path).removeprefix(f"/{NAME}").removeprefix("/")
        query = dict(parse_qsl(url.query, keep_blank_values=True))
        if "list-type" in query:
            return await self._list(query)
        if not key:
            return (
                _error(404, "NoSuchLifecycleConfiguration")
                if "lifecycle" in query
                else (200, {}, b"<VersioningConfiguration/>")
            )
        if method == "PUT":
            self.put(key, body)
            return 200, {"ETag": _etag(body)}, b""
        if method == "DELETE":
            self.delete(key)
            return 204, {}, b""
        if key not in self._objects:
            return _error(404, "NoSuchKey")
        if method == "GET" and "/source/" in key:
            self.read_at.append(time.monotonic())
            await asyncio.sleep(self.delay_s_per_read)
        return _download(self._objects[key], headers.get("range"))

    def _grant(self) -> bool:
        now = time.monotonic()
        if self._granted_until > now:
            return False
        self._granted_until = (
            max(self._granted_until, now - SAVED_REQUESTS / self.requests_a_second) + 1 / self.requests_a_second
        )
        return True

    async def _list(self, query: dict[str, str]) -> Answer:
        prefix, after = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
        entries: list[str] = []
        while True:
            index = max(bisect.bisect_left(self._keys, prefix), bisect.bisect_right(self._keys, after))
            more = index < len(self._keys) and self._keys[index].startswith(prefix)
            if not more or len(entries) == int(query.get("max-keys", PAGE_KEYS)):
                break
            after = self._keys[index]
            if query.get("delimiter") and "/" in after.removeprefix(prefix):
                folder = after[: after.index("/", len(prefix)) + 1]
                entries.append(f"<CommonPrefixes><Prefix>{escape(folder)}</Prefix></CommonPrefixes>")
                after = folder + "~"
            else:
                content = self._objects[after]
                entries.append(
                    f"<Contents><Key>{escape(after)}</Key><LastModified>2020-01-01T00:00:00.000Z</LastModified>"
                    f"<ETag>{_etag(content)}</ETag><Size>{len(content)}</Size></Contents>"
                )
        self.requests["listed keys"] += len(entries)
        await asyncio.sleep(self.delay_s_per_listed_key * len(entries))
        token = f"<NextContinuationToken>{escape(after)}</NextContinuationToken>" if more else ""
        page = f"<IsTruncated>{str(more).lower()}</IsTruncated><KeyCount>{len(entries)}</KeyCount>{token}{''.join(entries)}"
        return 200, {}, f"<ListBucketResult>{page}</ListBucketResult>".encode()


def _download(content: bytes, wanted: str | None) -> Answer:
    headers = {"ETag": _etag(content), "Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}
    if wanted is None:
        return 200, headers, content
    first, last = wanted.removeprefix("bytes=").split("-")
    part = content[int(first) : int(last or len(content)) + 1]
    return 206, headers | {"Content-Range": f"bytes {first}-{int(first) + len(part) - 1}/{len(content)}"}, part


def _etag(content: bytes) -> str:
    return f'"{hashlib.md5(content).hexdigest()}"'


def _error(status: int, code: str) -> Answer:
    return status, {}, f"<Error><Code>{code}</Code></Error>".encode()

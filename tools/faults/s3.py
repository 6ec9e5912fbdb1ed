"""As much of S3's protocol as shardproof uses, for the imitated stores. No signature is checked."""

import asyncio
import bisect
import hashlib
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

PAGE_KEYS = 1000


@dataclass(frozen=True)
class Answer:
    status: int
    headers: dict[str, str]
    body: bytes
    listed_keys: int = 0


@dataclass(frozen=True)
class Request:
    method: str
    bucket: str
    key: str
    query: dict[str, str]
    headers: dict[str, str]
    body: bytes
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def begin(self, answer: Answer) -> bytes:
        """Sends the answer's head, and returns the bytes that must follow."""
        head = "".join(f"{name}: {value}\r\n" for name, value in answer.headers.items())
        self.writer.write(f"HTTP/1.1 {answer.status} -\r\nContent-Length: {len(answer.body)}\r\n{head}\r\n".encode())
        return b"" if self.method == "HEAD" else answer.body


@dataclass(frozen=True)
class Stored:
    size: int
    etag: str
    # Takes the first offset, and the one after the last.
    read: Callable[[int, int], bytes]
    # The base64 of its CRC-32, if it was uploaded with one.
    checksum: str | None = None


class Objects:
    """The contents of one bucket."""

    def __init__(self) -> None:
        self._objects: dict[str, Stored] = {}
        self._keys: list[str] = []

    def put(self, path: str, content: bytes) -> None:
        self.add(path, Stored(len(content), f'"{hashlib.md5(content).hexdigest()}"', lambda at, end: content[at:end]))

    def add(self, path: str, stored: Stored) -> None:
        is_new = path not in self._objects
        self._objects[path] = stored
        if is_new:
            bisect.insort(self._keys, path)

    def delete(self, path: str) -> None:
        if path in self._objects:
            self._keys.remove(path)
            del self._objects[path]

    def paths(self) -> list[str]:
        return list(self._keys)

    def answer(self, request: Request) -> Answer:
        if "list-type" in request.query:
            return self._list(request.query)
        if "lifecycle" in request.query:
            return error(404, "NoSuchLifecycleConfiguration")
        if not request.key:
            return Answer(200, {}, b"<VersioningConfiguration/>")
        if request.method == "PUT":
            self.put(request.key, request.body)
            return Answer(200, {"ETag": self._objects[request.key].etag}, b"")
        if request.method == "DELETE":
            self.delete(request.key)
            return Answer(204, {}, b"")
        stored = self._objects.get(request.key)
        return _download(stored, request.headers) if stored else error(404, "NoSuchKey")

    def _list(self, query: dict[str, str]) -> Answer:
        prefix, after = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
        entries: list[str] = []
        while True:
            index = max(bisect.bisect_left(self._keys, prefix), bisect.bisect_right(self._keys, after))
            more = index < len(self._keys) and self._keys[index].startswith(prefix)
            if not more or len(entries) == min(PAGE_KEYS, int(query.get("max-keys", PAGE_KEYS))):
                break
            after = self._keys[index]
            if query.get("delimiter") and "/" in after.removeprefix(prefix):
                folder = after[: after.index("/", len(prefix)) + 1]
                entries.append(f"<CommonPrefixes><Prefix>{escape(folder)}</Prefix></CommonPrefixes>")
                after = folder + "~"
            elif stored := self._objects.get(after):
                entries.append(
                    f"<Contents><Key>{escape(after)}</Key><LastModified>2020-01-01T00:00:00.000Z</LastModified>"
                    f"<ETag>{stored.etag}</ETag><Size>{stored.size}</Size></Contents>"
                )
        token = f"<NextContinuationToken>{escape(after)}</NextContinuationToken>" if more else ""
        page = f"<IsTruncated>{str(more).lower()}</IsTruncated><KeyCount>{len(entries)}</KeyCount>{token}{''.join(entries)}"
        return Answer(200, {}, f"<ListBucketResult>{page}</ListBucketResult>".encode(), len(entries))


class Endpoint:
    """Serves on a thread of its own. A handler that raises an OSError ends its connection."""

    def __init__(self, host: str, handle: Callable[[Request], Awaitable[None]]) -> None:
        self._handle = handle
        self._connections: set[asyncio.Task[None] | None] = set()
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        self._server = asyncio.run_coroutine_threadsafe(
            asyncio.start_server(self._serve, host, 0, backlog=2048), loop
        ).result()
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://{host}:{self._server.sockets[0].getsockname()[1]}",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # The loop holds its tasks only weakly.
        self._connections.add(asyncio.current_task())
        with suppress(OSError, asyncio.IncompleteReadError):
            while True:
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                method, target, _ = first.split(" ")
                headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                url = urlsplit(target)
                bucket, _, key = unquote(url.path).removeprefix("/").partition("/")
                query = dict(parse_qsl(url.query, keep_blank_values=True))
                await self._handle(Request(method, bucket, key, query, headers, body, reader, writer))
                await writer.drain()
        writer.close()
        self._connections.discard(asyncio.current_task())


def error(status: int, code: str) -> Answer:
    return Answer(status, {}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())


def _download(stored: Stored, asked: dict[str, str]) -> Answer:
    headers = {"ETag": stored.etag, "Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}
    if asked.get("if-match", stored.etag) != stored.etag:
        return error(412, "PreconditionFailed")
    if "range" not in asked:
        if stored.checksum and asked.get("x-amz-checksum-mode") == "ENABLED":
            headers |= {"x-amz-checksum-crc32": stored.checksum, "x-amz-checksum-type": "FULL_OBJECT"}
        return Answer(200, headers, stored.read(0, stored.size))
    low, high = asked["range"].removeprefix("bytes=").split("-")
    first = int(low) if low else max(0, stored.size - int(high))
    part = stored.read(first, int(high) + 1 if low and high else stored.size)
    return Answer(206, headers | {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{stored.size}"}, part)

"""Serves an Estate as an S3 bucket over TLS, on loopback. It checks no signature.

Usage: estate_store.py PORT PEM TEMPLATES ROWS WORKSPACES SHARDS
While its working folder has a file named `throttle`, it serves only as many reads a second as that file says, and
answers the others with SlowDown. A file named `repaired` there replaces the damaged objects with sound ones.
"""

import base64
import os
import re
import signal
import socket
import ssl
import sys
import time
from bisect import bisect_left, bisect_right
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, quote, unquote, urlsplit

from estate import BUCKET, Estate

DELAY_SECONDS = 0.03
PAGE_KEYS = 1000
PROCESSES = 4
THROTTLE = Path("throttle")
REPAIRED = Path("repaired")
MODIFIED = "2027-01-01T00:00:00.000Z"


class Server(ThreadingHTTPServer):
    request_queue_size = 4096

    def __init__(self, port: int, tls: ssl.SSLContext, estate: Estate) -> None:
        super().__init__(("127.0.0.1", port), Handler)
        self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.estate = estate
        self._next_read = 0.0

    def admits(self) -> bool:
        """A token bucket that holds one second's reads."""
        try:
            interval = PROCESSES / float(THROTTLE.read_text())
        except (FileNotFoundError, ValueError):
            return True
        now = time.monotonic()
        if self._next_read > now:
            return False
        self._next_read = max(self._next_read, now - 1) + interval
        return True


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Server

    def handle(self) -> None:
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # A client may hang up at any time, as a killed worker does.
        with suppress(OSError):
            super().handle()

    def do_GET(self) -> None:
        began = time.time()
        self._answer()
        method = "LIST" if "list-type=" in self.path else self.command
        # One write, so that the processes' lines do not mix.
        os.write(1, f"request {method} {began * 1e3:.0f} {(time.time() - began) * 1e6:.0f}\n".encode())

    do_HEAD = do_GET

    def _answer(self) -> None:
        time.sleep(DELAY_SECONDS)
        self.server.estate.repaired = REPAIRED.exists()
        url = urlsplit(self.path)
        bucket, _, key = unquote(url.path)[1:].partition("/")
        if bucket != BUCKET:
            self._fail(404, "NoSuchBucket")
        elif url.query.startswith("lifecycle"):
            self._fail(404, "NoSuchLifecycleConfiguration")
        elif url.query.startswith("versioning"):
            self._send(200, {}, b"<VersioningConfiguration/>")
        elif not key:
            self._list(dict(parse_qsl(url.query)))
        elif not self.server.admits():
            self._fail(503, "SlowDown")
        else:
            self._read(key)

    def _read(self, key: str) -> None:
        estate = self.server.estate
        number = bisect_left(range(len(estate)), key, key=estate.key)
        if number == len(estate) or estate.key(number) != key:
            self._fail(404, "NoSuchKey")
            return
        template, head = estate.template(number), estate.head(number)
        headers = {"ETag": f'"{estate.etag(number)}"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        start, end = 0, template.size
        if wanted := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            start, end = int(wanted[1]), min(end, int(wanted[2] or end) + 1)
            headers["Content-Range"] = f"bytes {start}-{end - 1}/{template.size}"
        elif self.headers.get("x-amz-checksum-mode"):
            headers["x-amz-checksum-crc32"] = base64.b64encode(template.crc32(head).to_bytes(4)).decode()
            headers["x-amz-checksum-type"] = "FULL_OBJECT"
        tail = template.tail[max(0, start - len(head)) : max(0, end - len(head))]
        self._send(206 if wanted else 200, headers, bytes(head[start:end]), tail)

    def _list(self, query: dict[str, str]) -> None:
        estate = self.server.estate
        numbers = range(len(estate))
        prefix, after = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
        first = max(bisect_left(numbers, prefix, key=estate.key), bisect_right(numbers, after, key=estate.key))
        end = bisect_left(numbers, prefix + "\U0010ffff", key=estate.key)
        page = numbers[first : min(end, first + int(query.get("max-keys", PAGE_KEYS)))]
        encoded = "encoding-type" in query
        parts = [f"<ListBucketResult><Name>{BUCKET}</Name><KeyCount>{len(page)}</KeyCount>"]
        parts += ["<EncodingType>url</EncodingType>"] * encoded
        if page and page[-1] + 1 < end:
            parts.append(f"<IsTruncated>true</IsTruncated><NextContinuationToken>{estate.key(page[-1])}")
            parts.append("</NextContinuationToken>")
        else:
            parts.append("<IsTruncated>false</IsTruncated>")
        for number in page:
            key = estate.key(number).replace("=", quote("=") if encoded else "=")
            parts.append(
                f"<Contents><Key>{key}</Key><LastModified>{MODIFIED}</LastModified>"
                f"<ETag>&quot;{estate.etag(number)}&quot;</ETag><Size>{estate.template(number).size}</Size>"
                "<StorageClass>STANDARD</StorageClass></Contents>"
            )
        self._send(200, {}, "".join([*parts, "</ListBucketResult>"]).encode())

    def _fail(self, status: int, code: str) -> None:
        self._send(status, {}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())

    def _send(self, status: int, headers: dict[str, str], *body: bytes | memoryview) -> None:
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": str(sum(map(len, body)))}).items():
            self.send_header(name, value)
        self.end_headers()
        for part in body if self.command == "GET" else ():
            self.connection.sendall(part)


def main(port: str, pem: str, templates: str, *sizes: str) -> None:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem)
    server = Server(int(port), tls, Estate(Path(templates), *map(int, sizes)))
    # The processes share the port, so that one's listing holds up no other's reads.
    children = []
    for _ in range(PROCESSES):
        if not (child := os.fork()):
            server.serve_forever()
        children.append(child)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    signal.sigwait([signal.SIGTERM])
    for child in children:
        os.kill(child, signal.SIGKILL)


if __name__ == "__main__":
    main(*sys.argv[1:])

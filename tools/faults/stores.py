"""Writes and deletes files in a local folder or on an S3 server. Each write appears whole or not at all."""

import hashlib
import hmac
import http.client
import os
import time
import uuid
from pathlib import Path
from typing import Protocol
from urllib.parse import quote, urlencode, urlsplit
from xml.etree import ElementTree

OUTAGE_S = 240


class Store(Protocol):
    url: str

    def put(self, path: str, content: bytes) -> None: ...

    def delete(self, path: str) -> None: ...

    def paths(self) -> list[str]: ...


def open_store(location: str) -> Store:
    return S3Store(location) if location.startswith("s3://") else FolderStore(Path(location))


class FolderStore:
    def __init__(self, folder: Path) -> None:
        self._folder = folder.resolve()
        self.url = f"{self._folder}/"

    def put(self, path: str, content: bytes) -> None:
        target = self._folder / path
        target.parent.mkdir(parents=True, exist_ok=True)
        staged = self._folder / uuid.uuid4().hex
        staged.write_bytes(content)
        staged.replace(target)

    def delete(self, path: str) -> None:
        (self._folder / path).unlink(missing_ok=True)

    def paths(self) -> list[str]:
        return [
            os.path.relpath(f"{top}/{name}", self._folder) for top, _, names in os.walk(self._folder) for name in names
        ]


class S3Store:
    """Only for a server named by AWS_ENDPOINT_URL: a fault run has no business in a real bucket."""

    def __init__(self, url: str) -> None:
        self.url = url.rstrip("/") + "/"
        self._bucket, self._prefix = self.url.removeprefix("s3://").split("/", 1)
        self._endpoint = urlsplit(os.environ["AWS_ENDPOINT_URL"])

    def put(self, path: str, content: bytes) -> None:
        self._send("PUT", self._prefix + path, {}, content)

    def delete(self, path: str) -> None:
        self._send("DELETE", self._prefix + path, {})

    def paths(self) -> list[str]:
        keys: list[str] = []
        while True:
            query = {"list-type": "2", "prefix": self._prefix, "start-after": keys[-1] if keys else ""}
            page = [
                key.text or "" for key in ElementTree.fromstring(self._send("GET", "", query)).iterfind(".//{*}Key")
            ]
            if not page:
                return [key.removeprefix(self._prefix) for key in keys]
            keys += page

    def _send(self, method: str, key: str, query: dict[str, str], body: bytes = b"") -> bytes:
        """Waits for a server that is stopped. A silent one is a failure, since it might still write later."""
        deadline = time.monotonic() + OUTAGE_S
        while True:
            try:
                return self._send_once(method, key, query, body)
            except ConnectionError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)

    def _send_once(self, method: str, key: str, query: dict[str, str], body: bytes) -> bytes:
        path = quote(f"/{self._bucket}/{key}")
        arguments = urlencode(sorted(query.items()), quote_via=quote)
        secure = self._endpoint.scheme == "https"
        connection = (http.client.HTTPSConnection if secure else http.client.HTTPConnection)(
            self._endpoint.netloc, timeout=60
        )
        try:
            connection.request(method, f"{path}?{arguments}", body, self._signed(method, path, arguments, body))
            response = connection.getresponse()
            content = response.read()
        finally:
            connection.close()
        if response.status >= 300:
            # MinIO answers 503 while it starts.
            failure = ConnectionError if response.status == 503 else OSError
            raise failure(f"{method} {path}: status {response.status}: {content[:300]!r}")
        return content

    def _signed(self, method: str, path: str, arguments: str, body: bytes) -> dict[str, str]:
        stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        digest = hashlib.sha256(body).hexdigest()
        headers = {"host": self._endpoint.netloc, "x-amz-content-sha256": digest, "x-amz-date": stamp}
        names = ";".join(headers)
        request = "\n".join([method, path, arguments, *(f"{n}:{v}" for n, v in headers.items()), "", names, digest])
        scope = f"{stamp[:8]}/{os.environ['AWS_REGION']}/s3/aws4_request"
        text = "\n".join(["AWS4-HMAC-SHA256", stamp, scope, hashlib.sha256(request.encode()).hexdigest()])
        key = ("AWS4" + os.environ["AWS_SECRET_ACCESS_KEY"]).encode()
        for part in [*scope.split("/"), text]:
            key = hmac.digest(key, part.encode(), "sha256")
        credential = f"{os.environ['AWS_ACCESS_KEY_ID']}/{scope}"
        return headers | {
            "authorization": f"AWS4-HMAC-SHA256 Credential={credential},SignedHeaders={names},Signature={key.hex()}"
        }

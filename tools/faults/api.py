"""The cluster's HTTP API, as one thread uses it."""

import http.client
import json
import ssl
import time
from dataclasses import dataclass
from pathlib import Path

from record import Json


class NoAnswer(Exception):
    """The request may or may not have taken effect."""

    def __init__(self, status: int, cause: str) -> None:
        super().__init__(cause)
        self.status = status


@dataclass(frozen=True)
class Access:
    launcher: Path
    servers: list[str]
    credential: Path


class Api:
    def __init__(self, access: Access) -> None:
        self.servers = access.servers
        self._tls = ssl.create_default_context(cafile=access.credential / "authority.pem")
        self._token = (access.credential / "token").read_text().strip()
        self._connections: dict[str, http.client.HTTPSConnection] = {}
        self._presumed = 0

    def ask(
        self, server: str, path: str, body: Json | None, timeout_s: float, pass_on: bool = False, key: str | None = None
    ) -> Json:
        """Asks one node once. With pass_on, a node that does not lead asks the leader."""
        connection = self._connections.pop(server, None)
        connection = connection or http.client.HTTPSConnection(server.removeprefix("https://"), context=self._tls)
        connection.timeout = timeout_s
        if connection.sock:
            connection.sock.settimeout(timeout_s)
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        if not pass_on:
            headers["Shardproof-Leader-Only"] = "true"
        if key:
            headers["Idempotency-Key"] = key
        try:
            content = None if body is None else json.dumps(body).encode()
            connection.request("GET" if body is None else "POST", f"/v1/{path}", content, headers)
            response = connection.getresponse()
            reply: Json = json.loads(response.read())
        except (OSError, http.client.HTTPException) as failure:
            connection.close()
            raise NoAnswer(0, repr(failure)) from failure
        self._connections[server] = connection
        if response.status != 200:
            raise NoAnswer(response.status, reply["error"])
        return reply

    def call(self, path: str, body: Json, timeout_s: float, key: str | None = None) -> Json:
        """Tries each node once, beginning with the one that last answered."""
        servers = list(self.servers)
        for tries_left in reversed(range(len(servers))):
            try:
                return self.ask(servers[self._presumed % len(servers)], path, body, timeout_s, key=key)
            except NoAnswer as failure:
                if not tries_left or failure.status not in (0, 421, 503):
                    time.sleep(0.1)
                    raise
                self._presumed += 1
        raise AssertionError("no servers")

    def health(self, server: str) -> Json:
        try:
            return self.ask(server, "node", None, 2)
        except NoAnswer as failure:
            return {"state": "SILENT", "detail": str(failure)}

"""The servers that hold a run's inputs: MinIO, PostgreSQL and an Iceberg catalog. Each can be killed and paused."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import uuid
from contextlib import ExitStack, suppress
from pathlib import Path

from nodes import new_host, wait_for
from stores import FolderStore, S3Store

PROJECT = Path(__file__).resolve().parents[2]


class Server:
    """Each has a loopback address of its own. PostgreSQL refuses to run as root, so it has another `user` then."""

    PORT = 17300

    def __init__(self, folder: Path, user: str | None = None) -> None:
        self.name = folder.name
        self._folder = folder
        self._user = user
        self._host = new_host()
        self._command: list[str] = []
        self._process: subprocess.Popen[bytes] | None = None
        folder.mkdir()
        if user:
            shutil.chown(folder, user)

    def start(self) -> None:
        self._signal(signal.SIGCONT)
        wait_for(f"the {self.name} to listen", self._listens)

    def pause(self) -> None:
        self._signal(signal.SIGSTOP)

    def kill(self) -> None:
        self.pause()
        self._signal(signal.SIGKILL)
        if self._process:
            self._process.wait()

    def _signal(self, number: int) -> None:
        if self._process and self._process.poll() is None:
            listed = subprocess.run(
                ["ps", "-o", "pid=", "--ppid", str(self._process.pid)], check=False, capture_output=True
            )
            for pid in [*map(int, listed.stdout.split()), self._process.pid]:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)

    def _listens(self) -> bool:
        if not self._process or self._process.poll() is not None:
            with self._folder.with_suffix(".log").open("ab") as log:
                self._process = subprocess.Popen(
                    self._command, cwd=self._folder, user=self._user, stdout=log, stderr=log
                )
        with socket.socket() as probe:
            return probe.connect_ex((self._host, self.PORT)) == 0


class Minio(Server):
    """Sets this process's environment, which the nodes and commands inherit."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        secret, address = uuid.uuid4().hex, f"{self._host}:{self.PORT}"
        for inherited in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[inherited]
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://{address}", AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true"
        )
        os.environ.update(AWS_ACCESS_KEY_ID="faults", AWS_SECRET_ACCESS_KEY=secret)
        os.environ.update(MINIO_ROOT_USER="faults", MINIO_ROOT_PASSWORD=secret)
        os.environ.update(MINIO_BROWSER="off", MINIO_UPDATE="off", MINIO_CALLHOME_ENABLE="off")
        (folder / "data/inputs").mkdir(parents=True)
        self._command = [_installed("minio"), "server", "--quiet", f"--address={address}", "--certs-dir=certs", "data"]
        self.bucket = S3Store("s3://inputs/run/")


class Catalog(Server):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self._command = [sys.executable, "-m", "http.server", f"--bind={self._host}", str(self.PORT)]

    def point(self, table: str, metadata: str) -> str:
        """Returns the table's URL."""
        path = f"v1/namespaces/faults/tables/{table}"
        FolderStore(self._folder).put(path, json.dumps({"metadata-location": metadata}).encode())
        return f"http://{self._host}:{self.PORT}/{path}"


class Postgres(Server):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder, "nobody" if os.getuid() == 0 else None)
        server = _installed("postgres")
        self._programs = Path(server).parent
        create = [
            self._programs / "initdb",
            "--no-sync",
            "--username=postgres",
            "--auth=trust",
            "-EUTF8",
            "--locale=C",
            "data",
        ]
        subprocess.run(list(map(str, create)), check=True, cwd=folder, user=self._user, stdout=subprocess.DEVNULL)
        self._command = [server, "-Ddata", f"-h{self._host}", f"-p{self.PORT}", "-F", "--unix_socket_directories="]
        self._command.append("--dynamic_shared_memory_type=mmap")
        self.folder_url = f"postgresql://{self._host}:{self.PORT}/postgres/"
        self.url = f"postgresql://postgres@{self._host}:{self.PORT}/postgres?sslmode=disable"

    def execute(self, statements: str) -> None:
        """Repeats them, as one transaction, until the server has confirmed it."""
        psql = [str(self._programs / "psql"), "-Xqw", "-c", statements, self.url]
        wait_for(statements, lambda: subprocess.run(psql, check=False, capture_output=True).returncode == 0, 0.5)


class Servers:
    def __init__(self, folder: Path, ends: ExitStack) -> None:
        self.store = Minio(folder / "store")
        self.catalog = Catalog(folder / "catalog")
        self.database = Postgres(folder / "database")
        self.all = [self.store, self.catalog, self.database]
        for server in self.all:
            ends.callback(server.kill)
            server.start()


def _installed(tool: str) -> str:
    subprocess.run([PROJECT / "scripts/install-tools", tool], check=True)
    return str(PROJECT / ".tools" / tool / "bin" / tool)

"""One machine of a scale run: its place among the others, and the programs that it keeps running."""

import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from estate import PROFILE

TOOLS = Path(__file__).resolve().parent
# Of a machine's ports, SeaweedFS has the first eight, the router one, a control node two and the estate one.
ROUTER_OFFSET = 8
CONTROL_OFFSET = 9
ESTATE_OFFSET = 11
PORTS_PER_MACHINE = 12
TRUST_PASSWORD = "public"
# What Kubernetes, and the spot machines of Google and Azure, allow between SIGTERM and SIGKILL.
NOTICE_S = 30
PROGRAMS = ("worker", "control", "router", "store", "estate")
LOG_TASKS = "-Dorg.slf4j.simpleLogger.log.shardproof.worker.Worker=debug"


class RunError(Exception):
    """Ends the run with a message."""


@dataclass(frozen=True)
class Machine:
    me: str
    controls: list[str]
    stores: list[str]
    workers: list[str]
    folder: Path
    secrets: Path
    build: Path
    weed: Path
    first_port: int
    link_mb_per_second: float | None
    slots: int | None
    # By program, the usage of the processes that have been replaced.
    _replaced: dict[str, tuple[float, int]] = field(default_factory=dict)

    @property
    def everyone(self) -> list[str]:
        return list(dict.fromkeys(self.controls + self.stores + self.workers))

    @property
    def conducts(self) -> bool:
        return self.me == self.controls[0]

    @property
    def launcher(self) -> str:
        return str(self.build / "shardproof")

    @property
    def servers(self) -> list[str]:
        return [f"https://{host}:{self.port(host) + CONTROL_OFFSET}" for host in self.controls]

    @property
    def members(self) -> str:
        return ",".join(
            f"control-{n}={host}:{self.port(host) + CONTROL_OFFSET}" for n, host in enumerate(self.controls)
        )

    @property
    def router(self) -> str:
        return self.router_url(self.me)

    def router_url(self, host: str) -> str:
        return f"http://127.0.0.1:{self.port(host) + ROUTER_OFFSET}"

    def estate_url(self, host: str) -> str:
        return f"https://127.0.0.1:{self.port(host) + ESTATE_OFFSET}"

    def port(self, host: str) -> int:
        """Machines have ports of their own, so that a rehearsal can put them all on one computer."""
        return self.first_port + PORTS_PER_MACHINE * self.everyone.index(host)

    def environment(self) -> dict[str, str]:
        return os.environ | {
            "AWS_ENDPOINT_URL": self.router,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "shardproof",
            "AWS_SECRET_ACCESS_KEY": (self.secrets / "s3").read_text(),
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": str(self.folder / "aws-config"),
            "SHARDPROOF_CREDENTIAL": str(self.secrets / "operator"),
            "SHARDPROOF_JAVA_OPTS": f"-Djavax.net.ssl.trustStore={self.secrets}/estate.p12"
            f" -Djavax.net.ssl.trustStorePassword={TRUST_PASSWORD} {os.environ.get('SHARDPROOF_JAVA_OPTS', '')}",
        }

    def java_tool(self, name: str) -> str:
        return subprocess.check_output([self.launcher, "--java-home"], text=True).strip() + "/bin/" + name

    def make_estate_certificate(self) -> None:
        pem = str(self.secrets / "estate.pem")
        request = ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=estate", "-keyout", "-"]
        made = subprocess.run(
            ["openssl", *request, "-addext", "subjectAltName=IP:127.0.0.1"], check=True, capture_output=True, text=True
        )
        Path(pem).write_text(made.stdout)
        trust = ["-importcert", "-noprompt", "-keystore", f"{self.secrets}/estate.p12", "-storepass", TRUST_PASSWORD]
        certificate = made.stdout[made.stdout.index("-----BEGIN CERTIFICATE") :]
        subprocess.run(
            [self.java_tool("keytool"), *trust], input=certificate, check=True, capture_output=True, text=True
        )

    def start_estate(self, arguments: list[str]) -> None:
        """Starts it anew, since each run may have another size, and returns once it listens."""
        self.stop("estate")
        (self.folder / "repaired").unlink(missing_ok=True)
        port = self.port(self.me) + ESTATE_OFFSET
        settings = [f"[profile {PROFILE}]", f"endpoint_url = {self.estate_url(self.me)}", "region = us-east-1"]
        settings += ["aws_access_key_id = unchecked", "aws_secret_access_key = unchecked"]
        (self.folder / "aws-config").write_text("\n".join(settings) + "\n")
        program = [sys.executable, str(TOOLS / "estate_store.py"), str(port), str(self.secrets / "estate.pem")]
        self._start("estate", program + arguments, {})
        while self._pid("estate"):
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", port)) == 0:
                    return
            time.sleep(0.2)
        raise RunError(f"the estate's store did not start; see {self.folder}/estate.log on {self.me}")

    def start_store(self) -> None:
        """Only the S3 gateway, which checks signatures, listens beyond loopback."""
        data = self.folder / "store"
        data.mkdir(exist_ok=True)
        names = ["s3.port", "s3.port.grpc"]
        names += [f"{part}.{kind}" for part in ("master", "volume", "filer") for kind in ("port", "port.grpc")]
        ports = [f"-{name}={self.port(self.me) + offset}" for offset, name in enumerate(names)]
        options = ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-s3"]
        options += ["-master.volumeSizeLimitMB=4096", "-volume.max=200", "-volume.preStopSeconds=0"]
        options += ["-s3.port.iceberg=0", "-volume.minFreeSpace=300MiB"]
        # An upload takes several times its size in memory, and all tasks come to wait at the slowest store.
        options += ["-s3.concurrentUploadLimitMB=512", "-s3.concurrentFileUploadLimit=48"]
        memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        server = [str(self.weed), "-logtostderr", "server", f"-dir={data}", f"-s3.ip.bind={self.me}"]
        self._start("store", server + options + ports, {"GOGC": "400", "GOMEMLIMIT": str(memory * 2 // 5)})

    def start_router(self) -> None:
        program = [self.java_tool("java"), "-Xmx1g", "-XX:+UseParallelGC", "-cp", f"{self.build}/lib/shardproof.jar"]
        stores = [f"{host}:{self.port(host)}" for host in self.stores]
        rate = str(self.link_mb_per_second * 1e6) if self.link_mb_per_second else "Infinity"
        program += [str(TOOLS / "S3Router.java"), str(self.port(self.me) + ROUTER_OFFSET), rate]
        self._start("router", program + stores, {})

    def start_control(self, work: str) -> None:
        credential = self.secrets / f"control-{self.controls.index(self.me)}"
        options = ["--controls", self.members, "--work", work, "--relist-every", "0"]
        self._start_node("control", credential, options, "-Xmx2g")

    def start_worker(self) -> None:
        cores = sorted(os.sched_getaffinity(0))[: self.slots]
        # The worker inherits this.
        os.sched_setaffinity(0, cores)
        self._start_node("worker", self.secrets / "worker", ["--server", ",".join(self.servers)], LOG_TASKS)

    def replace_worker(self, how: signal.Signals) -> None:
        """The next one starts on an empty disk."""
        used, deadline = self.usage("worker"), time.monotonic() + NOTICE_S
        if pid := self._pid("worker"):
            os.kill(pid, how)
        while self._pid("worker") and time.monotonic() < deadline:
            used = max(used, self.usage("worker"))
            time.sleep(0.1)
        self.stop("worker", signal.SIGKILL)
        self._replaced["worker"] = used
        shutil.rmtree(self.folder / "worker", ignore_errors=True)
        self.start_worker()

    def stop(self, program: str, how: signal.Signals = signal.SIGTERM) -> None:
        if pid := self._pid(program):
            os.kill(pid, how)
        while self._pid(program):
            time.sleep(0.1)

    def usage(self, program: str) -> tuple[float, int]:
        """CPU seconds and peak resident bytes of the program, if it runs, and of those that it has replaced."""
        cpu_seconds, peak = self._replaced.get(program, (0, 0))
        # It may end meanwhile.
        with suppress(OSError, IndexError):
            if pid := self._pid(program):
                own_seconds, own_peak = self._usage_of(pid)
                return cpu_seconds + own_seconds, max(peak, own_peak)
        return cpu_seconds, peak

    @staticmethod
    def _usage_of(pid: int) -> tuple[float, int]:
        family = [str(pid), *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
        ticks = [Path(f"/proc/{each}/stat").read_text().rpartition(")")[2].split()[11:13] for each in family]
        peak_kb = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]
        return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK"), 1024 * int(peak_kb)

    def _start_node(self, role: str, credential: Path, options: list[str], own_flags: str) -> None:
        node = [self.launcher, "node", role, "--dir", str(self.folder / role), "--credential", str(credential)]
        flags = f"{own_flags} {self.environment()['SHARDPROOF_JAVA_OPTS']}"
        self._start(role, node + options, {"SHARDPROOF_JAVA_OPTS": flags})

    def _start(self, program: str, command: list[str], variables: dict[str, str]) -> None:
        if self._pid(program):
            return
        with (self.folder / f"{program}.log").open("a") as log:
            process = subprocess.Popen(
                command,
                cwd=self.folder,
                env=self.environment() | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.folder / f"{program}.pid").write_text(str(process.pid))

    def _pid(self, program: str) -> int | None:
        """A process counts only if it runs in this run's folder, since its number may have been reused."""
        try:
            pid = int((self.folder / f"{program}.pid").read_text())
            return pid if Path(f"/proc/{pid}/cwd").readlink() == self.folder else None
        except OSError:
            return None


def busy_share(before: tuple[int, int], after: tuple[int, int]) -> float:
    """Between two readings of core_ticks."""
    busy, idle = (now - then for now, then in zip(after, before, strict=True))
    return busy / max(1, busy + idle)


def core_ticks() -> tuple[int, int]:
    """The time for which this machine's cores have been busy and idle. Busy includes the network's work."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    idle = ticks[3] + ticks[4]
    return sum(ticks) - idle, idle

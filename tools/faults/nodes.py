"""A cluster of real processes on this machine, with the means to harm each of them."""

import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from api import Access, Api
from machines import Clock, Throttle, flip_byte
from network import Network
from record import Recorder

FIRST_PORT = 17400
PROXY_OFFSET = 100
WORKERS = 2
RECOVERY_PATIENCE_S = 120


class Stuck(Exception):
    """The cluster did not come back although no fault is in force."""


class Node:
    def __init__(self, name: str, folder: Path, command: Callable[[], list[str]], recorder: Recorder) -> None:
        self.name = name
        self.process: subprocess.Popen[bytes] | None = None
        self.clock: Clock | None = None
        self.throttle: Throttle | None = None
        self.java_option = ""
        self.environment: dict[str, str] = {}
        self.started_at = 0.0
        self.disk = folder / name
        self._copy = folder / f"{name}.copy"
        self._log = folder / f"{name}.log"
        self._command = command
        self._recorder = recorder

    def start(self, *options: str) -> None:
        if self.process is None:
            command = [*self._command(), f"--dir={self.disk}", *options]
            environment = os.environ | self.environment
            environment["SHARDPROOF_JAVA_OPTS"] = f"{environment.get('SHARDPROOF_JAVA_OPTS', '')} {self.java_option}"
            for shim in (self.throttle, self.clock):
                if shim:
                    environment |= shim.environment
                    environment["LD_PRELOAD"] = f"{environment.get('LD_PRELOAD', '')} {shim.library}"
            self.started_at = time.monotonic()
            with self._log.open("ab") as log:
                self.process = subprocess.Popen(
                    command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def restart(self, *options: str) -> None:
        self.kill()
        self.start(*options)

    def kill(self, may_have_exited: bool = False) -> None:
        process, self.process = self.process, None
        if process:
            if process.poll() is not None and not may_have_exited:
                self._recorder.note("stuck", what=f"{self.name} exited by itself with {process.returncode}")
            process.kill()
            process.wait()
            if self.clock:
                self.clock.forget(process.pid)

    def terminate(self) -> int:
        """Returns the exit status."""
        process = self.process
        assert process
        process.terminate()
        wait_for(f"{self.name} to end on SIGTERM", lambda: process.poll() is not None)
        self.kill(may_have_exited=True)
        return process.returncode

    def pause(self) -> None:
        """Returns once every thread has stopped."""
        if self.process:
            self.process.send_signal(signal.SIGSTOP)
            with suppress(ChildProcessError):
                os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        if self.process:
            self.process.send_signal(signal.SIGCONT)

    def has_failed(self) -> bool:
        """With a status for which a supervisor restarts it."""
        return bool(self.process and self.process.poll())

    def print_stacks(self) -> None:
        if self.process:
            self.process.send_signal(signal.SIGQUIT)

    def delay_writes(self, delay_s: float) -> None:
        if self.throttle:
            self.throttle.set(delay_s)

    def snapshots(self) -> set[str]:
        return {file.name for file in self.disk.glob("log/replica/*/sm/snapshot*.md5")}

    def segments(self) -> list[int]:
        """The first index of each file of the log."""
        return [int(re.findall(r"\d+", file.name)[0]) for file in self.disk.glob("log/replica/*/current/log_*")]

    def is_receiving_snapshot(self) -> bool:
        return any(self.disk.glob("log/replica/*/tmp/*"))

    def copy_disk(self) -> None:
        """Copies a running node's disk, as a nightly backup would: it may be torn."""
        shutil.rmtree(self._copy, ignore_errors=True)
        self._copy.mkdir()
        try:
            shutil.copytree(self.disk, self._copy, dirs_exist_ok=True)
        except (shutil.Error, FileNotFoundError):
            pass

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.disk, ignore_errors=True)

    def damage(self, dice: random.Random) -> None:
        self.kill()
        files = sorted(path for path in self.disk.glob("log/replica/**/*") if path.is_file() and path.stat().st_size)
        for file in dice.sample(files, dice.randint(1, 3)):
            self._recorder.note("damage", file=str(file))
            flip_byte(file, dice)

    def roll_back(self) -> None:
        self.wipe()
        shutil.copytree(self._copy, self.disk, dirs_exist_ok=True)


class Cluster:
    def __init__(
        self,
        launcher: Path,
        folder: Path,
        controls: int,
        recorder: Recorder,
        workers: int = WORKERS,
        work_url: str | None = None,
        slots: int = 2,
        relist_every: str = "20s",
    ) -> None:
        host = new_host()
        self.launcher = launcher
        self._folder = folder
        self._recorder = recorder
        self._slots = slots
        self._credentials = folder / "credentials"
        self._host = host
        self._ports = {f"control-{number}": FIRST_PORT + 2 * number for number in range(controls)}
        self._proxy_hosts = dict.fromkeys(self._ports, host)
        self._members = list(self._ports)
        self._administer("init", self._controls_option(self._members))
        self.work = folder / "work"
        self._common_options = [f"--work={work_url or self.work}", f"--relist-every={relist_every}"]
        # The members that a node is started with, if they are not the present ones.
        self._settings: dict[str, list[str]] = {}
        self.controls = [self._control(name) for name in self._ports]
        self.workers: list[Node] = []
        self.nodes = list(self.controls)
        for _ in range(workers):
            self.add_worker()
        servers = [f"https://{host}:{port}" for port in self._ports.values()]
        self.access = Access(launcher, servers, self._credentials / "operator")
        self.network = Network(
            host, lambda: {each.name: process.pid for each in self.nodes if (process := each.process)}
        )
        for name in self._ports:
            self._open_proxies(name)
        self._api = Api(self.access)

    def add_worker(self) -> Node:
        """Does not start it."""
        name = f"worker-{len(self.workers)}"
        options = [f"--name={name}", f"--slots={self._slots}"]
        worker = self._node(name, "worker", "worker", lambda: [*options, f"--server={self.proxies()}"])
        self.workers.append(worker)
        self.nodes.append(worker)
        return worker

    def add_control(self) -> Node:
        """Gives a node a new name and its credential. It is neither started nor a member."""
        blocks, place = divmod(2 * len(self._ports), PROXY_OFFSET)
        name = f"control-{len(self._ports)}"
        self._ports[name] = FIRST_PORT + 2 * PROXY_OFFSET * blocks + place
        self._proxy_hosts[name] = self._host
        self._open_proxies(name)
        self._administer("add", "--role=control", f"--name={name}", f"--host={self._host}")
        control = self._control(name)
        self._members.append(name)
        self.access.servers.append(self.server(control))
        self.controls.append(control)
        self.nodes.append(control)
        return control

    def drop_control(self, control: Node) -> None:
        """Leaves a node out of all later starts, faults and requests. The caller ends it."""
        self._members.remove(control.name)
        self.access.servers.remove(self.server(control))
        self.controls.remove(control)
        self.nodes.remove(control)

    def keep_settings(self, kept: bool) -> None:
        """While they are kept, the present control nodes restart with the `--controls` of this moment."""
        self._settings = {name: list(self._members) for name in self._members if kept}

    def listing(self, control: Node) -> str:
        return f"{control.name}={self._proxy(control.name)}"

    def knows_its_removal(self, control: Node) -> bool:
        health = self._api.health(self.server(control))
        return bool(health["state"] == "WAITING" and "has been removed" in health["detail"])

    def revoke(self, name: str) -> None:
        """Follows docs/operations.md."""
        self._administer("revoke", f"--name={name}")
        revoked = (self._credentials / "authority" / "revoked").read_bytes()
        for node in self.controls:
            draft = self._folder / "revoked.draft"
            draft.touch(0o600)
            draft.write_bytes(revoked)
            draft.replace(self._credentials / node.name / "revoked")

    def proxies(self) -> str:
        return ",".join(f"https://{self._proxy(each)}" for each in self._members)

    def server(self, node: Node) -> str:
        return f"https://{self._host}:{self._ports[node.name]}"

    def cut(self, senders: list[Node], receivers: list[Node]) -> None:
        self.network.cuts = self.network.cuts | {(a.name, b.name) for a in senders for b in receivers if a is not b}

    def separate(self, side: list[Node], other_side: list[Node]) -> None:
        self.cut(side, other_side)
        self.cut(other_side, side)

    def heal(self, lose_held_bytes: bool = False) -> None:
        self.network.resets += lose_held_bytes
        self.network.cuts = set()

    def await_started(self, controls: list[Node]) -> None:
        for node in controls:
            wait_for(f"{node.name} to start", partial(self._has_started, node))

    def serves(self, control: Node) -> bool:
        return self._api.health(self.server(control))["state"] in ("LEADER", "FOLLOWER")

    def replace(self, lost: list[Node]) -> None:
        """Then restarts the other control nodes with the new addresses, one at a time."""
        self.start_on_new_hosts(lost)
        for node in self.controls:
            if node not in lost:
                node.restart()
                wait_for(f"the health of {node.name}", partial(self.serves, node))

    def start_on_new_hosts(self, lost: list[Node]) -> None:
        """Follows docs/operations.md for machines under new host names. The running nodes are told nothing."""
        for node in lost:
            self._proxy_hosts[node.name] = new_host()
            self._open_proxies(node.name)
            shutil.rmtree(self._credentials / node.name)
            hosts = f"--host={self._proxy_hosts[node.name]},{self._host}"
            self._administer("add", "--role=control", f"--name={node.name}", hosts)
        for node in lost:
            node.start()

    def vouch(self, control: Node) -> None:
        """Follows docs/operations.md for a node that has lost its folder while others are away."""
        wait_for(f"{control.name} to ask for a voucher", partial(self.vouch_if_asked, control))

    def vouch_if_asked(self, control: Node) -> bool:
        challenges = re.findall(r"--challenge ([^']+)", self._api.health(self.server(control))["detail"])
        for challenge in challenges:
            self._administer("vouch", f"--challenge={challenge}")
        return bool(challenges)

    def marks(self, control: Node) -> list[Path]:
        return list(self.work.glob(f"evidence/witness/log-*/{control.name}~*.json"))

    def has_anchored_mark(self, control: Node) -> bool:
        """A mark that has landed after a wipe counts for nothing, since its anchor is gone."""
        anchors = (
            mark.with_name(f"{control.name}~{mark.stem.rpartition('_')[2]}.anchor") for mark in self.marks(control)
        )
        return any(anchor.exists() for anchor in anchors)

    def await_listening(self, controls: list[Node]) -> None:
        for node in controls:
            wait_for(f"{node.name} to listen", partial(self._listens, node))

    def end_faults(self) -> None:
        self.heal()
        for node in self.nodes:
            node.delay_writes(0)
            node.resume()
            node.start()

    def recover(self) -> Node:
        """Ends every fault, waits until each control node leads or follows, and returns the leader."""
        self.end_faults()
        deadline = time.monotonic() + RECOVERY_PATIENCE_S
        while True:
            healths = [self._api.health(server) for server in self.access.servers]
            states = [health["state"] for health in healths]
            if states.count("LEADER") == 1 and states.count("FOLLOWER") == len(states) - 1:
                return self.controls[states.index("LEADER")]
            if time.monotonic() > deadline:
                raise Stuck(
                    f"no recovery in {RECOVERY_PATIENCE_S} s: "
                    + "; ".join(f"{h['state']}: {h['detail']}" for h in healths)
                )
            time.sleep(0.1)

    def stop(self) -> None:
        for node in self.nodes:
            node.kill()

    def _control(self, name: str) -> Node:
        def options() -> list[str]:
            controls = self._controls_option(self._settings.get(name, self._members))
            return [f"--listen={self._host}:{self._ports[name]}", controls, *self._common_options]

        control = self._node(name, "control", name, options)
        # Ratis can swallow that error, and then only an election shows it.
        control.java_option = "-XX:+ExitOnOutOfMemoryError"
        return control

    def _node(self, name: str, role: str, credential: str, options: Callable[[], list[str]]) -> Node:
        words = ["node", role, f"--credential={self._credentials / credential}"]
        return Node(name, self._folder, lambda: [str(self.launcher), *words, *options()], self._recorder)

    def _listens(self, control: Node) -> bool:
        return bool(self._api.health(self.server(control))["state"] != "SILENT")

    def _has_started(self, control: Node) -> bool:
        health = self._api.health(self.server(control))
        return health["state"] != "SILENT" and "starting" not in health["detail"]

    def _proxy(self, name: str) -> str:
        return f"{self._proxy_hosts[name]}:{self._ports[name] + PROXY_OFFSET}"

    def _controls_option(self, names: list[str]) -> str:
        return "--controls=" + ",".join(f"{name}={self._proxy(name)}" for name in names)

    def _open_proxies(self, name: str) -> None:
        for port in (self._ports[name], self._ports[name] + 1):
            self.network.forward(name, self._proxy_hosts[name], port + PROXY_OFFSET, port)

    def _administer(self, verb: str, *options: str) -> None:
        command = [str(self.launcher), "credentials", verb, f"--dir={self._credentials}", *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def wait_for(what: str, done: Callable[[], bool], pause_s: float = 0.1) -> None:
    deadline = time.monotonic() + RECOVERY_PATIENCE_S
    while not done():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {RECOVERY_PATIENCE_S} s for {what}")
        time.sleep(pause_s)


def new_host() -> str:
    """A loopback address of its own keeps the ports of a node that is down from any other run."""
    second, *rest = (str(random.SystemRandom().randrange(1, 255)) for _ in range(3))
    return ".".join(["127", os.environ.get("FAULTS_SUBNET", second), *rest])

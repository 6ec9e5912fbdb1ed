"""Times the commands that mostly start up, for several launchers in turn. Prints median seconds, and their ratio to the first."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path


class Build:
    def __init__(self, launcher: Path, ends: ExitStack) -> None:
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self._folder = Path(ends.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self._environment = os.environ | dict.fromkeys(("XDG_CACHE_HOME", "XDG_STATE_HOME"), str(self._folder))
        # As in a release, the sources are not hashed at each start.
        self._launcher = Path(subprocess.check_output([launcher.resolve(), "--home"], text=True).strip()) / "shardproof"
        self._run("generate --out=data --rows=1000 --workspaces=20 --shards=4 --damage=none")
        ends.callback(self._run, "cluster down --dir=cluster")
        self._run("cluster up --dir=cluster")
        cluster = json.loads((self._folder / "cluster/cluster.json").read_text())
        self._environment |= cluster["env"]
        self._server = f"--server={cluster['servers']}"

    def measure(self, turn: int) -> None:
        self.seconds["--help"].append(self._run("--help"))
        for where in (f"--state=state-{turn}", self._server):
            for command in (
                "verify data/job.yaml",
                "certificate data/job.yaml --shard=0 --out=wave",
                "check wave --shard=0",
                "status data/job.yaml",
            ):
                self.seconds[f"{command.split()[0]} {where.split('=')[0]}"].append(self._run(f"{command} {where}"))
        self._run("cluster down --dir=cluster")
        self.seconds["cluster up"].append(self._run("cluster up --dir=cluster"))

    def _run(self, arguments: str) -> float:
        began = time.monotonic()
        command = [str(self._launcher), *arguments.split()]
        subprocess.run(command, check=True, cwd=self._folder, env=self._environment, capture_output=True)
        return time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(prog="tools/short_commands", description=__doc__)
    parser.add_argument("launchers", type=Path, nargs="+")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    with ExitStack() as ends:
        builds = [Build(launcher, ends) for launcher in options.launchers]
        for turn in range(1 + options.repeats):
            for build in builds:
                build.measure(turn)
    for command in builds[0].seconds:
        # The first turn has the launcher's trial starts.
        medians = [statistics.median(build.seconds[command][1:]) for build in builds]
        print(f"{command:22}", *(f"{median:.2f} ({median / medians[0]:.2f})" for median in medians))


main()

"""Plays fleet scenarios, each in a process of its own, and sets each beside an undisturbed run."""

import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import traceback
from collections.abc import Iterable
from dataclasses import asdict, dataclass, replace
from fnmatch import fnmatch
from functools import partial
from multiprocessing.connection import wait
from pathlib import Path
from tempfile import mkdtemp

from bad_workers import build_agent
from fleet import Fleet, Outcome, Scenario
from fleet_scenarios import SCENARIOS, undisturbed
from fleet_store import INDEX, index

TABLES = {
    "tiny": "--rows 120000 --workspaces 120 --shards 4 --file-rows 1000 --damage 2",
    "third": "--rows 500000 --workspaces 500 --shards 16 --file-rows 1000 --damage 4",
    "small": "--rows 1500000 --workspaces 1500 --shards 48 --file-rows 1000 --damage 12",
    # A worker copies files of this size to its disk.
    "large": "--rows 1500000 --workspaces 15 --shards 15 --file-rows 200000 --whale-share 0.07 --damage 2",
}
OUTCOME = "outcome.json"
NEEDED_HELP, BROKEN, WRONG = 1, 2, 3


def describe() -> None:
    for name, scenario in SCENARIOS.items():
        fault = scenario.fault.func if isinstance(scenario.fault, partial) else scenario.fault
        print(f"{name:28} {fault.__doc__}")


@dataclass(frozen=True)
class Runs:
    launcher: Path
    old: Path | None
    # It keeps the tables and the undisturbed runs for later calls.
    folder: Path
    clusters: int
    light: bool

    def play(self, patterns: list[str], seeds: range, compare: bool) -> int:
        if unknown := [word for word in patterns if not any(fnmatch(name, word) for name in SCENARIOS)]:
            sys.exit(f"no scenario is named {unknown[0]}")
        chosen = {name: each for word in patterns for name, each in SCENARIOS.items() if fnmatch(name, word)}
        if self.light:
            chosen = {name: _lightened(each) for name, each in chosen.items()}
        if not self.old and "rolling-upgrade" in chosen:
            del chosen["rolling-upgrade"]
            print("rolling-upgrade is left out, since it needs --old")
        self._prepare(chosen.values())
        plain = {_shape(each): each for each in chosen.values() if compare and not self._undisturbed(each)}
        first = [
            (name, replace(Scenario(undisturbed), table=each.table, workers=each.workers), 0)
            for name, each in plain.items()
        ]
        rest = [(name, scenario, seed) for seed in seeds for name, scenario in chosen.items()]
        return max([*self._play_all(first), *self._play_all(rest)], default=0)

    def _prepare(self, scenarios: Iterable[Scenario]) -> None:
        for scenario in scenarios:
            table = self.folder / scenario.table
            if not (table / INDEX).exists():
                shutil.rmtree(table, ignore_errors=True)
                options = [f"--out={table}", "--source-codec=none", "--archive-codec=none", *TABLES[table.name].split()]
                subprocess.run([self.launcher, "generate", *options], check=True, stdout=subprocess.DEVNULL)
                index(table)
            if scenario.flips_a_hash:
                build_agent(self.launcher, self.folder)

    def _play_all(self, waiting: list[tuple[str, Scenario, int]]) -> list[int]:
        running: dict[multiprocessing.process.BaseProcess, tuple[str, Scenario, Path]] = {}
        statuses = []
        try:
            while waiting or running:
                while waiting and len(running) < self.clusters:
                    name, scenario, seed = waiting.pop(0)
                    place = Path(mkdtemp(prefix=f"run-{name}.", dir=self.folder))
                    child = multiprocessing.get_context("fork").Process(target=self._play, args=(scenario, place, seed))
                    child.start()
                    running[child] = name, scenario, place
                wait([each.sentinel for each in running])
                statuses += [self._report(*running.pop(each)) for each in list(running) if not each.is_alive()]
        finally:
            for each in running:
                each.terminate()
                each.join()
        return statuses

    def _play(self, scenario: Scenario, place: Path, seed: int) -> None:
        # The scenario's threads may start nodes until the last moment, so the whole group is killed.
        os.setpgid(0, 0)
        fleet = Fleet(scenario, self.launcher, self.old, place, seed)
        try:
            fleet.play()
        except Exception:  # noqa: BLE001
            fleet.outcome.broken = traceback.format_exc(limit=-2)
        finally:
            (place / OUTCOME).write_text(json.dumps(asdict(fleet.outcome)))
            fleet.signal_client(signal.SIGKILL)
            os.killpg(os.getpid(), signal.SIGKILL)

    def _report(self, name: str, scenario: Scenario, place: Path) -> int:
        outcome = _read(place / OUTCOME) if (place / OUTCOME).exists() else Outcome(broken="the set-up failed")
        if outcome.wrong:
            status, answers = WRONG, "WRONG: " + "; ".join(outcome.wrong[:5])
        elif outcome.broken:
            status, answers = BROKEN, "BROKEN: " + " ".join(outcome.broken.split())
        else:
            status = NEEDED_HELP if outcome.acts or not outcome.done else 0
            answers = "right" if outcome.done else "none wrong, but UNFINISHED"
        ratios = ""
        if plain := self._undisturbed(scenario):
            ratios = f"time {outcome.seconds / plain.seconds:.2f}  reads {outcome.read_bytes / plain.read_bytes:.2f}  "
        print(
            f"{name:28} {outcome.seconds:3.0f} s  {ratios}silence {outcome.silence_s:.1f} s  "
            f"standstill {outcome.standstill_s:.0f} s  human: {', '.join(outcome.acts) or 'no'}  answers: {answers}",
            *outcome.notes,
            sep="\n      ",
            flush=True,
        )
        return status

    def _undisturbed(self, scenario: Scenario) -> Outcome | None:
        outcomes = map(_read, self.folder.glob(f"run-{_shape(scenario)}.*/{OUTCOME}"))
        return next((each for each in outcomes if each.done), None)


def _lightened(scenario: Scenario) -> Scenario:
    return replace(scenario, workers=min(scenario.workers, 3), table=scenario.table.replace("small", "third"))


def _shape(scenario: Scenario) -> str:
    return f"undisturbed-{scenario.table}-{scenario.workers}"


def _read(file: Path) -> Outcome:
    return Outcome(**json.loads(file.read_text()))

"""Prints where the time of a scale run went, as Markdown. Usage: report.py TIMELINE...

Each machine leaves its timeline in its folder, as RUN.timeline.gz. A phase is a family of tasks, so phases overlap.
A machine has finished a phase when its last task of that family has ended.
"""

import gzip
import json
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any

from timeline import LATENCY_STEP

FAMILIES = {
    "Scan": ["Scan"],
    "Check keys": ["CheckUnique", "Regroup", "CountCollisions"],
    "Add up and compare": ["Merge", "Compare"],
    "Seek twins": ["ScreenContents", "FindTwins"],
    "Read again": ["LocateKeys", "Extract", "Decode"],
    "Join": ["Join"],
}
LISTING = "ListFiles"
LAST_TASKS = 3


@dataclass(frozen=True)
class Task:
    host: str
    kind: str
    name: str
    began: float
    ended: float
    bytes_read: int

    @property
    def seconds(self) -> float:
        return self.ended - self.began


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def table(heads: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [heads, ["---"] * len(heads), *rows]:
        print("| " + " | ".join(map(str, row)) + " |")
    print()


class Run:
    """Times count in seconds from the start of `verify`."""

    def __init__(self, timelines: list[Any]) -> None:
        self.observed = next(each["observed"] for each in timelines if each["observed"])
        self.began: float = self.observed["began"]
        self.machines = timelines
        self.workers = [each for each in timelines if each["works"]]
        self.tasks = [
            Task(each["host"], kind, name, began / 1e3 - self.began, (began + took) / 1e3 - self.began, size)
            for each in self.workers
            for kind, name, began, took, size in each["tasks"]
        ]

    def phases(self) -> dict[str, list[Task]]:
        """A copy of a task that ended after another did is left out, since nothing waited for it."""
        first = {task.name: task for task in sorted(self.tasks, key=lambda task: -task.ended)}.values()
        scanned = max(task.ended for task in first if task.kind == "Scan")
        found = {"List": [task for task in first if task.kind == LISTING and task.began < scanned]}
        found |= {name: [task for task in first if task.kind in kinds] for name, kinds in FAMILIES.items()}
        found["List again"] = [task for task in self.tasks if task.kind == LISTING and task.began >= scanned]
        return {name: tasks for name, tasks in found.items() if tasks}

    def uses(self, start: float, end: float) -> dict[str, float]:
        """The core-seconds of the workers' machines between two times, by what they went to."""
        total: dict[str, float] = defaultdict(float)
        for since, until, uses in self._steps:
            if (overlap := min(end, until) - max(start, since)) > 0:
                for use, seconds in uses:
                    total[use] += seconds * overlap / (until - since)
        return total

    @cached_property
    def _steps(self) -> list[tuple[float, float, list[tuple[str, float]]]]:
        return [
            (before["at"] - self.began, after["at"] - self.began, list(self._uses(machine, before, after)))
            for machine in self.workers
            for before, after in pairwise(machine["samples"])
        ]

    def _uses(self, machine: Any, before: Any, after: Any) -> Iterator[tuple[str, float]]:
        spent = {name: max(0, after[name] - before[name]) for name in after}
        stores = spent["store"] + spent["router"]
        busy = sum(spent[name] for name in ("user", "nice", "system", "irq", "softirq"))
        yield "Worker computes", spent["worker"]
        yield "Input's store", spent["estate"]
        yield "Work store", stores
        yield "Network and the rest", max(0, busy - spent["worker"] - spent["estate"] - stores)
        yield "Stolen", spent["steal"]
        yield "Disk", spent["iowait"]
        # A core that no task was there for waits for the leader, or for other machines. The others wait for requests.
        held = sum(
            max(0, min(after["at"], (began + took) / 1e3) - max(before["at"], began / 1e3))
            for _, _, began, took, _ in machine["tasks"]
        )
        without_task = min(spent["idle"], max(0, machine["cores"] * spent["at"] - held))
        yield "Waits for a task", without_task
        second = str(int((before["at"] + after["at"]) / 2))
        pending = {store: requests["open"].get(second, 0) + 1e-9 for store, requests in machine["requests"].items()}
        for store, count in pending.items():
            yield f"Waits for {store}", (spent["idle"] - without_task) * count / sum(pending.values())


def finishes(tasks: list[Task]) -> list[float]:
    last: dict[str, float] = defaultdict(float)
    for task in tasks:
        last[task.host] = max(last[task.host], task.ended)
    return list(last.values())


def print_phases(run: Run) -> None:
    rows, shares = [], {}
    for name, tasks in run.phases().items():
        ends, start = finishes(tasks), min(task.began for task in tasks)
        half, most, last = (quantile(ends, share) for share in (0.5, 0.9, 1))
        times = [f"{each:.1f}" for each in (start, half, most, last, last - most)]
        lengths = "; ".join(f"{quantile((task.seconds for task in tasks), share):.1f}" for share in (0.5, 0.99))
        rows.append([name, len(ends), f"{len(tasks):,}", *times, lengths])
        shares[name] = run.uses(start, most)
    table(["Phase", "Machines", "Tasks", "Began", "Half", "90%", "Last", "Tail", "A task: typical; slowest 1%"], rows)
    shares["Whole job"] = run.uses(0, run.observed["seconds"])
    uses = list(shares["Whole job"])
    table(
        ["Cores, up to the 90%", *uses],
        (
            [name, *(f"{spent[use] / max(1e-9, sum(spent.values())):.0%}" for use in uses)]
            for name, spent in shares.items()
        ),
    )


def print_last_tasks(run: Run) -> None:
    """A machine's pace compares the time that its tasks of the kind took for each byte with all machines'."""
    rows = []
    for name, tasks in run.phases().items():
        for task in sorted(tasks, key=lambda task: task.ended)[-LAST_TASKS:]:
            alike = [each for each in tasks if each.kind == task.kind]
            pace = seconds_a_byte([each for each in alike if each.host == task.host]) / seconds_a_byte(alike)
            size = f"{task.bytes_read / 1e6:,.0f}; {quantile((each.bytes_read for each in alike), 0.5) / 1e6:,.0f}"
            copies = sum(each.name == task.name for each in run.tasks) - 1
            rows.append([name, task.kind, f"{task.began:.1f}", f"{task.ended:.1f}", size, f"{pace:.2f}", copies])
    table(["Last of", "Task", "Began", "Ended", "MB read; typical", "Its machine's time over all's", "Copies"], rows)


def seconds_a_byte(tasks: list[Task]) -> float:
    return max(1e-9, sum(task.seconds for task in tasks)) / sum(max(1, task.bytes_read) for task in tasks)


def print_requests(run: Run) -> None:
    steps: dict[str, Counter[int]] = defaultdict(Counter)
    for machine in run.machines:
        for store, requests in machine["requests"].items():
            for method, counts in requests["latencies"].items():
                steps[f"{method}, {store}"].update({int(step): count for step, count in counts.items()})
    millis = {name: [LATENCY_STEP**step / 1e3 for step in counts.elements()] for name, counts in steps.items()}
    millis["`status`"] = [1e3 * seconds for _, _, seconds in run.observed["status"]]
    table(
        ["Request", "Count", "Typical, ms", "Slowest 1%, ms"],
        (
            [name, f"{len(each):,}", f"{quantile(each, 0.5):,.0f}", f"{quantile(each, 0.99):,.0f}"]
            for name, each in sorted(millis.items())
            if each
        ),
    )


def print_summary(run: Run) -> None:
    seconds, rows = run.observed["seconds"], run.observed["rows"]
    cores = sum(machine["cores"] for machine in run.workers)
    computed = run.uses(0, seconds)["Worker computes"]
    print(f"{rows:,} rows a side took {seconds:.1f} s on {len(run.workers)} workers with {cores:,} cores.")
    print(f"The workers computed for {computed:,.0f} CPU s, which is {rows / max(1, computed):,.0f} rows for each.")
    for processor, count in Counter(machine["processor"] for machine in run.workers).most_common():
        print(f"{count} had {processor}.")
    shown = [(phase, next(samples)[0]) for phase, samples in groupby(run.observed["status"], lambda each: each[1])]
    print("`status` showed " + ", ".join(f"{phase} from {since:.0f} s" for phase, since in shown) + ".")
    for machine in run.machines:
        rates = [
            max(0, after["control"] - before["control"]) / (after["at"] - before["at"])
            for before, after in pairwise(machine["samples"])
        ]
        if any(rates):
            print(f"A control node used {statistics.mean(rates):.1f} cores on average, and at most {max(rates):.1f}.")
    print()


def main(files: list[str]) -> None:
    run = Run([json.loads(gzip.decompress(Path(file).read_bytes())) for file in files])
    for section in (print_summary, print_phases, print_last_tasks, print_requests):
        section(run)


if __name__ == "__main__":
    main(sys.argv[1:])

"""Says where the time of a run went: when the machines finished each phase, and what they did until then."""

import argparse
import bisect
import csv
import itertools
import re
import statistics
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from .client import MERGED_RUNS_MAX
from .kit import Kit, Phases, add_phase

Span = tuple[float, float]
SHARES = ["computing", "kernel", "network and others", "disk", "stolen", "idle"]
RATES = ["short_of_cores_s", "short_of_disk_s", "read_mib", "written_mib", "sent_mib", "packets"]


def add_phases(phases: Phases) -> None:
    phase = add_phase(phases, breakdown)
    phase.add_argument("folders", type=Path, nargs="+", help="the servers'")
    phase.add_argument("--steps", type=Path, nargs="*", default=[], help="the client's reports, as text")


@dataclass
class Machine:
    name: str
    samples: list[dict[str, float]]
    phases: dict[str, Span] = field(default_factory=dict)
    failed_tries: int = 0

    def total(self, column: str, time: float) -> float:
        """A column's value, on the line between the samples on either side."""
        rows = [row for row in self.samples if column in row] or [{"time": 0, column: 0}]
        after = bisect.bisect(rows, time, key=lambda row: row["time"])
        if after in (0, len(rows)):
            return rows[min(after, len(rows) - 1)][column]
        early, late = rows[after - 1], rows[after]
        return early[column] + (late[column] - early[column]) * (time - early["time"]) / (late["time"] - early["time"])

    def used(self, span: Span) -> dict[str, float]:
        """The shares in core-seconds, and the other totals, with the span's `seconds`."""
        columns = ["busy_s", "wait_s", "stolen_s", "hexad_user_s", "hexad_kernel_s", *RATES]
        grown = {column: self.total(column, span[1]) - self.total(column, span[0]) for column in columns}
        own = [grown["hexad_user_s"], grown["hexad_kernel_s"]]
        shares = [*own, max(0, grown["busy_s"] - sum(own)), grown["wait_s"], grown["stolen_s"]]
        idle = max(0, (span[1] - span[0]) * self.samples[0]["cores"] - sum(shares))
        return grown | dict(zip(SHARES, [*shares, idle], strict=True)) | {"seconds": span[1] - span[0]}

    def loop_ms(self) -> float:
        return statistics.median(row["loop_ms"] for row in self.samples)


def read_machine(folder: Path) -> Machine:
    rows = csv.DictReader((folder / "samples.csv").read_text().splitlines())
    machine = Machine(folder.name, [{name: float(value) for name, value in row.items() if value} for row in rows])
    log = (folder / "load.txt").read_text() if (folder / "load.txt").exists() else ""
    machine.failed_tries = log.count("FAILED")
    # Of a machine that loads several parts, this is the last.
    began, steps = log.rpartition("began at ")[2].partition("\n")[::2]
    if times := re.findall(r"(?:  |, )(\w+) ([\d.]+) s\b", steps.partition("Loaded")[2]):
        ends = itertools.accumulate((float(seconds) for _, seconds in times), initial=float(began))
        machine.phases = dict(zip((name for name, _ in times), itertools.pairwise(ends), strict=True))
    return machine


def add_merging(machines: list[Machine]) -> None:
    """From the last commit of a load until a node has few runs, or else until its samples end."""
    loaded = max((end for machine in machines for _, end in machine.phases.values()), default=None)
    for machine in machines if loaded else []:
        times = (row["time"] for row in machine.samples if row.get("runs", MERGED_RUNS_MAX + 1) <= MERGED_RUNS_MAX)
        start = loaded or 0
        machine.phases["merge"] = (start, next((it for it in times if it > start), machine.samples[-1]["time"]))


def describe(parts: Iterable[tuple[Machine, Span]]) -> str:
    """What some machines did, each in a span of its own."""
    uses = [machine.used(span) for machine, span in parts if span[1] > span[0]]
    sums = {name: sum(use[name] for use in uses) for name in [*SHARES, *RATES, "seconds"]}
    whole, seconds = sum(sums[name] for name in SHARES) or 1, sums["seconds"] or 1
    shares = ", ".join(f"{name} {sums[name] / whole:.0%}" for name in SHARES)
    return f"{shares}; each second: " + ", ".join(f"{name} {sums[name] / seconds:.3g}" for name in RATES)


def print_phase(name: str, machines: list[Machine], began: float) -> None:
    ranked = sorted((it for it in machines if name in it.phases), key=lambda it: it.phases[name][1])
    most = len(ranked) * 9 // 10
    half, ninety, last = (ranked[rank].phases[name][1] for rank in (len(ranked) // 2, max(most - 1, 0), -1))
    print(f"\n{name}: half had ended after {half - began:.0f} s, 90% after {ninety - began:.0f}, all after {last - began:.0f}")
    print("  up to the 90%:", describe((it, (it.phases[name][0], min(it.phases[name][1], ninety))) for it in ranked))
    for title, group in [("the first 90%", ranked[:most] or ranked), ("the last 10%", ranked[most:])]:
        took = statistics.median(it.phases[name][1] - it.phases[name][0] for it in group)
        loop, failed = statistics.median(it.loop_ms() for it in group), sum(it.failed_tries for it in group)
        print(f"  {title} took {took:.0f} s, and {loop:.1f} ms for the loop; {failed} tries failed")
    print(f"  the last 10%, of which {ranked[-1].name} is last:", describe((it, it.phases[name]) for it in ranked[most:]))


def print_step(report: Path, machines: list[Machine]) -> None:
    for began, ended in re.findall(r"measured from (\d+) to (\d+)", report.read_text()):
        span = (float(began), float(ended))
        ranked = sorted(machines, key=lambda it: it.used(span)["idle"])
        print(f"\n{report.stem}\n  all machines:", describe((it, span) for it in ranked))
        for machine in ranked[:3]:
            print(f"  {machine.name}, loop {machine.loop_ms():.1f} ms:", describe([(machine, span)]))


def breakdown(_: Kit, args: argparse.Namespace) -> None:
    """Prints the long tail of each phase of the load, and what all and the least idle machines did in each step."""
    machines = [read_machine(folder) for folder in args.folders if (folder / "samples.csv").exists()]
    machines = [machine for machine in machines if machine.samples]
    add_merging(machines)
    began = min((start for machine in machines for start, _ in machine.phases.values()), default=0)
    for name in dict.fromkeys(name for machine in machines for name in machine.phases):
        print_phase(name, machines, began)
    for report in args.steps:
        print_step(report, machines)

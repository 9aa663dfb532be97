"""The phases that read what the machines have left in their --out folders."""

import argparse
import collections
import csv
import itertools
import json
import random
import re
import subprocess
from pathlib import Path

from .kit import Kit, Phases, add_phase
from .sampling import SAMPLE_SECONDS


def add_phases(phases: Phases) -> None:
    phase = add_phase(phases, check)
    phase.add_argument("folder", type=Path, help="the client's")
    phase.add_argument("--of-class", type=int, default=60, help="how many answers to check, in the main mix")
    phase.add_argument("--of-template", type=int, default=6, help="the same, in the varied mix")
    phase = add_phase(phases, summarise)
    phase.add_argument("folders", type=Path, nargs="+", help="the servers'")
    phase.add_argument("--period", type=int, default=60, help="in seconds")


def check(kit: Kit, args: argparse.Namespace) -> None:
    """Holds a random sample of the saved answers, and the last answer to the star, against the oracle."""
    subprocess.run(["tar", "-xf", args.folder / "record.tar.xz", "-C", kit.work], check=True)
    oracle = ["bench", f"--triples={kit.triples}", f"--record={kit.work / 'writes'}"]
    for commit in sorted(int(path.stem.removeprefix("star-")) for path in args.folder.glob("star-*.csv"))[-1:]:
        census = subprocess.check_output(kit.command(*oracle, f"--print-census={commit}"), text=True).split()
        if sorted(census) != sorted((args.folder / f"star-{commit}.csv").read_text().split()[1:]):
            raise SystemExit(f"WRONG: the star at commit {commit}")
        print(f"the star's {sum(int(line.split(',')[1]) for line in census)} bindings are right at commit {commit}")
    kinds = collections.defaultdict(list)
    for line in (kit.work / "answers").read_text().splitlines(keepends=True):
        answer = json.loads(line)
        kinds[answer["mix_seed"], answer["shape"]].append(line)
    with (kit.work / "drawn").open("w") as drawn:
        for (mix_seed, _), lines in kinds.items():
            count = args.of_class if mix_seed is None else args.of_template
            drawn.writelines(random.Random(0).sample(lines, min(count, len(lines))))
    kit.hexad(*oracle, f"--check-saved={kit.work / 'drawn'}", "--edges-max=500k")


def spread(values: list[float]) -> str:
    values = sorted(values) or [0]
    return f"{values[0]:.1f} / {values[len(values) // 2]:.1f} / {values[-1]:.1f}"


def print_loads(texts: list[str]) -> None:
    figures = collections.defaultdict(list)
    for text in texts:
        for step, seconds in re.findall(r"(?:  |, )(\w+) ([\d.]+) s\b", text):
            figures[f"{step}, s"].append(float(seconds))
        for value, name in re.findall(r"([\d.]+) (s of CPU|MiB(?=\n)|\w+ of temporary|more terms|new terms)", text):
            figures[name].append(float(value))
    everything = "".join(texts)
    times = [float(time) for time in re.findall(r"(?:began|ended) at ([\d.]+)", everything)]
    triples = [int(count) for count in re.findall(r"Loaded (\d+) triples", everything)]
    print(f"{len(triples)} of {len(texts)} loaders committed {sum(triples)} triples in {max(times) - min(times):.0f} s")
    print(f"{everything.count('FAILED')} tries failed")
    for name, values in figures.items():
        print(f"{name}: {spread(values)}")
    lines = (re.sub(r"\d[\d.]*", "N", line)[:200] for line in everything.splitlines())
    for line, count in collections.Counter(lines).most_common(25):
        print(f"{count} times: {line}")


def print_samples(paths: list[Path], period: int) -> None:
    periods: dict[int, dict[str, list[float]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    for path in paths:
        rows = [row for row in csv.DictReader(path.read_text().splitlines()) if int(row["time"]) % period < SAMPLE_SECONDS]
        for before, after in itertools.pairwise(rows):
            figures, seconds = periods[int(before["time"]) // period * period], int(after["time"]) - int(before["time"])
            for name in ("busy_s", "node_s", "wait_s", "stolen_s", "read_mib", "written_mib"):
                if before[name] and after[name] and float(after[name]) >= float(before[name]):
                    figures[f"{name}/s"].append((float(after[name]) - float(before[name])) / seconds)
            for name in ("free_gib", "node_mib"):
                figures[name].append(float(after[name] or 0))
    for start, figures in sorted(periods.items()):
        print(start, "; ".join(f"{name} {spread(values)}" for name, values in figures.items()))


def print_logs(paths: list[Path]) -> None:
    counts, nodes, examples = collections.Counter[str](), collections.Counter[str](), {}
    for path in paths:
        for kind, lines in json.loads(path.read_text()).items():
            counts[kind] += lines["count"]
            nodes[kind] += 1
            examples[kind] = lines["last"]
    for kind, count in counts.most_common():
        if not kind.startswith("INFO"):
            print(f"{count} times on {nodes[kind]} nodes: {examples[kind][:400]}")


def summarise(_: Kit, args: argparse.Namespace) -> None:
    """Prints the least, the median and the most of what the loaders and the machines used, and the logs' warnings."""

    def files(name: str) -> list[Path]:
        return [folder / name for folder in args.folders if (folder / name).exists()]

    if files("load.txt"):
        print_loads([path.read_text() for path in files("load.txt")])
    print_samples(files("samples.csv"), args.period)
    print_logs(files("log.json"))

"""The phases on a machine that has a node."""

import argparse
import collections
import contextlib
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from .kit import Kit, Phases, add_phase

# A failure is reported, but the later phases need the whole graph.
LOAD_TRIES = 3
LOG_KINDS_KEPT = 40
PROFILE_LINES = 70


def add_phases(phases: Phases) -> None:
    for run in (start, digest):
        add_phase(phases, run)
    add_phase(phases, kill).add_argument("--if-leader", action="store_true", help="only if one of them leads")
    phase = add_phase(phases, load)
    phase.add_argument("--one-in", type=int, default=1, help="of so many machines has a part")
    phase.add_argument("--parts", type=int, default=1, help="that each loads in turn, for the runs of a larger cluster")
    phase = add_phase(phases, profile)
    phase.add_argument("name")
    phase.add_argument("--seconds", type=int, default=10)


def start(kit: Kit, args: argparse.Namespace) -> None:
    """Starts this machine's nodes, on the data that they have."""
    host, config = kit.machines[args.index]["host"], kit.folder / "cluster.toml"
    with (kit.out / "starts.txt").open("a") as log:
        print(f"started at {time.time():.1f}", file=log, flush=True)
        nodes = ",".join(map(str, kit.nodes_of(args.index)))
        words = [f"--dir={kit.work / 'cluster'}", f"--config={config}", f"--host={host}", f"--only={nodes}"]
        subprocess.run(kit.command("cluster", "up", *words), check=True, stdout=log)


def kill(kit: Kit, args: argparse.Namespace) -> None:
    """Kills this machine's nodes."""
    states = (json.loads(kit.request(f"{kit.urls[node - 1]}/ready")[0]) for node in kit.nodes_of(args.index))
    if args.if_leader and not any(state["leader"] for state in states):
        return
    with (kit.out / "starts.txt").open("a") as log:
        print(f"killed at {time.time():.1f}", file=log)
    for pid in kit.node_pids(args.index):
        # The number of a node that has ended may be another process's by now.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if bytes(kit.work / "cluster") in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, signal.SIGKILL)


def load(kit: Kit, args: argparse.Namespace) -> None:
    """Generates and loads this machine's part of the graph. Words after -- go to `hexad load`."""
    loaders = range(0, len(kit.machines), args.one_in)
    if args.index in loaders:
        parts = len(loaders) * args.parts
        for part in range(loaders.index(args.index), parts, len(loaders)):
            load_part(kit, kit.urls[args.index * kit.nodes_each], f"{part}/{parts}", args.options)


def load_part(kit: Kit, url: str, part: str, options: list[str]) -> None:
    generate = kit.command("generate", f"--triples={kit.triples}", f"--part={part}")
    loader = kit.command("load", f"--endpoint={url}", f"--temp-dir={kit.work}", *options, "-")
    with (kit.out / "load.txt").open("a", buffering=1) as log:
        for _try in range(LOAD_TRIES):
            print(f"began at {time.time():.1f}", file=log)
            with subprocess.Popen(generate, stdout=subprocess.PIPE) as graph:
                pid = subprocess.Popen(loader, stdin=graph.stdout, stdout=log, stderr=log).pid
                _, status, used = os.wait4(pid, 0)
            outcome = "FAILED" if status or graph.returncode else "done"
            cost = f"{used.ru_utime + used.ru_stime:.0f} s of CPU, {used.ru_maxrss >> 10} MiB"
            print(f"ended at {time.time():.1f}, {outcome}; {cost}", file=log)
            if outcome == "done":
                return
        raise SystemExit(1)


def profile(kit: Kit, args: argparse.Namespace) -> None:
    """Samples the whole machine with perf."""
    data = kit.work / "perf.data"
    record = ["perf", "record", "-qa", "-e", "cpu-clock", "-F499", f"-o{data}", "sleep", str(args.seconds)]
    subprocess.run(record, check=True)
    with (kit.out / f"profile-{args.name}.txt").open("w") as log:
        for keys in ("comm,dso", "symbol"):
            report = ["perf", "report", "-q", "--stdio", f"-i{data}", f"--sort={keys}", "--percent-limit=0.2"]
            lines = subprocess.run(report, check=True, capture_output=True, text=True).stdout.splitlines()
            log.writelines(" ".join(line.split())[:150] + "\n" for line in lines[:PROFILE_LINES])


def digest(kit: Kit, args: argparse.Namespace) -> None:
    """Keeps the count, the first and the last of each kind of line in the node's log."""
    kinds = collections.defaultdict(list)
    for path in sorted((kit.work / "cluster/logs").iterdir(), reverse=True):
        for line in path.read_text(errors="replace").splitlines():
            try:
                entry = json.loads(line)
                kind = f"{entry['level']} {entry.get('fields', entry).get('message')}"
            except (ValueError, KeyError, TypeError):
                kind = line
            kinds[re.sub(r"\d+", "N", kind)[:100]].append(line[:700])
    chosen = sorted(kinds.items(), key=lambda item: (item[0].startswith("INFO"), -len(item[1])))[:LOG_KINDS_KEPT]
    kept = {kind: {"count": len(lines), "first": lines[0], "last": lines[-1]} for kind, lines in chosen}
    (kit.out / "log.json").write_text(json.dumps(kept))

"""Notes what a machine does with its time, for `summarise` and `breakdown`."""

import argparse
import contextlib
import os
import re
import shutil
import time
from pathlib import Path

from .kit import Kit, Phases, add_phase

SAMPLE_SECONDS = 5
# Those that end in _s or _mib are totals since the machine started, but for node_mib.
COLUMNS = [
    *("time", "cores", "loop_ms", "busy_s", "wait_s", "stolen_s", "hexad_user_s", "hexad_kernel_s", "node_s", "node_mib"),
    *("short_of_cores_s", "short_of_disk_s", "read_mib", "written_mib", "sent_mib", "packets", "sockets", "free_gib", "runs"),
]


def add_phases(phases: Phases) -> None:
    add_phase(phases, sample).add_argument("--seconds", type=int, default=7200)


def loop_ms() -> float:
    """The CPU time of a fixed piece of work, which tells slow machines from quick ones."""
    began = time.thread_time()
    sum(number * number for number in range(50_000))
    return round((time.thread_time() - began) * 1000, 2)


def seconds_under_pressure(resource: str) -> float:
    """For how long some task has waited for it."""
    return round(int(Path(f"/proc/pressure/{resource}").read_text().split()[4].removeprefix("total=")) / 1e6, 2)


def read_machine(kit: Kit) -> dict[str, float]:
    user, nice, system, _, wait, irq, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    paging = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's traffic is also that of the device below it.
    sender = max((device for device in devices if device[0] != "lo"), key=lambda it: int(it[9]), default=devices[0])
    return {
        "time": int(time.time()),
        "cores": os.cpu_count() or 1,
        "loop_ms": loop_ms(),
        "busy_s": (user + nice + system + irq + soft) / 100,
        "wait_s": wait / 100,
        "stolen_s": stolen / 100,
        "read_mib": int(paging["pgpgin"]) >> 10,
        "written_mib": int(paging["pgpgout"]) >> 10,
        "sent_mib": round(int(sender[9]) / 2**20, 1),
        "packets": int(sender[10]),
        "sockets": int(Path("/proc/net/sockstat").read_text().split()[2]),
        "free_gib": round(shutil.disk_usage(kit.work).free / 2**30, 1),
    }


def user_and_kernel_ticks(process: Path) -> tuple[int, int]:
    stat = (process / "stat").read_text().rpartition(")")[2].split()
    return int(stat[11]), int(stat[12])


def read_programs(kit: Kit, ticks: dict[Path, tuple[int, int]]) -> dict[str, float]:
    """The CPU time of nodes, loaders and clients together. `ticks` remembers the processes that have ended."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "exe").readlink() == kit.folder / "hexad":
                ticks[process] = user_and_kernel_ticks(process)
    return {
        "hexad_user_s": sum(user for user, _ in ticks.values()) / 100,
        "hexad_kernel_s": sum(kernel for _, kernel in ticks.values()) / 100,
    }


def read_nodes(kit: Kit, index: int) -> dict[str, float]:
    """The CPU time of the machine's nodes together, and the memory of the largest."""
    processes = [Path(f"/proc/{pid}") for pid in kit.node_pids(index)]
    sizes = (int((it / "status").read_text().partition("RssAnon:")[2].split()[0]) >> 10 for it in processes)
    return {"node_s": sum(sum(user_and_kernel_ticks(it)) for it in processes) / 100, "node_mib": max(sizes)}


def read_runs(kit: Kit, index: int) -> dict[str, float]:
    metrics = kit.request(f"{kit.urls[index * kit.nodes_each]}/metrics", timeout=2)[0]
    return {"runs": float(re.findall(r"(?m)^hexad_replica_runs_max (\S+)", metrics)[0])}


def sample(kit: Kit, args: argparse.Namespace) -> None:
    """Notes what the machine and its nodes use, every five seconds."""
    ticks: dict[Path, tuple[int, int]] = {}
    with (kit.out / "samples.csv").open("a", buffering=1) as log:
        if log.tell() == 0:
            print(",".join(COLUMNS), file=log)
        for _sample in range(args.seconds // SAMPLE_SECONDS):
            time.sleep(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS)
            row = read_machine(kit) | read_programs(kit, ticks)
            with contextlib.suppress(OSError):
                row |= {"short_of_cores_s": seconds_under_pressure("cpu"), "short_of_disk_s": seconds_under_pressure("io")}
            with contextlib.suppress(OSError, IndexError):
                row |= read_nodes(kit, args.index)
                row |= read_runs(kit, args.index)
            print(",".join(str(row.get(column, "")) for column in COLUMNS), file=log)

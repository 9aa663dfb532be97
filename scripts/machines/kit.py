"""What every phase needs: the kit, this machine's folders, and ways to reach the cluster."""

import argparse
import json
import os
import ssl
import subprocess
import tomllib
import urllib.request
from collections.abc import Callable
from email.message import Message
from pathlib import Path
from typing import Any, TypeAlias

Phases: TypeAlias = "argparse._SubParsersAction[argparse.ArgumentParser]"


class Kit:
    def __init__(self, folder: Path, work: Path, out: Path) -> None:
        self.folder, self.work, self.out = folder.resolve(), work.resolve(), out.resolve()
        for made in (self.work, self.out):
            made.mkdir(parents=True, exist_ok=True)
        run = json.loads((folder / "run.json").read_text())
        self.triples: str = run["triples"]
        config = tomllib.loads((folder / "cluster.toml").read_text())
        self.machines: list[dict[str, Any]] = config["machines"]
        scheme = "https" if "certificates" in config else "http"
        self.nodes_each: int = self.machines[0]["nodes"]
        self.urls = [f"{scheme}://{it['host']}:{it['port'] + n}" for it in self.machines for n in range(self.nodes_each)]
        authority = str(self.folder / "certificates/ca.pem")
        hosts = ",".join(machine["host"] for machine in self.machines)
        os.environ.update(HEXAD_TOKEN=run["token"], HEXAD_CA=authority, NO_PROXY=hosts, no_proxy=hosts)
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
        self.opener.addheaders = [("Authorization", f"Bearer {run['token']}")]

    def nodes_of(self, machine: int) -> range:
        """Their numbers, which begin at 1."""
        return range(machine * self.nodes_each + 1, (machine + 1) * self.nodes_each + 1)

    def node_pids(self, machine: int) -> list[int]:
        return [int((self.work / f"cluster/run/{node}.pid").read_text().split()[0]) for node in self.nodes_of(machine)]

    def command(self, *words: object) -> list[str]:
        return [str(self.folder / "hexad"), *map(str, words)]

    def hexad(self, *words: object) -> None:
        subprocess.run(self.command(*words), check=True)

    def request(self, url: str, form: bytes | None = None, timeout: float = 5) -> tuple[str, Message]:
        """Raises OSError unless it succeeds."""
        with self.opener.open(url, form, timeout) as reply:
            return reply.read().decode(), reply.headers


def add_phase(phases: Phases, run: Callable[[Kit, argparse.Namespace], None]) -> argparse.ArgumentParser:
    phase = phases.add_parser(run.__name__, help=run.__doc__)
    phase.set_defaults(run=run)
    return phase

"""A throw-away cluster on this machine that holds the generated graph, for the scripts that measure one."""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Any

READY_SECONDS_MAX = 180


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    all_cores = ",".join(map(str, os.sched_getaffinity(0)))
    parser.add_argument("binary", help="the hexad to measure")
    parser.add_argument("--client", default=Path(__file__).parent / "../target/release/hexad", help="runs `bench`")
    for name in ["nodes", "memory", "triples", "clients"]:
        parser.add_argument(f"--{name}")
    parser.add_argument("--mix-seed", default=1)
    parser.add_argument("--settle", type=float, default=10, help="seconds for the merges that follow the load")
    parser.add_argument("--store-cores", default=all_cores)
    parser.add_argument("--client-cores", default=all_cores)
    parser.add_argument("--port", default=7878)
    parser.add_argument("--bands", nargs="?", const="iris", choices=["all", "iris"], help="sets bands from a sample")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the nodes")
    parser.add_argument("--before-load", help="a shell command to run on the empty cluster, whose URL is $ENDPOINT")
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction, help="between nodes, and for clients")
    parser.add_argument("--results", type=Path, help="a folder that keeps the reports")
    parser.add_argument("--keep", type=Path, help="a folder for the cluster, which the next run starts without loading it")


def mix_options(args: argparse.Namespace) -> dict[str, list[str]]:
    """What makes `hexad bench` send each mix."""
    varied = ["--mix=varied", f"--mix-seed={args.mix_seed}"]
    return {"varied": varied, "short": [*varied, "--only=short"], "main": []}


def on_cores(cores: str, *words: object) -> list[str]:
    return ["taskset", "-c", cores, *map(str, words)]


class Cluster:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.hexad = on_cores(args.store_cores, args.binary)
        self.folder = folder
        self.results: Path = args.results or folder
        self.urls: list[str] = []

    def command(self, *words: str, check: bool = True) -> bytes:
        """Runs `hexad cluster WORDS`."""
        command = [*self.hexad, "cluster", *words, f"--dir={self.folder / 'cluster'}"]
        return subprocess.run(command, check=check, stdout=subprocess.PIPE).stdout

    def nodes(self) -> list[dict[str, Any]]:
        return list(json.loads(self.command("status", "--json", check=False))["nodes"])

    def nodes_once_ready(self) -> list[dict[str, Any]]:
        for _ in range(READY_SECONDS_MAX):
            nodes = self.nodes()
            if all(node["state"] == "ready" for node in nodes) and any(node["leader"] for node in nodes):
                return nodes
            time.sleep(1)
        raise TimeoutError("some nodes did not become ready")


@contextmanager
def loaded_cluster(args: argparse.Namespace) -> Iterator[Cluster]:
    # Unwinds, so that the nodes are stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with nullcontext(str(args.keep.resolve())) if args.keep else tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(args, Path(folder))
        cluster.results.mkdir(parents=True, exist_ok=True)
        try:
            flags = [f"--nodes={args.nodes}", f"--memory={args.memory}", f"--port={args.port}"]
            flags += [f"--set={setting}" for setting in args.set]
            if args.tls:
                flags.append(f"--certificates={folder}/certificates")
                os.environ["HEXAD_CA"] = f"{folder}/certificates/ca.pem"
            cluster.command("up", *flags)
            cluster.urls = [node["http"] for node in cluster.nodes()]
            if (cluster.folder / "loaded").exists():
                yield cluster
                return
            if args.before_load:
                subprocess.run(args.before_load, shell=True, check=True, env={**os.environ, "ENDPOINT": cluster.urls[0]})
            generate = on_cores(args.client_cores, args.client, "generate", "--triples", args.triples)
            if args.bands:
                with subprocess.Popen([*generate, "--part=1/10"], stdout=subprocess.PIPE) as sample:
                    bands = [*cluster.hexad, "cluster", "bands", f"--endpoint={cluster.urls[0]}", "-"]
                    bands += ["--hash-literals" if args.bands == "iris" else "--weight=(literals)=1"]
                    subprocess.run(bands, stdin=sample.stdout, stdout=sys.stderr, check=True)
            with subprocess.Popen(generate, stdout=subprocess.PIPE) as graph:
                load = [*cluster.hexad, "load", "-q", f"--endpoint={cluster.urls[0]}", f"--temp-dir={folder}"]
                subprocess.run(load, stdin=graph.stdout, check=True)
            time.sleep(args.settle)
            (cluster.folder / "loaded").touch()
            yield cluster
        finally:
            cluster.command("down", check=False)

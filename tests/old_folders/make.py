#!/usr/bin/env python3
"""Has a released hexad write the folders and backups that every later version must open.

    tests/old_folders/make.py BINARY VERSION [CASE ...]

Each case becomes VERSION/CASE.tar.zst beside this file. One that exists is never made again. An archive holds:

    cluster/ or backup/   as that version left it
    expected.nq           its quads, worked out from the requests that were sent
    undone.nq             after a recovery: the quads once that is undone
    tagged.nq             the quads of the tag `release`
    audit.jsonl           what `hexad audit --json` listed
    facts.json            the port, the last commit, the tokens, and writes that had an idempotency key

An archive is kept only if the binary that wrote it then finds exactly the expected quads in it.
"""

import argparse
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

# In the syntax of N-Quads. The default graph is the empty string.
Quad = tuple[str, str, str, str]

FIRST_PORT = 11000
ADMIN_TOKEN = "the-first-token-of-an-old-folder"
WAIT_SECONDS_MAX = 90
# The commit log files its keys 4,096 at a time, and is trimmed in segments of 8 MiB.
KEYS_BEYOND_ONE_FILE = 4200
BYTES_BEYOND_ONE_SEGMENT = 10_000_000
STAGED_RUNS = "node-*/loads/*/*/[spo][spo][spo]"

# Both sides of each limit on the values that an id holds inline.
TYPED_VALUES = {
    "integer": ["0", "1", "-1", "01", "+1", "n/a", *map(str, [2**59 - 1, 2**59, -(2**59), -(2**59) - 1, 10**30])],
    "decimal": ["1.5", "1.50", "-0.001", "0.0", "-0.0", "7", ".5", "0.123456789012345", "0.1234567890123456"],
    "boolean": ["true", "false", "1"],
    "date": ["2024-02-29", "0001-01-01", "9999-12-31", "2023-02-31", "2024-02-29Z", "-0044-03-15"],
    "dateTime": ["2024-02-29T23:59:59" + end for end in ["", "Z", ".5Z", "+02:00"]],
    "double": ["1.0E0", "NaN", "-INF"],
    "float": ["1.25"],
    "int": ["1"],
    "time": ["12:00:00"],
    "duration": ["P1Y2M"],
}
OTHER_TERMS = [
    '""',
    '"plain"',
    '"Grüße, 遺伝子 🧬"',
    r'"a \"quote\", a \\ and a\nline"',
    '"gene"@en',
    '"gene"@en-gb',
    '"5"^^<urn:old:unit>',
    '"' + "ACGT" * 5000 + '"',
    "<https://example.org/gène?id=1#part>",
]


def iri(name: str) -> str:
    return f"<urn:old:{name}>"


def samples(name: str, count: int, graph: str = "") -> list[Quad]:
    """Four quads for each of `count` subjects, which form a ring."""
    return [
        (iri(f"{name}{index}"), iri(predicate), value, graph)
        for index in range(count)
        for predicate, value in [
            ("kind", iri(name)),
            ("label", f'"{name} {index}"'),
            ("number", f'"{index}"^^<http://www.w3.org/2001/XMLSchema#integer>'),
            ("next", iri(f"{name}{(index + 1) % count}")),
        ]
    ]


def every_kind_of_term(name: str, graph: str = "") -> list[Quad]:
    typed = [
        f'"{value}"^^<http://www.w3.org/2001/XMLSchema#{datatype}>'
        for datatype, values in TYPED_VALUES.items()
        for value in values
    ]
    quads = [(iri(name), iri("value"), term, graph) for term in [*typed, *OTHER_TERMS, f"_:{name}"]]
    return [*quads, (f"_:{name}", iri("label"), f'"blank {name}"', graph)]


def as_nquads(quads: Iterable[Quad]) -> str:
    return "".join(" ".join(filter(None, quad)) + " .\n" for quad in sorted(quads))


def as_sparql(quads: Iterable[Quad]) -> str:
    return " ".join(f"GRAPH {g} {{ {s} {p} {o} }}" if g else f"{s} {p} {o} ." for s, p, o, g in quads)


def comparable(nquads: str) -> list[str]:
    return sorted(re.sub(r"_:\S+", "_:", line) for line in nquads.splitlines() if not line.startswith("#"))


def wait_until(what: str, holds: Callable[[], object], interval: float = 0.1) -> None:
    deadline = time.monotonic() + WAIT_SECONDS_MAX
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(interval)


class Cluster:
    """A local cluster, and a model of what it has acknowledged."""

    def __init__(self, binary: Path, work: Path, port: int) -> None:
        self.binary = binary
        self.work = work
        self.packed = work / "packed"
        self.dir = self.packed / "cluster"
        self.port = port
        self.url = f"http://127.0.0.1:{port}"
        self.quads: set[Quad] = set()
        self.commit = 0
        self.admin_token: str | None = None
        self.tokens: list[dict[str, Any]] = []
        self.keyed_writes: list[dict[str, Any]] = []
        self.packed.mkdir()

    def spawn(self, *args: str | Path) -> subprocess.Popen[str]:
        env = {"HEXAD_ENDPOINT": self.url} | ({"HEXAD_TOKEN": self.admin_token} if self.admin_token else {})
        return subprocess.Popen([self.binary, *args], env=env, stdout=subprocess.PIPE, text=True)

    def run(self, *args: str | Path) -> str:
        process = self.spawn(*args)
        output = process.communicate()[0]
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, args, output)
        return output

    def manage(self, verb: str, *args: str) -> str:
        return self.run("cluster", verb, "--dir", self.dir, *args)

    def found(self, nodes: int, *settings: str) -> None:
        flags = [f"--set={setting}" for setting in settings]
        self.manage("up", f"--nodes={nodes}", f"--port={self.port}", "--memory=256MiB", *flags)

    def found_with_tokens(self, nodes: int, *settings: str) -> None:
        self.admin_token = ADMIN_TOKEN
        self.found(nodes, f'http.admin_token_sha256="{hashlib.sha256(ADMIN_TOKEN.encode()).hexdigest()}"', *settings)
        self.create_tokens("early")

    def running(self) -> dict[int, int]:
        nodes = json.loads(self.manage("status", "--json"))["nodes"]
        return {node["id"]: node["pid"] for node in nodes if node["pid"]}

    def kill(self, *nodes: int) -> None:
        pids = self.running()
        for node in nodes:
            os.kill(pids[node], signal.SIGKILL)
        wait_until("the nodes have gone", lambda: self.running().keys().isdisjoint(nodes))

    def create_tokens(self, prefix: str) -> None:
        for suffix, role in [("reader", "read"), ("writer", "write"), ("admin", "admin"), ("revoked", "admin")]:
            name, is_revoked = f"{prefix}-{suffix}", suffix == "revoked"
            secret = self.run("token", "create", name, "--role", role).strip()
            if is_revoked:
                self.run("token", "revoke", name)
            self.tokens.append({"name": name, "role": role, "secret": secret, "is_revoked": is_revoked})

    def update(self, text: str, key: str | None = None) -> None:
        request = urllib.request.Request(f"{self.url}/sparql", text.encode())
        request.add_header("Content-Type", "application/sparql-update")
        if self.admin_token:
            request.add_header("Authorization", f"Bearer {self.admin_token}")
        if key:
            request.add_header("Idempotency-Key", key)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            self.commit = int(reply.headers["Hexad-Commit"])
        if key:
            self.keyed_writes.append({"key": key, "update": text, "commit": self.commit})

    def insert(self, quads: list[Quad], key: str | None = None) -> None:
        self.update(f"INSERT DATA {{ {as_sparql(quads)} }}", key)
        self.quads.update(quads)

    def delete(self, quads: list[Quad]) -> None:
        self.update(f"DELETE DATA {{ {as_sparql(quads)} }}")
        self.quads.difference_update(quads)

    def forget_graph(self, graph: str) -> None:
        self.quads = {quad for quad in self.quads if quad[3] != graph}

    def clear(self, graph: str) -> None:
        self.update(f"CLEAR GRAPH {graph}" if graph else "CLEAR DEFAULT")
        self.forget_graph(graph)

    def file_of(self, quads: Iterable[Quad]) -> Path:
        path = self.work / "input.nq"
        path.write_text(as_nquads(quads))
        return path

    def load(self, quads: list[Quad]) -> None:
        self.run("load", "--quiet", self.file_of(quads))
        self.quads.update(quads)

    def replace(self, quads: list[Quad], *flags: str) -> None:
        graph = quads[0][3]
        triples = self.file_of((s, p, o, "") for s, p, o, _ in quads)
        self.run("load", "--quiet", "--replace", "--graph", graph[1:-1], *flags, triples)
        self.forget_graph(graph)
        self.quads.update(quads)

    def write_in_every_way(self, name: str) -> None:
        """Leaves inserts, loaded runs, deletions of both, and a graph that was cleared and filled again."""
        graph, cleared = iri(f"{name}-graph"), iri(f"{name}-cleared")
        written = samples(f"{name}-written", 20) + samples(f"{name}-written", 10, graph)
        loaded = samples(f"{name}-loaded", 150) + samples(f"{name}-loaded", 30, graph)
        self.insert(written + every_kind_of_term(f"{name}Written") + samples(f"{name}-gone", 5, cleared))
        self.load(loaded + every_kind_of_term(f"{name}Loaded", graph) + samples(f"{name}-lost", 5, cleared))
        self.delete(written[::7] + loaded[::11])
        self.insert(loaded[::33])
        self.clear(cleared)
        self.insert(samples(f"{name}-gone", 2, cleared))
        self.write_with_keys(name, 2)

    def write_with_keys(self, name: str, count: int) -> None:
        """The quad is deleted afterwards, so a write that is applied twice shows."""
        quad = (iri(name), iri("sent"), '"once"', "")
        for index in range(count):
            self.insert([quad], f"{name}-{index}")
        del self.keyed_writes[1 - count : -1]
        self.delete([quad])

    def leave_load_open(self) -> None:
        earlier = set(self.dir.glob(STAGED_RUNS))
        triples = self.file_of(samples("uncommitted", 3000))
        loader = self.spawn("load", "--quiet", "--threads=1", "--replace", "--graph=urn:old:first-graph", triples)
        wait_until("files are staged", lambda: set(self.dir.glob(STAGED_RUNS)) - earlier, interval=0)
        loader.kill()
        loader.wait()

    def interrupt(self, order: subprocess.Popen[str], sign: str) -> None:
        """Kills the nodes once `hexad cluster shards` shows this sign of the order's being under way."""
        wait_until(f"a shard is {sign}", lambda: sign in self.run("cluster", "shards"), interval=0)
        order.kill()
        order.wait()
        self.insert(samples("meanwhile", 20))
        if sign not in self.run("cluster", "shards"):
            raise AssertionError(f"no shard is {sign} any more")
        self.kill(*self.running())

    def trim_log(self) -> None:
        """Moves all that has happened so far out of the log's entries, and into its Raft snapshot."""
        first_segments = [min(log.glob("*.segment")) for log in self.dir.glob("node-*/log/voter")]
        ballast = iri("ballast")
        for index in range(100):
            self.insert([(ballast, ballast, f'"{index}{"x" * (BYTES_BEYOND_ONE_SEGMENT // 100)}"', ballast)])
        self.clear(ballast)
        wait_until("the log is trimmed", lambda: not any(path.exists() for path in first_segments))

    def check(self, expected: Path) -> None:
        self.manage("up")
        if comparable(self.run("dump")) != comparable(expected.read_text()):
            raise AssertionError(f"the cluster does not hold {expected.name}")
        self.manage("down")


def stopped(cluster: Cluster) -> None:
    """Six nodes with the default settings, stopped cleanly. Every kind of clear is in their history."""
    cluster.found(6)
    for text in ["CLEAR ALL", "CLEAR NAMED; CLEAR DEFAULT"]:
        cluster.load(samples("wiped", 100) + samples("wiped", 100, iri("wiped")))
        cluster.update(text)
        cluster.quads.clear()
    cluster.write_in_every_way("first")
    cluster.replace(samples("old-release", 150, iri("release")))
    cluster.replace(samples("new-release", 140, iri("release")))
    cluster.write_in_every_way("second")
    cluster.manage("down")


def killed(cluster: Cluster) -> None:
    """Killed with writes that only the log has. Node 3 died earlier, and has missed writes and a load."""
    cluster.found(3, "shards=2", "flush_interval=1h")
    cluster.write_in_every_way("first")
    cluster.kill(3)
    cluster.write_in_every_way("second")
    cluster.insert(samples("logged", 50) + every_kind_of_term("logged", iri("logged")))
    cluster.kill(1, 2)


def open_load(cluster: Cluster) -> None:
    """Killed while a load that would have replaced a graph had numbered its terms, and staged some files."""
    cluster.found(3, "shards=2")
    cluster.write_in_every_way("first")
    cluster.leave_load_open()
    cluster.kill(1, 2, 3)


def split(cluster: Cluster) -> None:
    """Its only shard was split. Then a node joined, and took the replicas and the vote of one that was retired."""
    cluster.found(3)
    cluster.write_in_every_way("whole")
    cluster.run("cluster", "split", cluster.run("cluster", "shards").split()[0])
    cluster.write_in_every_way("halved")
    cluster.manage("up", "--nodes=5")
    cluster.manage("retire", "2")
    cluster.write_in_every_way("moved")
    cluster.manage("down")


def hubs_tokens_keys(cluster: Cluster) -> None:
    """Has hubs, tokens and idempotency keys, both in a Raft snapshot and in the entries after it."""
    cluster.found_with_tokens(3, "shards=2", "hub_entries_min=100", "flush_interval=1s")
    cluster.write_in_every_way("early")
    cluster.insert(samples("early-hub", 200))
    cluster.write_with_keys("filed", 2 * KEYS_BEYOND_ONE_FILE)
    cluster.trim_log()
    cluster.create_tokens("late")
    cluster.insert(samples("late-hub", 200))
    writer = next(token["secret"] for token in cluster.tokens if token["role"] == "write")
    cluster.replace(samples("confined", 150, iri("early-graph")), "--token", writer)
    # Nodes look for hubs every two seconds, in what they have flushed.
    time.sleep(6)
    cluster.write_in_every_way("late")
    cluster.manage("down")


def recovered(cluster: Cluster) -> None:
    """Recovered from zone a, which had missed some writes. The other zones joined again, and it took new ones."""
    cluster.found_with_tokens(3, "shards=2", "flush_interval=1s")
    cluster.write_in_every_way("trimmed")
    cluster.trim_log()
    cluster.write_in_every_way("shared")
    # A recovery leaves out the entries that its zone does not know to be committed.
    time.sleep(3)
    cluster.kill(1)
    shared, keyed_writes, url = set(cluster.quads), list(cluster.keyed_writes), cluster.url
    cluster.url = f"http://127.0.0.2:{cluster.port}"
    cluster.insert(samples("given-up", 10))
    (cluster.packed / "undone.nq").write_text(as_nquads(cluster.quads))
    cluster.manage("down")
    cluster.quads, cluster.keyed_writes, cluster.url = shared, keyed_writes, url
    cluster.run("recover", "--dir", cluster.dir, "--zone=a", "--roll-back")
    cluster.manage("up")
    cluster.write_in_every_way("recovered")
    cluster.manage("down")


def backup(cluster: Cluster) -> None:
    """A backup, without its cluster."""
    cluster.dir = cluster.work / "cluster"
    cluster.found(6)
    cluster.write_in_every_way("first")
    cluster.run("backup", cluster.packed / "backup")
    cluster.manage("down")


def one_node(cluster: Cluster) -> None:
    """Killed, with no peer to make up for what is misread. Its Raft snapshot holds an open load."""
    cluster.found_with_tokens(1, "shards=2", "flush_interval=1s", "load_timeout=1h")
    cluster.write_in_every_way("first")
    cluster.leave_load_open()
    cluster.trim_log()
    cluster.write_in_every_way("second")
    cluster.kill(1)


def moving(cluster: Cluster) -> None:
    """Has two copies in each zone. It was killed while a node that had just joined was being sent its replica."""
    cluster.found(6, "copies=2", "shards=2", "copy_bytes_per_second=20000")
    cluster.write_in_every_way("first")
    cluster.interrupt(cluster.spawn("cluster", "up", "--dir", cluster.dir, "--nodes=7"), "being built")


def splitting(cluster: Cluster) -> None:
    """Killed in the middle of a split, which an open load was holding up."""
    cluster.found(3)
    cluster.write_in_every_way("first")
    cluster.leave_load_open()
    cluster.interrupt(cluster.spawn("cluster", "split", cluster.run("cluster", "shards").split()[0]), "splitting")


def tags_bands_purge(cluster: Cluster) -> None:
    """Has bands, a purge behind it, a tag, a prefix and a token for one graph. A backup by files lies beside it."""
    cluster.found_with_tokens(3, "shards=4", "flush_interval=1s")
    genes = [(f"<https://example.org/gene/{index}>", iri("number"), f'"{index}"', "") for index in range(6000)]
    cluster.run("cluster", "bands", cluster.file_of(genes + samples("first-loaded", 1500)))
    cluster.load(genes[:2000])
    cluster.write_in_every_way("first")
    cluster.run("purge")
    cluster.run("prefix", "set", "old", "urn:old:")
    secret = cluster.run("token", "create", "limited", "--role=read", "--read-graph=urn:old:first-graph").strip()
    cluster.tokens.append({"name": "limited", "role": "read", "secret": secret, "is_revoked": False})
    cluster.run("tag", "create", "release")
    (cluster.packed / "tagged.nq").write_text(as_nquads(cluster.quads))
    cluster.delete(genes[:2000:9])
    cluster.trim_log()
    cluster.write_in_every_way("second")
    cluster.run("backup", "--files", cluster.packed / "backup")
    cluster.manage("down")


def audited(cluster: Cluster) -> None:
    """Has the audit's records of reads, writes and refusals on every node. They are kept for a century."""
    cluster.found_with_tokens(3, "shards=2", 'http.audit_keep="100y"')
    cluster.write_in_every_way("first")
    reader = next(token["secret"] for token in cluster.tokens if token["role"] == "read")
    for node in (1, 2, 3):
        flags = [f"--endpoint=http://127.0.0.{node}:{cluster.port}", f"--token={reader}"]
        cluster.run("query", *flags, "ASK { GRAPH <urn:old:first-graph> { ?s ?p ?o } }")
        if not cluster.spawn("update", *flags, "CLEAR ALL").wait():
            raise AssertionError("a reader has written")
    (cluster.packed / "audit.jsonl").write_text(cluster.run("audit", "--json"))
    cluster.manage("down")


def star_files(cluster: Cluster) -> None:
    """Has enough shards for star files, which only builds of format 17 write by default."""
    cluster.found(3, "shards=32", "flush_interval=1s")
    cluster.write_in_every_way("first")
    cluster.load(samples("starred", 3000))
    wait_until("star files are written", lambda: len(list(cluster.dir.glob("node-*/shards/*/*.stars"))) >= 96)
    cluster.manage("down")


# A case's position gives its port, so new ones go at the end.
CASES = {
    case.__name__: case
    for case in [
        stopped,
        killed,
        open_load,
        split,
        hubs_tokens_keys,
        recovered,
        backup,
        one_node,
        moving,
        splitting,
        tags_bands_purge,
        audited,
        star_files,
    ]
}


def make(binary: Path, case: str, archive: Path) -> None:
    with tempfile.TemporaryDirectory() as work:
        cluster = Cluster(binary, Path(work), FIRST_PORT + list(CASES).index(case))
        try:
            CASES[case](cluster)
            facts = {name: vars(cluster)[name] for name in ["port", "commit", "admin_token", "tokens", "keyed_writes"]}
            (cluster.packed / "facts.json").write_text(json.dumps(facts, indent=1))
            (cluster.packed / "expected.nq").write_text(as_nquads(cluster.quads))
            draft = cluster.work / archive.name
            tar = ["tar", "--owner=0", "--group=0", "--numeric-owner", "-I", "zstd -15 --long=27"]
            subprocess.run([*tar, "-cf", draft, "-C", cluster.packed, "."], check=True)

            cluster.check(cluster.packed / "expected.nq")
            if (cluster.packed / "undone.nq").exists():
                cluster.run("recover", "--dir", cluster.dir, "--undo", "--roll-back")
                cluster.check(cluster.packed / "undone.nq")
            archive.parent.mkdir(exist_ok=True)
            shutil.move(draft, archive)
        finally:
            cluster.manage("down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("version")
    parser.add_argument("cases", nargs="*", default=list(CASES), help=f"of {', '.join(CASES)} (default: all)")
    args = parser.parse_args()
    if unknown := set(args.cases) - set(CASES):
        parser.error(f"there is no case {min(unknown)}")
    for case in args.cases:
        archive = Path(__file__).parent / args.version / f"{case}.tar.zst"
        if not archive.exists():
            make(args.binary.resolve(), case, archive)
        print(f"{archive}: {archive.stat().st_size:,} bytes")


if __name__ == "__main__":
    main()

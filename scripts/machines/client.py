"""The phases on the machine that sends the traffic."""

import argparse
import json
import lzma
import os
import subprocess
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from .kit import Kit, Phases, add_phase

LG = "http://example.org/lifegraph/"
LABEL = "http://www.w3.org/2000/01/rdf-schema#label"
STEM = "chlobenpracar"
SURVEYED = ["commit", "replica_disk_bytes", "disk_free_bytes", "search_unindexed_bytes", "replica_lag_commits"]
SMALL_GRAPH_TRIPLES = 1000
SAMPLE_TRIPLES = 1_000_000
FOUNDING_TRIES = 20
PROBES = {
    "count": "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }",
    "small-graph": "SELECT * { GRAPH <urn:small> { ?s ?p ?o } }",
    "search": f'SELECT ?s ?l {{ (?s ?score ?l) <http://jena.apache.org/text#query> (<{LABEL}> "{STEM}*") }}',
    "search-by-filter": f'SELECT ?s ?l {{ ?s <{LABEL}> ?l FILTER(STRSTARTS(LCASE(?l), "{STEM}")) }}',
    "star": f"SELECT ?c (COUNT(*) AS ?n) {{ ?x a <{LG}Entity>, ?c }} GROUP BY ?c",
}


def add_phases(phases: Phases) -> None:
    add_phase(phases, found).add_argument("--no-bands", action="store_true")
    for run in (ready, survey, pack):
        add_phase(phases, run)
    add_phase(phases, watch).add_argument("--seconds", type=float, default=3600)
    phase = add_phase(phases, probe)
    phase.add_argument("names", nargs="+", help=f"of {', '.join(PROBES)}; or NAME=QUERY")
    phase.add_argument("--times", type=int, default=3)
    phase = add_phase(phases, bench)
    phase.add_argument("name")
    phase.add_argument("--rates", nargs="+", default=["200"], help="in turn, until a step does not keep up")


def ask_all(kit: Kit, path: str) -> dict[str, str]:
    """By URL, for the nodes that answer with a success."""

    def ask(url: str) -> str | None:
        try:
            return kit.request(url + path, timeout=5)[0]
        except OSError:
            return None

    with ThreadPoolExecutor(64) as pool:
        return {url: text for url, text in zip(kit.urls, pool.map(ask, kit.urls), strict=True) if text is not None}


def found(kit: Kit, args: argparse.Namespace) -> None:
    """Founds the cluster, and gives it bands from a sample of the graph."""
    init = kit.command("cluster", "init", f"--endpoint={kit.urls[0]}")
    # It is refused while any node is slow to answer.
    if not any(subprocess.run(init, check=False).returncode == 0 for _ in range(FOUNDING_TRIES)):
        raise SystemExit(1)
    while len(ask_all(kit, "/ready")) < len(kit.urls):
        time.sleep(1)
    if not args.no_bands:
        parts = max(1, int(float(kit.triples.replace("G", "e9").replace("M", "e6").replace("k", "e3")) / SAMPLE_TRIPLES))
        sample = kit.command("generate", f"--triples={kit.triples}", f"--part=1/{parts}")
        bands = kit.command("cluster", "bands", f"--endpoint={kit.urls[0]}", "-")
        subprocess.run(bands, input=subprocess.check_output(sample), check=True)


def ready(kit: Kit, _: argparse.Namespace) -> None:
    """Waits until every shard answers, and prints the time."""
    query = urllib.parse.urlencode({"query": "ASK { ?s <urn:small:is> ?o FILTER(?o < 0) }"})
    while True:
        try:
            kit.request(f"{kit.urls[0]}/sparql?{query}", timeout=2)
        except OSError:
            time.sleep(0.2)
        else:
            return print(f"serves at {time.time():.1f}; {len(ask_all(kit, '/ready'))} nodes are ready")


def survey(kit: Kit, _: argparse.Namespace) -> None:
    """Keeps every node's metrics, and prints the spread of a few."""
    nodes: dict[str, dict[str, float]] = {}
    for url, text in ask_all(kit, "/metrics").items():
        samples = (line.rsplit(" ", 1) for line in text.splitlines() if line[:1] not in "#" and "_bucket" not in line)
        nodes[url] = {name: float(value) for name, value in samples}
    (kit.out / f"metrics-{int(time.time())}.json.xz").write_bytes(lzma.compress(json.dumps(nodes).encode(), preset=1))
    print(len(nodes), "answer; led by", [url for url, node in nodes.items() if node.get("hexad_leader")])
    for wanted in [f"hexad_{name}" for name in SURVEYED] + ["process_cpu_seconds_total"]:
        sums = sorted(sum(node[name] for name in node if name.partition("{")[0] == wanted) for node in nodes.values())
        print(f"{wanted}: least {sums[0]:.4g}, median {sums[len(sums) // 2]:.4g}, most {sums[-1]:.4g}")


def watch(kit: Kit, args: argparse.Namespace) -> None:
    """Prints each change in the replicas of a shard, and in whether the first node serves, with its time."""
    end, known = time.time() + args.seconds, dict[str, str]()
    while time.time() < end:
        try:
            shards = json.loads(kit.request(f"{kit.urls[0]}/admin/shards")[0])
            now = {shard["shard"]: f"serving {shard['serving']} building {shard['building']}" for shard in shards}
            now["cluster"] = "answers"
        except OSError:
            now = known | {"cluster": "does not answer"}
        for name, state in now.items():
            if known.get(name) != state:
                print(f"{time.time():.1f} {name} {state}")
        known = now
        time.sleep(1)


def bench(kit: Kit, args: argparse.Namespace) -> None:
    """Runs `hexad bench`, with any words after --, through all ready nodes. It saves the answers for `check`."""
    endpoints = ",".join(ask_all(kit, "/ready"))
    common = [f"--triples={kit.triples}", f"--endpoint={endpoints}", "--clients=300", "--check=20"]
    common += [f"--record={kit.work / 'writes'}", f"--save-answers={kit.work / 'answers'}"]
    for rate in args.rates:
        prefix, began, before = kit.out / f"{args.name}-{rate}", time.time(), os.times()
        words = ["bench", *common, f"--rate={rate}", f"--out={prefix}", f"--traffic-seed={int(began)}", *args.options]
        with open(f"{prefix}.txt", "w") as log:
            status = subprocess.run(kit.command(*words), stdout=log, stderr=log, check=False).returncode
            after = os.times()
            cpu = after.children_user + after.children_system - before.children_user - before.children_system
            print(f"from {began:.0f} to {time.time():.0f}; the client used {cpu:.0f} s of CPU", file=log)
        with open(f"{prefix}.txt") as log:
            print(*log.readlines()[-2:], sep="", end="")
        if status != 0:
            raise SystemExit(status)
        with open(f"{prefix}.json") as report:
            if not json.load(report)["runs"][0]["kept_up"]:
                return


def probe(kit: Kit, args: argparse.Namespace) -> None:
    """Times single queries, and keeps each answer under its name and commit."""

    def send(**form: str) -> tuple[str, str]:
        text, headers = kit.request(f"{kit.urls[0]}/sparql", urllib.parse.urlencode(form).encode(), timeout=70)
        return text, headers["Hexad-Commit"]

    if "small-graph" in args.names:
        triples = "".join(f"<urn:small:{n}> <urn:small:is> {n} ." for n in range(SMALL_GRAPH_TRIPLES))
        send(update=f"INSERT DATA {{ GRAPH <urn:small> {{ {triples} }} }}")
    with (kit.out / "probes.txt").open("a") as log:
        for name, _, query in (each.partition("=") for each in args.names for _ in range(args.times)):
            began = time.time()
            try:
                text, commit = send(query=query or PROBES[name], format="csv")
                (kit.out / f"{name}-{commit}.csv").write_text(text)
                outcome = f"{len(text.splitlines()) - 1} rows at commit {commit}: {text.splitlines()[-1][:80]}"
            except OSError as error:
                outcome = f"{error} {getattr(error, 'read', bytes)()[:300]!r}"
            line = f"{began:.0f} {name}: {time.time() - began:.3f} s, {outcome}"
            print(line)
            print(line, file=log)


def pack(kit: Kit, _: argparse.Namespace) -> None:
    """Compresses the record of writes and the saved answers into --out."""
    words = ["tar", "-cf", str(kit.out / "record.tar.xz"), "-I", "xz -1 -T0", "-C", str(kit.work), "writes", "answers"]
    subprocess.run(words, check=True)

"""The phases on the machine that sends the traffic."""

import argparse
import json
import lzma
import os
import random
import subprocess
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .kit import Kit, Phases, add_phase

LG = "http://example.org/lifegraph/"
LABEL = "http://www.w3.org/2000/01/rdf-schema#label"
STEM = "chlobenpracar"
SURVEYED = ["commit", "replica_runs_max", "replica_disk_bytes", "disk_free_bytes", "search_unindexed_bytes", "replica_lag_commits"]
SMALL_GRAPH_TRIPLES = 1000
SAMPLE_TRIPLES = 1_000_000
FOUNDING_TRIES = 20
MERGED_RUNS_MAX = 8
# A machine that is gone costs every step this long.
READY_SECONDS = 2
PROBES = {
    "count": "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }",
    "small-graph": "SELECT * { GRAPH <urn:small> { ?s ?p ?o } }",
    "search": f'SELECT ?s ?l {{ (?s ?score ?l) <http://jena.apache.org/text#query> (<{LABEL}> "{STEM}*") }}',
    "search-by-filter": f'SELECT ?s ?l {{ ?s <{LABEL}> ?l FILTER(STRSTARTS(LCASE(?l), "{STEM}")) }}',
    "star": f"SELECT ?c (COUNT(*) AS ?n) {{ ?x a <{LG}Entity>, ?c }} GROUP BY ?c",
}


def add_phases(phases: Phases) -> None:
    add_phase(phases, found).add_argument("--no-bands", action="store_true")
    for run in (ready, survey, leader, pack):
        add_phase(phases, run)
    add_phase(phases, settle).add_argument("--seconds", type=float, default=600, help="at most")
    add_phase(phases, watch).add_argument("--seconds", type=float, default=3600)
    phase = add_phase(phases, probe)
    phase.add_argument("names", nargs="+", help=f"of {', '.join(PROBES)}; or NAME=QUERY")
    phase.add_argument("--times", type=int, default=3)
    phase = add_phase(phases, bench)
    phase.add_argument("name")
    phase.add_argument("--rate", type=int, default=200)
    phase = add_phase(phases, climb)
    phase.add_argument("name")
    phase.add_argument("--rates", type=int, nargs="+", required=True, help="rising")
    phase.add_argument("--first", type=int, help="the one of them to begin with")
    phase.add_argument("--probe-seconds", type=int, default=8)
    phase.add_argument("--hold-seconds", type=int, default=60)
    phase.add_argument("--holds", type=int, default=2, help="how many rates to try to hold, going down")
    phase.add_argument("--p99-ms", type=float, default=1000)


def ask_all(kit: Kit, path: str, urls: list[str] | None = None, timeout: float = 5) -> dict[str, str]:
    """By URL, for the nodes that answer with a success."""
    urls = urls or kit.urls

    def ask(url: str) -> str | None:
        try:
            return kit.request(url + path, timeout=timeout)[0]
        except OSError:
            return None

    with ThreadPoolExecutor(64) as pool:
        return {url: text for url, text in zip(urls, pool.map(ask, urls), strict=True) if text is not None}


def found(kit: Kit, args: argparse.Namespace) -> None:
    """Founds the cluster, and gives it bands from a sample of the graph. Words after -- go to `hexad cluster bands`."""
    init = kit.command("cluster", "init", f"--endpoint={kit.urls[0]}")
    # It is refused while any node is slow to answer.
    for _ in range(FOUNDING_TRIES):
        outcome = subprocess.run(init, check=False, stderr=subprocess.PIPE, text=True)
        print(outcome.stderr[:300])
        if outcome.returncode == 0 or "is not ready yet" in outcome.stderr or "founded already" in outcome.stderr:
            break
        time.sleep(1)
    else:
        raise SystemExit(1)
    while len(ask_all(kit, "/ready")) < len(kit.urls):
        time.sleep(1)
    if not args.no_bands:
        parts = max(1, int(float(kit.triples.replace("G", "e9").replace("M", "e6").replace("k", "e3")) / SAMPLE_TRIPLES))
        sample = kit.command("generate", f"--triples={kit.triples}", f"--part=1/{parts}")
        bands = kit.command("cluster", "bands", f"--endpoint={kit.urls[0]}", *args.options, "-")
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


def read_metrics(kit: Kit) -> dict[str, dict[str, float]]:
    nodes: dict[str, dict[str, float]] = {}
    for url, text in ask_all(kit, "/metrics").items():
        samples = (line.rsplit(" ", 1) for line in text.splitlines() if line[:1] not in "#" and "_bucket" not in line)
        nodes[url] = {name: float(value) for name, value in samples}
    return nodes


def find_voters(kit: Kit, among: list[str] | None = None) -> dict[str, bool]:
    """By URL, whether each leads."""
    nodes = {url: json.loads(text) for url, text in ask_all(kit, "/ready", among, READY_SECONDS).items()}
    return {url: node["leader"] for url, node in nodes.items() if node["voter"]}


def leader(kit: Kit, _: argparse.Namespace) -> None:
    """Prints the voters, and who leads at this moment."""
    voters = find_voters(kit, list(find_voters(kit)))
    print(*voters, f"\n{time.time():.1f} led by", *(url for url, leads in voters.items() if leads))


def settle(kit: Kit, args: argparse.Namespace) -> None:
    """Waits until every node has merged and indexed what was loaded."""
    end = time.time() + args.seconds
    while time.time() < end:
        nodes = read_metrics(kit).values()
        runs = sorted(node["hexad_replica_runs_max"] for node in nodes)
        merging = sum(count > MERGED_RUNS_MAX for count in runs)
        indexing = sum(node["hexad_search_unindexed_bytes"] > 0 for node in nodes)
        print(f"{time.time():.0f} {merging} merge, {indexing} index; runs: {runs[len(runs) // 2]:g}, most {runs[-1]:g}")
        if merging == indexing == 0:
            return
        time.sleep(10)


def survey(kit: Kit, _: argparse.Namespace) -> None:
    """Keeps every node's metrics, and prints the spread of a few."""
    nodes = read_metrics(kit)
    (kit.out / f"metrics-{int(time.time())}.json.xz").write_bytes(lzma.compress(json.dumps(nodes).encode(), preset=1))
    print(len(nodes), "answer; led by", [url for url, node in nodes.items() if node.get("hexad_leader")])
    for wanted in [f"hexad_{name}" for name in SURVEYED] + ["process_cpu_seconds_total"]:
        sums = sorted(sum(node[name] for name in node if name.partition("{")[0] == wanted) for node in nodes.values())
        print(f"{wanted}: least {sums[0]:.4g}, median {sums[len(sums) // 2]:.4g}, most {sums[-1]:.4g}")


def watch(kit: Kit, args: argparse.Namespace) -> None:
    """Prints each change in the replicas of a shard, in the lead, and in whether the first node serves."""
    end, known, voters = time.time() + args.seconds, dict[str, str](), dict[str, bool]()
    while time.time() < end:
        try:
            shards = json.loads(kit.request(f"{kit.urls[0]}/admin/shards")[0])
            now = {shard["shard"]: f"serving {shard['serving']} building {shard['building']}" for shard in shards}
            now["cluster"] = "answers"
        except OSError:
            now = known | {"cluster": "does not answer"}
        voters = find_voters(kit, list(voters) if any(voters.values()) else None)
        now["leader"] = " ".join(url for url, leads in voters.items() if leads)
        for name, state in now.items():
            if known.get(name) != state:
                print(f"{time.time():.1f} {name} {state}")
        known = now
        time.sleep(1)


def zone_by_zone(kit: Kit, urls: list[str]) -> list[str]:
    """In a random order in which the zones take turns. A request that fails over goes to the next two, and so leaves its zone."""
    zone_of_host = {machine["host"]: machine["zone"] for machine in kit.machines}
    zones: dict[str, list[str]] = {}
    for url in random.sample(urls, len(urls)):
        zones.setdefault(zone_of_host[urllib.parse.urlsplit(url).hostname], []).append(url)
    places = {url: place / len(nodes) for nodes in zones.values() for place, url in enumerate(nodes)}
    return sorted(places, key=places.__getitem__)


def run_step(kit: Kit, name: str, rate: int, options: list[str]) -> dict[str, Any]:
    """Runs `hexad bench` through all ready nodes, and gives its figures. It saves the answers for `check`."""
    endpoints = ",".join(zone_by_zone(kit, list(ask_all(kit, "/ready", timeout=READY_SECONDS))))
    prefix, began, before = kit.out / f"{name}-{rate}", time.time(), os.times()
    words = ["bench", f"--triples={kit.triples}", f"--endpoint={endpoints}", "--clients=300", "--check=20"]
    words += ["--param=timing=true"]
    words += [f"--record={kit.work / 'writes'}", f"--save-answers={kit.work / 'answers'}"]
    words += [f"--rate={rate}", f"--out={prefix}", f"--traffic-seed={random.randrange(1000, 10**9)}", *options]
    with open(f"{prefix}.txt", "w") as log:
        status = subprocess.run(kit.command(*words), stdout=log, stderr=log, check=False).returncode
        after = os.times()
        cpu = after.children_user + after.children_system - before.children_user - before.children_system
        print(f"from {began:.0f} to {time.time():.0f}; the client used {cpu:.0f} s of CPU", file=log)
    with open(f"{prefix}.txt") as log:
        print(f"{name}: ", *log.readlines()[-2:], sep="", end="")
    if status != 0:
        raise SystemExit(status)
    report = json.loads(Path(f"{prefix}.json").read_text())
    with open(f"{prefix}.txt", "a") as log:
        start = report["runs"][0]["began_unix_s"]
        print(f"measured from {start:.0f} to {start + report['runs'][0]['seconds']:.0f}", file=log)
    return dict(report["runs"][0])


def bench(kit: Kit, args: argparse.Namespace) -> None:
    """Runs `hexad bench` once, with any words after --. Further clients add their queries with `--beside-another`."""
    run_step(kit, args.name, args.rate, args.options)


def climb(kit: Kit, args: argparse.Namespace) -> None:
    """Looks for the top rate in short steps, and then holds it. Words after -- go to `hexad bench`."""

    def passes(kind: str, rate: int, seconds: int) -> bool:
        run = run_step(kit, f"{args.name}-{kind}", rate, [f"--duration={seconds}", *args.options])
        return bool(run["within_limits"] and run["queries"]["p99_ms"] < args.p99_ms)

    # The rates before `low` have passed, and those from `high` on have failed.
    low, high, step = 0, len(args.rates), args.rates.index(args.first or args.rates[0])
    while max(low, 1) < high:
        if passes("probe", args.rates[step], args.probe_seconds):
            low = step = step + 1
        else:
            high, step = step, step - 1
    for rate in args.rates[: max(low, 1)][::-1][: args.holds]:
        if passes("held", rate, args.hold_seconds):
            return print(f"{args.name}: the top rate is {rate}")
    print(f"{args.name}: no rate was held")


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

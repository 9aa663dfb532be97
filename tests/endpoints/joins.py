"""Random joins with a `SERVICE` at a real store. Each must have the rows of a join with the pattern's whole answer.

usage: joins.py HEXAD_BINARY ENGINE FIRST_SEED END_SEED
"""
import json
import os
import re
import subprocess
import sys
import tempfile
import urllib.error
import urllib.parse
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

import generate
from engines import DIRECT, ENGINES, Engine, free_port

JOINS_PER_SEED = 40
SOLUTIONS_MAX = 1500
# The same endpoint, for which the case of language tags is declared.
WITH_TAGS = "?tags=declared"

# The terms of the bound variables, as SPARQL writes them.
Row = dict[str, str]


def spelled(term: dict[str, str]) -> str:
    if term["type"] != "literal":
        return f"<{term['value']}>" if term["type"] == "uri" else "[]"
    text = json.dumps(term["value"], ensure_ascii=False)
    return text + (f"@{term['xml:lang']}" if "xml:lang" in term else f"^^<{term['datatype']}>" if "datatype" in term else "")


def select(hexad: str, pattern: str) -> list[Row] | str:
    """The solutions, or why there are none. Virtuoso never answers some patterns."""
    form = urllib.parse.urlencode({"query": f"SELECT * {{ {pattern} }}", "timeout": "20"}).encode()
    request = urllib.request.Request(hexad, form, {"Accept": "application/sparql-results+json"})
    try:
        answer = json.load(urllib.request.build_opener(DIRECT).open(request))
    except urllib.error.HTTPError as error:
        if error.status not in (400, 504):
            raise
        return error.read().decode()
    return [{f"?{name}": spelled(term) for name, term in row.items()} for row in answer["results"]["bindings"]]


def our_rows(random: Random, pattern: str, whole: list[Row]) -> str:
    """A `VALUES` block, of which most terms are in the `whole` answer."""
    names = sorted(set(re.findall(r"\?[a-z]\w*", pattern)))
    names = random.sample(names, min(len(names), random.choice([1, 1, 1, 2, 2, 3])))
    oddity = random.choice([0, 0, 0.1, 0.3])

    def row() -> str:
        solution = random.choice(whole or [{}])
        terms = [solution.get(name, "[]") for name in names]
        others = [random.choice([*generate.TERMS, *generate.NODES, *["UNDEF"] * 6]) for _ in names]
        return " ".join(other if term == "[]" or random.random() < oddity else term for term, other in zip(terms, others))

    rows = " ".join(f"({row()})" for _ in range(random.choice([1, 2, 3, 5, 12, 40])))
    return f"VALUES ({' '.join(names)}) {{ {rows} }}"


def counted(rows: list[Row]) -> Counter[tuple[tuple[str, str], ...]]:
    return Counter(tuple(sorted(row.items())) for row in rows)


def try_join(hexad: str, endpoint: str, random: Random) -> str:
    pattern = generate.Patterns(random).group()
    service = f"SERVICE <{endpoint}> {{ {pattern} }}"
    whole = select(hexad, service)
    if isinstance(whole, str):
        return "refused by the endpoint"
    if len(whole) > SOLUTIONS_MAX:
        return "too long"
    # The order of an endpoint's answer must not change what a seed draws.
    values = our_rows(random, pattern, sorted(whole, key=lambda row: sorted(row.items())))
    found = select(hexad, f"{values} {service}")
    pairs = ((ours, theirs) for ours in select(hexad, values) for theirs in whole)
    expected = counted([ours | theirs for ours, theirs in pairs if ours | theirs == theirs | ours])
    if isinstance(found, str):
        print(f"FAILED {values} {service}\n  {found}")
        return "wrong"
    if counted(found) != expected:
        lost, invented = expected - counted(found), counted(found) - expected
        print(f"WRONG {values} {service}\n  of {expected.total()} rows, {lost.total()} are lost and {invented.total()} "
              f"invented, such as {next(iter(lost), '')} and {next(iter(invented), '')}")
        return "wrong"
    return "right, with rows" if found else "right, without rows"


@contextmanager
def node(binary: str, folder: Path, engine: Engine) -> Iterator[str]:
    port, tagged = free_port(), engine.url + WITH_TAGS
    subprocess.run([binary, "cluster", "up", "--dir", folder, "--nodes", "1", "--zones", "1", "--port", str(port),
                    "--memory", "512MiB", "--owner", str(os.getpid()), "--set", f"http.services=['{engine.url}', '{tagged}']",
                    "--set", f"http.service_tags={{ '{tagged}' = '{engine.tag_case}' }}"],
                   check=True, capture_output=True)
    try:
        yield f"http://127.0.0.1:{port}/sparql"
    finally:
        subprocess.run([binary, "cluster", "down", "--dir", folder], check=True, capture_output=True)


def main() -> None:
    binary, name, first_seed, end_seed = sys.argv[1:]
    outcomes: Counter[str] = Counter()
    with (tempfile.TemporaryDirectory() as folder, ENGINES[name](Path(folder)) as engine,
          node(binary, Path(folder) / "cluster", engine) as hexad):
        for seed in range(int(first_seed), int(end_seed)):
            engine.replace_data(generate.data(Random(seed)))
            for number in range(JOINS_PER_SEED):
                endpoint = engine.url + WITH_TAGS * (number % 2)
                outcomes[try_join(hexad, endpoint, Random(f"{seed} {number}"))] += 1
                engine.restart_if_crashed()
    print(f"{name}: {dict(outcomes)}")
    sys.exit(outcomes["wrong"] > 0 or outcomes["right, with rows"] < outcomes.total() / 3)


if __name__ == "__main__":
    main()

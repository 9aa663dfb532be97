"""Paths without a start at Virtuoso. It refuses their whole answer, so each join is compared with Oxigraph's.

usage: paths.py HEXAD_BINARY
"""
import sys
import tempfile
from pathlib import Path
from random import Random

from engines import oxigraph, virtuoso
from joins import counted, node, select

JOINED = ["?a <urn:p>+ ?b . ?b <urn:q>? ?c", "?a <urn:p>+ ?b . ?b <urn:q>+ ?c", "?a <urn:p>+ ?b . ?c <urn:q>+ ?b"]


def main() -> None:
    with (tempfile.TemporaryDirectory() as folder, virtuoso(Path(folder)) as store, oxigraph(Path(folder)) as reference,
          node(sys.argv[1], Path(folder) / "cluster", store) as hexad):

        def fill(edges: list[tuple[int, str, int]]) -> None:
            for engine in (store, reference):
                engine.replace_data({"": " ".join(f"<urn:n{a}> <urn:{p}> <urn:n{b}> ." for a, p, b in edges)})

        def is_right(values: str, pattern: str) -> bool:
            found = select(hexad, f"{values} SERVICE <{store.url}> {{ {pattern} }}")
            expected = select(reference.url, f"{values} {{ {pattern} }}")
            assert isinstance(found, list) and isinstance(expected, list), (found, expected)
            # Virtuoso repeats a row for each way to it.
            return set(counted(found)) == set(counted(expected))

        wrong = []
        for seed in range(12):
            random = Random(seed)
            edges = sorted({(a, random.choice("pq"), b) for a, b in (sorted(random.sample(range(5), 2)) for _ in range(12))})
            fill(edges)
            ends = [f"VALUES (?a ?b) {{ (<urn:n{a}> <urn:n{b}>) }}" for a, p, b in edges if p == "p"]
            wrong += [(seed, values, pattern) for values in ends for pattern in JOINED if not is_right(values, pattern)]
        assert not wrong, f"{len(wrong)} joins are wrong, such as {wrong[0]}"

        fill([(0, "p", 1), (1, "p", 0)])
        assert not is_right("VALUES ?a { <urn:n0> }", "?a <urn:p>+ ?b"), "a cycle PASSES, although it is listed as open"
        print("joined paths are right, and a cycle fails, as expected")


main()

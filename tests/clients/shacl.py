"""SHACL against the W3C's core tests, and against pySHACL on random shapes and data.

shacl.py ENDPOINT w3c FOLDER
shacl.py ENDPOINT random FROM TO
"""

import logging
import random
import sys
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path

import pyshacl
import rdflib
from rdflib import RDF, SH, BNode, Graph, Namespace
from rdflib.term import Node

rdflib.NORMALIZE_LITERALS = False
logging.getLogger("rdflib").setLevel(logging.ERROR)  # It reports each literal that is ill-typed on purpose.
MF = Namespace("http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#")
SHT = Namespace("http://www.w3.org/ns/shacl-test#")
PREFIXES = """@prefix : <urn:x:> . @prefix sh: <http://www.w3.org/ns/shacl#> .
@prefix xsd: <http://www.w3.org/2001/XMLSchema#> . @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .
"""
FIELDS = [SH.focusNode, SH.resultPath, SH.value, SH.resultSeverity, SH.sourceConstraintComponent, SH.sourceShape]
Results = Counter[tuple[str, ...]]


def send(method: str, url: str, turtle: str) -> str:
    request = urllib.request.Request(url, turtle.encode(), {"Content-Type": "text/turtle"}, method=method)
    try:
        with urllib.request.urlopen(request) as response:
            return str(response.read().decode())
    except urllib.error.HTTPError as error:
        raise RuntimeError(error.read().decode()) from error


def validate(endpoint: str, data: str, shapes: str) -> Graph:
    send("PUT", f"{endpoint}/store?graph=urn:shacl:data", data)
    return Graph().parse(data=send("POST", f"{endpoint}/shacl?graph=urn:shacl:data", shapes), format="turtle")


def spell(graph: Graph, node: Node | None, is_path: bool) -> str:
    """Blank nodes get new labels in the store, so only those of a path are told apart, by their structure."""
    if not isinstance(node, BNode):
        return "" if node is None else node.n3().lower()
    if not is_path:
        return "[]"
    if (node, RDF.first, None) in graph:
        return str([spell(graph, member, True) for member in graph.items(node)])
    return str([(name, spell(graph, part, True)) for name, part in graph.predicate_objects(node)])


def results(graph: Graph, report: Node | None = None) -> Results:
    report = report or graph.value(None, RDF.type, SH.ValidationReport)
    found = Counter(
        tuple(spell(graph, graph.value(result, field), field == SH.resultPath) for field in FIELDS)
        for result in graph.objects(report, SH.result)
    )
    assert (str(graph.value(report, SH.conforms)) == "true") == (not found)
    return found


def agree(name: str, given: Results, expected: Results) -> bool:
    if given != expected:
        print(f"FAILED {name}\n  too many: {list(given - expected)[:3]}\n  too few: {list(expected - given)[:3]}")
    return given == expected


def w3c(endpoint: str, folder: Path) -> list[bool]:
    def text(iri: Node | None) -> str:
        return f"@base <{iri}> .\n" + Path(str(iri).removeprefix("file://")).read_text()

    outcomes = []
    for path in sorted(folder.resolve().glob("core/*/*.ttl")):
        manifest = Graph().parse(path)
        for test in manifest.subjects(RDF.type, SHT.Validate):
            action, expected = manifest.value(test, MF.action), manifest.value(test, MF.result)
            data, shapes = (text(manifest.value(action, role)) for role in (SHT.dataGraph, SHT.shapesGraph))
            try:
                report = validate(endpoint, data, shapes)
            except RuntimeError as error:
                print(f"FAILED {path.name}: {error}")
                outcomes.append(False)
                continue
            messages = set(manifest.objects(expected, SH.result / SH.resultMessage))
            has_messages = messages <= set(report.objects(None, SH.resultMessage))
            outcomes.append(agree(path.name, results(report), results(manifest, expected)) and has_messages)
    return outcomes


class Case:
    """Only numbers are compared by size, since validators differ on other pairs."""

    NODES = tuple(f":n{number}" for number in range(6))
    LITERALS = ("1", "2", "7", "2.5", '"a"', '"ab"', '"abc"@en', '"b"@en', '"c"@de', '"x"^^xsd:integer')

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.shapes: list[str] = []
        for _ in range(3):
            self.shape(2, self.random.random() < 0.4, self.target())

    def any(self, *choices: str) -> str:
        return self.random.choice(choices)

    def property(self) -> str:
        return self.any(":p", ":q", ":r")

    def class_(self) -> str:
        return self.any(":A", ":B", ":C")

    def term(self) -> str:
        return self.any(*self.NODES, *self.NODES, *self.LITERALS)

    def data(self) -> str:
        lines = [f"{self.any(*self.NODES)} a {self.class_()} ." for _ in range(6)]
        lines += [f"{self.class_()} rdfs:subClassOf {self.class_()} ." for _ in range(self.random.randrange(3))]
        for _ in range(self.random.randrange(8, 30)):
            lines.append(f"{self.any(*self.NODES, '_:b')} {self.property()} {self.any(self.term(), self.term(), '_:b', *self.NODES[:2])} .")
        lines += [f"{self.any(*self.NODES)} {self.any(':lo', ':hi')} {self.any('1', '2', '7', '2.5')} ." for _ in range(8)]
        return PREFIXES + "\n".join(lines)

    def target(self) -> str:
        return self.any(
            f"sh:targetClass {self.class_()}",
            f"sh:targetClass {self.class_()}; sh:targetNode :absent, {self.term()}",
            f"sh:targetSubjectsOf {self.property()}",
            f"sh:targetObjectsOf {self.property()}",
        )

    def path(self, depth: int) -> str:
        if depth == 0 or self.random.random() < 0.5:
            return self.any(self.property(), self.property(), f"[ sh:inversePath {self.property()} ]")
        first, second = self.path(depth - 1), self.path(depth - 1)
        repeat = self.any("zeroOrMorePath", "oneOrMorePath", "zeroOrOnePath")
        return self.any(f"({first} {second})", f"[ sh:alternativePath ({first} {second}) ]", f"[ sh:{repeat} {first} ]")

    def constraint(self, depth: int, has_path: bool) -> str:
        count = self.random.randrange(4)
        if depth > 0 and self.random.random() < 0.55:
            kind = self.any("not", "node", "and", "or", "xone", "property", "property", "qualified")
            if kind in ("and", "or", "xone"):
                return f"sh:{kind} ({' '.join(self.shape(depth - 1, self.random.random() < 0.5) for _ in range(2))})"
            if kind == "qualified" and has_path:
                bound = self.any("Min", "Max")
                return f"sh:qualifiedValueShape {self.shape(depth - 1, False)}; sh:qualified{bound}Count {count}"
            kind = "property" if kind == "qualified" else kind
            return f"sh:{kind} {self.shape(depth - 1, kind == 'property')}"
        of_paths = [f"sh:minCount {count}", f"sh:maxCount {count}"] * 2 + ["sh:uniqueLang true"]
        return self.any(
            f"sh:class {self.class_()}",
            f"sh:datatype {self.any('xsd:integer', 'xsd:string', 'xsd:decimal')}",
            f"sh:nodeKind sh:{self.any('IRI', 'Literal', 'BlankNodeOrIRI', 'IRIOrLiteral')}",
            f"sh:{self.any('minLength', 'maxLength')} {count + 1}",
            self.any('sh:pattern "^a"', 'sh:pattern "N[12]"; sh:flags "i"'),
            'sh:languageIn ("en")',
            f"sh:in ({self.term()} {self.term()} {self.term()} :n0)",
            f"sh:hasValue {self.term()}",
            f"sh:{self.any('equals', 'disjoint')} {self.property()}",
            "sh:closed true; sh:ignoredProperties (:p :lo :hi)",
            *(of_paths if has_path else []),
        )

    def shape(self, depth: int, has_path: bool, target: str = "") -> str:
        name = f":s{len(self.shapes)}"
        self.shapes.append("")
        place, parts = len(self.shapes) - 1, [f"a sh:{'Property' if has_path else 'Node'}Shape", target]
        if has_path and self.random.random() < 0.15:
            order = self.any("lessThan :hi", "lessThanOrEquals :hi", "minInclusive 2", "maxExclusive 2.5")
            parts.append(f"sh:path :lo; sh:{order}")
        else:
            parts += [f"sh:path {self.path(2)}"] if has_path else []
            constraints = (self.constraint(depth, has_path) for _ in range(self.random.randint(1, 3)))
            parts += {constraint.split()[0]: constraint for constraint in constraints}.values()
        self.shapes[place] = f"{name} {'; '.join(filter(None, parts))} ."
        return name


def against_pyshacl(endpoint: str, seed: int) -> bool:
    case = Case(seed)
    data, shapes = case.data(), PREFIXES + "\n".join(case.shapes)
    graphs = [Graph().parse(data=text, format="turtle") for text in (data, shapes)]
    expected = pyshacl.validate(graphs[0], shacl_graph=graphs[1])[1]
    assert isinstance(expected, Graph), expected
    if agree(f"seed {seed}", results(validate(endpoint, data, shapes)), results(expected)):
        return True
    print(shapes, data, sep="\n")
    return False


def main() -> int:
    endpoint, kind, *rest = sys.argv[1:]
    if kind == "w3c":
        outcomes = w3c(endpoint, Path(rest[0]))
    else:
        outcomes = [against_pyshacl(endpoint, seed) for seed in range(int(rest[0]), int(rest[1]))]
    print(f"{kind}: {sum(outcomes)} of {len(outcomes)} agree")
    return 0 if outcomes and all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())

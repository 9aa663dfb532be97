"""Random data for an endpoint, and random patterns to send to it."""
from random import Random

from engines import Graphs

XSD = "http://www.w3.org/2001/XMLSchema#"
NODES = [f"<http://e/n{number}>" for number in range(14)]
GRAPHS = ["<http://e/g>", "<http://e/h>"]
# The first is a hierarchy, and the others have cycles, which Virtuoso can follow for minutes.
LINKS = ["<http://e/up>", "<http://e/p>", "<http://e/q>"]
LITERALS = {
    "<http://e/name>": ['"a"', '"b"', '"c d"', '"é"', '""', f'"{"long" * 70}"'],
    "<http://e/label>": ['"a"@en', '"a"@de', '"b"@en-GB', '"é"@fr', '"a"', '"http://e/n1"'],
    "<http://e/size>": ["0", "1", "2", "5", "-7"],
    "<http://e/day>": [f'"2020-01-0{day}"^^<{XSD}date>' for day in (1, 2, 3)],
    "<http://e/any>": ["true", "false", "2.5", "7.25e0", "5", '"a"', '"b"@en', '"C50"^^<http://e/code>', *NODES[:3]],
}
# What our side of a join may hold, besides the terms of the endpoint's answer.
TERMS = [*NODES, *GRAPHS, *LINKS, "<http://e/absent>", "<nodeID://x1>", "<http://e/x/../n1>", '"absent"', "99"]
TERMS += [term for terms in LITERALS.values() for term in terms]


def data(random: Random) -> Graphs:
    def triples(count: int) -> str:
        made = [(NODES[child], LINKS[0], NODES[random.randrange(child)]) for child in range(1, count)]
        for link in LINKS[1:]:
            made += [(random.choice(NODES), link, random.choice(NODES)) for _ in range(count)]
        for name, terms in LITERALS.items():
            made += [(random.choice(NODES), name, random.choice(terms)) for _ in range(count)]
        return " ".join(f"{' '.join(triple)} ." for triple in made)

    return {"": triples(len(NODES)), **{name: triples(5) for name in GRAPHS}}


class Patterns:
    """Each pattern is connected, as those that people write are."""

    def __init__(self, random: Random) -> None:
        self.random = random
        self.nodes = ["?a"]
        self.values: list[str] = []
        self.bindings = 0

    def node(self) -> str:
        draw = self.random.random()
        if draw < 0.2:
            return self.random.choice(NODES[:4])
        if draw < 0.3:
            return self.random.choice(self.nodes)
        if draw < 0.35:
            return "[]"
        self.nodes.append(self.random.choice(["?b", "?c", "?d"]))
        return self.nodes[-1]

    def path(self) -> str:
        first, second = self.random.choices(LINKS, k=2)
        repeated = LINKS[0] + self.random.choice("**+?")
        return self.random.choice([
            repeated, repeated, f"{second}/{repeated}", f"{repeated}/{second}", f"^{repeated}", f"{first}?",
            f"{first}/{second}", f"^{first}", f"{first}|{second}", f"{first}/^{second}", f"({first}|^{second})/{first}",
        ])

    def triple(self) -> str:
        known, draw = self.random.choice(self.nodes), self.random.random()
        if draw < 0.4:
            self.values.append(self.random.choice(["?v", "?w", "?x"]))
            return f"{known} {self.random.choice(list(LITERALS))} {self.values[-1]} ."
        if draw < 0.43:
            self.values.append("?y")
            return f"GRAPH {GRAPHS[0]} {{ {known} ?link ?y }}"
        link = self.path() if draw < 0.63 else self.random.choice(LINKS)
        return f"{known} {link} {self.node()} ." if self.random.random() < 0.8 else f"{self.node()} {link} {known} ."

    def condition(self) -> str:
        name = self.random.choice(self.nodes + self.values * 2)
        return self.random.choice([
            f"{name} = 5", f"{name} = {NODES[2]}",
            f"isIRI({name})", f"{name} != {NODES[1]}", f"isNumeric({name}) && {name} > 0", f"LANG({name}) = 'en'", f"BOUND({name})",
            f"!BOUND({name})", f"STRLEN(STR({name})) < 12", f"{name} IN ({NODES[0]}, {NODES[2]}, {NODES[3]})",
        ])

    def group(self, depth: int = 0) -> str:
        parts = [self.triple() if depth or self.random.random() < 0.85 else self.union(depth)]
        for _ in range(self.random.choice([0, 0, 0, 1] if depth else [0, 1, 1, 2, 2, 3])):
            draw = self.random.random()
            if draw < 0.35 or depth > 1:
                parts.append(self.triple())
            elif draw < 0.4:
                parts.append(f"{{ {self.group(depth + 1)} }}")
            elif draw < 0.58:
                parts.append(f"OPTIONAL {{ {self.group(depth + 1)} }}")
            elif draw < 0.68:
                parts.append(self.union(depth))
            elif draw < 0.8:
                parts.append(f"FILTER({self.condition()})")
            elif draw < 0.92:
                self.bindings += 1
                name = self.random.choice(self.nodes + self.values)
                value = self.random.choice([f"STR({name})", name, f"{name} * 1000", "1"])
                parts.append(f"BIND({value} AS ?bound{self.bindings})")
            else:
                parts.append(f"GRAPH {self.random.choice([*GRAPHS, '?graph'])} {{ {self.group(depth + 1)} }}")
        return " ".join(parts)

    def union(self, depth: int) -> str:
        left = self.group(depth + 1)
        return f"{{ {left} }} UNION {{ {left if self.random.random() < 0.15 else self.group(depth + 1)} }}"

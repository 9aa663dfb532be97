"""Random JSON-LD. A few names serve as terms, prefixes, types and values all at once, so that features meet each other."""
import random

WORDS = ["a", "b", "c", "name", "T", "U"]
PREFIXES = ["p", "q"]
ALIASES = {"id": "@id", "type": "@type", "value": "@value", "list": "@list", "graph": "@graph", "lang": "@language",
           "rev": "@reverse", "none": "@none", "index": "@index"}
# No double has over 16 digits: hexad keeps all that are written, and the specification rounds them.
NUMBERS = [0, 1, -7, 2.5, -0.125, 1234567890123, 10**20, 1e21, 1.5e300, 1.25e-7, 100.75]
TEXTS = ["", "x", "two words", 'a "quote" \\ and\na line', "é😀", "@handle", "true"]
LANGUAGES = ["en", "de", "EN-gb"]


class Generator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.seed = seed
        self.pick = self.random.choice
        # How often it uses what is rare, or is no JSON-LD at all.
        self.oddness = self.pick([0, 0, 0, 0.01, 0.05])
        # How often it uses the contexts of types, maps of nodes, and the other features that came with 1.1.
        self.novelty = self.pick([0, 0.1, 0.3])
        self.aliases = {name: keyword for name, keyword in ALIASES.items() if self.chance(0.4)}
        self.remote = {}

    def chance(self, probability):
        return self.random.random() < probability

    def is_odd(self):
        return self.chance(self.oddness)

    def some(self, make, most):
        return [make() for _ in range(self.random.randint(0, most))]

    def one_or_some(self, make, most=3):
        return make() if self.chance(0.5) else self.some(make, most)

    def shuffled(self, members):
        return dict(self.random.sample(list(members.items()), len(members)))

    def keyword(self, keyword):
        return self.pick([keyword] + [name for name, meaning in self.aliases.items() if meaning == keyword] * 2)

    def iri(self):
        return self.pick(["http://e/", "http://e/", "http://f/n#", "urn:x:", "p:", "q:"]) + self.pick(WORDS)

    def name(self):
        if self.is_odd():
            return self.pick(["@foo", "@1", "_:b", "", "a b", "http://e/a b", "p://a", "a/b", ":a", "x_y:a", *ALIASES, *ALIASES.values()])
        return self.pick(WORDS) if self.chance(0.7) else self.iri()

    def identifier(self):
        return self.pick([self.name(), self.iri(), self.pick(["_:x", "_:y"]), self.pick(["", "#f", "?q", "../u", "./v/../w", "/r", "//h/s", "p"])])

    def definition(self, name, depth):
        if self.chance(0.04):
            return None
        target = self.iri() if self.chance(0.93) else self.name()
        if self.chance(0.25) and ":" not in name:
            return target
        definition = {}
        if self.chance(0.07):
            definition = {"@reverse": target, "@type": "@id"}
        elif self.chance(0.9) and ":" not in name:
            definition["@id"] = None if self.chance(0.03) else target
        if self.chance(0.35):
            definition["@type"] = self.pick(["@id", "@id", "@vocab", self.iri(), "http://www.w3.org/2001/XMLSchema#integer"])
        if self.chance(0.15):
            definition["@language"] = self.pick(LANGUAGES + [None])
        if self.chance(0.35) and "@reverse" not in definition:
            definition["@container"] = self.pick(["@set", "@list", "@list", ["@list"], "@language", ["@set", "@language"]])
        if self.chance(0.04):
            definition["@protected"] = self.chance(0.7)
        if self.chance(self.novelty) and "@reverse" not in definition:
            definition["@container"] = self.pick(["@index", "@id", "@type", "@graph", ["@graph", "@id"], ["@graph", "@index"]])
        if self.chance(0.3) and depth < 3 and (name not in "TU" or self.novelty):
            definition["@context"] = self.context(depth + 1, owner=name)
        if self.is_odd():
            key, value = self.pick([("@container", self.pick(["@index", "@id", "@type", "@graph", ["@graph", "@id"]])), ("@nest", "@nest"),
                                    ("@type", self.pick(["@json", "@none"])), ("@direction", "rtl"), ("@prefix", True), ("@context", None),
                                    ("@container", None), ("@id", self.pick(list(ALIASES.values())))])
            definition[key] = value
        return self.shuffled(definition)

    def context(self, depth, is_outermost=False, owner=None):
        """Both processors apply the context of a term, its `owner`, twice. So that one must mean the same the second time."""
        context = {}
        for key, probability, values in [
            ("@vocab", 0.7 if is_outermost else 0.15, ["http://v/", "http://w/n#"] * 4 + ["p:", "sub/", "", None]),
            # Neither processor resolves a relative base against another one as the specification does.
            ("@base", 0.12, ["http://b/x/y", "http://c/", "http://b/x/../z/"] + ["sub/", "../"] * is_outermost),
            ("@language", 0.2, LANGUAGES + [None]), ("@version", 0.2, [1.1]), ("@protected", 0.04, [True]),
        ]:
            if self.chance(probability):
                context[key] = self.pick(values)
        if self.novelty:  # PyLD fails on these, and jsonld.js alone drops the link to a graph that has no statement.
            context = {key: value for key, value in context.items() if value is not None}
        for prefix in PREFIXES:
            if self.chance(0.6 if is_outermost else 0.15):
                namespace = self.pick(["http://p/", "http://q/n#", "http://o/GO_", "p:deep/" if prefix == "q" else "urn:p:"])
                context[prefix] = self.pick([namespace, namespace, {"@id": namespace}, {"@id": namespace, "@prefix": self.chance(0.8)}])
        for name in self.some(self.name, 6 if is_outermost else 3):
            context[name] = self.definition(name, depth)
        if is_outermost or self.chance(0.1):
            context.update({name: self.pick([keyword, {"@id": keyword}]) for name, keyword in self.aliases.items()})
        if self.is_odd():
            context.update([self.pick([("@propagate", False), ("@direction", "ltr"), ("@base", None), ("type", "http://e/type")])])
        if owner is not None:
            is_relative = {key: not str(context.get(key)).startswith(("http:", "None")) for key in ("@vocab", "@base")}
            context = {key: value for key, value in context.items() if key != owner and not is_relative.get(key)}
        context = self.shuffled(context)
        if self.chance(0.12):
            url = f"http://contexts/{self.seed}/{len(self.remote)}"
            context.pop("@base", None)  # Both processors follow it there, and the specification does not.
            self.remote[url] = {"@context": context}
            context = url
        # Under a type, both let it reach the nodes further in, which the specification does not.
        if self.chance(self.novelty / 4) and owner in (None, "a", "b", "c", "name"):
            return [None, context]
        if self.chance(0.15) and (owner is None or not self.novelty):
            more = None if self.is_odd() else self.context(depth + 1)
            return [context] + (more if isinstance(more, list) else [more])
        return context

    def scalar(self):
        return self.pick([self.pick(TEXTS), self.identifier(), self.identifier(), self.identifier(), self.pick(NUMBERS), self.chance(0.5)])

    def json(self, depth=0):
        if depth < 2 and self.chance(0.6):
            keys = ["b", "a", "\ufb33", "😀", "@id", "\x01", "10", "9"]
            return self.pick([self.some(lambda: self.json(depth + 1), 3), {self.pick(keys): self.json(depth + 1) for _ in range(3)}])
        return self.pick([self.scalar(), self.pick([1e-7, 0.000001, 1.0, 123456.789]), None if depth else 1])

    def value(self, depth):
        kind = self.random.random()
        if kind < 0.4 or depth > 3:
            return None if self.chance(0.05) else self.scalar()
        if kind < 0.55:
            value = self.pick([{"@value": self.scalar()}, {"@value": self.pick(TEXTS), "@language": self.pick(LANGUAGES)},
                               {"@value": self.scalar(), "@type": self.pick(["T", "U", self.iri()])}, {"@value": self.json(), "@type": "@json"},
                               {"@value": self.pick(NUMBERS), "@type": "http://www.w3.org/2001/XMLSchema#double"}])
        elif kind < 0.65:
            value = {"@list": self.one_or_some(lambda: self.value(depth + 1))}
        elif kind < 0.68:
            return {self.pick(LANGUAGES + ["none"]): self.one_or_some(lambda: self.pick(TEXTS + [None])) for _ in range(2)}
        elif kind < 0.68 + self.novelty / 3:
            return {self.pick(["T", "U", "@none", self.iri()]): self.one_or_some(lambda: self.node(depth + 2), 2) for _ in range(2)}
        elif kind < 0.69 or self.is_odd():
            return self.some(lambda: self.value(depth + 1), 2)
        else:
            return self.node(depth + 1)
        if self.chance(0.1):
            value["@index"] = "i"
        if self.is_odd():
            value.update([self.pick([("@value", None), (self.name(), 1), ("@direction", "rtl"), ("@context", {}), ("@id", "x")])])
        if self.is_odd():
            return {"@set": [value]}
        return self.shuffled({self.keyword(key): member for key, member in value.items()})

    def node(self, depth, has_context=False):
        node = {}
        if has_context or self.chance(0.15):
            node["@context"] = self.context(0 if has_context else 1, has_context)
        for keyword, probability, make in [
            ("@id", 0.6, self.identifier), ("@index", 0.03, lambda: "i"),
            ("@type", 0.35, lambda: self.one_or_some(lambda: self.name() if self.is_odd() else self.pick(["T", "U", "_:x", self.iri()]))),
            ("@graph", 0.08 * (depth < 3), lambda: self.one_or_some(lambda: self.node(depth + 1), 2)),
            ("@reverse", 0.07 * (depth < 3), lambda: {self.name(): self.one_or_some(lambda: self.node(depth + 1), 2)}),
            ("@nest", self.novelty / 2, lambda: {self.name(): self.scalar()}),
            ("@included", self.novelty / 2 * (depth < 3), lambda: [self.node(4)]),
        ]:
            if self.chance(probability):
                node[self.keyword(keyword)] = make()
        for name in self.some(self.name, 3 if depth else 5):
            node[name] = self.one_or_some(lambda: self.value(depth))
        return self.shuffled(node)

    def document(self):
        if self.chance(0.6):
            return self.node(0, has_context=self.chance(0.95))
        if self.chance(0.4):
            return [self.node(1, has_context=self.chance(0.8)) for _ in range(self.random.randint(1, 3))]
        document = {"@context": self.context(0, True), self.keyword("@graph"): self.one_or_some(lambda: self.node(1))}
        if self.chance(0.4):
            document.update([self.pick([("@id", self.identifier()), (self.name(), self.pick([None, [], 1])), ("@index", "i"), ("@type", [])])])
        return self.shuffled(document)


def generate(seed):
    """A document, and its remote contexts by their URLs."""
    generator = Generator(seed)
    return generator.document(), generator.remote

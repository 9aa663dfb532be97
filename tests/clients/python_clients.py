"""SPARQLWrapper and rdflib, as their own documents use them."""

import sys

import SPARQLWrapper as sw
from rdflib import XSD, Dataset, Graph, Literal, URIRef
from rdflib.plugins.stores.sparqlstore import SPARQLUpdateStore

AWKWARD = ' <é> & "🧬"\n\t'


def sparqlwrapper(endpoint):
    def ask(text, format=sw.JSON, method=sw.POST, encoding=sw.URLENCODED):
        client = sw.SPARQLWrapper(endpoint, returnFormat=format)
        client.setQuery(text)
        client.setMethod(method)
        client.setRequestMethod(encoding)
        return client.query()

    pattern = "{ GRAPH <urn:wrapper> { ?s ?p ?o } }"
    ask(f"INSERT DATA {{ GRAPH <urn:wrapper> {{ <urn:s> <http://example.org/p> {Literal(AWKWARD).n3()}, 1 }} }}")
    ask("DELETE DATA { GRAPH <urn:wrapper> { <urn:s> <http://example.org/p> 1 } }", encoding=sw.POSTDIRECTLY)
    for method, encoding in [(sw.GET, sw.URLENCODED), (sw.POST, sw.URLENCODED), (sw.POST, sw.POSTDIRECTLY)]:
        rows = ask(f"SELECT ?o {pattern}", sw.JSON, method, encoding).convert()["results"]["bindings"]
        assert rows == [{"o": {"type": "literal", "value": AWKWARD}}], rows
    (literal,) = ask(f"SELECT ?o {pattern}", sw.XML).convert().getElementsByTagName("literal")
    assert literal.firstChild.data == AWKWARD
    assert ask(f"SELECT ?s {pattern}", sw.CSV).convert() == b"s\r\nurn:s\r\n"
    assert ask(f"SELECT ?s {pattern}", sw.TSV).convert() == b"?s\n<urn:s>\n"
    for format in [sw.TURTLE, sw.N3]:
        assert len(Graph().parse(data=ask(f"CONSTRUCT {{ ?s ?p ?o }} {pattern}", format).convert(), format=format)) == 1
    assert ask(f"ASK {pattern}").convert()["boolean"] is True
    for format in [sw.XML, sw.RDFXML, sw.JSONLD]:
        assert list(ask(f"CONSTRUCT {{ ?s ?p ?o }} {pattern}", format).convert().objects()) == [Literal(AWKWARD)]
    try:
        ask("SELECT {")
        raise AssertionError("a bad query was answered")
    except sw.SPARQLExceptions.QueryBadFormed:
        pass


def rdflib(endpoint):
    subject, predicate = URIRef("urn:s"), URIRef("http://example.org/p")
    objects = {Literal(AWKWARD), Literal("gène", lang="fr"), Literal("1.50", datatype=XSD.decimal), subject}
    for method in ["GET", "POST", "POST_FORM"]:
        graph = Graph(SPARQLUpdateStore(endpoint, endpoint, method=method), identifier=URIRef(f"urn:rdflib:{method}"))
        for term in objects:
            graph.add((subject, predicate, term))
        assert set(graph.objects(subject, predicate)) == objects
        graph.remove((None, None, subject))
        assert len(graph) == len(objects) - 1
        assert {row.o for row in graph.query("SELECT ?o { ?s ?p ?o }")} == objects - {subject}

    # As the refusal of rdflib's own name for the default graph advises.
    assert Dataset(SPARQLUpdateStore(endpoint, endpoint), default_union=True).query("ASK { ?s ?p ?o }").askAnswer

    service = Graph().parse(endpoint)
    assert (None, URIRef("http://www.w3.org/ns/sparql-service-description#endpoint"), URIRef(endpoint)) in service


{"sparqlwrapper": sparqlwrapper, "rdflib": rdflib}[sys.argv[1]](sys.argv[2])

//! Other stores' magic predicates: IRIs that look like ordinary predicates, but there call a text index, a
//! function or the optimiser. Here they would match nothing, and an empty answer would hide the reason.

/// How the IRIs begin, and whose they are.
const MAGIC_PREDICATES: &[(&str, &str)] = &[
    ("bif:", "Virtuoso"),
    ("http://www.openlinksw.com/schemas/bif#", "Virtuoso"),
    ("http://www.openlinksw.com/schema/sparql/extensions#", "Virtuoso"),
    ("http://jena.apache.org/spatial#", "Jena"),
    ("http://jena.apache.org/ARQ/property#", "Jena"),
    ("http://jena.apache.org/ARQ/list#", "Jena"),
    ("http://jena.hpl.hp.com/ARQ/property#", "Jena"),
    ("http://jena.hpl.hp.com/ARQ/list#", "Jena"),
    ("java:org.apache.jena.", "Jena"),
    ("http://www.bigdata.com/queryHints#", "Blazegraph"),
    ("http://www.bigdata.com/rdf/search#", "Blazegraph"),
    ("http://www.bigdata.com/rdf/fts#", "Blazegraph"),
    ("http://www.bigdata.com/rdf/geospatial#", "Blazegraph"),
    ("http://www.bigdata.com/rdf/gas#", "Blazegraph"),
    ("http://aws.amazon.com/neptune/vocab/v01/QueryHints#", "Neptune"),
    ("http://aws.amazon.com/neptune/vocab/v01/services/fts#", "Neptune"),
    ("http://qlever.cs.uni-freiburg.de/builtin-functions/", "QLever"),
    ("https://qlever.cs.uni-freiburg.de/builtin-functions/", "QLever"),
    ("http://www.ontotext.com/connectors/", "GraphDB"),
    ("http://www.ontotext.com/fts", "GraphDB"),
    ("http://www.ontotext.com/graphdb/similarity/", "GraphDB"),
    ("http://www.ontotext.com/owlim/", "GraphDB"),
    ("http://www.ontotext.com/path#", "GraphDB"),
    ("http://www.ontotext.com/plugins/", "GraphDB"),
    ("http://www.openrdf.org/contrib/lucenesail#", "RDF4J"),
    ("http://www.openrdf.org/schema/sesame#direct", "RDF4J"),
    ("http://spinrdf.org/spif#", "SPIN"),
    ("tag:stardog:api:property:", "Stardog"),
    ("tag:stardog:api:search:", "Stardog"),
    ("http://franz.com/ns/allegrograph/2.2/textindex/", "AllegroGraph"),
    ("http://cambridgesemantics.com/ontologies/2008/07/Anzo#textmatch", "Anzo"),
    ("http://xmlns.oracle.com/rdf/textContains", "Oracle"),
];

/// Prefixes that a store declares by itself, so that queries written for it do not.
const BUILT_IN_PREFIXES: &[(&str, &str)] =
    &[("bif", "Virtuoso"), ("bds", "Blazegraph"), ("hint", "Blazegraph"), ("ql", "QLever")];

/// The store for which `iri` is a magic predicate, if any.
pub(super) fn store_of_predicate(iri: &str) -> Option<&'static str> {
    MAGIC_PREDICATES.iter().find(|(start, _)| iri.starts_with(start)).map(|(_, store)| *store)
}

/// The store in which `prefix` names magic predicates without being declared, if any.
pub(super) fn store_of_prefix(prefix: &str) -> Option<&'static str> {
    BUILT_IN_PREFIXES.iter().find(|(name, _)| *name == prefix).map(|(_, store)| *store)
}

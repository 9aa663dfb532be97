//! The queries that read an ontology. Each reads its default graph, and gives triples in three columns, or names in one.

use std::sync::{Arc, LazyLock};

use oxrdf::{NamedNodeRef, Triple};
use spargebra::Query;

use crate::vocabulary::*;

const PREFIXES: &str = "PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> \
                        PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX owl: <http://www.w3.org/2002/07/owl#>";

/// The most axioms that [`of_other_kinds`] gives.
pub const LISTED_MAX: usize = 10_000;

/// All predicates that [`CLASSES`] reads.
pub const CLASS_PREDICATES: [NamedNodeRef<'_>; 2] = [SUB_CLASS_OF, EQUIVALENT_CLASS];

/// For [`Classes::new`](crate::Classes::new).
pub static CLASSES: LazyLock<Arc<Query>> = LazyLock::new(|| {
    select("VALUES ?p { rdfs:subClassOf owl:equivalentClass } ?s ?p ?o FILTER(isIRI(?s) && isIRI(?o))", "")
});

/// For [`Properties::new`](crate::Properties::new).
pub static PROPERTIES: LazyLock<Arc<Query>> = LazyLock::new(|| {
    select(
        "{ VALUES ?p { rdfs:subPropertyOf owl:equivalentProperty owl:inverseOf rdfs:domain rdfs:range owl:propertyChainAxiom }
           ?s ?p ?o }
         UNION { VALUES (?p ?o) { (rdf:type owl:SymmetricProperty) (rdf:type owl:TransitiveProperty) } ?s a ?o }
         UNION { { SELECT DISTINCT ?s { [] owl:propertyChainAxiom/rdf:rest* ?s } } VALUES ?p { rdf:first rdf:rest } ?s ?p ?o }",
        "",
    )
});

/// For [`Ontology::restricted`](crate::Ontology::restricted). It and the next are for the graphs of the facts.
pub static RESTRICTED: LazyLock<Arc<Query>> =
    LazyLock::new(|| parse("SELECT DISTINCT ?p { [] owl:onProperty ?p }"));

/// For [`Options::used_properties`](crate::Options::used_properties).
pub static USED_PROPERTIES: LazyLock<Arc<Query>> = LazyLock::new(|| parse("SELECT DISTINCT ?p { [] ?p [] }"));

/// The predicate, and perhaps the object, of all triples that [`CLASSES`] and [`PROPERTIES`] depend on.
pub fn read() -> impl Iterator<Item = (NamedNodeRef<'static>, Option<NamedNodeRef<'static>>)> {
    let of_properties =
        [SUB_PROPERTY_OF, EQUIVALENT_PROPERTY, INVERSE_OF, DOMAIN, RANGE, PROPERTY_CHAIN, FIRST, REST];
    let kinds = [SYMMETRIC, TRANSITIVE].map(|kind| (TYPE, Some(kind)));
    CLASS_PREDICATES.into_iter().chain(of_properties).map(|predicate| (predicate, None)).chain(kinds)
}

/// The predicate of all triples that [`RESTRICTED`] depends on.
pub const RESTRICTING_PREDICATE: NamedNodeRef<'_> = ON_PROPERTY;

/// An axiom from which nothing is inferred.
#[derive(Debug, Clone)]
pub struct Ignored {
    pub axiom: Triple,
    pub why: &'static str,
}

impl Ignored {
    /// For a triple that [`of_other_kinds`] has given.
    pub fn of_other_kind(axiom: Triple) -> Self {
        let has_expression =
            CLASS_PREDICATES.contains(&axiom.predicate.as_ref()) || axiom.object.is_blank_node();
        let why = if has_expression {
            "it has a class expression or a list"
        } else {
            "no rule reads this kind of axiom"
        };
        Self { axiom, why }
    }
}

/// The axioms of OWL and SWRL that no other query here reads, and one more than [`LISTED_MAX`] if there are more.
pub fn of_other_kinds(reads_relations: bool) -> Arc<Query> {
    let unless_relation = match reads_relations {
        true => "FILTER NOT EXISTS { ?o owl:onProperty ?on; owl:someValuesFrom ?some
                                     FILTER(?p = rdfs:subClassOf && isIRI(?s) && isIRI(?on) && isIRI(?some)) }",
        false => "",
    };
    let pattern = format!(
        "{{ VALUES ?p {{ owl:sameAs owl:differentFrom owl:disjointWith owl:disjointUnionOf owl:propertyDisjointWith owl:hasKey }}
            ?s ?p ?o }}
         UNION {{ VALUES ?p {{ owl:intersectionOf owl:unionOf owl:complementOf owl:oneOf owl:onProperty }} ?s ?p ?o FILTER(isIRI(?s)) }}
         UNION {{ VALUES ?p {{ rdfs:subClassOf owl:equivalentClass }} ?s ?p ?o FILTER(!isIRI(?s) || !isIRI(?o)) {unless_relation} }}
         UNION {{ VALUES ?p {{ rdf:type }} ?o a ?kind . ?s a ?o FILTER(isBlank(?o)) VALUES ?kind {{ owl:Restriction owl:Class }} }}
         UNION {{ VALUES ?p {{ rdf:type }} ?s a ?o
                  VALUES ?o {{ owl:FunctionalProperty owl:InverseFunctionalProperty owl:ReflexiveProperty owl:IrreflexiveProperty
                              owl:AsymmetricProperty owl:AllDifferent owl:AllDisjointClasses owl:AllDisjointProperties
                              owl:NegativePropertyAssertion <http://www.w3.org/2003/11/swrl#Imp> }} }}"
    );
    select(&pattern, &format!("ORDER BY ?p ?s ?o LIMIT {}", LISTED_MAX + 1))
}

fn select(pattern: &str, modifiers: &str) -> Arc<Query> {
    parse(&format!("SELECT ?s ?p ?o {{ {pattern} }} {modifiers}"))
}

fn parse(query: &str) -> Arc<Query> {
    Arc::new(hexad_sparql::parse_query(&format!("{PREFIXES} {query}"), None).expect("the query is valid"))
}

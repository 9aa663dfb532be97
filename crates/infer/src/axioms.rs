//! The queries that read an ontology. Each reads its default graph, and gives triples in three columns, or names in one.

use std::sync::{Arc, LazyLock};

use oxrdf::{NamedNodeRef, TermRef, Triple};
use spargebra::Query;

use crate::vocabulary::*;

const PREFIXES: &str = "PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> \
                        PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX owl: <http://www.w3.org/2002/07/owl#>";

/// The predicates that make their subject a class expression.
const EXPRESSION_FORMS: &str = "owl:intersectionOf owl:unionOf owl:complementOf owl:oneOf owl:onProperty";

/// The most axioms that [`of_other_kinds`] gives.
pub const LISTED_MAX: usize = 10_000;

/// All predicates that [`CLASSES`] reads.
pub const CLASS_PREDICATES: [NamedNodeRef<'_>; 2] = [SUB_CLASS_OF, EQUIVALENT_CLASS];

/// For [`Classes::new`](crate::Classes::new).
pub static CLASSES: LazyLock<Arc<Query>> = LazyLock::new(|| {
    select(
        &format!(
            "VALUES ?p {{ rdfs:subClassOf owl:equivalentClass }} ?s ?p ?o FILTER({})",
            is_between_names()
        ),
        "",
    )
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

/// For [`Ontology::restricted`](crate::Ontology::restricted).
pub static RESTRICTED: LazyLock<Arc<Query>> =
    LazyLock::new(|| parse("SELECT DISTINCT ?p { [] owl:onProperty ?p }"));

/// The kind of one axiom, if there is any.
pub static ANY_KIND: LazyLock<Arc<Query>> = LazyLock::new(|| any_axiom("?kind", "", "LIMIT 1"));

/// The first named graphs that have any axiom.
pub fn graphs(limit: Option<usize>) -> Arc<Query> {
    let limit = limit.map(|count| format!("LIMIT {count}")).unwrap_or_default();
    any_axiom("DISTINCT ?g", "GRAPH ?g", &format!("ORDER BY ?g {limit}"))
}

/// All triples that [`ANY_KIND`] and [`graphs`] depend on.
pub fn kinds() -> impl Iterator<Item = Triples> {
    read(false).filter(|(predicate, _)| ![FIRST, REST].contains(predicate))
}

fn any_axiom(column: &str, graph: &str, modifiers: &str) -> Arc<Query> {
    let predicates = String::from_iter(kinds().filter(|it| it.1.is_none()).map(|it| format!("{} ", it.0)));
    let classes = String::from_iter(kinds().filter_map(|it| it.1).map(|class| format!("{class} ")));
    parse(&format!(
        "SELECT {column} {{ {{ VALUES ?kind {{ {predicates} }} {graph} {{ [] ?kind [] }} }}
                           UNION {{ VALUES ?kind {{ {classes} }} {graph} {{ [] a ?kind }} }} }} {modifiers}"
    ))
}

/// For [`Options::used_properties`](crate::Options::used_properties).
pub static USED_PROPERTIES: LazyLock<Arc<Query>> = LazyLock::new(|| parse("SELECT DISTINCT ?p { [] ?p [] }"));

/// A predicate, and perhaps an object.
pub type Triples = (NamedNodeRef<'static>, Option<NamedNodeRef<'static>>);

/// All triples that [`CLASSES`], [`PROPERTIES`] and perhaps [`RESTRICTED`] depend on. The [`CLASS_PREDICATES`] come first.
pub fn read(reads_relations: bool) -> impl Iterator<Item = Triples> {
    let of_properties =
        [SUB_PROPERTY_OF, EQUIVALENT_PROPERTY, INVERSE_OF, DOMAIN, RANGE, PROPERTY_CHAIN, FIRST, REST];
    let predicates =
        CLASS_PREDICATES.into_iter().chain(of_properties).chain(reads_relations.then_some(ON_PROPERTY));
    let kinds = [SYMMETRIC, TRANSITIVE].map(|kind| (TYPE, Some(kind)));
    predicates.map(|predicate| (predicate, None)).chain(kinds)
}

/// All triples that a rewritten pattern reads in the graphs of the axioms.
pub fn walked() -> impl Iterator<Item = Triples> {
    ORDERS.into_iter().flatten().chain([ON_PROPERTY, SOME_VALUES_FROM]).map(|predicate| (predicate, None))
}

/// An axiom from which nothing is inferred.
#[derive(Debug, Clone)]
pub struct Ignored {
    pub axiom: Triple,
    pub why: &'static str,
}

impl Ignored {
    /// For a triple that [`of_other_kinds`] has given.
    pub fn of_other_kind(axiom: Triple) -> Self {
        let is_universal = |term: TermRef<'_>| UNIVERSAL_CLASSES.iter().any(|&it| term == it.into());
        let why = if axiom.subject.is_blank_node() && axiom.predicate != TYPE || axiom.object.is_blank_node()
        {
            "it has a class expression or a list"
        } else if CLASS_PREDICATES.contains(&axiom.predicate.as_ref()) {
            match is_universal(axiom.subject.as_ref().into()) || is_universal(axiom.object.as_ref()) {
                true => "it would apply to everything",
                false => "it has something other than a class",
            }
        } else {
            "no rule reads this kind of axiom"
        };
        Self { axiom, why }
    }

    /// To sort by, without a copy.
    pub fn order(&self) -> [&str; 3] {
        self.terms().map(text_of)
    }

    /// As in N-Triples, but a term whose text has over `chars_max` characters is cut, and ends in `…`.
    pub fn abridged(&self, chars_max: usize) -> String {
        let abridged = |term: TermRef<'_>| {
            let start: String = text_of(term).chars().take(chars_max).collect();
            match term {
                TermRef::Literal(it) if it.datatype().as_str().len() > chars_max => format!("{start:?}…"),
                _ if start.len() < text_of(term).len() => format!("{start:?}…"),
                _ => term.to_string(),
            }
        };
        self.terms().map(abridged).join(" ")
    }

    fn terms(&self) -> [TermRef<'_>; 3] {
        let Triple { subject, predicate, object } = &self.axiom;
        [subject.as_ref().into(), predicate.as_ref().into(), object.as_ref()]
    }
}

/// An IRI, a label or a lexical form.
fn text_of(term: TermRef<'_>) -> &str {
    match term {
        TermRef::NamedNode(it) => it.as_str(),
        TermRef::BlankNode(it) => it.as_str(),
        TermRef::Literal(it) => it.value(),
    }
}

/// The axioms of OWL and SWRL that no other query here reads, and one more than [`LISTED_MAX`] if there are more.
pub fn of_other_kinds(reads_relations: bool) -> Arc<Query> {
    let unless_relation = match reads_relations {
        true => format!(
            "FILTER NOT EXISTS {{ ?o owl:onProperty ?on; owl:someValuesFrom ?some
               FILTER(?p = rdfs:subClassOf && isIRI(?s) && ?s NOT IN ({}) && isBlank(?o) && isIRI(?on) && ?on NOT IN ({})
                      && isIRI(?some)) }}",
            list(&UNIVERSAL_CLASSES),
            list(&RESERVED)
        ),
        false => String::new(),
    };
    let is_between_names = is_between_names();
    let pattern = format!(
        "{{ VALUES ?p {{ owl:sameAs owl:differentFrom owl:disjointWith owl:disjointUnionOf owl:propertyDisjointWith owl:hasKey }}
            ?s ?p ?o }}
         UNION {{ VALUES ?p {{ {EXPRESSION_FORMS} }} ?s ?p ?o FILTER(isIRI(?s)) }}
         UNION {{ VALUES ?p {{ rdfs:subClassOf owl:equivalentClass }} ?s ?p ?o FILTER(!({is_between_names})) {unless_relation} }}
         UNION {{ VALUES ?p {{ rdf:type }} ?s a ?o
                  {{ SELECT DISTINCT ?o {{
                       {{ VALUES ?kind {{ owl:Restriction owl:Class }} ?o a ?kind }}
                       UNION {{ VALUES ?form {{ {EXPRESSION_FORMS} }} ?o ?form [] }} FILTER(isBlank(?o)) }} }} }}
         UNION {{ VALUES ?p {{ rdf:type }} ?s a ?o
                  VALUES ?o {{ owl:FunctionalProperty owl:InverseFunctionalProperty owl:ReflexiveProperty owl:IrreflexiveProperty
                              owl:AsymmetricProperty owl:AllDifferent owl:AllDisjointClasses owl:AllDisjointProperties
                              owl:NegativePropertyAssertion <http://www.w3.org/2003/11/swrl#Imp> }} }}"
    );
    select(&pattern, &format!("ORDER BY ?p ?s ?o LIMIT {}", LISTED_MAX + 1))
}

/// Whether `?s ?p ?o`, with one of the [`CLASS_PREDICATES`], is honoured as a step in the hierarchy.
fn is_between_names() -> String {
    let universal = list(&UNIVERSAL_CLASSES);
    format!(
        "isIRI(?s) && isIRI(?o) && ?s NOT IN ({universal}) && (?p = rdfs:subClassOf || ?o NOT IN ({universal}))"
    )
}

fn list(names: &[NamedNodeRef<'_>]) -> String {
    Vec::from_iter(names.iter().map(ToString::to_string)).join(", ")
}

fn select(pattern: &str, modifiers: &str) -> Arc<Query> {
    parse(&format!("SELECT ?s ?p ?o {{ {pattern} }} {modifiers}"))
}

fn parse(query: &str) -> Arc<Query> {
    Arc::new(hexad_sparql::parse_query(&format!("{PREFIXES} {query}"), None).expect("the query is valid"))
}

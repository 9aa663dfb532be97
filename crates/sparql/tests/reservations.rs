//! An evaluator reserves memory before it takes it, since every thread may be in a costly row at once.

#[path = "../../../tests/counting_allocator.rs"]
mod counting_allocator;

use hexad_model::{Id, Result, TermRef};
use hexad_sparql::{Context, Evaluator, Expr, Row, Scope, parse_query};
use oxrdf::Variable;
use spargebra::Query;
use spargebra::algebra::GraphPattern;

use self::counting_allocator::{ALLOCATED, count};

/// What a row may take beyond its reservation, and some more for small things that nobody counts.
const SLACK_BYTES: isize = 512 << 10;

struct NoVariables;

impl Scope for NoVariables {
    fn variable(&mut self, _: &Variable) -> Option<usize> {
        None
    }

    fn exists(&mut self, _: &GraphPattern) -> Result<usize> {
        unreachable!("no expression here has an EXISTS")
    }
}

impl Row for NoVariables {
    fn id(&self, _: usize) -> Id {
        Id::UNBOUND
    }

    fn term(&self, _: usize) -> TermRef<'_> {
        unreachable!("nothing is bound")
    }
}

/// The most that was allocated and not reserved, up to when the caller has the value.
fn unreserved_bytes(text: &str) -> isize {
    // The random number keeps the expression from being worked out in advance.
    let query = format!("ASK {{ FILTER(IF(RAND() < 2, {text}, 0)) }}");
    let Ok(Query::Ask { pattern: GraphPattern::Project { inner, .. }, .. }) = parse_query(&query, None)
    else {
        panic!("{text:.40} is not an expression")
    };
    let GraphPattern::Filter { expr, .. } = *inner else { panic!("{text:.40} is not a filter") };
    let expr = Expr::compile(&expr, &mut NoVariables).unwrap();
    let context = Context { base_iri: Some("http://e/".into()), ..Context::default() };
    let mut reserved_bytes = 0;
    let mut evaluator = Evaluator::new(&expr, &context).unwrap().reserving(move |bytes| {
        count(std::mem::replace(&mut reserved_bytes, bytes as isize) - bytes as isize);
        Ok(())
    });
    ALLOCATED.set((0, 0));
    assert!(evaluator.value(&NoVariables).unwrap().is_some(), "{text:.40} has no value");
    ALLOCATED.get().1
}

#[test]
fn long_strings_and_their_copies_are_reserved_before_they_are_made() {
    let long = "a".repeat(2 << 20);
    let expressions = [
        format!("'{long}'"),
        format!("CONCAT('{long}'@en, ''@en)"),
        // With a power of two, the string ends up with no spare capacity, which would count here but is not resident.
        format!("REPLACE('{long:.256}', 'a', '{long:.10000}')"),
        format!("REPLACE('{long}', 'b', '')"),
        format!("REPLACE('a', 'b', '{}')", "$1".repeat(200_000)),
        format!("SUBSTR('{long}'@en, 2)"),
        format!("STRAFTER('{long}', 'a')"),
        format!("UCASE('{long}'@en)"),
        format!("ENCODE_FOR_URI('{long}')"),
        format!("STRLANG('{long}', 'en')"),
        format!("STRDT('{long}', <urn:type>)"),
        format!("IRI('{long}')"),
        format!("<http://www.w3.org/2001/XMLSchema#string>('{long}')"),
    ];
    let measured = expressions.iter().map(|text| (format!("{text:.20}"), unreserved_bytes(text)));
    let too_much: Vec<_> = measured.filter(|(_, bytes)| *bytes > SLACK_BYTES).collect();
    assert!(too_much.is_empty(), "{too_much:?}");
}

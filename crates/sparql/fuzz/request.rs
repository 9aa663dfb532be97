//! Any text parses or is refused, and any expression in it evaluates, without a panic.
//!
//! ```text
//! cd crates/sparql && cargo fuzz run --sanitizer none request -- -max_total_time=600 -timeout=5
//! ```
//!
//! It gets much further if `fuzz/corpus/request` starts with some queries, such as the W3C's.

#![no_main]

use hexad_model::{Error, Id, Result, TermKind, TermRef};
use hexad_sparql::{Computed, Context, Evaluator, Expr, Row, Scope, parse_query, parse_update, sort_key};
use oxrdf::Variable;
use spargebra::Query;
use spargebra::algebra::GraphPattern;

const BASE: Option<&str> = Some("http://e/");

libfuzzer_sys::fuzz_target!(|text: &str| {
    assert!(!matches!(parse_update(text, BASE), Err(Error::Internal(_))));
    match parse_query(text, BASE) {
        Ok(Query::Select { pattern, .. } | Query::Ask { pattern, .. }) => evaluate(&pattern),
        Err(Error::Internal(why)) => panic!("{why}"),
        _ => {}
    }
});

fn evaluate(mut pattern: &GraphPattern) {
    while let GraphPattern::Project { inner, .. }
    | GraphPattern::Filter { inner, .. }
    | GraphPattern::Extend { inner, .. } = pattern
    {
        if let GraphPattern::Filter { expr: expression, .. } | GraphPattern::Extend { expression, .. } =
            pattern
            && let Ok(expr) = Expr::compile(expression, &mut OneString)
            && let Ok(mut evaluator) = Evaluator::new(&expr, &Context::default())
            && let Ok(Some(Computed::Term(term))) = evaluator.value(&OneString)
        {
            sort_key(Id::temporary(term.as_ref().kind(), 0, 0), Some(term.as_ref()), &mut Vec::new());
        }
        pattern = inner;
    }
}

/// A row in which every variable is the same string.
struct OneString;

impl Scope for OneString {
    fn variable(&mut self, _: &Variable) -> Option<usize> {
        Some(0)
    }

    fn exists(&mut self, _: &GraphPattern) -> Result<usize> {
        Ok(0)
    }
}

impl Row for OneString {
    fn id(&self, _: usize) -> Id {
        Id::stored(TermKind::Literal, 0, 0)
    }

    fn term(&self, _: usize) -> TermRef<'_> {
        TermRef::from_encoded("\"1é")
    }
}

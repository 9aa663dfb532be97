//! Expressions and aggregates, from their text to their value. Each line reads `expression => value`.

use hexad_model::{Error, Id, Inline, Result, Term, TermKind, TermRef};
use hexad_sparql::{Accumulator, AggregateKind, Computed, Context, Evaluator, Expr, Row, Scope, parse_query};
use oxrdf::Variable;
use spargebra::Query;
use spargebra::algebra::GraphPattern;

const XSD: &str = "http://www.w3.org/2001/XMLSchema#";

/// `?iri` is column 0, and no other variable is bound.
struct OneIri;

impl Scope for OneIri {
    fn variable(&mut self, variable: &Variable) -> Option<usize> {
        (variable.as_str() == "iri").then_some(0)
    }

    fn exists(&mut self, _: &GraphPattern) -> Result<usize> {
        Ok(1)
    }
}

impl Row for OneIri {
    fn id(&self, _: usize) -> Id {
        Id::stored(TermKind::Iri, 0, 1)
    }

    fn term(&self, _: usize) -> TermRef<'_> {
        TermRef::from_encoded("<http://e/a")
    }
}

fn compile(text: &str) -> Result<Expr> {
    let query = parse_query(&format!("PREFIX xsd: <{XSD}> ASK {{ FILTER({text}) }}"), None)?;
    let Query::Ask { pattern: GraphPattern::Project { inner, .. }, .. } = query else { panic!("{query}") };
    let GraphPattern::Filter { expr, .. } = *inner else { panic!("{inner}") };
    Expr::compile(&expr, &mut OneIri)
}

fn evaluate(text: &str) -> Result<Option<Computed>> {
    let context = Context { now_unix_ms: 86_400_500, base_iri: Some("http://e/".into()), seed: 1 };
    Evaluator::new(&compile(text)?, &context)?.value(&OneIri)
}

fn term(computed: Computed) -> Term {
    match computed {
        Computed::Term(term) => term,
        Computed::Id(id) => Inline::from_id(id).map_or(OneIri.term(0).to_owned(), Inline::to_term),
    }
}

fn show(value: Option<Computed>) -> String {
    let Some(value) = value else { return "error".into() };
    let shown = term(value).as_ref().to_rdf().to_string();
    match shown.split_once(&format!("^^<{XSD}")) {
        Some((value, datatype)) => format!("{} {}", value.trim_matches('"'), datatype.trim_end_matches('>')),
        None => shown,
    }
}

fn check(script: &str) {
    for line in script.trim().lines() {
        let (text, expected) = line.trim().split_once(" => ").unwrap();
        assert_eq!(show(evaluate(text).unwrap()), expected, "{text}");
    }
}

#[test]
fn arithmetic() {
    check(
        r#"
        10 - 3 - 2 => 5 integer
        10 -3 -2 => 5 integer
        1 / 4 * 100 => 25 decimal
        (1 / 3) * (1 / 3) => 0.11111111111111111 decimal
        1 / 0 => error
        1e0 / 0 => INF double
        0.1 + 0.2 => 0.3 decimal
        "1"^^xsd:byte + "2"^^xsd:unsignedLong => 3 integer
        "300"^^xsd:byte + 1 => error
        "1.5"^^xsd:float * 2 => 3 float
        "inf"^^xsd:double + 1 => error
        1e6 * 10 => 1.0E7 double
        9223372036854775807 + 1 => 9223372036854775808 integer
        ROUND(-2.5) => -2 decimal
        ROUND(-2.5e0) => -2 double
        ROUND(2.49) => 2 decimal
        FLOOR(-0.1) => -1 decimal
        CEIL(-1.1) => -1 decimal
        ABS(-01) => 1 integer
        "#,
    );
}

#[test]
fn terms_keep_their_spelling() {
    check(
        r#"
        COALESCE(?none, 01) => 01 integer
        IF(1, -1.50, 2) => -1.50 decimal
        STR(+1.0e0) => "+1.0e0"
        DATATYPE("1"^^xsd:int) => <http://www.w3.org/2001/XMLSchema#int>
        sameTerm(01, 1) => false boolean
        sameTerm(0 + 1, 1) => true boolean
        sameTerm(?iri, IRI("a")) => true boolean
        STRDT("007", xsd:integer) => 007 integer
        STRLANG("a", "EN") => "a"@en
        STRLANG("a", "e n") => error
        "#,
    );
}

#[test]
fn comparisons_and_logic() {
    check(
        r#"
        01 = 1.0e0 => true boolean
        1000000000000000000000000000000000000000001 > 1000000000000000000000000000000000000000000 => true boolean
        0.0000000000000000000001 > 0 => true boolean
        "NaN"^^xsd:double != "NaN"^^xsd:double => true boolean
        "NaN"^^xsd:double <= 1 => false boolean
        1 = "1" => false boolean
        1 < "1" => error
        "a"^^<x:t> = "a"^^<x:t> => true boolean
        "a"^^<x:t> != "b"^^<x:t> => error
        "2020-01-01T12:00:00Z"^^xsd:dateTime = "2020-01-01T13:00:00+01:00"^^xsd:dateTime => true boolean
        "2020-01-01T12:00:00Z"^^xsd:dateTime < "2020-01-01T13:00:00"^^xsd:dateTime => error
        "2021-02-30"^^xsd:date < "2022-01-01"^^xsd:date => error
        ?none || true => true boolean
        ?none && false => false boolean
        ?none || false => error
        !"x"^^xsd:integer => true boolean
        !""@en => true boolean
        2 IN (1 / 0, 2) => true boolean
        2 NOT IN (1 / 0, 3) => error
        ?none NOT IN () => true boolean
        isIRI(?iri) && !isBlank(?iri) && !BOUND(?none) => true boolean
        "#,
    );
}

#[test]
fn strings_times_and_casts() {
    check(
        r#"
        SUBSTR("héllo"@fr, 0, 3) => "hé"@fr
        CONCAT("a"@en, "b"@en) => "ab"@en
        CONCAT("a"@en, "b", "c"@en) => "abc"
        STRBEFORE("ab"@en, "x") => ""
        STRAFTER("ab"@en, "a"@fr) => error
        ENCODE_FOR_URI("é ~") => "%C3%A9%20~"
        LANGMATCHES("en-gb", "EN") && !LANGMATCHES("eng", "en") => true boolean
        REPLACE("abc", "(b)", "[$1$12\\$]") => "a[bb2$]c"
        REPLACE("abc", "x*", "y") => error
        REGEX("b", "^[a-c-[b]]$") => false boolean
        REGEX("a b", "a [ ] b", "x") => true boolean
        REGEX("ab", "a.", "q") => false boolean
        REGEX("aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa!", "^(a+)+$") => false boolean
        REGEX("a", "(") => error
        MD5("abc") => "900150983cd24fb0d6963f7d28e17f72"
        NOW() => 1970-01-02T00:00:00.5Z dateTime
        HOURS("2020-01-01T23:00:00-05:00"^^xsd:dateTime) => 23 integer
        TIMEZONE("2020-01-01T23:00:00-05:30"^^xsd:dateTime) => -PT5H30M dayTimeDuration
        YEAR("1999-12-31"^^xsd:date) => 1999 integer
        xsd:integer(-1.9) => -1 integer
        xsd:integer(" 01 ") => 1 integer
        xsd:integer("1.5") => error
        xsd:byte(128) => error
        xsd:decimal(0.1e0) => 0.1 decimal
        xsd:decimal("0.1"^^xsd:float) => 0.1 decimal
        xsd:decimal(xsd:float(576460752303423488)) => 576460752303423488 decimal
        xsd:boolean(0.0) => false boolean
        xsd:double(true) => 1 double
        xsd:string(?iri) => "http://e/a"
        UUID() = UUID() => false boolean
        "#,
    );
}

#[test]
fn limits_end_the_query_even_where_errors_are_absorbed() {
    let doubled = (0..8).fold("'aaaa'".to_owned(), |text, _| format!("REPLACE({text}, 'a', 'aaaaaaaa')"));
    let long = "A".repeat(1 << 20);
    let wide_search = format!("REGEX('{long}', '[AB]{{5000}}C')");
    let many_searches = format!("REPLACE('{}', '.*[^A]|A', '')", &long[..50_000]);
    let many_copies = (0..20).fold(format!("'{long}'"), |text, _| format!("LCASE({text})"));
    for text in
        [&doubled, "REGEX('a', '((a{1000}){1000}){1000}')", &wide_search, &many_searches, &many_copies]
    {
        assert!(matches!(evaluate(&format!("COALESCE({text}, 1)")), Err(Error::OverBudget(_))), "{text:.40}");
    }
    assert!(matches!(evaluate("<x:unknown>(1)"), Err(Error::Invalid(_))));
}

#[test]
fn a_compiled_pattern_is_reported_once() {
    let mut evaluator =
        Evaluator::new(&compile(r"REGEX(STR(?iri), '\\w{20}')").unwrap(), &Context::default()).unwrap();
    assert_eq!(evaluator.test(&OneIri), Ok(false));
    assert!(evaluator.take_toll().is_some_and(|toll| toll.held_bytes > 500_000));
    assert_eq!(evaluator.test(&OneIri), Ok(false));
    assert!(evaluator.take_toll().is_none());
}

#[test]
fn only_some_columns_need_their_terms() {
    let ids_only = compile("BOUND(?iri) && isIRI(?iri) && sameTerm(?iri, 1) && EXISTS {}").unwrap();
    assert_eq!((ids_only.columns(), ids_only.columns_needing_terms()), (vec![0, 1], vec![]));
    assert_eq!(compile("isIRI(STR(?iri))").unwrap().columns_needing_terms(), [0]);
}

#[test]
fn aggregates_give_the_same_however_the_rows_are_split() {
    let concat = AggregateKind::GroupConcat { separator: "|".into() };
    let cases: [(_, &[(&str, u64)], _); 10] = [
        (AggregateKind::Count, &[("1", 3), ("?none", 2), ("?iri", 1)], "4 integer"),
        (AggregateKind::Sum, &[("1", 3), ("0.5", 1)], "3.5 decimal"),
        (AggregateKind::Sum, &[("1", 1), ("'a'", 1)], "error"),
        (AggregateKind::Avg, &[("1", 3), ("5", 1)], "2 decimal"),
        (AggregateKind::Avg, &[], "0 integer"),
        (AggregateKind::Min, &[("10", 1), ("9.50", 1), ("11", 1)], "9.50 decimal"),
        (AggregateKind::Max, &[("?iri", 1), ("-3", 1), ("-20", 1)], "-3 integer"),
        (AggregateKind::Max, &[], "error"),
        (AggregateKind::Sample, &[("?none", 1), ("7", 1), ("?none", 1)], "7 integer"),
        (concat, &[("'a'@en", 2), ("''", 1), ("1", 1)], "\"a|a||1\""),
    ];
    for (kind, rows, expected) in cases {
        for split in 0..=rows.len() {
            let mut halves = [Accumulator::new(&kind), Accumulator::new(&kind)];
            for (index, (text, times)) in rows.iter().enumerate() {
                let value = evaluate(text).unwrap();
                let id = match value {
                    Some(Computed::Id(id)) => id,
                    Some(Computed::Term(_)) => Id::temporary(TermKind::Literal, 0, index as u64),
                    None => Id::UNBOUND,
                };
                let term = value.map(term);
                halves[usize::from(index >= split)].add(id, term.as_ref().map(Term::as_ref), *times).unwrap();
            }
            let [mut merged, other] = halves;
            merged.merge(other).unwrap();
            assert_eq!(show(merged.finish()), expected, "{kind:?} split at {split}");
        }
    }
}

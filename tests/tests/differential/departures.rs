//! Where a library's answer is not the specification's, or is another of several that it allows.
//!
//! A library is excused from a query only if the reference notes one of these on the way. Each excuse must be
//! earned: the test below runs its example, and fails once the library gets that right.

use anyhow::{Result, ensure};
use spargebra::SparqlParser;

use crate::libraries::{Libraries, Library};
use crate::reference::Expected;
use crate::{PROLOGUE, store_of};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Departure {
    /// §13.2: the default graph is the merge of its parts, and holds a triple once.
    TripleInSeveralDefaultGraphs,
    /// §18.6: `GRAPH` evaluates its pattern on each graph in turn, and binds the variable afterwards.
    GraphAroundMoreThanTriples,
    /// §18.4: `|` is a union and `/` a join, and both keep duplicates.
    PathWithSeveralRoutes,
    /// §18.4: a term reaches itself in no steps, even if it is not in the graph.
    ZeroStepsFromAbsentTerm,
    /// §18.4: but a path between two variables does not, even if a join gives one of them that term.
    ZeroStepsFromAbsentValue,
    /// §17.4: `STR`, `sameTerm`, `IF` and `MAX` work on terms, not values.
    SpellingThroughExpression,
    /// §17.2.2: a string with a language is true unless empty, a misspelt number false, any other term an error.
    TruthOfUnusualTerm,
    /// §17.3: `false < true`, and every comparison with NaN is false.
    BooleanOrderOrNaN,
    /// §17.3: `?a <= ?a` is an error where `<` is not defined.
    OrderOfEqualTerms,
    /// §18.5.1: solutions do not bind the blank nodes of a pattern, so they cannot differ in them.
    CountOfDistinctSolutions,
    /// §17.3.1: an extension, which the W3C's tests cover.
    OperatorsOnDates,
    /// §17.3.1: an extension, whose result XPath makes an `xsd:dayTimeDuration`.
    DifferenceOfDates,
    /// §17.3.1: an extension, `YEAR` to `SECONDS` of a duration.
    FieldOfDuration,
    /// §17.3.1: an extension, unary plus or minus on a duration.
    SignOfDuration,
    /// Left to the store: where a decimal quotient is cut off.
    DigitsOfQuotient,
    /// §16.4: left to the store.
    Describe,
    /// Left to the store: `2`, `2.0` or `2.0e0`.
    SpellingOfComputedNumber,
    /// §17.4.2.5: an error.
    StringOfBlankNode,
    /// §15.1: neither of `1` and `01` is less, so the next key decides.
    TieOfEqualNumbers,
    /// §17.5: an error.
    CastOfUnknownValue,
    /// §18.5.1.7: the empty string.
    ConcatOfNothing,
    /// §18.5: an unbound variable does not make two solutions compatible in the others.
    MinusWithUnbound,
    /// §18.6: `EXISTS` substitutes the row's values everywhere, in nested groups too.
    OuterVariableInExists,
    /// §18.6: the tested row's values go into both sides of `MINUS`, but do not by themselves make them overlap.
    MinusInExists,
    /// §18.6: not defined. We keep the solutions in which the two values agree.
    AssignmentToOuterVariable,
    /// §18.2.4.4: `SELECT *` projects the variables in scope, so it hides the tested row's other variables too.
    UnprojectedOuterVariable,
}

/// A query, and the data that it runs on.
const EXAMPLES: &[(Library, Departure, &str)] = {
    use Departure::*;
    use Library::{Jena, Spareval};
    &[
        (
            Spareval,
            TripleInSeveralDefaultGraphs,
            "SELECT * FROM :g FROM :h { ?s ?p ?o } ON GRAPH :g { :a :p 1 } GRAPH :h { :a :p 1 }",
        ),
        (
            Spareval,
            GraphAroundMoreThanTriples,
            "SELECT * { GRAPH ?g { ?s :p ?o FILTER(BOUND(?g)) } } ON GRAPH :g { :a :p 1 }",
        ),
        (Spareval, PathWithSeveralRoutes, "SELECT * { ?s :p|:q ?o } ON :a :p 1 ; :q 1"),
        (Spareval, ZeroStepsFromAbsentTerm, "SELECT * { :b :p* ?o } ON :a :p 1"),
        (Spareval, SpellingThroughExpression, "SELECT (STR(?o) AS ?text) { ?s :p ?o } ON :a :p 1.50"),
        (Spareval, TruthOfUnusualTerm, "ASK { FILTER('a'@en) } ON "),
        (Spareval, BooleanOrderOrNaN, "ASK { FILTER(false < true) } ON "),
        (Spareval, OrderOfEqualTerms, "ASK { ?s :p ?o FILTER(?s <= ?s) } ON :a :p 1"),
        (Spareval, CountOfDistinctSolutions, "SELECT (COUNT(DISTINCT *) AS ?n) { ?s :p [] } ON :a :p 1, 2"),
        (Spareval, OperatorsOnDates, "ASK { FILTER('2019-03-01'^^xsd:date < '2020-02-29'^^xsd:date) } ON "),
        (
            Spareval,
            DifferenceOfDates,
            "SELECT (?o - ?o AS ?none) { ?s :p ?o } ON :a :p '2020-02-29'^^xsd:date",
        ),
        (Jena, DifferenceOfDates, "SELECT (?o - ?o AS ?none) { ?s :p ?o } ON :a :p '2020-02-29'^^xsd:date"),
        (
            Spareval,
            FieldOfDuration,
            "SELECT (HOURS(?o) AS ?n) { ?s :p ?o } ON :a :p 'PT5H'^^xsd:dayTimeDuration",
        ),
        (
            Jena,
            FieldOfDuration,
            "SELECT (HOURS(?o) AS ?n) { ?s :p ?o } ON :a :p 'PT36H'^^xsd:dayTimeDuration",
        ),
        (Spareval, SignOfDuration, "SELECT (-?o AS ?d) { ?s :p ?o } ON :a :p 'PT5H'^^xsd:dayTimeDuration"),
        (Jena, SignOfDuration, "SELECT (-?o AS ?d) { ?s :p ?o } ON :a :p 'PT5H'^^xsd:dayTimeDuration"),
        (Spareval, DigitsOfQuotient, "SELECT (1 / 3000000000 AS ?n) {} ON "),
        (Jena, DigitsOfQuotient, "SELECT (1 / 3000000000 AS ?n) {} ON "),
        (Spareval, Describe, "DESCRIBE :a ?s { ?s :q 1 } ON :a :p 1"),
        (
            Spareval,
            MinusInExists,
            "ASK { ?s :p ?o FILTER EXISTS { ?s :p ?o MINUS { ?a :p ?b } } } ON :a :p 1",
        ),
        (Spareval, AssignmentToOuterVariable, "ASK { ?s :p ?o FILTER EXISTS { BIND(2 AS ?o) } } ON :a :p 1"),
        (
            Jena,
            MinusInExists,
            "ASK { ?s :p ?o FILTER EXISTS { ?a :q ?b MINUS { ?a :q ?o } } } ON :a :p 1 ; :q 2",
        ),
        (
            Jena,
            AssignmentToOuterVariable,
            "ASK { ?s :p ?o FILTER EXISTS { SELECT (COUNT(*) AS ?o) { ?a :q ?b } } } ON :a :p 1",
        ),
        (
            Jena,
            UnprojectedOuterVariable,
            "ASK { ?s :p ?o FILTER EXISTS { SELECT * { FILTER(?o = 1) } } } ON :a :p 1",
        ),
        (Jena, ZeroStepsFromAbsentValue, "SELECT * { :b :p* ?x . ?x :p* ?y } ON :a :p 1"),
        (Jena, Describe, "DESCRIBE :a ON GRAPH :g { :a :p 1 }"),
        (Jena, TruthOfUnusualTerm, "SELECT (IF(?s, 1, 2) AS ?n) { ?s :p ?o } ON [] :p 1"),
        (Jena, BooleanOrderOrNaN, "ASK { ?s :p ?o FILTER(?o = ?o) } ON :a :p 'NaN'^^xsd:double"),
        (Jena, OrderOfEqualTerms, "ASK { ?s :p ?o FILTER(?o <= ?o) } ON :a :p 'a'^^:type"),
        (Jena, SpellingOfComputedNumber, "SELECT (4 / 2 AS ?n) {} ON "),
        (Jena, StringOfBlankNode, "ASK { ?s :p ?o FILTER(STR(?s)) } ON [] :p 1"),
        (Jena, TieOfEqualNumbers, "SELECT ?s { ?s :p ?o } ORDER BY ?o STR(?s) ON :a :p 1 . :b :p 01"),
        (Jena, CastOfUnknownValue, "ASK { FILTER(xsd:boolean('1'^^:type)) } ON "),
        (Jena, ConcatOfNothing, "SELECT (GROUP_CONCAT(DISTINCT ?o) AS ?all) { ?s :p ?o } ON "),
        (
            Jena,
            MinusWithUnbound,
            "SELECT * { { SELECT ?a ?d ?u { ?d :q ?a } } MINUS { :m :r ?d . ?a :p ?u } } ON :m :q :a ; :r :b . :a :p :c",
        ),
        (
            Jena,
            OuterVariableInExists,
            "ASK { ?s :p ?o FILTER EXISTS { ?a :p ?b { FILTER(?o = 1) } } } ON :a :p 1",
        ),
    ]
};

impl Departure {
    pub fn excuses(self, library: Library) -> bool {
        EXAMPLES.iter().any(|example| (example.0, example.1) == (library, self))
    }
}

#[test]
fn every_excuse_is_earned() -> Result<()> {
    let mut libraries = Libraries::start()?;
    let (present, mut unearned) = (libraries.present(), Vec::new());
    for (library, departure, example) in EXAMPLES.iter().filter(|example| present.contains(&example.0)) {
        let (query, data) = example.split_once(" ON ").expect("a query and its data");
        let (text, store) = ([PROLOGUE, query].concat(), store_of(PROLOGUE, data)?);
        let query = SparqlParser::new().parse_query(&text)?;
        let expected = Expected::of(&query, &store).expect("the example has one answer");
        let differs = libraries
            .answer(*library, &text, &query, &store)?
            .is_some_and(|answer| expected.check(&answer).is_err());
        if !(differs && expected.departures.contains(departure)) {
            unearned.push((library, departure));
        }
    }
    ensure!(unearned.is_empty(), "{unearned:?}");
    Ok(())
}

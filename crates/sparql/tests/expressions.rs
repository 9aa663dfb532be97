//! Expressions and aggregates, from their text to their value. Each line reads `expression => value`.

use hexad_model::{Error, Id, Inline, Result, Term, TermKind, TermRef};
use hexad_sparql::{Accumulator, AggregateKind, Computed, Context, Evaluator, Expr, Row, Scope, parse_query};
use oxrdf::Variable;
use spargebra::Query;
use spargebra::algebra::GraphPattern;

const XSD: &str = "http://www.w3.org/2001/XMLSchema#";

const MATH: &str = "http://www.w3.org/2005/xpath-functions/math#";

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
    let query =
        parse_query(&format!("PREFIX xsd: <{XSD}> PREFIX math: <{MATH}> ASK {{ FILTER({text}) }}"), None)?;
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
        (1 / 3) * (1 / 3) => 0.111111111111111110888888888888888889 decimal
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
fn long_numbers_are_exact() {
    check(
        r#"
        0.1234567890123456789012 + 1 => 1.1234567890123456789012 decimal
        0.0000000001 * 0.0000000001 => 0.00000000000000000001 decimal
        170141183460469231731687303715884105727 + 1 => 170141183460469231731687303715884105728 integer
        sameTerm(1000000000000000000000000000000000000000001 - 1000000000000000000000000000000000000000000, 1) => true boolean
        1000000000000000000000000 / 8 => 125000000000000000000000 decimal
        1 / 3 => 0.333333333333333333 decimal
        1 / 1048576 => 0.00000095367431640625 decimal
        -1 / 300000000000000000000 < 0 => true boolean
        0.0000000000000000000001 / 0 => error
        0.5000000000000000000001 * 2e0 => 1 double
        "0.1"^^xsd:float = 0.1000000000000000000001 => true boolean
        !0.0000000000000000000000 => true boolean
        -(0.0000000000000000000001) => -0.0000000000000000000001 decimal
        ROUND(-2.5000000000000000000001) => -3 decimal
        CEIL(0.0000000000000000000001) => 1 decimal
        FLOOR(-0.0000000000000000000001) => -1 decimal
        SUBSTR("abc", 2, 1000000000000000000000000000000000000000001) => "bc"
        "#,
    );
}

#[test]
fn dates_and_durations_have_arithmetic() {
    check(
        r#"
        "2020-03-01"^^xsd:date - "2019-03-01"^^xsd:date => P366D dayTimeDuration
        "2020-01-01T00:00:00+01:00"^^xsd:dateTime - "2020-01-01T00:00:00.5"^^xsd:dateTime => -PT1H0.5S dayTimeDuration
        "11:12:00Z"^^xsd:time - "04:00:00-05:00"^^xsd:time => PT2H12M dayTimeDuration
        "2020-01-31"^^xsd:date + "P1M"^^xsd:yearMonthDuration => 2020-02-29 date
        "P1M1DT1H"^^xsd:duration + "2021-01-31T00:00:00Z"^^xsd:dateTime => 2021-03-01T01:00:00Z dateTime
        "2020-03-01+05:00"^^xsd:date - "PT1S"^^xsd:dayTimeDuration => 2020-02-29+05:00 date
        "23:12:00"^^xsd:time + "P1DT3H"^^xsd:dayTimeDuration = "02:12:00"^^xsd:time => true boolean
        "23:12:00"^^xsd:time + "P1M"^^xsd:yearMonthDuration => error
        NOW() - "1970-01-01"^^xsd:date => P1DT0.5S dayTimeDuration
        "2020-01-01"^^xsd:date - "00:00:00"^^xsd:time => error
        YEAR("2000-01-01"^^xsd:date + "P146097000000000D"^^xsd:duration) => 400000002000 integer
        "P146097000000000D"^^xsd:duration > "P1Y"^^xsd:duration => true boolean
        "P1M"^^xsd:duration < "P30D"^^xsd:duration => error
        "P1Y"^^xsd:yearMonthDuration = "P12M"^^xsd:duration => true boolean
        "P1Y"^^xsd:dayTimeDuration < "P2Y"^^xsd:duration => error
        "P1Y"^^xsd:yearMonthDuration - "P12M"^^xsd:yearMonthDuration => P0M yearMonthDuration
        "P1Y"^^xsd:yearMonthDuration + "PT36H"^^xsd:dayTimeDuration => P1Y1DT12H duration
        "P1Y"^^xsd:duration - "P1D"^^xsd:duration => error
        -"P1D"^^xsd:dayTimeDuration => -P1D dayTimeDuration
        "P2Y11M"^^xsd:yearMonthDuration * 2.3 => P6Y9M yearMonthDuration
        2.1e0 * "PT2H10M"^^xsd:dayTimeDuration => PT4H33M dayTimeDuration
        "P1D"^^xsd:dayTimeDuration / 0 => error
        "P3D"^^xsd:dayTimeDuration / "P2D"^^xsd:dayTimeDuration => 1.5 decimal
        DAY("2020-03-01"^^xsd:date - "2020-01-01"^^xsd:date) => 60 integer
        "#,
    );
}

#[test]
fn partial_dates_compare_and_have_fields() {
    check(
        r#"
        "-0044"^^xsd:gYear < "0014"^^xsd:gYear && "1999-12"^^xsd:gYearMonth < "2000-01"^^xsd:gYearMonth => true boolean
        "--02-29"^^xsd:gMonthDay < "--03-01"^^xsd:gMonthDay && "---02"^^xsd:gDay != "---03"^^xsd:gDay => true boolean
        "2000Z"^^xsd:gYear = "2000+00:00"^^xsd:gYear => true boolean
        "2000"^^xsd:gYear < "2001-01"^^xsd:gYearMonth => error
        YEAR("1999-05:00"^^xsd:gYear) => 1999 integer
        MONTH("1999"^^xsd:gYear) => error
        MONTH("1999-02"^^xsd:gYearMonth) + MONTH("--03"^^xsd:gMonth) + DAY("--02-29"^^xsd:gMonthDay) => 34 integer
        HOURS("13:20:00+02:00"^^xsd:time) => 13 integer
        TZ("2020-01-01-05:00"^^xsd:date) => "-05:00"
        "#,
    );
}

#[test]
fn every_cast_gives_the_canonical_form() {
    check(
        r#"
        xsd:string("2000-01-01T24:00:00Z"^^xsd:dateTime) => "2000-01-02T00:00:00Z"
        xsd:string("2000-01-01T00:00:00.5000000000000000000000000000000+00:00"^^xsd:dateTime) => "2000-01-01T00:00:00.5Z"
        xsd:string("24:00:00"^^xsd:time) => "00:00:00"
        xsd:string("2000-01-01-00:00"^^xsd:date) => "2000-01-01Z"
        xsd:string("P13MT36H"^^xsd:duration) => "P1Y1M1DT12H"
        xsd:string("0a"^^xsd:hexBinary) => "0A"
        xsd:string(+00.12345678901234567890120) => "0.1234567890123456789012"
        xsd:decimal("+00.12345678901234567890120") => 0.1234567890123456789012 decimal
        xsd:integer("+01000000000000000000000000000000000000000001") => 1000000000000000000000000000000000000000001 integer
        xsd:int(-0.1234567890123456789012) => 0 int
        xsd:string("1e-6"^^xsd:float) => "0.000001"
        xsd:duration("P1YT") => error
        xsd:long(1e40) => error
        xsd:integer(1e40) => 10000000000000000303786028427003666890752 integer
        xsd:decimal(1e-30) => 0.000000000000000000000000000001 decimal
        xsd:decimal(-0e0) => 0 decimal
        xsd:decimal("INF"^^xsd:double) => error
        xsd:gYear("2020-12-31T23:00:00-05:00"^^xsd:dateTime) => 2020-05:00 gYear
        xsd:dayTimeDuration("P1YT24H"^^xsd:duration) => P1D dayTimeDuration
        xsd:yearMonthDuration(" P13M ") => P1Y1M yearMonthDuration
        xsd:dateTimeStamp("2020-01-01T00:00:00") => error
        xsd:time("2020-01-01"^^xsd:date) => error
        "#,
    );
}

#[test]
fn math_functions_give_doubles() {
    check(
        r#"
        math:pow(2, 10) + math:sqrt(16.0) + math:log10(1000) + math:exp10(2) => 1131 double
        math:log(0) => -INF double
        math:sqrt(-1) => NaN double
        math:atan2(0, -1) = math:pi() && math:acos(-1) = math:pi() => true boolean
        math:exp(0) + math:sin(0) + math:cos(0) + math:tan(0) + math:asin(0) + math:atan(0) => 2 double
        math:sqrt("4") => error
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
        xsd:decimal("0.1"^^xsd:float) => 0.10000000149011612 decimal
        xsd:decimal(xsd:float(576460752303423488)) => 576460752303423488 decimal
        xsd:boolean(0.0) => false boolean
        xsd:double(true) => 1 double
        xsd:string(?iri) => "http://e/a"
        UUID() = UUID() => false boolean
        BNODE("a") = BNODE("a") && BNODE("a") != BNODE("b") && BNODE() != BNODE() => true boolean
        "#,
    );
}

#[test]
fn a_labelled_blank_node_is_new_in_each_row() {
    let expr = compile("BNODE('a')").unwrap();
    let mut evaluator = Evaluator::new(&expr, &Context::default()).unwrap();
    assert_ne!(evaluator.value(&OneIri), evaluator.value(&OneIri));
}

/// Each backslash stands for itself in a pattern, and `¶` and `®` for a line feed and a carriage return.
fn check_regexes(script: &str) {
    for line in script.trim().lines() {
        let (text, expected) = line.trim().split_once(" => ").unwrap();
        let text = text.replace('\\', r"\\").replace('¶', r"\n").replace('®', r"\r");
        let shown = show(evaluate(&text).unwrap());
        assert_eq!(shown.trim_end_matches(" boolean"), expected, "{text}");
    }
}

#[test]
fn regular_expressions_mean_what_xpath_says() {
    check_regexes(
        r#"
        REGEX("1", "[^a-z-[0-9]]") => false
        REGEX("A", "[^a-z-[0-9]]") => true
        REGEX("e", "[a-z-[a-m-[e]]]") && !REGEX("f", "[a-z-[a-m-[e]]]") => true
        REGEX("-", "[a-]") && REGEX("-", "[-a]") && REGEX("-", "[\w-.]") && REGEX("&", "[a&&b]") => true
        REGEX("a", "\p{IsBasicLatin}") && REGEX("é", "^\p{IsLatin-1Supplement}$") => true
        REGEX("α", "\p{IsGreek}") && REGEX("α", "\p{IsGreekandCoptic}") && REGEX("a", "\P{IsGreek}") => true
        REGEX("a", "[\p{IsLowSurrogates}\p{Zl}]") => false
        REGEX("_", "\w") || REGEX("-", "\w") || REGEX("+", "\W") => false
        REGEX("\u00A0", "\s") || REGEX("²", "\d") => false
        REGEX("٣", "\d") && REGEX("a:b·1.-", "^\i\c*$") && REGEX("1", "\I") && REGEX("ª", "[\C]") => true
        REGEX("®", ".") || REGEX("¶", ".") => false
        REGEX("®¶", "^..$", "s") => true
        REGEX("a¶b", "^b") || REGEX("a¶", "a$") || REGEX("a¶", "^$", "m") || REGEX("a®b", "a$", "m") => false
        REGEX("a¶b¶", "^b$", "m") && REGEX("a¶¶b", "^$", "m") => true
        REGEX("a", "\p{Lu}", "i") || REGEX("q", "[^Q]", "i") || REGEX("i", "[A-Z-[IO]]", "i") => false
        REGEX("É", "é", "i") && REGEX("K", "[a-z]", "i") && REGEX("A.", "a.", "qi") => true
        REGEX("a b", "a\ sb", "x") && REGEX("aa#", "^a{ 2 } #$", "x") && REGEX("a b", "a b", "qx") => true
        REGEX("abab", "^(ab)\1$") && REGEX("Mum", "([md])[aeiou]\1", "i") && REGEX("b", "^(a)?b\1$") => true
        REGEX("abba", "^(ab)\1$") => false
        REGEX("aa0", "^(a)\10$") && REGEX("jj", "^()()()()()()()()()(j)\10$") => true
        REGEX("aaab", "^(a*)*\1b$") => true
        REGEX("a b/c", "\bb\/c\b") && REGEX("A", "(?i)a") => true
        REGEX("Zoë", "^\w{1,50}$") && REGEX("é-é", "^[\p{L}\d-]{3,2000}$") && !REGEX("a b", "^\w{1,50}$") => true
        REGEX("aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa!", "^(\w{1,50}\s?)+$") => false
        REGEX("a", STR("(")) => error
        REGEX("a", "a", STR("g")) => error
        REGEX("(", "(", STR("q")) => true
        REPLACE("abracadabra", "a.*?a", "*") => "*c*bra"
        REPLACE("abcd", "(ab)|(a)", "[1=$1][2=$2]") => "[1=ab][2=]cd"
        REPLACE("darted", "^(.*?)d(.*)$", "$1c$2") => "carted"
        REPLACE("ab", "(a)", "$0$01$05$10") => "aaa0b"
        REPLACE("aabbc", "(.)\1", "$1") => "abc"
        REPLACE("één twee", "(\w{1,50}) (\w{1,50})", "$2 $1") => "twee één"
        REPLACE("a¶b¶", "^.|¶$", "-", "m") => "-\n-\n"
        REPLACE("a.b", ".", "$1", "q") => "a$1b"
        REPLACE("é b", "\b", "|") => "|é| |b|"
        REPLACE("a", "a", "$") => error
        REPLACE("a", "a", "\n") => error
        "#
        .replace(r"\u00A0", "\u{A0}")
        .as_str(),
    );
}

#[test]
fn a_negated_class_leaves_out_the_characters_next_to_the_surrogates() {
    for class in ["[^ -\u{D7FF}\u{E000}-\u{FFFF}]", r"[^\p{Cn}\p{Co}]"] {
        check_regexes(&format!("REGEX('\u{D7FF}\u{E000}', '{class}') => false"));
    }
}

#[test]
fn characters_with_the_same_upper_or_lower_case_are_case_variants() {
    check_regexes(
        r#"
        REGEX("KIRMIZI", "^kırmızı$", "i") && REGEX("ı", "[A-Z]", "i") && REGEX("ı", "i", "i") => true
        REGEX("ς", "σ", "i") && REGEX("ẞ", "ß", "i") && REGEX("ǅ", "ǆ", "i") => true
        REGEX("İ", "i", "i") || REGEX("ϑ", "ϴ", "i") => false
        "#,
    );
}

#[test]
fn a_zone_one_minute_behind_utc_is_kept() {
    check(
        r#"
        YEAR("2020-12-31T23:59:30-00:01"^^xsd:dateTime) => 2020 integer
        "2020-01-01T00:00:00-00:01"^^xsd:dateTime = "2020-01-01T00:01:00Z"^^xsd:dateTime => true boolean
        xsd:time("2020-12-31T23:59:30-00:01"^^xsd:dateTime) => 23:59:30-00:01 time
        xsd:gYear("2020-00:01") => 2020-00:01 gYear
        "#,
    );
}

#[test]
fn an_invalid_constant_regular_expression_is_refused_with_the_reason() {
    for (call, reason) in [
        ("REGEX(?iri, 'a(b')", "a ( is not closed (at character 3)"),
        ("REGEX(?iri, 'a)')", "has no ("),
        ("REGEX(?iri, '[z-a]')", "runs backwards"),
        ("REGEX(?iri, '[]')", "empty"),
        ("REGEX(?iri, '[[:alpha:]]')", "needs a backslash"),
        ("REGEX(?iri, '[a-[b]c]')", "must end its class"),
        ("REGEX(?iri, '*a')", "nothing to repeat"),
        ("REGEX(?iri, 'a++')", "nothing to repeat"),
        ("REGEX(?iri, 'a{2,1}')", "minimum"),
        ("REGEX(?iri, '(?=a)')", "look-arounds"),
        (r"REGEX(?iri, '\\p{IsNowhere}')", "IsNowhere"),
        (r"REGEX(?iri, '(a\\1)')", "not been closed"),
        (r"REGEX(?iri, '\\y')", "not an escape"),
        ("REGEX(?iri, ?iri, 'g')", "'g'"),
        ("REGEX(?iri, '['@en)", "not closed"),
        ("REGEX(?iri, 'a', 'i'@en)", "without a language"),
        ("COALESCE(REPLACE(?iri, '[', ''), 1)", "not closed"),
        ("REPLACE(?iri, 'a', '', 'G')", "'G'"),
    ] {
        let outcome = compile(call);
        assert!(matches!(&outcome, Err(Error::Invalid(why)) if why.contains(reason)), "{call}: {outcome:?}");
    }
}

#[test]
fn a_long_pattern_on_a_long_text_is_charged_for_what_it_does() {
    let text = "AB".repeat(500_000);
    check(&format!("REGEX('{text}', '^[AB]{{1,5000}}$') => false boolean"));
    check(&format!("STRLEN(REPLACE('{text}', 'B+', '')) => 500000 integer"));
}

#[test]
fn limits_end_the_query_even_where_errors_are_absorbed() {
    let doubled = (0..8).fold("'aaaa'".to_owned(), |text, _| format!("REPLACE({text}, 'a', 'aaaaaaaa')"));
    let long = "A".repeat(1 << 20);
    let wide_search = format!("REGEX('{long}', '[AB]{{5000}}C')");
    let many_searches = format!("REPLACE('{}', '.*[^A]|A', '')", &long[..50_000]);
    let many_copies = (0..20).fold(format!("'{long}'"), |text, _| format!("LCASE({text})"));
    let exponential = format!(r"REGEX('{}', '^(A*)*\\1B')", &long[..100]);
    let repeated = ["REGEX('a', '((a{1000}){1000}){1000}')", "REGEX('a', '((?:){99999}){99999}')"];
    for text in [&doubled, repeated[0], repeated[1], &wide_search, &many_searches, &many_copies, &exponential]
    {
        assert!(matches!(evaluate(&format!("COALESCE({text}, 1)")), Err(Error::OverBudget(_))), "{text:.40}");
    }
    let long_sum = format!("COALESCE({} + 1, 1)", "9".repeat(1001));
    assert!(matches!(evaluate(&long_sum), Err(Error::OverBudget(_))));
    let long_number = format!("1.{}", "9".repeat(1000));
    for operation in ["'P1D'^^xsd:duration *", "'P1D'^^xsd:duration /"] {
        let text = format!("COALESCE({operation} {long_number}, 1)");
        assert!(matches!(evaluate(&text), Err(Error::OverBudget(_))), "{operation}");
    }
}

#[test]
fn resolving_against_a_long_base_is_charged_even_if_the_result_is_short() {
    let context =
        Context { base_iri: Some(format!("http://e/{}", "a".repeat(1 << 20))), ..Context::default() };
    let expr = compile("IRI('x')").unwrap();
    let mut evaluator = Evaluator::new(&expr, &context).unwrap();
    assert_eq!(show(evaluator.value(&OneIri).unwrap()), "<http://e/x>");
    assert!(evaluator.take_toll().is_some_and(|toll| toll.steps >= 1 << 20));
}

#[test]
fn a_call_that_can_never_work_is_refused_by_name() {
    for (call, name) in
        [("<x:unknown>(1)", "x:unknown"), ("xsd:integer(1, 2)", "#integer"), ("math:pow(2)", "#pow")]
    {
        assert!(matches!(compile(call), Err(Error::Invalid(why)) if why.contains(name)), "{call}");
    }
}

#[test]
fn a_compiled_pattern_is_reported_once() {
    let expr = compile(r"REGEX(STR(?iri), '\\w{4}!')").unwrap();
    let mut evaluator = Evaluator::new(&expr, &Context::default()).unwrap();
    assert_eq!(evaluator.test(&OneIri), Ok(false));
    assert!(evaluator.take_toll().is_some_and(|toll| toll.held_bytes > 300_000));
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
    let cases: [(_, &[(&str, u64)], _); 14] = [
        (
            AggregateKind::Sum,
            &[("0.1234567890123456789012", 2), ("1", 1)],
            "1.2469135780246913578024 decimal",
        ),
        (
            AggregateKind::Sum,
            &[("99999999999999999999.5", 2), ("-99999999999999999999.5", 1)],
            "99999999999999999999.5 decimal",
        ),
        (
            AggregateKind::Avg,
            &[("0.0000000000000000000001", 1), ("0", 1)],
            "0.00000000000000000000005 decimal",
        ),
        (AggregateKind::Max, &[("'9999'^^xsd:gYear", 1), ("'10000'^^xsd:gYear", 1)], "10000 gYear"),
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
    let newest = cases.clone().map(|(kind, rows, it)| (kind.exact(hexad_model::Format::NEWEST), rows, it));
    for (kind, rows, expected) in cases.into_iter().chain(newest) {
        for split in 0..=rows.len() {
            let mut halves = [Accumulator::new(&kind), Accumulator::new(&kind)];
            for (index, (text, times)) in rows.iter().enumerate() {
                let value = evaluate(text).unwrap();
                let id = match value {
                    Some(Computed::Id(id)) => id,
                    Some(Computed::Term(_)) => Id::nameless(TermKind::Literal),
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

//! The parser reads what the specification says, explains what it refuses, and survives anything.

use hexad_model::Error;
use hexad_sparql::{
    Operation, Transfer, parse_query, parse_update, parse_update_within, service_text, variables,
};
use proptest::prelude::*;
use spargebra::algebra::GraphPattern;
use spargebra::{GraphUpdateOperation, Query, SparqlParser};

const BASE: Option<&str> = Some("http://e/");

fn syntax_error(text: &str) -> (u64, u64, String) {
    match parse_query(text, BASE) {
        Err(Error::Syntax { line, column, message }) => (line, column, message),
        other => panic!("{text}: {other:?}"),
    }
}

#[test]
fn errors_name_the_token_and_its_place() {
    let cases = [
        ("SELECT *\nWHERE { ?s ?p ?o ?x }", 2, 18, "unexpected `?x`"),
        ("SELECT * { ?s ?p \"é\" . FILTER(?s + ) }", 1, 36, "unexpected `)`"),
        ("SELECT * { ?s ?p '''a\nb''' ; ex:p 1 }", 2, 8, "the prefix is not declared; add a PREFIX"),
        ("SELECT *\u{a0}{}", 1, 9, "a no-break space"),
        ("ASK { ?s ?p “a” }", 1, 13, "a curly quotation mark"),
        ("SELEC * {}", 1, 1, "unexpected `SELEC`"),
        ("ASK { ?s ?p 'open }", 1, 13, "not closed"),
        ("ASK { ?s ?p ?o", 1, 15, "end of the request"),
        ("ASK { ?s ?p ?o BIND(1 AS ?o) } LIMIT 1", 1, 26, "`?o`, which is already in use"),
        ("SELECT ?o { ?s ?p ?o } GROUP BY ?s", 1, 8, "`?o` is neither grouped"),
        ("SELECT (COUNT(*) AS ?n)\n(COALESCE(?s, 1) AS ?t) { ?s ?p ?o }", 2, 11, "`?s` is neither grouped"),
        ("SELECT ?k { ?s ?p ?o } GROUP BY (?s AS ?k) (?o AS ?k)", 1, 51, "names `?k` twice"),
        ("ASK { FILTER(STRLEN('a', 'b')) }", 1, 14, "takes 1 argument, not 2"),
        ("ASK { _:a ?p 1 OPTIONAL { ?s ?p 2 } _:a ?p 3 }", 1, 37, "two groups"),
        ("ASK {{{ _:a ?p 1 }} _:a ?p 2 }", 1, 21, "two groups"),
        ("SELECT * { FILTER(COUNT(*) > 1) }", 1, 19, "aggregates belong"),
        ("ASK { ?s ?p - 1 }", 1, 13, "unexpected `-`"),
    ];
    for (text, line, column, message) in cases {
        let error = syntax_error(text);
        assert!((error.0, error.1) == (line, column) && error.2.contains(message), "{text}: {error:?}");
    }
}

#[test]
fn rdf_1_2_is_refused_by_name() {
    for pattern in [
        "<< ?s ?p ?o >> ?q ?r",
        "<<<e:s> <e:p> 1>> <e:q> 2",
        "<e:r> <e:q> <<( <e:s> <e:p> 1 )>>",
        "<e:s> <e:p> 1 {| <e:q> 2 |}",
        "<e:s> <e:p> 1 ~ <e:r>",
        "<e:s> <e:p> 'a'@ar--rtl",
        "VALUES ?t { <<(<e:s> <e:p> 1)>> }",
        "BIND(<<(?s ?p ?o)>> AS ?t)",
        "BIND(triple(?s, ?p, ?o) AS ?t)",
        "FILTER isTRIPLE (?t)",
        "FILTER(LANGDIR(?o) = 'rtl')",
    ] {
        let query = parse_query(&format!("ASK {{ {pattern} }}"), None).unwrap_err();
        let update = parse_update(&format!("INSERT {{}} WHERE {{ {pattern} }}"), None).unwrap_err();
        let data = parse_update(&format!("INSERT DATA {{ {pattern} }}"), None).unwrap_err();
        for error in [query, update].into_iter().chain(pattern.starts_with('<').then_some(data)) {
            assert!(error.to_string().contains("RDF 1.2"), "{pattern}: {error}");
        }
    }
    assert!(parse_query("VERSION '1.2' ASK {}", None).unwrap_err().to_string().contains("RDF 1.2"));
    assert!(parse_update("VERSION '1.2' CLEAR ALL", None).unwrap_err().to_string().contains("RDF 1.2"));
    assert!(!parse_query("ASK { subject ?p ?o }", None).unwrap_err().to_string().contains("RDF 1.2"));
    parse_query("ASK { FILTER(?a<<e:b>) }", None).unwrap();
}

#[test]
fn corners_of_the_grammar_are_read_as_specified() {
    let printed = |text: &str| parse_query(text, BASE).unwrap_or_else(|e| panic!("{text}: {e}")).to_string();
    assert!(printed("PREFIX : <x/> ASK { :a.b.c ?p ?o }").contains("<http://e/x/a.b.c>"));
    assert!(printed("BASE <http://h/a/../b> ASK { <x> ?p ?o }").contains("<http://h/x>"));
    assert!(printed("ASK { <//h/../x> ?p ?o }").contains("<http://h/x>"));
    assert!(printed("ASK { FILTER(sameTerm(?a, -1.50)) }").contains("\"-1.50\""));
    assert!(printed("ASK { ?s <p> +1 }").contains("<http://e/p> \"+1\""));
    printed("ASK { FILTER(TRUE && CONCAT ('a') = COALESCE (BNODE ())) } LIMIT1");
    printed("SELECT (SUM(?x) AS ?sum) (?sum * 2 AS ?twice) { ?s ?p ?x }");
    let grouped = parse_query("SELECT ?b { ?a ?p ?o } GROUP BY (?a AS ?b)", BASE).unwrap();
    assert_eq!(variables(&grouped)[0].as_str(), "b");
    let all = parse_query("SELECT DISTINCT * { ?s ?p ?o } LIMIT 1", BASE).unwrap();
    assert_eq!(variables(&all).iter().map(|column| column.as_str()).collect::<String>(), "spo");
    let update = parse_update("PREFIX : <a/> CLEAR GRAPH :g ; PREFIX : <b/> CLEAR GRAPH :g", BASE).unwrap();
    assert!(format!("{update:?}").contains("http://e/b/g"));
    printed("ASK { _:a ?p 1 FILTER EXISTS { ?s ?p 2 } _:a ?p 3 }");
    for form in ["ASK", "CONSTRUCT { ?s a 1 }", "DESCRIBE ?s", "DESCRIBE *"] {
        printed(&format!("{form} {{ ?s ?p ?o }} GROUP BY ?s HAVING(COUNT(*) > 1)"));
    }
}

#[test]
fn an_update_keeps_its_transfers_and_the_base_of_each_operation() {
    let text = "BASE <one/> INSERT {} WHERE {}; BASE <../two/> MOVE SILENT <a> TO DEFAULT";
    let [Operation::DeleteInsert { base_iri, .. }, Operation::Transfer { kind, silent, from, to }] =
        &parse_update(text, BASE).unwrap().operations[..]
    else {
        panic!("not the operations that were written");
    };
    assert_eq!(base_iri.as_deref(), Some("http://e/one/"));
    assert_eq!((*kind, *silent), (Transfer::Move, true));
    assert_eq!([from.to_string(), to.to_string()], ["<http://e/two/a>", "DEFAULT"]);
}

#[test]
fn magic_predicates_are_refused_where_they_would_match_nothing() {
    let text = "PREFIX text: <http://jena.apache.org/text#>";
    for (pattern, store) in [
        ("?s <p>/<http://jena.apache.org/ARQ/list#member> ?o", "Jena"),
        ("FILTER EXISTS { ?s <bif:contains> 'a' }", "Virtuoso"),
        ("?s bif:contains 'a'", "Virtuoso"),
        ("?s ql:contains-word 'a'", "QLever"),
        ("[] <http://www.bigdata.com/queryHints#optimizer> 'None'", "Blazegraph"),
    ] {
        let (.., message) = syntax_error(&format!("{text} ASK {{ {pattern} }}"));
        assert!(message.contains("magic predicate") && message.contains(store), "{message}");
    }
    assert!(parse_update(&format!("{text} DELETE WHERE {{ ?s text:query 1 }}"), BASE).is_err());
    parse_update(&format!("{text} INSERT DATA {{ <s> text:query 1 }}"), BASE).unwrap();
    parse_query(&format!("{text} ASK {{ SERVICE <a> {{ ?s text:query 'a' }} }}"), BASE).unwrap();
}

#[test]
fn a_service_keeps_its_own_text() {
    let text = "PREFIX : <p#> SELECT * { SERVICE <a> { ?s :p 'é'@fr # no\n SERVICE <b> { ?s :q* 1 } } }";
    let Query::Select { pattern: GraphPattern::Project { inner, .. }, .. } = parse_query(text, BASE).unwrap()
    else {
        panic!("not a SELECT");
    };
    let GraphPattern::Service { inner, .. } = *inner else { panic!("not a SERVICE") };
    assert_eq!(
        service_text(&inner),
        " ?s <http://e/p#p> 'é'@fr SERVICE <http://e/b> { ?s <http://e/p#q>* 1 }"
    );
}

#[test]
fn a_prefixed_name_after_less_than_is_kept_apart_from_it_in_a_service() {
    let text = "PREFIX : <p#> SELECT * { SERVICE <a> { FILTER(?a<:f(?b)) } }";
    let Query::Select { pattern: GraphPattern::Project { inner, .. }, .. } = parse_query(text, BASE).unwrap()
    else {
        panic!("not a SELECT");
    };
    let GraphPattern::Service { inner, .. } = *inner else { panic!("not a SERVICE") };
    assert_eq!(service_text(&inner), " FILTER(?a< <http://e/p#f>(?b))");
}

/// Each is a start, a piece to repeat, a middle, another piece to repeat, and an end.
const HOSTILE: &[[&str; 5]] = &[
    ["ASK { FILTER(", "(", "1", ")", ") }"],
    ["ASK { FILTER(", "!(", "1", ")", ") }"],
    ["ASK { FILTER(", "!", "1", "", ") }"],
    ["ASK { FILTER(", "!-STR(", "1", ")", ") }"],
    ["ASK { FILTER(", "REGEX(", "1", ",1)", ") }"],
    ["ASK { FILTER(", "SUBSTR(", "", "", ") }"],
    ["ASK { FILTER(", "!EXISTS{FILTER(", "1", ")}", ") }"],
    ["ASK { ", "FILTER <f>(EXISTS{", "?", "})", " }"],
    ["ASK { FILTER(?a <", "(", "1", ")", ">1) }"],
    ["ASK { FILTER(?a <x:'> ", "", "'", "(", "') }"],
    ["ASK { FILTER(1", "+1", "", "", ") }"],
    ["ASK { FILTER(1", " -1", "", "", ") }"],
    ["ASK { FILTER(1", "||1", "", "", ") }"],
    ["ASK { FILTER(1", "&&1", "", "", ") ) }"],
    ["ASK ", "{", "", "}", ""],
    ["ASK { ", "SERVICE <a> {", "?s ?p '\\\\'", "}", " }"],
    ["ASK ", "{SELECT*", "{}", "}", ""],
    // The longest ways through the parser from one open bracket to the next.
    ["ASK ", "{SELECT*{} ORDER BY NOT EXISTS", "{}", "}", ""],
    ["ASK ", "{SELECT*{} HAVING NOT EXISTS", "{}", "}", ""],
    ["ASK ", "{SELECT?a{} GROUP BY?a NOT EXISTS", "{}", "}", ""],
    ["ASK ", "{FILTER NOT EXISTS", "{}", "}", ""],
    ["ASK ", "{{}UNION", "{}", "}", ""],
    ["ASK { FILTER(", "1||1&&1=1+1*-IF(", "1", ",1,1)", ") }"],
    ["ASK { {}", "UNION{}", "", "", "}"],
    ["ASK { ", "OPTIONAL{}", "", "", "}"],
    ["ASK { ", "FILTER(1)", "", "", "}"],
    ["ASK { ", "VALUES ?a {}", "", "", "}"],
    ["ASK { ", "<<", "", "", "}"],
    ["ASK { ?s ?p ", "[?p ", "1", "]", "}"],
    ["ASK { ?s ?p ", "(", "1", ")", "}"],
    ["ASK { ?s a", "/a", "", "", " ?o }"],
    ["ASK { ?s a", "|a", "", "", " ?o }"],
    ["ASK { ?s ", "^(", "a", ")*", " ?o }"],
    ["ASK { ?s a* 1", ",1", "", "", "}"],
    ["ASK { ?s a*", "/a*", " 1", ",1", "}"],
    ["SELECT (1 AS ?a) {} HAVING", "(1)", "", "", ""],
    ["SELECT (1 AS ?a) {} GROUP BY", "(1)", "", "", ""],
    ["DESCRIBE ", "<a>", "", "", ""],
    ["DELETE WHERE { GRAPH ?g { ?s ?p 1", ",1", "", "", "} }"],
    ["INSERT DATA { <s> <p> ", "[<p> ", "1", "]", "}"],
];

#[test]
fn nothing_overflows_a_small_stack_or_runs_for_ever() {
    let attack = || {
        for [start, open, middle, close, end] in HOSTILE {
            // Sizes on both sides of every limit.
            for count in [9, 15, 20, 31, 62, 120, 126, 500, 1000, 1190, 2000, 4000, 100_000] {
                let text = [*start, &open.repeat(count), middle, &close.repeat(count), end].concat();
                println!("{start}{open}… {count} times");
                let query = parse_query(&text, BASE).map(|query| (query.clone(), query.to_string()));
                let update = parse_update(&text, BASE).map(|update| (update.clone(), format!("{update:?}")));
                // Only these two make lists, which may be of any length.
                let is_list = start.starts_with("DESCRIBE") || start.starts_with("DELETE WHERE");
                let is_accepted = query.is_ok() || update.is_ok();
                assert!(count < 100_000 || is_accepted == is_list, "{start}{open}…");
            }
        }
    };
    std::thread::Builder::new().stack_size(1 << 20).spawn(attack).unwrap().join().unwrap();
}

#[test]
fn long_but_fair_requests_are_accepted() {
    let repeat = |start: &str, piece: &str, count, end: &str| [start, &piece.repeat(count), end].concat();
    for text in [
        repeat("ASK { FILTER(?a = 0", " || ?a = 1", 2000, ") }"),
        repeat("ASK { {}", " UNION { ?s ?p 1 }", 1000, "}"),
        repeat("ASK { FILTER(?a IN (0", ", -1", 50_000, ")) }"),
        repeat("ASK { VALUES (?a ?b) {", " (<a> -1)", 50_000, "} }"),
        repeat("ASK { ?s ?p ?o", " OPTIONAL { ?s ?p ?o }", 1000, "}"),
        repeat("ASK { VALUES ?a { ", "true-1", 100_000, "} }"),
        repeat("DESCRIBE", " <a>", 50_000, ""),
        repeat("ASK { FILTER(", "REPLACE(", 100, &repeat("?a", ", 'a', 'b')", 100, ") }")),
        repeat("ASK { FILTER(", "!(", 100, &repeat("?a", ")", 100, ") }")),
    ] {
        parse_query(&text, BASE).unwrap_or_else(|error| panic!("{}: {error}", &text[..40]));
    }
}

#[test]
fn expansion_is_reserved_before_it_happens() {
    let long = "x".repeat(10_000);
    for text in [
        format!("PREFIX : <{long}> INSERT DATA {{ :a :b :c{} }}", ",:c".repeat(1000)),
        format!("INSERT DATA {{ <{long}> <p> []{} }}", ",[]".repeat(1000)),
        format!("INSERT {{ GRAPH <{long}> {{ {} }} }} WHERE {{}}", "?s ?p 1.".repeat(1000)),
        format!("WITH <{long}> INSERT {{ {} }} WHERE {{}}", "?s ?p 1.".repeat(1000)),
        format!("INSERT {{}} WHERE {{ '{long}' ?p 1{} }}", ";?p 1".repeat(1000)),
    ] {
        let mut reserved_bytes = 0;
        let update = parse_update_within(&text, BASE, &mut |bytes| {
            reserved_bytes = bytes;
            Ok(())
        })
        .unwrap();
        assert!(reserved_bytes > format!("{update:?}").matches('x').count());
        let refusal = Error::OverBudget("full".into());
        assert_eq!(parse_update_within(&text, BASE, &mut |_| Err(refusal.clone())), Err(refusal));
    }
}

fn data_block() -> impl Strategy<Value = String> {
    let iri = r"<s>|<http://e/\\u00e9#x>|:a|:a\\-%20b|:";
    let object = format!(r#"({iri}|_:b|[+-]?01|1\.50|1e3|true|'a\\n'|"""a"b"""|"é"@EN-gb|"1"\^\^:t|\?v)"#);
    let objects = format!("({iri}|a) {object}( , {object})?");
    let statement = format!("({iri}|_:b) {objects}( ; {objects})?( ;)?");
    let statements = format!(r"({statement} \. ){{0,2}}({statement} )?");
    let block = format!(
        r"(INSERT|DELETE) DATA \{{ {statements}(GRAPH <g> \{{ {statements}\}} (\. )?{statements})?\}}"
    );
    proptest::string::string_regex(&block).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn data_blocks_mean_what_spargebra_says(block in data_block()) {
        let text = format!("PREFIX : <http://p/> {block}");
        let full = SparqlParser::new().with_base_iri(BASE.unwrap()).unwrap().parse_update(&text);
        let ours = parse_update(&text, BASE).ok().map(|mut update| match update.operations.remove(0) {
            Operation::InsertData { data } => vec![GraphUpdateOperation::InsertData { data }],
            Operation::DeleteData { data } => vec![GraphUpdateOperation::DeleteData { data }],
            other => panic!("{other:?}"),
        });
        assert_eq!(ours, full.ok().map(|update| update.operations));
    }
}

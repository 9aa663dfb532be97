use oxrdf::NamedNode;

use super::*;
use crate::counting_allocator::ALLOCATED;

const BASE: &str = "http://example.org/";

/// `$1` and `$2` are the subjects and objects of triples.
const SHARED: [&str; 6] = [
    "SELECT * { $1 :p ?o; :q ?r OPTIONAL { $1 :r $2 } } ORDER BY ?o LIMIT 5",
    "ASK { ?s :p $1, $2 FILTER NOT EXISTS { $1 :q ?s } }",
    "SELECT * { $1 :p* ?o . ?o !:q/^:r $2 }",
    "CONSTRUCT { $1 :p [ :q $2 ] } FROM :g { GRAPH :h { ?s ?p $1 } }",
    "DESCRIBE ?s { { SELECT ?s { ?s :p $1 } LIMIT 1 } VALUES ?s { :p :q } MINUS { $2 :p ?s } }",
    "SELECT * { $1 :p ?o . $2 :q ?r FILTER(?o = :g) FILTER(?r != :h) FILTER(?r > 1) }",
];

const OTHERS: [&str; 15] = [
    "SELECT * { ?s $1 $2 }",
    "SELECT * {$1:p$2.}",
    "SELECT * { ?s :p ?o FILTER(?o = $1) BIND($2 AS ?b) }",
    "SELECT * { ?s :p ?o FILTER(?o<$1) ?o :p+$2 }",
    "SELECT * { VALUES ?g { $1 } GRAPH ?g { $2 ?p ?o } }",
    "SELECT * FROM $1 { GRAPH $2 { $1 ?p $2 } }",
    "SELECT * { $1 :p ?o SERVICE :elsewhere { $1 :q $2 } }",
    "SELECT * { $1 :p $2 SERVICE :elsewhere { ?s ?p ?o } }",
    "SELECT * { { SELECT * { ?s ?p $2 } LIMIT $1 } }",
    "SELECT * { ?s :p ($1 $2), $1 }",
    "SELECT * { [ :p $1 ] $2 . }",
    "SELECT * { ?s :p 'a'^^$1 ; $2 }",
    "SELECT (COUNT(*) AS ?n) { ?s ?p $1 } HAVING EXISTS { $2 :p $1 }",
    "CONSTRUCT WHERE { $1 :p $2 }",
    "PREFIX : $1 ASK { :a :p $2 # $1 }\n }",
];

const TERMS: [&str; 21] = [
    ":a",
    "<a>",
    ":b",
    ":p",
    ":g",
    ":h",
    "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>",
    "<urn:x-arq:UnionGraph>",
    "<bif:contains>",
    "<%%0>",
    r"<\u0025%0>",
    "'<%%0>'",
    "''",
    "'a } .'@EN",
    "'1'^^<http://www.w3.org/2001/XMLSchema#integer>",
    "1",
    "+1",
    "2.5",
    "true",
    "_:b",
    "?o",
];

fn query(template: &str, first: &str, second: &str) -> String {
    format!("PREFIX : <{BASE}> {}", template.replace("$1", first).replace("$2", second))
}

/// All that the node would be given, but for the estimate of its size.
fn printed(parsed: Result<Parsed>) -> String {
    let parts = parsed.and_then(|Parsed { statement, shape }| {
        let program = match statement {
            Statement::Parsed(query) => Arc::new(hexad_plan::lower(&query, RowOrder::Paged, Arc::default())?),
            Statement::Unordered(query) | Statement::Probe(query) => {
                Arc::new(hexad_plan::lower(&query, RowOrder::Any, Arc::default())?)
            }
            Statement::Lowered(program) => program,
            Statement::Inferring(_) => unreachable!("the cache holds no such statement"),
        };
        let hexad_plan::Program {
            select,
            constants,
            constant_numbers,
            names,
            dataset,
            base_iri,
            text_bytes: _,
            has_service: _,
            has_phrases: _,
        } = &*program;
        let numbers: Vec<usize> = constants.iter().map(|constant| constant_numbers[constant]).collect();
        Ok(format!("{:?}", (shape, select, constants, numbers, names, dataset, base_iri)))
    });
    format!("{parts:?}")
}

#[test]
fn a_query_gets_the_very_plan_or_error_that_it_would_without_the_cache() {
    let plans = Plans::new(&Memory::new(1 << 30));
    let dataset =
        QueryDataset { default: vec![NamedNode::new_unchecked(format!("{BASE}b"))], named: Some(Vec::new()) };
    for template in SHARED.iter().chain(&OTHERS) {
        for text in TERMS.iter().flat_map(|first| TERMS.map(|second| query(template, first, second))) {
            for (base, dataset, order) in [
                (BASE, None, RowOrder::Paged),
                (BASE, None, RowOrder::Any),
                (BASE, Some(dataset.clone()), RowOrder::Paged),
                ("http://example.com/", None, RowOrder::Paged),
            ] {
                let alone = parse_afresh(&text, base, dataset.clone(), order, &mut |_| Ok(()));
                assert_eq!(
                    printed(plans.parse(&text, base, dataset, order, &mut |_| Ok(()))),
                    printed(alone),
                    "{text}"
                );
            }
        }
    }
}

#[test]
fn queries_that_differ_only_in_subjects_and_objects_share_a_plan() {
    let plans = Plans::new(&Memory::new(128 << 20));
    for template in SHARED {
        let [one, other] = [(":a", "<b>"), ("'c'@en", "7")].map(|(first, second)| {
            let parsed =
                plans.parse(&query(template, first, second), BASE, None, RowOrder::Paged, &mut |_| Ok(()));
            let Statement::Lowered(program) = parsed.unwrap().statement else {
                panic!("not cached: {template}")
            };
            program.select.clone()
        });
        assert!(Arc::ptr_eq(&one, &other), "{template}");
    }
}

#[test]
fn the_cache_keeps_to_what_it_has_reserved() {
    let memory = Memory::new(128 << 20);
    let plans = Plans::new(&memory);
    for number in 0..2000 {
        plans
            .parse(&format!("ASK {{ ?s <p{number}> ?o }}"), BASE, None, RowOrder::Paged, &mut |_| Ok(()))
            .unwrap();
    }
    assert!((1..2000).contains(&plans.entries.len()));
    assert!(plans.entries.weight() <= memory.used(Pool::Cache) as u64);
}

/// Each piece is repeated for as long as its query is still cached. `#` is its number.
#[test]
fn no_plan_takes_more_memory_than_it_weighs() {
    let base = format!("{BASE}{}/", "b".repeat(300));
    let shapes = [
        ["SELECT * {", "?a# <p#> ?b#.", "}"],
        ["SELECT * { ?s ?p (", "# ", ") }"],
        ["SELECT * { ?s ", "a/", "a ?o }"],
        ["SELECT * { ?s ", "(a|^a)/", "a ?o }"],
        ["SELECT * { ?s ", "a*/", "a ?o }"],
        ["SELECT * { ?s ", "!(a|^a)|", "a ?o }"],
        ["SELECT * { GRAPH ?g {", "{} UNION ", "{} } }"],
        ["SELECT * { ?a ?b ?c. ?d ?e ?f. ?g ?h ?i", " FILTER EXISTS {}", "}"],
        ["SELECT * { ?s ?p ?o", " OPTIONAL { ?a# ?b# ?c# }", "}"],
        ["SELECT * { ?s ?p ?o", " MINUS { ?s ?p ?o }", "}"],
        ["SELECT * { ?s ?p ?o FILTER(?o IN (", "<#>,", "<a>)) }"],
        ["SELECT * { ?s ?p ?o FILTER(CONCAT(LANG(?o), ?s, ?p, ?s, ?p, ?s, ?p) IN (", "'A#',", "1)) }"],
        ["SELECT * { ?s ?p ?o FILTER(", "REGEX(?o, '\\\\w{20}#') && ", "1) }"],
        ["SELECT ", "(AVG(?o + #) AS ?a#)", "{ ?s ?p ?o }"],
        ["DESCRIBE ", "<#> ", ""],
        ["CONSTRUCT WHERE { ?s ?p ", "?o#,", "?o }"],
    ];
    let mut too_heavy = Vec::new();
    for [start, piece, end] in shapes {
        for count in [1, 2, 4, 8, 12, 16, 24, 32, 64, 128] {
            let pieces = String::from_iter((0..count).map(|it| piece.replace('#', &it.to_string())));
            let Parameterised { text, arguments } =
                parameterise(&format!("{start}{pieces}{end}"), Some(&base), &mut |_| Ok(())).unwrap();
            let key = Key { text, base: base.clone(), dataset: None, order: RowOrder::Paged };
            // The first of a kind may fill tables that all share.
            drop(prepare(&key, arguments.len()));
            let before = ALLOCATED.get().0;
            let Some(entry) = prepare(&key, arguments.len()).map(Arc::new) else { break };
            let (bytes, weight) = (ALLOCATED.get().0 - before, entry.bytes + ENTRY_BYTES);
            too_heavy.extend((bytes > weight as isize).then_some((piece, count, bytes, weight)));
        }
    }
    assert_eq!(too_heavy, []);
}

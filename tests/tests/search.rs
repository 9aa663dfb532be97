//! `text:query` on real nodes, against a plain reference.

use std::collections::BTreeSet;
use std::path::PathBuf;

use hexad_tests::{Cluster, Request, contents, wait_until};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

const PREFIXES: &str = "PREFIX text: <http://jena.apache.org/text#> PREFIX : <urn:x:>";
/// Each spelling, and what it folds to.
const SYLLABLES: [(&str, &str); 12] = [
    ("sjö", "sjo"),
    ("SJO", "sjo"),
    ("gren", "gren"),
    ("GRE\u{301}N", "gren"),
    ("straß", "strass"),
    ("strass", "strass"),
    ("ka", "ka"),
    ("Ká", "ka"),
    ("7", "7"),
    ("Ж", "ж"),
    ("ø", "o"),
    ("immunoglobulin", "immunoglobulin"),
];

fn select(cluster: &Cluster, query: &str) -> Vec<String> {
    cluster.select(1, &format!("{PREFIXES} {query}")).iter().map(|row| row.join(" ")).collect()
}

fn update(cluster: &Cluster, update: &str) {
    Request::send_until_admitted(|| cluster.update_request(2, &format!("{PREFIXES} {update}"))).ok();
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Quad {
    /// 0 is the default graph.
    graph: u32,
    subject: String,
    predicate: u32,
    literal: String,
    words: Vec<String>,
}

impl Quad {
    fn line(&self) -> String {
        let graph = if self.graph == 0 { String::new() } else { format!("<urn:x:g{}>", self.graph) };
        format!("{} <urn:x:p{}> {} {graph} .\n", self.subject, self.predicate, self.literal)
    }

    fn pattern(&self) -> String {
        let triple = format!("{} :p{} {} . ", self.subject, self.predicate, self.literal);
        if self.graph == 0 { triple } else { format!("GRAPH :g{} {{ {triple} }} ", self.graph) }
    }
}

struct Trial {
    cluster: Cluster,
    random: StdRng,
    quads: BTreeSet<Quad>,
    rows_found: usize,
}

impl Trial {
    fn word(&mut self) -> (String, String) {
        (0..self.random.random_range(1..=3)).map(|_| *SYLLABLES.choose(&mut self.random).unwrap()).unzip()
    }

    fn new_quads(&mut self, count: usize) -> Vec<Quad> {
        let mut quads = Vec::<Quad>::new();
        while quads.len() < count {
            let (mut spelled, mut words): (Vec<_>, Vec<_>) =
                (0..self.random.random_range(1..6)).map(|_| self.word()).unzip();
            // One literal becomes a hub, whose triples are with their subjects.
            if self.random.random_ratio(1, 8) {
                (spelled, words) = (vec!["Kaka".into()], vec!["kaka".into()]);
            }
            let text = spelled.join([" ", "-", "’ ("].choose(&mut self.random).unwrap());
            let suffix = ["", "", "@de", "^^<urn:x:code>"].choose(&mut self.random).unwrap();
            words.retain(|_| !suffix.starts_with('^'));
            let subject = format!("<urn:x:s{}>", self.random.random_range(0..900));
            let (graph, predicate) = (self.random.random_range(0..3), self.random.random_range(0..2));
            quads.push(Quad { graph, subject, predicate, literal: format!("\"{text}\"{suffix}"), words });
            let copy = quads.last().cloned().filter(|_| self.random.random_ratio(1, 5));
            quads.extend(copy.map(|quad| Quad { graph: (graph + 1) % 3, ..quad }));
        }
        self.quads.extend(quads.iter().cloned());
        quads
    }

    fn load(&mut self, count: usize) {
        let path = self.cluster.dir().join("input.nq");
        std::fs::write(&path, String::from_iter(self.new_quads(count).iter().map(Quad::line))).unwrap();
        let output = self.cluster.hexad(&["load", path.to_str().unwrap()]);
        assert!(output.status.success(), "{output:?}");
    }

    fn write(&mut self) {
        let deleted = self.quads.iter().cloned().choose_multiple(&mut self.random, 150);
        deleted.iter().for_each(|quad| _ = self.quads.remove(quad));
        let [deleted, inserted] =
            [deleted, self.new_quads(150)].map(|it| String::from_iter(it.iter().map(Quad::pattern)));
        update(&self.cluster, &format!("DELETE DATA {{ {deleted} }} ; INSERT DATA {{ {inserted} }}"));
    }

    fn check(&mut self) {
        let (mut text, mut wanted) = (String::new(), Vec::new());
        for _ in 0..self.random.random_range(1..=2) {
            let ((spelled, folded), is_prefix) = (self.word(), self.random.random_ratio(1, 3));
            text += &format!("{spelled}{} ", if is_prefix { "*" } else { "" });
            wanted.push((folded, is_prefix));
        }
        let predicate = self.random.random_range(0..3);
        let named = if predicate < 2 { format!(":p{predicate}") } else { String::new() };
        let search = |limit: &str| format!("(?s ?score ?literal) text:query ({named} '{text}' {limit})");
        let (dataset, graphs, is_column) =
            *[("", 0..1, false), ("FROM :g1 FROM :g2", 1..3, false), ("", 1..3, true)]
                .each_ref()
                .choose(&mut self.random)
                .unwrap();
        let fits = |quad: &&Quad| {
            let has = |(wanted, is_prefix): &(String, bool)| {
                quad.words.iter().any(|word| word == wanted || *is_prefix && word.starts_with(wanted))
            };
            graphs.contains(&quad.graph)
                && (predicate == 2 || predicate == quad.predicate)
                && wanted.iter().all(has)
        };
        let triples = self
            .quads
            .iter()
            .filter(fits)
            .map(|it| (&it.subject, &it.literal, it.predicate, is_column.then_some(it.graph)));
        let row = |(subject, literal, _, graph): (_, _, _, Option<u32>)| {
            format!("{subject} {literal} {}", graph.map_or(String::new(), |it| format!("<urn:x:g{it}>")))
        };
        let mut expected = Vec::from_iter(BTreeSet::from_iter(triples).into_iter().map(row));

        let pattern = if *is_column { format!("GRAPH ?g {{ {} }}", search("")) } else { search("") };
        let query = format!("SELECT ?score ?s ?literal ?g {dataset} {{ {pattern} }}");
        let split = |row: &String| {
            row.split_once(' ').map(|(score, rest)| (score.parse::<f64>().unwrap(), rest.to_owned())).unwrap()
        };
        let (scores, mut found): (Vec<_>, Vec<_>) = select(&self.cluster, &query).iter().map(split).unzip();
        assert!(
            scores.is_sorted_by(|a, b| a >= b) && scores.iter().all(|it| *it > 0.0 && *it <= 1.0),
            "{query}"
        );
        found.sort();
        expected.sort();
        assert_eq!(found, expected, "{query}");
        self.rows_found += found.len();
        if !is_column {
            let query = format!("SELECT ?score ?s ?literal ?g {dataset} {{ {} }}", search("5"));
            let (best, rows): (Vec<_>, Vec<_>) = select(&self.cluster, &query).iter().map(split).unzip();
            assert!(
                best == scores[..scores.len().min(5)] && rows.iter().all(|row| found.contains(row)),
                "{query}"
            );
        }
    }

    fn write_and_check(&mut self) {
        for _ in 0..3 {
            self.write();
            (0..15).for_each(|_| self.check());
        }
    }

    fn word_files(&self) -> Vec<PathBuf> {
        let cluster = &self.cluster;
        wait_until("every piece has its word file", || {
            cluster.ids().into_iter().all(|id| cluster.metric(id, "hexad_search_unindexed_bytes") == 0.0)
        });
        let is_word_file = |path: &PathBuf| path.extension().is_some_and(|it| it == "words");
        let list = |folder: std::fs::DirEntry| {
            std::fs::read_dir(folder.path()).into_iter().flatten().flatten().map(|it| it.path())
        };
        let folders = std::fs::read_dir(cluster.data_dir(1).join("shards")).unwrap().flatten();
        folders.flat_map(list).filter(is_word_file).collect()
    }
}

#[test]
fn searches_are_exact_through_writes_loads_splits_restarts_and_damage() {
    let builder =
        Cluster::builder().flag("--shards=2").set("scramble_plans", "true").set("hub_entries_min", "150");
    let cluster = builder.set("piece_bytes_min", "20000").set("flush_interval", "500ms").start();
    let mut trial =
        Trial { cluster, random: StdRng::seed_from_u64(1), quads: BTreeSet::new(), rows_found: 0 };
    trial.load(12_000);
    trial.write_and_check();
    assert!(!trial.word_files().is_empty());
    trial.write_and_check();

    let split = trial.cluster.hexad(&["cluster", "split", "--endpoint", trial.cluster.url(1), "0000-2048"]);
    assert!(split.status.success(), "{split:?}");
    trial.load(6_000);
    trial.write_and_check();

    let files = trial.word_files();
    trial.cluster.down();
    let folder = contents(trial.cluster.data_dir(1));
    for (index, (path, bytes)) in folder.iter().filter(|(path, _)| files.contains(path)).enumerate() {
        let mut bytes = bytes.clone();
        match index % 3 {
            0 => bytes[..64].fill(0),
            1 => bytes.truncate(40),
            _ => bytes = folder.iter().find(|(other, _)| files.contains(other)).unwrap().1.clone(),
        }
        std::fs::write(path, bytes).unwrap();
    }
    trial.cluster.up();
    trial.write_and_check();
    trial.word_files();
    trial.write_and_check();
    assert!(trial.rows_found > 5_000, "{}", trial.rows_found);
    assert_eq!(trial.cluster.metric(1, "hexad_replica_faulty"), 0.0);
}

/// `COALESCE` changes no answer, and hides the filter's clues.
#[test]
fn filters_that_sift_the_dictionary_pass_the_same_rows_as_those_that_do_not() {
    const PARTS: [&str; 23] = [
        "k", "K", "\u{212A}", "s", "ſ", "i", "I", "İ", "ı", "\u{307}", "Σ", "σ", "ς", "ß", "ẞ", "ab", "AB",
        "1", "é", "Ж", " ", " ", "-",
    ];
    let cluster = Cluster::builder()
        .flag("--shards=2")
        .set("scramble_plans", "true")
        .set("piece_bytes_min", "20000")
        .start();
    let random = &mut StdRng::seed_from_u64(2);
    let text = |random: &mut StdRng, most| {
        String::from_iter((0..random.random_range(1..=most)).map(|_| *PARTS.choose(random).unwrap()))
    };
    let line = |number: usize| {
        let text = text(random, if number.is_multiple_of(50) { 60 } else { 6 });
        let object = match number % 8 {
            0 => format!("<urn:{}>", text.replace(' ', "_")),
            1 => format!("\"{text}\"@ab"),
            2 => format!("\"{text}\"^^<urn:ab>"),
            3 => format!("\"{number}\"^^<http://www.w3.org/2001/XMLSchema#integer>"),
            _ => format!("\"{text}\""),
        };
        format!("<urn:x:s{}> <urn:x:p{}> {object} .\n", number / 3, number % 3)
    };
    let path = cluster.dir().join("input.nt");
    std::fs::write(&path, String::from_iter((0..12_000).map(line))).unwrap();
    assert!(cluster.hexad(&["load", path.to_str().unwrap()]).status.success());
    update(&cluster, "INSERT DATA { :new :p0 'kiss ab1'; :p1 'KISS' }");

    let mut passed_rows = 0;
    for _ in 0..300 {
        let mut test = || {
            let source = ["?o", "STR(?o)", "LCASE(?o)", "LCASE(STR(?o))"].choose(random).unwrap();
            let (a, b, flags) = (text(random, 3), text(random, 2), ["", "i", "iq"].choose(random).unwrap());
            let patterns =
                [format!("^{a}.*{b}"), format!("{a}|({b})+$"), format!("{a}?{b}"), format!("({a}|.){b}*")];
            match ["CONTAINS", "STRSTARTS", "STRENDS", "REGEX", "REGEX"].choose(random).unwrap() {
                &"REGEX" => format!("REGEX({source}, '{}', '{flags}')", patterns.choose(random).unwrap()),
                function => format!("{function}({source}, '{a}')"),
            }
        };
        let (a, b) = (test(), test());
        let filters = [format!("{a} || {b}"), format!("({a} && {b}) || {b}"), format!("!{a}"), a.clone(), a];
        let (filter, pattern) =
            (filters.choose(random).unwrap(), ["?s ?p ?o", "?s :p0 ?o; :p1 []"].choose(random).unwrap());
        let rows = |filter: &str| {
            select(&cluster, &format!("SELECT ?s ?o {{ {pattern} FILTER({filter}) }} OFFSET 0"))
        };
        let found = rows(filter);
        assert!(found == rows(&format!("COALESCE({filter})")), "{pattern} {filter}");
        passed_rows += found.len();
    }
    assert!(passed_rows > 10_000, "{passed_rows}");
}

#[test]
fn every_spelling_works_and_a_malformed_one_is_refused() {
    let cluster = Cluster::start(3);
    update(
        &cluster,
        r#"INSERT DATA { :a :label "Sjögren's syndrome"@en; :kind :Disease . :b :label "Sjogren"@de . :c :note "SJOGREN, Henrik" .
                         :d :label :sjogren, "sjogren"^^:code, 7 }"#,
    );
    for (pattern, expected) in [
        ("?s text:query 'sjögren'", "bca"),
        ("?s text:query ('sjog*' 2)", "bc"),
        ("?s text:query (:label 'sjogren')", "ba"),
        ("?s text:query (:note :kind 'sjogren')", "c"),
        ("?s text:query (:label 'sjogren' 0)", ""),
        ("?s text:query (:label 'sjogren' 10 'lang:en')", "a"),
        ("?s text:query 'sjogren'@de", "b"),
        ("?s text:query 'syndrome sjogren'; :kind :Disease", "a"),
        ("?s :kind ?kind; text:query 'sjogren', 'x'", "refused"),
        ("?s :kind ?kind; text:query (:label 'sjogren' 1)", ""),
        ("(?s ?score) text:query 'sjogren' FILTER(?score < 1)", "ca"),
        ("(?s) text:query 'henrik'", "c"),
        (":a text:query 'sjogren' BIND(:a AS ?s)", "a"),
        (":a :kind ?kind . ?s text:query 'henrik'", "c"),
        ("?s :label ?label FILTER NOT EXISTS { ?s text:query 'sjogren' }", "ddd"),
        ("?s :kind ?kind OPTIONAL { (?s ?score) text:query 'syndrome' } FILTER(?score = 0.5)", "a"),
        ("{ ?s text:query 'henrik' } UNION { ?s text:query 'syndrome' }", "ac"),
        ("{ ?s text:query 'syndrome' } UNION { ?s text:query 'sjogren'@de }", "ba"),
        (
            "{ ?s text:query ('syndrome' 1) } UNION { ?s :kind 0 } UNION { (?s ?n) text:query 'sjogren'@de }",
            "ba",
        ),
        ("?s text:query ('sjogren' 'lang:none')", "c"),
        ("?s text:query ('sjogren'@en 'lang:de')", "refused"),
        ("?s text:query ('sjogren' 'lang:en,de')", "refused"),
        ("?s text:query '(sjogren)AND(henrik)'", "c"),
        ("?s text:query 'sjogren -(henrik)'", "refused"),
        ("?s text:query '7'", ""),
        ("?s text:query ''", "refused"),
        ("?s text:query ()", "refused"),
        ("?s text:query :label", "refused"),
        ("?s text:query ?words", "refused"),
        ("?s text:query ('a' :label)", "refused"),
        ("?s text:query ('a' -1)", "refused"),
        ("?s text:query ('a' 1.5)", "refused"),
        ("?s text:query ('a' 'highlight:')", "refused"),
        ("?s text:query 'a (b OR c)'", "refused"),
        ("?s text:query '*gren'", "refused"),
        ("(?s ?s) text:query 'a'", "refused"),
        ("(?s 1) text:query 'a'", "refused"),
        ("([ :kind ?k ] ?score) text:query 'a'", "refused"),
        ("(?s ?score ?literal ?graph) text:query 'a'", "refused"),
        ("[] text:query ('a' 1)", "refused"),
        ("'a' text:query 'a'", "refused"),
        ("?s :label/text:query 'a'", "refused"),
    ] {
        let query = format!("SELECT ?s {{ {pattern} }}");
        if expected == "refused" {
            let reply = cluster.query(1, &format!("{PREFIXES} {query}"));
            assert!(
                reply.status == 400 && reply.text().contains("text:query"),
                "{pattern}: {}",
                reply.text()
            );
        } else {
            assert_eq!(
                select(&cluster, &query).concat().replace("<urn:x:", "").replace('>', ""),
                expected,
                "{pattern}"
            );
        }
    }
    assert_eq!(select(&cluster, "SELECT * { ?s text:query 'sjogren' } LIMIT 1"), ["<urn:x:b>"]);
    update(&cluster, "INSERT DATA { :b :label 'Sjogren'@sv }");
    assert_eq!(select(&cluster, "SELECT (COUNT(DISTINCT *) AS ?n) { ?s text:query 'sjogren' }"), ["3"]);
    assert_eq!(select(&cluster, "SELECT (COUNT(DISTINCT *) AS ?n) { :b text:query 'sjogren' }"), ["1"]);
    // An update finds what its earlier operations wrote.
    update(
        &cluster,
        "INSERT DATA { :e :note 'Henrik' } ; DELETE { ?s :note ?l } WHERE { (?s ?score ?l) text:query 'henrik' }",
    );
    assert_eq!(select(&cluster, "SELECT (COUNT(*) AS ?n) { ?s :note ?l }"), ["0"]);
}

#[test]
fn the_name_that_was_asked_for_comes_before_others_with_its_words() {
    let cluster = Cluster::builder().flag("--shards=4").start();
    let names = [
        "HLA-A*02:01",
        "HLA-A*01:02",
        "HLA A 02 01",
        "HLA A 01 02",
        "CD4+ T cell",
        "CD4- T cell",
        "T cell, CD4+",
        "c.215C>G",
        "c.215G>C",
        "HLA-A*02:02",
        "HLA-A*02",
    ];
    let labels = names.iter().enumerate().map(|(n, name)| format!(":s{n} :label '{name}' . "));
    let others = (0..3000).map(|n| format!(":o{n} :label 'HLA-A*02:01:{n}' . "));
    update(&cluster, &format!("INSERT DATA {{ {} }}", String::from_iter(labels.chain(others))));
    for (n, name) in names.iter().enumerate() {
        let words = name.replace('*', r"\\*");
        for query in [
            format!("SELECT ?s {{ ?s text:query (:label '{words}' 1) }}"),
            format!("SELECT ?s {{ ?s text:query '{words}' }} LIMIT 1"),
            format!("SELECT ?s {{ (?s ?n ?l) text:query '{words}' }} ORDER BY DESC(?n) ?l LIMIT 1"),
            format!("SELECT ?s {{ (?s ?n) text:query '{words}' FILTER(?n = 1) }}"),
        ] {
            assert_eq!(select(&cluster, &query), [format!("<urn:x:s{n}>")], "{query}");
        }
    }
}

#[test]
fn a_limit_takes_the_same_rows_inside_exists() {
    let cluster = Cluster::start(3);
    update(&cluster, "INSERT DATA { :a a :T; :name 'x' . :b a :T; :name 'x y' . :c a :T; :name 'x y z' }");
    let found = |test| {
        select(&cluster, &format!("SELECT ?s {{ ?s a :T {test} {{ ?s text:query ('x' 1) }} }} ORDER BY ?s"))
    };
    assert_eq!(found(""), ["<urn:x:a>"]);
    assert_eq!(found("FILTER EXISTS"), ["<urn:x:a>"]);
    assert_eq!(found("FILTER NOT EXISTS"), ["<urn:x:b>", "<urn:x:c>"]);
}

#[test]
fn katakana_is_found_inside_a_compound() {
    let cluster = Cluster::builder().nodes(2).start();
    let compounds = ":flu :l 'インフルエンザウイルス' . :corona :l '新型ｺﾛﾅｳｲﾙｽ感染症' . :virus :l 'ウイルス' . :other :l 'スルイウ'";
    // With these, the dictionary is searched before the triples.
    let many: String = (0..6000).map(|n| format!(":s{n} :l 'label {n}' . ")).collect();
    for data in [compounds, &many] {
        update(&cluster, &format!("INSERT DATA {{ {data} }}"));
        let found = |words| select(&cluster, &format!("SELECT ?s {{ ?s text:query (:l '{words}') }}"));
        assert_eq!(found("ウイルス"), ["<urn:x:virus>", "<urn:x:flu>", "<urn:x:corona>"]);
        assert_eq!(found("ウイルス インフルエンザ"), ["<urn:x:flu>"]);
        assert_eq!(found("ウイル* 感染"), ["<urn:x:corona>"]);
        assert!(found("エンサ").is_empty());
    }
}

#[test]
fn names_phrases_and_lists_of_names_are_found_as_they_are_typed() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=4").start();
    let labels = "CYP2D6*4|CYP2D6*41|CYP2D6 exon 4|HLA-A*02:01|HLA-A*01:02|CD4+ T cell|CD4- T cell|IL-6|IL6|IL6 (IL-6)|IL-2, exon 6|TNF-α|small cell lung|lung cell, small";
    let triples = labels
        .split('|')
        .enumerate()
        .map(|(n, label)| format!("GRAPH <urn:g> {{ <urn:{n}> <urn:label> '{label}' }}"));
    cluster.update(1, &format!("INSERT DATA {{ {} }}", String::from_iter(triples))).ok();
    let found = |pattern: &str| {
        let query =
            format!("PREFIX text: <http://jena.apache.org/text#> SELECT ?l {{ GRAPH ?g {{ {pattern} }} }}");
        Vec::from_iter(cluster.select(2, &query).into_iter().map(|row| row[0].replace('"', ""))).join("|")
    };
    for (arguments, expected) in [
        ("'CYP2D6*4'", "CYP2D6*4|CYP2D6 exon 4"),
        ("'HLA-A*02:01'", "HLA-A*02:01|HLA-A*01:02"),
        ("'CD4+ T cell'", "CD4+ T cell|CD4- T cell"),
        ("'IL6'", "IL6|IL-6|IL6 (IL-6)"),
        ("(<urn:label> 'IL6' 2)", "IL6|IL-6"),
        ("'TNF-alpha'", "TNF-α"),
        (r#"'"small cell"'"#, "small cell lung"),
        (r#"'TNF-alpha OR "cell small" OR absent'"#, "TNF-α|lung cell, small"),
    ] {
        assert_eq!(found(&format!("(?s ?score ?l) text:query {arguments}")), expected, "{arguments}");
    }
    let each = "VALUES ?name { 'TNF-alpha' 'IL-6' 'absent' } ?s text:query (?name 1); <urn:label> ?label BIND(CONCAT(?name, '=', ?label) AS ?l)";
    assert_eq!(found(each), "IL-6=IL-6|TNF-alpha=TNF-α");
    let unlisted =
        cluster.query(1, "ASK { ?x <urn:label> ?name . ?s <http://jena.apache.org/text#query> ?name }");
    assert!(unlisted.status == 400 && unlisted.text().contains("VALUES"));
}

//! Whatever any way in accepts comes back the same through every way out, or is refused plainly.
//!
//! Each case sends one awkward triple to a graph of its own, by a way chosen at random. What comes out is read
//! by the libraries' parsers, and documents are also sent back in. `HEXAD_ROUND_TRIPS=1000..9000` names the seeds.

mod terms;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use hexad_tests::{Cluster, Reply};
use oxrdfio::{RdfFormat, RdfParser};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sparesults::{QueryResultsFormat, QueryResultsParser, SliceQueryResultsParserOutput};

use self::terms::{RDF, Term, bracketed, quoted, xml_escaped};

const SEEDS: &str = "0..300";
const RDF_XML: &str = "application/rdf+xml";
/// The syntaxes that are both read and written, with their file extensions.
const SYNTAXES: [(&str, &str); 5] = [
    ("application/n-triples", "nt"),
    ("application/n-quads", "nq"),
    ("text/turtle", "ttl"),
    ("application/trig", "trig"),
    (RDF_XML, "rdf"),
];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WayIn {
    InsertData,
    Values,
    Computed,
    GraphStore,
    LoadOperation,
    BulkLoad,
}

/// A predicate and an object. The subject is always `<urn:s>`.
type Statement = (Term, Term);

#[derive(Debug)]
struct Case {
    graph: String,
    way: WayIn,
    syntax: (&'static str, &'static str),
    predicate: String,
    object: Term,
}

impl Case {
    fn new(seed: u64) -> Self {
        use WayIn::*;
        let random = &mut StdRng::seed_from_u64(seed);
        let ways = [InsertData, Values, Computed, Computed, GraphStore, GraphStore, LoadOperation];
        Self {
            graph: format!("urn:case:{seed}"),
            way: if random.random_ratio(1, 20) { BulkLoad } else { *ways.choose(random).unwrap() },
            syntax: if random.random_ratio(1, 3) { SYNTAXES[4] } else { *SYNTAXES.choose(random).unwrap() },
            predicate: if random.random() { terms::iri(random) } else { "http://e/p".into() },
            object: terms::term(random),
        }
    }

    fn document(&self) -> String {
        if self.syntax.0 != RDF_XML {
            return format!("<urn:s> {} {} .\n", bracketed(&self.predicate), self.object.n_triples());
        }
        let (namespace, local) = self.predicate.split_at(self.predicate.char_indices().last().unwrap().0);
        let (namespace, (attribute, text)) = (xml_escaped(namespace), self.object.rdf_xml());
        format!(
            "<rdf:Description xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#' rdf:about='urn:s'>\
             <p:{local} xmlns:p=\"{namespace}\" {attribute}>{text}</p:{local}></rdf:Description>"
        )
    }

    /// Whether it was accepted.
    fn send(&self, cluster: &Cluster, folder: &Path) -> bool {
        let (graph, predicate, object) = (&self.graph, bracketed(&self.predicate), self.object.n_triples());
        let template = format!("INSERT {{ GRAPH <{graph}> {{ <urn:s> ?p ?o }} }} WHERE");
        let path = folder.join(format!("case.{}", self.syntax.1));
        std::fs::write(&path, self.document()).unwrap();
        let update = match self.way {
            WayIn::InsertData => {
                format!("INSERT DATA {{ GRAPH <{graph}> {{ <urn:s> {predicate} {object} }} }}")
            }
            WayIn::Values => format!("{template} {{ VALUES (?p ?o) {{ ({predicate} {object}) }} }}"),
            WayIn::Computed => {
                let (predicate, object) = (quoted(&self.predicate), self.object.expression());
                format!("{template} {{ BIND(IRI({predicate}) AS ?p) BIND({object} AS ?o) }}")
            }
            WayIn::LoadOperation => format!("LOAD <file://{}> INTO GRAPH <{graph}>", path.display()),
            WayIn::GraphStore => {
                return is_accepted(&put(cluster, graph, self.syntax.0, self.document().into()));
            }
            WayIn::BulkLoad => {
                let output =
                    cluster.hexad(&["load", "--threads=1", "--graph", graph, path.to_str().unwrap()]);
                assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
                return output.status.success();
            }
        };
        is_accepted(&cluster.update_request(1, &update).send())
    }

    /// The predicate that the request means. In RDF/XML, the first `rdf:li` is a way to write `rdf:_1`.
    fn meant_predicate(&self) -> String {
        let is_document = matches!(self.way, WayIn::GraphStore | WayIn::LoadOperation | WayIn::BulkLoad);
        match self.predicate.strip_prefix(RDF) {
            Some("li") if is_document && self.syntax.0 == RDF_XML => format!("{RDF}_1"),
            _ => self.predicate.clone(),
        }
    }

    fn statement(&self) -> Statement {
        (Term::Iri(self.meant_predicate()), self.object.clone().normalized())
    }

    /// Whether the text has a character that XML 1.0 cannot hold.
    fn is_beyond_xml(&self) -> bool {
        !is_xml_text(&self.object.n_triples())
    }
}

fn is_xml_text(text: &str) -> bool {
    text.chars().all(|it| matches!(it, '\t' | '\n' | ' '..='\u{FFFD}' | '\u{10000}'..))
}

#[track_caller]
fn is_accepted(reply: &Reply) -> bool {
    assert!(reply.is_ok() || reply.status == 400, "status {}: {}", reply.status, reply.text());
    reply.is_ok()
}

fn put(cluster: &Cluster, graph: &str, media_type: &str, document: Vec<u8>) -> Reply {
    cluster.request(1, "PUT", "/store").parameter("graph", graph).body(media_type, document).send()
}

fn select(cluster: &Cluster, graph: &str, media_type: &str) -> Reply {
    let query = format!("SELECT ?p ?o {{ GRAPH <{graph}> {{ <urn:s> ?p ?o }} }}");
    cluster.query_request(1, &query).header("Accept", media_type).send()
}

fn solutions(reply: Reply) -> Vec<Statement> {
    let format = QueryResultsFormat::from_media_type(reply.header("Content-Type").unwrap());
    let reply = reply.ok();
    let parsed = QueryResultsParser::from_format(format.unwrap()).for_slice(&reply.body).unwrap();
    let SliceQueryResultsParserOutput::Solutions(rows) = parsed else { panic!("a boolean") };
    let rows = rows.map(|row| row.unwrap_or_else(|error| panic!("{error}: {}", reply.text())));
    rows.map(|row| (Term::from_rdf(row["p"].clone()), Term::from_rdf(row["o"].clone()))).collect()
}

fn stored(cluster: &Cluster, graph: &str) -> Vec<Statement> {
    solutions(select(cluster, graph, "application/sparql-results+json"))
}

/// Each statement of a document, with its graph.
fn quads(media_type: &str, document: &[u8]) -> BTreeSet<(String, Statement)> {
    let parser = RdfParser::from_format(RdfFormat::from_media_type(media_type).unwrap());
    let statement = |quad: Result<oxrdf::Quad, _>| {
        let quad = quad.unwrap_or_else(|error| panic!("{error}: {:.999}", String::from_utf8_lossy(document)));
        (quad.graph_name.to_string(), (Term::from_rdf(quad.predicate), Term::from_rdf(quad.object)))
    };
    parser.for_slice(document).map(statement).collect()
}

/// The library's XML parsers let through characters that others refuse or change.
fn assert_is_portable_xml(reply: &Reply) {
    let numbers =
        reply.text().split("&#").skip(1).map(|rest| rest.split(';').next()?.parse().ok()).collect::<Vec<_>>();
    assert!(numbers.iter().all(|number| matches!(number, Some(9 | 10 | 13 | 32_u32..))), "{}", reply.text());
    assert!(is_xml_text(&reply.text()), "{:?}", reply.text());
}

fn check_result_formats(cluster: &Cluster, case: &Case) {
    let expected = [case.statement()];
    assert_eq!(solutions(select(cluster, &case.graph, "text/tab-separated-values")), expected);

    let xml = select(cluster, &case.graph, "application/sparql-results+xml");
    assert_eq!(is_accepted(&xml), !case.is_beyond_xml(), "{}", xml.text());
    if xml.is_ok() {
        assert_is_portable_xml(&xml);
        assert_eq!(solutions(xml), expected);
    }

    // CSV holds only the text of each term.
    let csv = select(cluster, &case.graph, "text/csv").ok();
    let row = csv::Reader::from_reader(&csv.body[..]).into_records().next().unwrap().unwrap();
    assert_eq!(row[0], case.meant_predicate());
    match &case.object {
        Term::Blank(_) => assert!(row[1].starts_with("_:")),
        Term::Iri(text) | Term::Simple(text) | Term::Tagged(text, _) | Term::Typed(text, _) => {
            assert_eq!(&row[1], text)
        }
    }
}

fn check_syntaxes(cluster: &Cluster, case: &Case) {
    for media_type in SYNTAXES.map(|(media_type, _)| media_type).into_iter().chain(["application/ld+json"]) {
        let request = cluster.request(1, "GET", "/store").parameter("graph", &case.graph);
        let reply = request.header("Accept", media_type).send();
        if !is_accepted(&reply) {
            let has_plain_name = case.predicate.ends_with('p') && !case.predicate.contains("www.w3.org");
            assert!(media_type == RDF_XML && (case.is_beyond_xml() || !has_plain_name), "{}", reply.text());
            continue;
        }
        if media_type == RDF_XML {
            assert_is_portable_xml(&reply);
        }
        let read: Vec<_> =
            quads(media_type, &reply.body).into_iter().map(|(_, statement)| statement).collect();
        assert_eq!(read, [case.statement()], "{media_type}");
        put(cluster, "urn:copy", media_type, reply.body).ok();
        assert_eq!(stored(cluster, "urn:copy"), [case.statement()], "sent back as {media_type}");
    }
}

#[track_caller]
fn run(cluster: &Cluster, args: &[&str]) -> Vec<u8> {
    let output = cluster.hexad(args);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

#[test]
fn whatever_is_accepted_comes_back_the_same_or_is_refused_plainly() {
    let seeds = std::env::var("HEXAD_ROUND_TRIPS").unwrap_or(SEEDS.into());
    let (first, end) = seeds.split_once("..").expect("a range such as 0..300");
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let cluster = Cluster::builder()
        .nodes(1)
        .set("http.load_from", &format!("['file://{}']", folder.display()))
        .start();

    let mut expected = BTreeSet::new();
    let mut counts = BTreeMap::<WayIn, [usize; 2]>::new();
    for case in (first.parse().unwrap()..end.parse().unwrap()).map(Case::new) {
        println!("{case:?}");
        let (is_accepted, found) = (case.send(&cluster, folder), stored(&cluster, &case.graph));
        counts.entry(case.way).or_default()[usize::from(found.is_empty())] += 1;
        // An expression that cannot make a valid term has no value, and SPARQL leaves its triple out.
        if !is_accepted || case.way == WayIn::Computed && found.is_empty() {
            assert_eq!(found, []);
            continue;
        }
        assert_eq!(found, [case.statement()]);
        check_result_formats(&cluster, &case);
        check_syntaxes(&cluster, &case);
        expected.insert((format!("<{}>", case.graph), case.statement()));
    }
    println!("accepted and refused: {counts:?}");
    assert!(counts.values().all(|[accepted, refused]| accepted > refused), "too little was tested");

    cluster.update(1, "DROP SILENT GRAPH <urn:copy>").ok();
    let dumped = |cluster| quads("application/n-quads", &run(cluster, &["dump"]));
    assert!(dumped(&cluster) == expected, "the dump differs");
    let other = Cluster::start(1);
    for (write, read, name) in [("backup", "restore", "backup"), ("dump", "load", "dump.nq.zst")] {
        let path = folder.join(name);
        run(&cluster, &[write, path.to_str().unwrap()]);
        run(&other, &[read, path.to_str().unwrap()]);
        assert!(dumped(&other) == expected, "the store differs after {write} and {read}");
        other.update(1, "DROP ALL").ok();
    }
}

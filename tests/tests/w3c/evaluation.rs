//! The tests of syntax, of queries and their result formats, and of updates.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use hexad_tests::answers::{Answer, Endpoint, Solution};
use oxrdf::vocab::xsd;
use oxrdf::{GraphName, Literal, NamedNode, Quad, Term};
use spargebra::Query;
use spargebra::algebra::GraphPattern;

use crate::manifest::{Node, REMOTE_GRAPH, Suite};

/// A request's text, with its own IRI as its base.
fn request(suite: &Suite, file: &Node) -> Result<String> {
    Ok(format!("BASE <{}> {}", file.text(), suite.text(file.text())?))
}

/// The server runs whatever parses, and may then refuse it (a `LOAD`, an unknown function). Only a syntax error
/// comes with a line number.
pub fn syntax(suite: &Suite, test: &Node, endpoint: &Endpoint, is_valid: bool) -> Result<()> {
    let file = test.one("mf:action")?;
    let content_type =
        if file.text().ends_with(".ru") { "application/sparql-update" } else { "application/sparql-query" };
    let reply = endpoint.post(content_type, "*/*", &request(suite, &file)?);
    let is_syntax_error = reply.status == 400 && reply.json()["line"].is_u64();
    ensure!(
        (200..500).contains(&reply.status) && is_syntax_error != is_valid,
        "{}: {}",
        reply.status,
        reply.text()
    );
    Ok(())
}

/// The quads that a test's `data` and `graphData` describe.
pub fn dataset(suite: &Suite, description: &Node) -> Result<Vec<Quad>> {
    let mut quads = Vec::new();
    for file in [description.all("qt:data"), description.all("ut:data")].concat() {
        quads.extend(suite.quads(file.text())?);
    }
    for graph in [description.all("qt:graphData"), description.all("ut:graphData")].concat() {
        let (file, name) =
            (graph.get("ut:graph").unwrap_or(graph.clone()), graph.get("rdfs:label").unwrap_or(graph));
        quads.extend(named_graph(suite, file.text(), name.text())?);
    }
    for service in description.all("qt:serviceData") {
        if let Some((_, name)) = service.one("qt:endpoint")?.text().split_once(REMOTE_GRAPH) {
            quads.extend(named_graph(suite, service.one("qt:data")?.text(), name)?);
        }
    }
    Ok(quads)
}

fn named_graph(suite: &Suite, file: &str, name: &str) -> Result<Vec<Quad>> {
    let graph_name = GraphName::from(NamedNode::new(name)?);
    Ok(suite.quads(file)?.into_iter().map(|quad| Quad { graph_name: graph_name.clone(), ..quad }).collect())
}

pub fn update(suite: &Suite, test: &Node, endpoint: &Endpoint) -> Result<()> {
    let action = test.one("mf:action")?;
    endpoint.replace_contents(&dataset(suite, &action)?)?;
    endpoint.update(&request(suite, &action.one("ut:request")?)?)?;
    let expected: HashSet<Quad> = dataset(suite, &test.one("mf:result")?)?.into_iter().collect();
    endpoint.contents()?.check_equals(&Answer::of_quads(expected))
}

pub fn query(suite: &Suite, test: &Node, endpoint: &Endpoint) -> Result<()> {
    let (action, result) = (test.one("mf:action")?, test.one("mf:result")?);
    let text = request(suite, &action.one("qt:query")?)?;
    let query = hexad_sparql::parse_query(&text, None)?;
    let mut quads = dataset(suite, &action)?;
    // The suite expects `FROM` to fetch its file. Here it names a graph of the store.
    let from =
        query.dataset().into_iter().flat_map(|from| from.default.iter().chain(from.named.iter().flatten()));
    for name in from {
        if !quads.iter().any(|quad| quad.graph_name == name.clone().into()) {
            quads.extend(named_graph(suite, name.as_str(), name.as_str())?);
        }
    }
    Endpoint::new(&endpoint.url).replace_contents(&quads)?;

    // Each answer is asked for in the format of its expected result.
    let accept = match result.text().rsplit('.').next().unwrap_or_default() {
        "csv" => return csv(&endpoint.fetch(&text, "text/csv")?.body, &suite.text(result.text())?),
        "srx" => "application/sparql-results+xml",
        "srj" => "application/sparql-results+json",
        "tsv" => "text/tab-separated-values",
        _ => Endpoint::JSON_OR_TRIPLES,
    };
    let mut actual = Answer::of_reply(&endpoint.fetch(&text, accept)?)?;
    let mut expected = match accept {
        Endpoint::JSON_OR_TRIPLES => result_in_rdf(suite.quads(result.text())?, &query)?,
        _ => Answer::parse(accept, suite.text(result.text())?.as_bytes())?,
    };
    if test
        .get("mf:resultCardinality")
        .is_some_and(|cardinality| cardinality.text().ends_with("LaxCardinality"))
    {
        for Answer(solutions) in [&mut actual, &mut expected] {
            let mut seen = HashSet::new();
            solutions.retain(|solution| seen.insert(solution.clone()));
        }
    }
    for answer in [&mut actual, &mut expected] {
        respell_computed_numbers(answer, &text);
    }
    actual.check_equals(&expected)?;
    ensure!(
        !is_ordered(&query) || actual.lines() == expected.lines(),
        "in the wrong order: {:#?}",
        actual.lines()
    );
    Ok(())
}

/// A graph, or solutions described in the suite's own vocabulary.
fn result_in_rdf(quads: Vec<Quad>, query: &Query) -> Result<Answer> {
    if matches!(query, Query::Construct { .. } | Query::Describe { .. }) {
        return Ok(Answer::of_quads(quads.into_iter().collect::<HashSet<_>>()));
    }
    let results = Node::instances(quads, "rs:ResultSet").remove(0);
    if let Some(boolean) = results.get("rs:boolean") {
        return Ok(Answer::of_boolean(boolean.text() == "true"));
    }
    let mut solutions = results.all("rs:solution");
    solutions
        .sort_by_key(|solution| solution.get("rs:index").and_then(|index| index.text().parse::<u32>().ok()));
    let binding =
        |binding: &Node| Ok((binding.one("rs:variable")?.text().to_owned(), binding.one("rs:value")?.term));
    let solution =
        |solution: &Node| solution.all("rs:binding").iter().map(binding).collect::<Result<Solution>>();
    Ok(Answer(solutions.iter().map(solution).collect::<Result<_>>()?))
}

/// SPARQL does not say how a computed number is spelled, and the suite has `2`, `2.0` and `2.0E0`. So those are
/// compared by value and datatype. A variable that is not set by `AS` must come back exactly as it was stored.
fn respell_computed_numbers(answer: &mut Answer, query: &str) {
    let words: Vec<_> =
        query.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|w| !w.is_empty()).collect();
    for (variable, term) in answer.0.iter_mut().flatten() {
        if let Term::Literal(literal) = term
            && [xsd::DECIMAL, xsd::FLOAT, xsd::DOUBLE].contains(&literal.datatype())
            && words.windows(2).any(|pair| pair[0].eq_ignore_ascii_case("AS") && pair[1] == variable)
            && let Ok(value) = literal.value().parse::<f64>()
        {
            *literal = Literal::new_typed_literal(value.to_string(), literal.datatype().into_owned());
        }
    }
}

fn is_ordered(query: &Query) -> bool {
    let Query::Select { pattern, .. } = query else { return false };
    let mut pattern = pattern;
    while let GraphPattern::Slice { inner, .. }
    | GraphPattern::Distinct { inner }
    | GraphPattern::Reduced { inner } = pattern
    {
        pattern = inner;
    }
    matches!(pattern, GraphPattern::Project { inner, .. } if matches!(**inner, GraphPattern::OrderBy { .. }))
}

/// CSV loses too much to be read back as terms, so it is compared as text. Each query has an `ORDER BY`.
fn csv(actual: &[u8], expected: &str) -> Result<()> {
    let rows = |text: &str| -> Vec<String> {
        let mut labels = HashMap::new();
        let mut cell = |cell: &str| match cell.starts_with("_:") {
            true => {
                let next = labels.len();
                format!("_:{}", labels.entry(cell.to_owned()).or_insert(next))
            }
            false => cell.to_owned(),
        };
        text.lines().map(|line| line.split(',').map(&mut cell).collect::<Vec<_>>().join(",")).collect()
    };
    let actual = std::str::from_utf8(actual)?;
    ensure!(rows(actual) == rows(expected), "got\n{actual}");
    Ok(())
}

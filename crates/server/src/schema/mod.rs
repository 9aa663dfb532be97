//! What a store holds: its graphs, its classes, and for each class its properties and what those lead to.
//!
//! The sizes are exact. To find all that each class has is a join of every triple with the types of both its ends, so in a large
//! store that part comes from a sample. It takes members of each class, and triples of each property, so a class or a property that
//! is rare is seen whole. See journal/schema.md.

mod sample;
mod turns;

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream, try_join};
use hexad_model::Result;
use hexad_node::Rows;
use hexad_runtime::Reservation;
use oxrdf::{NamedNode, Term};
use spargebra::Query;
use spargebra::algebra::GraphPattern;

use self::sample::{CLASSES_IN_A_QUERY, SAMPLED_MEMBERS, SAMPLED_TRIPLES, Sample};
use self::turns::Turn;
pub use self::turns::Turns;
use crate::reading::{Data, Reading};

/// Up to so many triples are all joined.
const EXACT_TRIPLES_MAX: u64 = 1_000_000;
/// The largest classes that are sampled, and the commonest properties.
const SAMPLED_TERMS_MAX: usize = 200;
/// The commonest links between classes that a small store gives, unless its client asks for everything.
const ALL_LINKS_MAX: usize = 10_000;
const QUERIES_AT_ONCE: usize = 6;
const GRAPHS_MAX: usize = 10_000;
/// With more graphs than this, each has only its size.
const DETAILED_GRAPHS_MAX: usize = 100;

/// Terms are spelt as in Turtle, and the largest come first.
type Sizes = Vec<(String, u64)>;

#[derive(Default)]
pub struct Schema {
    pub triples: u64,
    pub classes: Sizes,
    pub properties: Sizes,
    pub graphs: Vec<Graph>,
    /// By class, and then by property.
    pub uses: BTreeMap<String, BTreeMap<String, Use>>,
    pub is_sampled: bool,
    /// Whether a list lacks its smaller entries.
    pub is_cut: bool,
    /// That of the rows which this was made from.
    memory: Vec<Reservation>,
    _turn: Turn,
}

#[derive(Default)]
pub struct Graph {
    pub name: String,
    pub triples: u64,
    pub classes: Sizes,
    pub properties: Sizes,
}

/// The triples of one property whose subjects are of one class. A sample gives no counts.
#[derive(Default)]
pub struct Use {
    pub triples: Option<u64>,
    /// Those of the objects.
    pub classes: BTreeMap<String, Option<u64>>,
    pub datatypes: BTreeMap<String, Option<u64>>,
}

/// Its cells as text, apart from the last, which is a count if it is bound.
struct Row(Vec<Option<String>>, Option<u64>);

const DATATYPE: &str = "BIND(DATATYPE(?o) AS ?datatype)";

/// For a `SELECT` that has no stored term.
fn parse(text: &str) -> GraphPattern {
    match hexad_sparql::parse_query(text, None) {
        Ok(Query::Select { pattern, .. }) => pattern,
        other => unreachable!("{text} gives {other:?}"),
    }
}

impl Schema {
    pub async fn read(reading: &Reading, data: &Data, is_exact: bool) -> Result<Self> {
        let turn = reading.server.schema_turns.wait(&reading.job.client, is_exact).await;
        let count = |keys: &str, pattern: &str, rest: &str| {
            let text = format!(
                "SELECT {keys} (COUNT(*) AS ?n) {{ {pattern} }} GROUP BY {keys} ORDER BY DESC(?n) {keys} {rest}"
            );
            reading.select(data, parse(&text), 0)
        };
        let graphs = async {
            match data.is_union() {
                true => {
                    count("?g", "GRAPH ?g { ?s ?p ?o }", &format!("LIMIT {}", GRAPHS_MAX + 1)).await.map(Some)
                }
                false => Ok(None),
            }
        };
        let (properties, classes, graphs) =
            try_join!(count("?p", "?s ?p ?o", ""), count("?c", "?s a ?c", ""), graphs)?;
        let mut schema = Self { _turn: turn, ..Self::default() };
        (schema.properties, schema.triples) = match properties.is_cut {
            true => {
                let all = reading.select_all(data, parse("SELECT (COUNT(*) AS ?n) { ?s ?p ?o }")).await?;
                (schema.sizes(properties), schema.take(all).iter().filter_map(|row| row.1).sum())
            }
            false => {
                let sizes = schema.sizes(properties);
                let triples = sizes.iter().map(|it| it.1).sum();
                (sizes, triples)
            }
        };
        schema.classes = schema.sizes(classes);
        let graphs = graphs.map(|graphs| schema.sizes(graphs)).unwrap_or_default();
        schema.is_cut |= graphs.len() > GRAPHS_MAX;
        schema.graphs = graphs
            .into_iter()
            .take(GRAPHS_MAX)
            .map(|(name, triples)| Graph { name, triples, ..Graph::default() })
            .collect();

        schema.is_sampled = !is_exact && schema.triples > EXACT_TRIPLES_MAX;
        if schema.is_sampled {
            schema.sample(reading, data).await?;
            return Ok(schema);
        }
        let limit = if is_exact { String::new() } else { format!("LIMIT {ALL_LINKS_MAX}") };
        let (all, links, values) = try_join!(
            count("?c ?p", "?s a ?c; ?p ?o", ""),
            count("?c ?p ?class", "?s a ?c; ?p ?o . ?o a ?class", &limit),
            count("?c ?p ?datatype", &format!("?s a ?c; ?p ?o FILTER(isLiteral(?o)) {DATATYPE}"), ""),
        )?;
        schema.is_cut |= !is_exact && links.count == ALL_LINKS_MAX;
        schema.add_uses(all, |usage, _, n| usage.triples = n);
        schema.add_uses(links, |usage, cells, n| usage.classes.extend(cells[0].take().map(|it| (it, n))));
        schema.add_uses(values, |usage, cells, n| usage.datatypes.extend(cells[0].take().map(|it| (it, n))));
        if (1..=DETAILED_GRAPHS_MAX).contains(&schema.graphs.len()) {
            let (classes, properties) = try_join!(
                count("?g ?c", "GRAPH ?g { ?s a ?c }", ""),
                count("?g ?p", "GRAPH ?g { ?s ?p ?o }", "")
            )?;
            schema.add_to_graphs(classes, |graph| &mut graph.classes);
            schema.add_to_graphs(properties, |graph| &mut graph.properties);
        }
        Ok(schema)
    }

    async fn sample(&mut self, reading: &Reading, data: &Data) -> Result<()> {
        self.is_cut |= self.classes.len().max(self.properties.len()) > SAMPLED_TERMS_MAX;
        let [classes, properties] = [&self.classes, &self.properties].map(|sizes| {
            let names = sizes.iter().filter_map(|(term, _)| term.strip_prefix('<')?.strip_suffix('>'));
            Vec::from_iter(names.take(SAMPLED_TERMS_MAX).map(NamedNode::new_unchecked))
        });
        let mut samples =
            Vec::from_iter(classes.chunks(CLASSES_IN_A_QUERY).map(|it| Sample::Properties(it.to_vec())));
        samples.extend(properties.into_iter().map(Sample::Ends));
        samples.extend(classes.into_iter().map(Sample::Links));
        let select = |sample: Sample| async move {
            let rows_max = sample.rows_max();
            let (query, memory) =
                reading.compute(4 * reading.bytes_max(), |reserve| sample.query(reserve)).await?;
            reading.select(data, query, memory.bytes()).await.map(|rows| (rows, rows_max))
        };
        let mut answers = stream::iter(samples).map(select).buffered(QUERIES_AT_ONCE);
        while let Some((rows, rows_max)) = answers.try_next().await? {
            self.is_cut |= Some(rows.count) == rows_max;
            self.add_uses(rows, |usage, cells, _| {
                usage.classes.extend(cells[0].take().map(|it| (it, None)));
                usage.datatypes.extend(cells[1].take().map(|it| (it, None)));
            });
            if self.size_bytes() > 4 * reading.bytes_max() {
                self.is_cut = true;
                break;
            }
        }
        Ok(())
    }

    pub fn size_bytes(&self) -> usize {
        self.memory.iter().map(Reservation::bytes).sum()
    }

    fn take(&mut self, found: Rows) -> Vec<Row> {
        let row = |cells: &[Option<Term>]| {
            let (last, others) = cells.split_last()?;
            let count = if let Some(Term::Literal(count)) = last { count.value().parse().ok() } else { None };
            Some(Row(others.iter().map(|cell| cell.as_ref().map(Term::to_string)).collect(), count))
        };
        let rows = found.iter().filter_map(row).collect();
        self.is_cut |= found.is_cut;
        self.memory.push(found.memory);
        rows
    }

    fn sizes(&mut self, found: Rows) -> Sizes {
        self.take(found).into_iter().filter_map(|Row(mut cells, count)| cells.pop()?.zip(count)).collect()
    }

    /// Each row begins with a class and a property, and `add` gets the rest.
    fn add_uses(&mut self, found: Rows, add: impl Fn(&mut Use, &mut [Option<String>], Option<u64>)) {
        for Row(mut cells, count) in self.take(found) {
            if let [Some(class), Some(property), rest @ ..] = &mut cells[..] {
                add(
                    self.uses.entry(class.clone()).or_default().entry(property.clone()).or_default(),
                    rest,
                    count,
                );
            }
        }
    }

    fn add_to_graphs(&mut self, found: Rows, list: fn(&mut Graph) -> &mut Sizes) {
        for Row(cells, count) in self.take(found) {
            if let ([Some(name), Some(term)], Some(count)) = (&cells[..], count)
                && let Some(graph) = self.graphs.iter_mut().find(|graph| graph.name == *name)
            {
                list(graph).push((term.clone(), count));
            }
        }
    }

    /// What a reader must know of its gaps.
    pub fn remarks(&self) -> Vec<String> {
        let sampled = format!(
            "the properties of each class come from a sample of {SAMPLED_MEMBERS} members of each class and {SAMPLED_TRIPLES} \
             triples of each property, so a rare combination may be missing; exact=true reads everything"
        );
        let cut = "it is cut: the smallest graphs, classes, properties or links are left out, or lack their details".to_owned();
        self.is_sampled.then_some(sampled).into_iter().chain(self.is_cut.then_some(cut)).collect()
    }
}

//! What a store holds: its graphs, its classes, and for each class its properties and what those lead to.
//!
//! The sizes are exact. To find all that each class has is a join of every triple with the types of both its ends, so in a large
//! store that part comes from a sample. It takes members of each class, and triples of each property, so a class or a property that
//! is rare is seen whole. See journal/schema.md.

use std::collections::BTreeMap;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream, try_join};
use hexad_model::Result;
use oxrdf::Term;

use crate::reading::{Data, Reading, Rows};

/// Up to so many triples are all joined.
const EXACT_TRIPLES_MAX: u64 = 1_000_000;
pub const SAMPLED_MEMBERS: usize = 200;
pub const SAMPLED_TRIPLES: usize = 1_000;
/// The largest classes that are sampled, and the commonest properties.
const SAMPLED_TERMS_MAX: usize = 200;
/// The commonest links between classes that one sample gives. Where things have many classes each, there are thousands.
const LINKS_MAX: usize = 100;
/// The same for a small store, unless its client asks for everything.
const ALL_LINKS_MAX: usize = 10_000;
/// One class's sample has too few rows to pay for the stages of a query.
const CLASSES_IN_A_QUERY: usize = 10;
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
    /// They are emptied, and stand for the memory that this takes.
    memory: Vec<Rows>,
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

impl Schema {
    pub async fn read(reading: &Reading, data: &Data, is_exact: bool) -> Result<Self> {
        let count = |keys: &str, pattern: &str, rest: &str| {
            let columns = format!("{keys} (COUNT(*) AS ?n)");
            reading.select(
                format!("{} GROUP BY {keys} ORDER BY DESC(?n) {keys} {rest}", data.select(&columns, pattern)),
                data.is_union(),
            )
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
        let mut schema = Self::default();
        (schema.properties, schema.triples) = match properties.is_cut {
            true => {
                let all =
                    reading.select_all(data.select("(COUNT(*) AS ?n)", "?s ?p ?o"), data.is_union()).await?;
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
        schema.is_cut |= !is_exact && links.rows.len() == ALL_LINKS_MAX;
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
            Vec::from_iter(
                sizes.iter().map(|it| &it.0).filter(|it| it.starts_with('<')).take(SAMPLED_TERMS_MAX),
            )
        });
        let commonest = |keys: &str, pattern: &str| {
            format!(
                "{{ SELECT {keys} {{ {pattern} }} GROUP BY {keys} ORDER BY DESC(COUNT(*)) LIMIT {LINKS_MAX} }}"
            )
        };
        let members = |class: &str| format!("{{ SELECT ?s {{ ?s a {class} }} LIMIT {SAMPLED_MEMBERS} }}");
        let of_classes = |classes: &[&String]| {
            let arms =
                Vec::from_iter(classes.iter().map(|it| format!("{{ {} BIND({it} AS ?c) }}", members(it))));
            format!("SELECT DISTINCT ?c ?p ?datatype {{ {} ?s ?p ?o {DATATYPE} }}", arms.join(" UNION "))
        };
        let of_class = |class: &&String| {
            let links = commonest("?p ?class", &format!("{} ?s ?p ?o . ?o a ?class", members(class)));
            format!("{links} BIND({class} AS ?c)")
        };
        let of_property = |property: &String| {
            let triples = format!("{{ SELECT ?s ?o {{ ?s {property} ?o }} LIMIT {SAMPLED_TRIPLES} }}");
            let pattern = format!("{triples} ?s a ?c OPTIONAL {{ ?o a ?class }} {DATATYPE}");
            format!("{} BIND({property} AS ?p)", commonest("?c ?class ?datatype", &pattern))
        };
        // Each comes with the number of rows at which it stops.
        let patterns = (classes.chunks(CLASSES_IN_A_QUERY).map(|it| (of_classes(it), usize::MAX)))
            .chain(properties.into_iter().map(|it| (of_property(it), LINKS_MAX)))
            .chain(classes.iter().map(|it| (of_class(it), LINKS_MAX)));
        let select = |(pattern, rows_max): (String, usize)| {
            let query = data.select("?c ?p ?class ?datatype ?n", &pattern);
            reading.select(query, data.is_union()).map_ok(move |rows| (rows, rows_max))
        };
        let mut answers = stream::iter(Vec::from_iter(patterns)).map(select).buffered(QUERIES_AT_ONCE);
        while let Some((rows, rows_max)) = answers.try_next().await? {
            self.is_cut |= rows.rows.len() == rows_max;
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
        self.memory.iter().map(Rows::size_bytes).sum()
    }

    fn take(&mut self, mut found: Rows) -> Vec<Row> {
        let row = |mut cells: Vec<Option<Term>>| {
            let count = if let Some(Some(Term::Literal(count))) = cells.pop() {
                count.value().parse().ok()
            } else {
                None
            };
            Row(cells.iter().map(|cell| cell.as_ref().map(Term::to_string)).collect(), count)
        };
        let rows = std::mem::take(&mut found.rows).into_iter().map(row).collect();
        self.is_cut |= found.is_cut;
        self.memory.push(found);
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

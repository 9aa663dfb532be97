//! The tools. Each reads one snapshot with the client's rights, and gives no more than a model can take in.

use std::collections::HashSet;
use std::sync::Arc;

use hexad_model::Error;
use hexad_node::{Rows, Statement};
use hexad_plan::RowOrder;
use hexad_sparql::Reserve;
use oxrdf::{Literal, Term};
use rmcp::model::{JsonObject, Tool, ToolAnnotations};
use serde::Deserialize;
use serde_json::{Value, json};
use spargebra::Query;

use super::Exchange;
use crate::parameters::Parameters;
use crate::reading::{Data, Reading};
use crate::results::Shape;
use crate::running::{Job, Kind};
use crate::schema::Schema;
use crate::{Problem, inference, plans, prefixes};

const ROWS_MAX: usize = 1_000;
const HITS_MAX: usize = 20;
/// `find` asks for so many times more texts while they belong to too few resources.
const TEXTS_GROWTH: usize = 8;
const TEXTS_MAX: usize = 10_000;
/// Of each list in an answer.
const LIST_BYTES_MAX: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(tag = "tool", rename_all = "lowercase", deny_unknown_fields)]
enum Call {
    Query {
        query: String,
        infer: Option<String>,
        axioms: Option<Vec<String>>,
        union_default_graph: Option<bool>,
    },
    Schema {
        graph: Option<String>,
        class: Option<String>,
        exact: Option<bool>,
    },
    Find {
        name: String,
    },
}

pub fn list() -> Vec<Tool> {
    let text = |description: &str| json!({ "type": "string", "description": description });
    let tool = |name: &'static str, description: String, required: &[&str], mut properties: Value| {
        properties["at"] = json!({ "type": ["string", "integer"], "description": "A commit or a tag to read, in place of the latest commit." });
        let schema = json!({ "type": "object", "properties": properties, "required": required, "additionalProperties": false });
        let schema = schema.as_object().cloned().unwrap_or_default();
        Tool::new(name, description, schema).with_annotations(ToolAnnotations::new().read_only(true))
    };
    let query = json!({
        "query": text("A SELECT, ASK, CONSTRUCT or DESCRIBE. The prefixes rdf, rdfs, xsd, owl, skos, dcterms and foaf are known."),
        "infer": { "enum": ["true", "relations", "false"], "description": "Also match what follows from the ontology. `relations` reads OWL restrictions as edges too." },
        "axioms": { "type": "array", "items": { "type": "string" }, "description": "With `infer`: the IRIs of the graphs that hold the ontology, or `default`. If they are needed, the error names them." },
        "union_default_graph": { "type": "boolean", "description": "Whether patterns outside GRAPH match in all graphs. They do unless this is false." },
    });
    let schema = json!({
        "graph": text("Describe only the graph with this IRI."),
        "class": text("Describe only the class with this IRI."),
        "exact": { "type": "boolean", "description": "Read all of a large store, and not a sample. That can take minutes." },
    });
    vec![
        tool("query", format!("Runs a SPARQL 1.1 query, and gives up to {ROWS_MAX} rows of terms as SPARQL spells them. It cannot update."), &["query"], query),
        tool("schema", "Lists the graphs, the properties and the classes, largest first, and for each class its properties with the classes or datatypes of their objects.".into(), &[], schema),
        tool("find", "Finds the resources that have a label, synonym or other text with this name, best first. A score of 1 is the exact name.".into(), &["name"], json!({ "name": text("A name as people write it, such as CYP2D6*4. No sign is an operator.") })),
    ]
}

pub async fn call(exchange: Arc<Exchange>, tool: &str, mut arguments: JsonObject) -> Result<Value, Problem> {
    let at = arguments.remove("at").filter(|it| !it.is_null());
    let at = at.map(|it| it.as_str().map_or_else(|| it.to_string(), str::to_owned).parse()).transpose()?;
    arguments.insert("tool".into(), tool.into());
    let call = Call::deserialize(Value::Object(arguments))
        .map_err(|error| Problem::bad_request(error.to_string()))?;
    let text = match &call {
        Call::Query { query: text, .. } | Call::Find { name: text } => text,
        Call::Schema { .. } => tool,
    };
    let Exchange { server, client, note, deadline, .. } = &*exchange;
    note.iter().for_each(|note| note.text(text.as_bytes()));
    let job = Job::new(server, Kind::Query, &client.name, text, client.arrived, *deadline);
    let for_work = (exchange.clone(), job.clone());
    let work = async move {
        let (exchange, job) = for_work;
        let reading = Reading::open(&exchange.server, &job, exchange.client.graphs.read.clone(), at).await?;
        let mut answer = match call {
            Call::Query { query, infer, axioms, union_default_graph } => {
                let mut parameters = Parameters::default();
                infer.into_iter().for_each(|it| parameters.add("infer", it));
                axioms.into_iter().flatten().for_each(|it| parameters.add("axioms", it));
                exchange.query(&reading, query, parameters, union_default_graph.unwrap_or(true)).await?
            }
            Call::Schema { graph, class, exact } => {
                exchange.schema(&reading, graph, class, exact.unwrap_or(false)).await?
            }
            Call::Find { name } => exchange.find(&reading, &name).await?,
        };
        answer["commit"] = exchange.commit.get_or_init(|| reading.commit).0.into();
        Ok(answer)
    };
    job.supervise(server, work).await
}

/// As many `items` as fit. `is_cut` is set if there are more.
fn bounded(items: impl IntoIterator<Item = Value>, count_max: usize, is_cut: &mut bool) -> Vec<Value> {
    let (mut list, mut bytes) = (Vec::new(), 0);
    for item in items {
        bytes += item.to_string().len();
        if list.len() == count_max || bytes > LIST_BYTES_MAX {
            *is_cut = true;
            break;
        }
        list.push(item);
    }
    list
}

fn spelt(cell: &Option<Term>) -> Value {
    cell.as_ref().map(Term::to_string).into()
}

/// The first row for each value of the first column.
fn best_of_each(found: &Rows) -> impl Iterator<Item = &[Option<Term>]> {
    let mut seen = HashSet::new();
    found.iter().filter(move |&row| seen.insert(&row[0]))
}

impl Exchange {
    async fn query(
        &self,
        reading: &Reading,
        text: String,
        mut parameters: Parameters,
        is_union: bool,
    ) -> Result<Value, Problem> {
        let (server, inference) = (&self.server, inference::take(&self.server, &mut parameters)?);
        let room =
            self.room.lock().take().ok_or_else(|| Problem::bad_request("send one query in each request"))?;
        let base = server.sparql_iri.clone();
        let (mut query, room) = prefixes::parse(server, &self.client, (text, room), move |text, reserve| {
            hexad_sparql::parse_query_within(text, Some(&base), reserve)
        })
        .await?;
        let shape = plans::shape_of(&query);
        if let Query::Select { pattern, .. } = &mut query {
            *pattern = hexad_sparql::compose::limit(std::mem::take(pattern), ROWS_MAX + 1);
        }
        let remarks = inference.as_ref().map(|it| it.remarks.clone());
        let statement = match inference {
            Some(inference) => inference::statement(query, RowOrder::Paged, inference).statement,
            None => Statement::from(query),
        };
        self.note.iter().for_each(|note| note.statement(&statement, is_union));
        let found = reading.run(statement, is_union, room.query_pool_bytes()).await?;
        let mut is_cut = found.is_cut;
        let rows = bounded(found.iter().map(|row| row.iter().map(spelt).collect()), ROWS_MAX, &mut is_cut);
        let mut answer = match &*shape {
            Shape::Boolean => json!({ "boolean": found.count > 0 }),
            Shape::Solutions(columns) => json!({ "columns": columns, "rows": rows, "is_cut": is_cut }),
            _ => json!({ "triples": rows, "is_cut": is_cut }),
        };
        if let Some(warning) = remarks.and_then(|it| it.warning()) {
            answer["warning"] = warning.into();
        }
        Ok(answer)
    }

    async fn schema(
        &self,
        reading: &Reading,
        graph: Option<String>,
        class: Option<String>,
        is_exact: bool,
    ) -> Result<Value, Problem> {
        let bare = |iri: String| iri.trim_start_matches('<').trim_end_matches('>').to_owned();
        let mut parameters = Parameters::default();
        graph.into_iter().for_each(|graph| parameters.add("graph", bare(graph)));
        let data = Data::take(&mut parameters)?.unwrap_or(Data::Union);
        self.note.iter().for_each(|note| note.reads(data.graphs()));
        data.refuse_absent(reading).await?;
        let schema = Schema::read(reading, &data, is_exact).await?;
        let (only, mut is_cut) = (class.map(|class| format!("<{}>", bare(class))), schema.is_cut);
        if let Some(class) = only.as_ref().filter(|only| schema.classes.iter().all(|it| it.0 != **only)) {
            return Err(Problem::bad_request(format!(
                "the schema lists no class {class:.300}; give a whole IRI from its list"
            )));
        }
        let classes = schema
            .classes
            .iter()
            .filter(|(class, _)| only.as_ref().is_none_or(|only| only == class))
            .map(|(class, members)| {
                let properties = schema.uses.get(class).into_iter().flatten().map(|(property, usage)| {
                    (
                        property.clone(),
                        usage.classes.keys().chain(usage.datatypes.keys()).take(HITS_MAX).cloned().collect(),
                    )
                });
                json!({ "class": class, "members": members, "properties": JsonObject::from_iter(properties) })
            });
        let graphs =
            schema.graphs.iter().map(|graph| json!({ "graph": graph.name, "triples": graph.triples }));
        let properties = schema
            .properties
            .iter()
            .map(|(property, triples)| json!({ "property": property, "triples": triples }));
        is_cut |= schema
            .uses
            .values()
            .flat_map(|uses| uses.values())
            .any(|it| it.classes.len() + it.datatypes.len() > HITS_MAX);
        Ok(json!({
            "triples": schema.triples,
            "graphs": bounded(graphs, ROWS_MAX / 10, &mut is_cut),
            "classes": bounded(classes, ROWS_MAX, &mut is_cut),
            "properties": bounded(properties, ROWS_MAX, &mut is_cut),
            "is_cut": is_cut,
            "remarks": schema.remarks(),
        }))
    }

    /// If nothing has the name, its last word may be unfinished.
    async fn find(&self, reading: &Reading, name: &str) -> Result<Value, Problem> {
        self.note.iter().for_each(|note| note.reads(Data::Union.graphs()));
        let sign = |it: char| it.is_ascii_punctuation().then_some('\\').into_iter().chain([it]);
        let mut words = String::from_iter(name.trim().to_lowercase().chars().flat_map(sign));
        let search = async |words: &str, texts: usize| {
            let query = format!(
                "SELECT ?s ?p ?text ?score (SAMPLE(?c) AS ?class) {{
                   (?s ?score ?text) <http://jena.apache.org/text#query> ({} {}) . ?s ?p ?text OPTIONAL {{ ?s a ?c }}
                 }} GROUP BY ?s ?p ?text ?score ORDER BY DESC(?score) ?s ?p",
                Literal::from(words),
                texts
            );
            let parse = move |reserve: Reserve<'_>| hexad_sparql::parse_query_within(&query, None, reserve);
            let (query, memory) =
                reading.compute(4 * reading.bytes_max(), parse).await.map_err(|error| match error {
                    Error::Syntax { message, .. } => Error::Invalid(message),
                    other => other,
                })?;
            reading.run(Statement::Unordered(Arc::new(query)), true, memory.bytes()).await
        };
        let mut texts = HITS_MAX + 1;
        let mut found = search(&words, texts).await?;
        if found.count == 0 && words.ends_with(char::is_alphanumeric) {
            words.push('*');
            found = search(&words, texts).await?;
        }
        // One resource may have the name in many languages.
        while found.count >= texts
            && texts < TEXTS_MAX
            && !found.is_cut
            && best_of_each(&found).count() <= HITS_MAX
        {
            texts *= TEXTS_GROWTH;
            found = search(&words, texts).await?;
        }
        let hit = |row: &[Option<Term>]| {
            let score = if let Some(Term::Literal(score)) = &row[3] {
                score.value().parse::<f64>().ok()
            } else {
                None
            };
            let text = row[2].as_ref().map(|it| format!("{:.500}", it.to_string()));
            json!({ "resource": spelt(&row[0]), "property": spelt(&row[1]), "text": text, "score": score, "class": spelt(&row[4]) })
        };
        let mut is_cut = found.is_cut || found.count >= texts;
        Ok(json!({ "hits": bounded(best_of_each(&found).map(hit), HITS_MAX, &mut is_cut), "is_cut": is_cut }))
    }
}

//! A plain store to hold the oracle against: the generator's text in a set, and spareval for SPARQL.

use hexad_bench::{Graph, Part};
use oxrdf::{Dataset, GraphName, Quad};
use oxrdfio::{RdfFormat, RdfParser};
use sparesults::{QueryResultsFormat, QueryResultsSerializer};
use spareval::{DeleteInsertQuad, QueryEvaluator, QueryResults};
use spargebra::{GraphUpdateOperation, SparqlParser};

#[derive(Clone)]
pub struct Reference(Dataset);

impl Reference {
    pub fn load(graph: &Graph) -> Reference {
        let mut text = Vec::new();
        graph.write(Part::WHOLE, &mut text).unwrap();
        Reference(RdfParser::from_format(RdfFormat::NTriples).for_slice(&text).map(Result::unwrap).collect())
    }

    /// The answer, as SPARQL JSON.
    pub fn query(&self, text: &str) -> Vec<u8> {
        let query = SparqlParser::new().parse_query(text).unwrap();
        let evaluator = QueryEvaluator::new();
        let serializer = QueryResultsSerializer::from_format(QueryResultsFormat::Json);
        let rows = match evaluator.prepare(&query).execute(&self.0).unwrap() {
            QueryResults::Solutions(rows) => rows,
            QueryResults::Boolean(answer) => {
                return serializer.serialize_boolean_to_writer(Vec::new(), answer).unwrap();
            }
            QueryResults::Graph(_) => panic!("neither a SELECT nor an ASK: {text}"),
        };
        let mut json =
            serializer.serialize_solutions_to_writer(Vec::new(), rows.variables().to_vec()).unwrap();
        rows.for_each(|row| json.serialize(&row.unwrap()).unwrap());
        json.finish().unwrap()
    }

    /// Panics if `INSERT DATA` or `DELETE DATA` has a triple that changes nothing.
    pub fn update(&mut self, text: &str) {
        let update = SparqlParser::new().parse_update(text).unwrap();
        for operation in update.operations {
            match operation {
                GraphUpdateOperation::InsertData { data } => data.into_iter().for_each(|quad| {
                    assert!(self.0.insert(&Quad::new(
                        quad.subject,
                        quad.predicate,
                        quad.object,
                        GraphName::DefaultGraph
                    )));
                }),
                GraphUpdateOperation::DeleteData { data } => data.into_iter().for_each(|quad| {
                    assert!(self.0.remove(&Quad::new(
                        quad.subject,
                        quad.predicate,
                        quad.object,
                        GraphName::DefaultGraph
                    )));
                }),
                GraphUpdateOperation::DeleteInsert { delete, insert, using, pattern } => {
                    let evaluator = QueryEvaluator::new();
                    let changes = evaluator.prepare_delete_insert(delete, insert, None, using, &pattern);
                    let changes: Vec<_> = changes.execute(&self.0).unwrap().map(Result::unwrap).collect();
                    for change in changes {
                        match change {
                            DeleteInsertQuad::Delete(quad) => self.0.remove(&quad),
                            DeleteInsertQuad::Insert(quad) => self.0.insert(&quad),
                        };
                    }
                }
                other => panic!("the benchmark never sends {other}"),
            }
        }
    }
}

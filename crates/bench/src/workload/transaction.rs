//! One write. New entities are named by number, since the generator can spell them again.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::graph::{Entity, Graph, Kind, LG, Link, Status, Value, push_triple};

pub const WRITTEN_KINDS: [Kind; 3] = [Kind::Paper, Kind::Compound, Kind::Trial];

/// A link, its subject's number and its object's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Edge(pub Link, pub u32, pub u32);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transaction {
    /// Adds entities of each of [`WRITTEN_KINDS`], and deletes edges that are there.
    Change {
        born: [Range<u32>; 3],
        deleted: Vec<Edge>,
        /// Entities that are deleted with all their triples. Nothing links to them.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        retired: Vec<Entity>,
    },
    /// Gives a status to every trial that a paper reports on, at the moment of the commit.
    Restate { paper: u32, status: Status },
}

impl Transaction {
    /// The SPARQL update.
    pub fn text(&self, graph: &Graph) -> String {
        match self {
            Transaction::Change { born, deleted, retired } => {
                let mut text = String::new();
                if !deleted.is_empty() || !retired.is_empty() {
                    text.push_str("DELETE DATA {\n");
                    for &Edge(link, subject, object) in deleted {
                        let subject = graph.iri(Entity::new(link.subject(), subject));
                        let object = graph.iri(Entity::new(link.object(), object));
                        push_triple(&subject, link.predicate(), Value::Iri(&object), &mut text);
                    }
                    for &entity in retired {
                        graph.push_ntriples(entity, &mut text);
                    }
                    text.push_str("};\n");
                }
                text.push_str("INSERT DATA {\n");
                for (kind, numbers) in WRITTEN_KINDS.into_iter().zip(born) {
                    for number in numbers.clone() {
                        graph.push_ntriples(Entity::new(kind, number), &mut text);
                    }
                }
                text + "}\n"
            }
            Transaction::Restate { paper, status } => format!(
                "PREFIX lg: <{LG}>
DELETE {{ ?t lg:status ?old }} INSERT {{ ?t lg:status lg:{} }}
WHERE {{ <{}> lg:reportsOn ?t . ?t lg:status ?old }}\n",
                status.name(),
                graph.iri(Entity::new(Kind::Paper, *paper))
            ),
        }
    }
}

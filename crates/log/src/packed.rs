//! A [`ShardEvent`] as it is stored and sent.
//!
//! An id's tag is in its top bits, so as a varint every id would take nine bytes. Rotated to the bottom, the
//! tag leaves a number about as long as the count of terms.

use std::borrow::Cow;

use hexad_model::{Erasure, GraphTarget, Id, Quad, ShardChanges, Side, TermList};
use serde::{Deserialize, Serialize};

use crate::loads::LoadId;
use crate::record::ShardEvent;

const TAG_BITS: u32 = u64::BITS - Id::PAYLOAD_BITS;

#[derive(Serialize, Deserialize)]
pub(crate) enum PackedEvent<'a> {
    Changes {
        term_ids: Vec<u64>,
        terms: Cow<'a, TermList>,
        clears: Cow<'a, [GraphTarget]>,
        deletes: Vec<(Side, [u64; 4])>,
        inserts: Vec<(Side, [u64; 4])>,
    },
    Adopt {
        load: LoadId,
        files: Cow<'a, [String]>,
        cleared_graph: Option<Id>,
    },
    /// Only a large write clears more than one graph, so this is of its format.
    AdoptClearing {
        load: LoadId,
        files: Cow<'a, [String]>,
        clears: Cow<'a, [GraphTarget]>,
    },
    Erase(Cow<'a, Erasure>),
}

impl<'a> From<&'a ShardEvent> for PackedEvent<'a> {
    fn from(event: &'a ShardEvent) -> Self {
        let pack = |id: Id| id.0.rotate_left(TAG_BITS);
        let pack_all = |entries: &[(Side, Quad)]| {
            let ids = |quad: Quad| [quad.subject, quad.predicate, quad.object, quad.graph];
            entries.iter().map(|&(side, quad)| (side, ids(quad).map(pack))).collect()
        };
        match event {
            ShardEvent::Changes(changes) => Self::Changes {
                term_ids: changes.term_ids.iter().copied().map(pack).collect(),
                terms: Cow::Borrowed(&changes.terms),
                clears: Cow::Borrowed(&changes.clears),
                deletes: pack_all(&changes.deletes),
                inserts: pack_all(&changes.inserts),
            },
            ShardEvent::Erase(erasure) => Self::Erase(Cow::Borrowed(erasure)),
            &ShardEvent::Adopt { load, ref files, ref clears } => {
                let files = Cow::Borrowed(&**files);
                match **clears {
                    [] => Self::Adopt { load, files, cleared_graph: None },
                    [GraphTarget::One(graph)] => Self::Adopt { load, files, cleared_graph: Some(graph) },
                    _ => Self::AdoptClearing { load, files, clears: Cow::Borrowed(clears) },
                }
            }
        }
    }
}

impl From<PackedEvent<'_>> for ShardEvent {
    fn from(event: PackedEvent<'_>) -> Self {
        let unpack = |packed: u64| Id(packed.rotate_right(TAG_BITS));
        let unpack_all = |entries: Vec<(Side, [u64; 4])>| {
            let quad =
                |[subject, predicate, object, graph]: [Id; 4]| Quad { subject, predicate, object, graph };
            entries.into_iter().map(|(side, ids)| (side, quad(ids.map(unpack)))).collect()
        };
        match event {
            PackedEvent::Changes { term_ids, terms, clears, deletes, inserts } => {
                Self::Changes(ShardChanges {
                    term_ids: term_ids.into_iter().map(unpack).collect(),
                    terms: terms.into_owned(),
                    clears: clears.into_owned(),
                    deletes: unpack_all(deletes),
                    inserts: unpack_all(inserts),
                })
            }
            PackedEvent::Erase(erasure) => Self::Erase(erasure.into_owned()),
            PackedEvent::Adopt { load, files, cleared_graph } => {
                let clears = Vec::from_iter(cleared_graph.map(GraphTarget::One));
                Self::Adopt { load, files: files.into_owned(), clears }
            }
            PackedEvent::AdoptClearing { load, files, clears } => {
                Self::Adopt { load, files: files.into_owned(), clears: clears.into_owned() }
            }
        }
    }
}

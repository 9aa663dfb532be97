//! A large write's quads on the disk of the node that took it, dealt out by shard and side.
//!
//! All lists share one file, and each chunk names the one before it. So memory does not grow with the quads.

use std::collections::BTreeSet;

use hexad_log::StagedChanges;
use hexad_model::{Error, Id, Layout, Quad, Result, Side};
use hexad_runtime::ScratchFile;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::room::{FREE_BYTES_MIN, Room};

pub(super) struct ListFile {
    pub room: Room,
    file: ScratchFile,
    len_bytes: Mutex<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Link {
    offset: u64,
    len_bytes: usize,
    checksum: u64,
}

/// The quads of one step of a write.
pub(super) struct Lists {
    /// The last chunk for each shard and side.
    ends: Vec<Option<Link>>,
    /// Those of its quads, or one more than [`StagedChanges::GRAPHS_MAX`] of them.
    pub graphs: BTreeSet<Id>,
}

/// Some quads, ready to be appended: for each shard and side, its deletes and its inserts.
pub(super) struct Dealt {
    chunks: Vec<Vec<u8>>,
    graphs: BTreeSet<Id>,
}

/// Each id as its difference from the one above it, which is mostly short.
type Rows = Vec<[i64; 4]>;

fn position(shard_index: usize, side: Side) -> usize {
    2 * shard_index + usize::from(side == Side::Object)
}

impl Dealt {
    /// The `layout` has the hubs that the write's load has pinned.
    pub fn new(layout: &Layout, deletes: &[Quad], inserts: &[Quad]) -> Self {
        let mut lists = vec![[(); 2].map(|()| ([0; 4], Rows::new())); 2 * layout.placement.shards().len()];
        let mut graphs = BTreeSet::new();
        for (kind, quads) in [deletes, inserts].into_iter().enumerate() {
            for quad in quads {
                let ids = [quad.subject, quad.predicate, quad.object, quad.graph].map(|id| id.0);
                let with_object =
                    if layout.hubs.get(quad.object).is_some() { quad.subject } else { quad.object };
                for (home, side) in [(quad.subject, Side::Subject), (with_object, Side::Object)] {
                    let (above, rows) =
                        &mut lists[position(layout.placement.index_of(home.bucket()), side)][kind];
                    rows.push(std::array::from_fn(|at| ids[at].wrapping_sub(above[at]) as i64));
                    *above = ids;
                }
            }
            note_graphs(&mut graphs, quads.chunk_by(|a, b| a.graph == b.graph).map(|same| same[0].graph));
        }
        let encode = |[(_, deletes), (_, inserts)]: [(_, Rows); 2]| match deletes.len() + inserts.len() {
            0 => Vec::new(),
            _ => postcard::to_extend(&[deletes, inserts], Vec::new()).expect("numbers can be encoded"),
        };
        Self { chunks: lists.into_iter().map(encode).collect(), graphs }
    }
}

pub(super) fn note_graphs(graphs: &mut BTreeSet<Id>, more: impl IntoIterator<Item = Id>) {
    for graph in more {
        if graphs.len() <= StagedChanges::GRAPHS_MAX {
            graphs.insert(graph);
        }
    }
}

impl Lists {
    pub fn new(layout: &Layout) -> Self {
        Self { ends: vec![None; 2 * layout.placement.shards().len()], graphs: BTreeSet::new() }
    }

    /// How far into the file they reach.
    pub fn end_bytes(&self) -> u64 {
        self.ends.iter().flatten().map(|link| link.offset + link.len_bytes as u64).max().unwrap_or(0)
    }

    pub fn has_any(&self, shard_index: usize, side: Side) -> bool {
        self.ends[position(shard_index, side)].is_some()
    }
}

impl ListFile {
    /// This blocks, as all of its methods do.
    pub fn create(room: Room, path: std::path::PathBuf) -> Result<Self> {
        let file = ScratchFile::create(room.disk.clone(), path)?;
        Ok(Self { room, file, len_bytes: Mutex::new(0) })
    }

    /// After an error the lists are of no use.
    pub fn append(&self, lists: &Mutex<Lists>, dealt: Dealt) -> Result<()> {
        let (mut len_bytes, mut lists, mut bytes) = (self.len_bytes.lock(), lists.lock(), Vec::new());
        note_graphs(&mut lists.graphs, dealt.graphs);
        for (end, rows) in lists.ends.iter_mut().zip(dealt.chunks).filter(|(_, rows)| !rows.is_empty()) {
            let start = bytes.len();
            bytes = postcard::to_extend(&*end, bytes).expect("a link can be encoded");
            bytes.extend(rows);
            let chunk = &bytes[start..];
            *end = Some(Link {
                offset: *len_bytes + start as u64,
                len_bytes: chunk.len(),
                checksum: xxh3_64(chunk),
            });
        }
        if self.room.disk.free_bytes()? < FREE_BYTES_MIN {
            return Err(Error::Disk("no room for the triples of a large update".into()));
        }
        *len_bytes += bytes.len() as u64;
        self.file.append(&bytes)
    }

    /// Visits the quads of one list in no order, some at a time, with whether they are inserted.
    pub fn read(
        &self,
        lists: &Lists,
        (shard_index, side): (usize, Side),
        mut visit: impl FnMut(&mut dyn Iterator<Item = Quad>, bool) -> Result<()>,
    ) -> Result<()> {
        let damaged = || Error::Disk("it gave back other bytes than a large update had written".into());
        let (mut next, mut bytes) = (lists.ends[position(shard_index, side)], Vec::new());
        while let Some(Link { offset, len_bytes, checksum }) = next {
            bytes.resize(len_bytes, 0);
            self.file.read_at(offset, &mut bytes)?;
            let chunk = (xxh3_64(&bytes) == checksum).then(|| postcard::from_bytes(&bytes).ok());
            let (previous, [deletes, inserts]): (Option<Link>, [Rows; 2]) =
                chunk.flatten().ok_or_else(damaged)?;
            for (rows, is_insert) in [(deletes, false), (inserts, true)] {
                let mut quads = rows.into_iter().scan([Id(0); 4], |ids, row| {
                    *ids = std::array::from_fn(|at| Id(ids[at].0.wrapping_add(row[at] as u64)));
                    let [subject, predicate, object, graph] = *ids;
                    Some(Quad { subject, predicate, object, graph })
                });
                visit(&mut quads, is_insert)?;
            }
            next = previous;
        }
        Ok(())
    }
}

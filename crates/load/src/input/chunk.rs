//! A chunk is as much of the input as one thread can hold: its distinct terms, and its quads as numbers into
//! them. When it is full it goes to scratch files, with its terms cut by partition.

use std::sync::Arc;

use hexad_model::{Error, Id, Inline, Result, TermList, TermParts, TermRef};
use parking_lot::Mutex;

use super::allowance::SharedMemory;
use super::ill_typed::IllTyped;
use crate::hubs::HubCounts;
use crate::partitions::Partitions;
use crate::scratch::{Extent, Extents, Scratch, ScratchSpace};
use crate::term_table::TermTable;

/// Subject, predicate, object and graph.
pub(crate) type LocalQuad = [u32; 4];

/// What a quad costs at the peak, which is when its chunk is sorted.
const QUAD_BYTES: usize = 2 * size_of::<LocalQuad>();
/// Terms wait until there are this many bytes of them, because the table is faster with a batch.
const PENDING_BYTES: usize = 16 << 10;
const PENDING_BYTES_KEPT: usize = 1 << 20;
/// Stands for the default graph in the table. No real term is empty.
const DEFAULT_GRAPH: &str = "";

/// A chunk's quads on disk. Their numbers count through the terms of each partition in turn, and then
/// through `known_ids`.
pub(crate) struct Chunk {
    pub quads: Extent,
    /// The ids that need no dictionary: inline values, and the default graph.
    pub known_ids: Extent,
}

/// The whole input, parsed.
pub(crate) struct Parsed {
    pub quad_count: u64,
    /// The text of the terms that need the dictionary, each counted once in each chunk.
    pub term_bytes: usize,
    /// The most that the terms of one partition took in one chunk's table.
    pub segment_bytes_max: usize,
    pub chunks: Vec<Chunk>,
    /// For each partition, its terms in each chunk, for [`segment_terms`].
    pub segments: Vec<Extents>,
    pub hub_counts: HubCounts,
    pub ill_typed: IllTyped,
    /// What is amiss with one of the graphs whose names mean something else in another store.
    pub special_graph: Option<Error>,
}

impl Parsed {
    pub fn new(partitions: &Partitions) -> Self {
        let segments = (0..partitions.count()).map(|_| Extents::default()).collect();
        Self {
            quad_count: 0,
            term_bytes: 0,
            segment_bytes_max: 0,
            chunks: Vec::new(),
            segments,
            hub_counts: HubCounts::default(),
            ill_typed: IllTyped::default(),
            special_graph: None,
        }
    }
}

/// Ends each term of a segment. UTF-8 never holds this byte.
const TERM_END: u8 = 0xFF;

pub(crate) fn push_segment_term(segment: &mut Vec<u8>, term: TermRef<'_>) {
    segment.extend_from_slice(term.encoded().as_bytes());
    segment.push(TERM_END);
}

pub(crate) fn segment_terms(segment: &[u8]) -> impl Iterator<Item = TermRef<'_>> {
    let mut start = 0;
    memchr::memchr_iter(TERM_END, segment).map(move |end| {
        let text = str::from_utf8(&segment[start..end]).expect("a segment reads back as it was written");
        start = end + 1;
        TermRef::from_encoded(text)
    })
}

pub(crate) struct ChunkBuilder<'a> {
    table: TermTable,
    /// Four terms for each quad that is not yet in `quads`.
    pending: TermList,
    /// Four numbers for each quad.
    quads: Vec<u32>,
    budget_bytes: usize,
    /// The most that it has held. Its arrays keep their size when it is spilled.
    peak_bytes: usize,
    memory: &'a SharedMemory,
    partitions: &'a Partitions,
    /// Two files, because the terms are done with long before the quads.
    term_scratch: Scratch,
    quad_scratch: Scratch,
    parsed: &'a Mutex<Parsed>,
}

impl<'a> ChunkBuilder<'a> {
    pub fn new(
        budget_bytes: usize,
        partitions: &'a Partitions,
        space: &Arc<ScratchSpace>,
        parsed: &'a Mutex<Parsed>,
        memory: &'a SharedMemory,
    ) -> Result<Self> {
        let (term_scratch, quad_scratch) = (space.create()?, space.create()?);
        let (table, pending, quads, peak_bytes) = Default::default();
        Ok(Self {
            table,
            pending,
            quads,
            budget_bytes,
            peak_bytes,
            memory,
            partitions,
            term_scratch,
            quad_scratch,
            parsed,
        })
    }

    /// Takes the subject, the predicate, the object, and the graph unless it is the default one.
    #[inline]
    pub fn push(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
        triple.into_iter().for_each(|term| self.pending.push_parts(term));
        match graph {
            Some(graph) => self.pending.push_parts(graph),
            None => self.pending.push(TermRef::from_encoded(DEFAULT_GRAPH)),
        }
        if self.pending.size_bytes() >= PENDING_BYTES {
            self.number_pending();
            let size_bytes = self.table.size_bytes() + self.quads.len() / 4 * QUAD_BYTES;
            if size_bytes > self.peak_bytes {
                self.memory.grow_chunks(size_bytes - std::mem::replace(&mut self.peak_bytes, size_bytes));
            }
            if size_bytes >= self.budget_bytes {
                self.spill()?;
            }
        }
        Ok(())
    }

    fn number_pending(&mut self) {
        self.table.number(self.pending.iter(), &mut self.quads);
        // The room that a long term took is given back, or every thread would keep as much.
        if self.pending.size_bytes() > PENDING_BYTES_KEPT {
            self.pending = TermList::default();
        }
        self.pending.clear();
    }

    pub fn spill(&mut self) -> Result<()> {
        self.number_pending();
        let quad_count = self.quads.len() as u64 / 4;
        if quad_count == 0 {
            return Ok(());
        }
        let terms = &self.table;
        let mut by_partition = vec![Vec::new(); self.partitions.count()];
        let (mut known, mut known_ids) = (Vec::new(), Vec::new());
        for (number, term) in (0u32..).zip(terms.iter()) {
            let is_default_graph = term.encoded() == DEFAULT_GRAPH;
            match if is_default_graph { Some(Id::DEFAULT_GRAPH) } else { Inline::id_of(term) } {
                Some(id) => {
                    known.push(number);
                    known_ids.push(id.0);
                }
                None => by_partition[self.partitions.of(self.partitions.bands.bucket(term))].push(number),
            }
        }
        let (mut segment, mut term_bytes, mut segment_bytes_max) = (Vec::new(), 0, 0);
        let mut segments = Vec::with_capacity(by_partition.len());
        for numbers in &by_partition {
            segment.clear();
            numbers.iter().for_each(|&number| push_segment_term(&mut segment, terms.get(number as usize)));
            term_bytes += segment.len();
            segment_bytes_max =
                segment_bytes_max.max(segment.len() + numbers.len() * TermTable::BYTES_PER_TERM);
            segments.push(self.term_scratch.put_compressed(&segment)?);
        }

        let mut renumbered = vec![0; terms.len()];
        for (position, &number) in (0u32..).zip(by_partition.iter().flatten().chain(&known)) {
            renumbered[number as usize] = position;
        }
        let mut object_counts = vec![0u32; terms.len()];
        let mut is_graph = vec![false; terms.len()];
        for quad in self.quads.as_chunks_mut::<4>().0 {
            object_counts[quad[2] as usize] += 1;
            is_graph[quad[3] as usize] = true;
            quad.iter_mut().for_each(|number| *number = renumbered[*number as usize]);
        }
        let chunk = Chunk {
            quads: self.quad_scratch.put(bytemuck::cast_slice(&self.quads))?,
            known_ids: self.quad_scratch.put(bytemuck::cast_slice(&known_ids))?,
        };

        let ill_typed = IllTyped::among(terms.iter().zip(object_counts.iter().copied()));
        let special_graph = terms.iter().zip(is_graph).find_map(|(term, is_graph)| match term.parts() {
            TermParts::Iri(iri) if is_graph => {
                hexad_sparql::check_graph_name(&oxrdf::NamedNode::new_unchecked(iri)).err()
            }
            _ => None,
        });

        let mut parsed = self.parsed.lock();
        parsed.special_graph = parsed.special_graph.take().or(special_graph);
        parsed.ill_typed.add(ill_typed);
        parsed.quad_count += quad_count;
        parsed.term_bytes += term_bytes;
        parsed.segment_bytes_max = parsed.segment_bytes_max.max(segment_bytes_max);
        parsed.chunks.push(chunk);
        parsed.segments.iter_mut().zip(segments).try_for_each(|(all, segment)| all.push(segment))?;
        parsed.hub_counts.add(terms.iter().zip(object_counts));
        drop(parsed);
        if self.table.size_bytes() > self.budget_bytes + PENDING_BYTES_KEPT {
            self.table = TermTable::default();
        }
        self.table.clear();
        self.quads.clear();
        Ok(())
    }
}

//! The terms of one partition: which are new, and what each chunk's are called for now.
//!
//! A new term gets a *provisional* id at first: a temporary one whose counter is the term's rank among the
//! new terms of its kind and bucket. Ranks follow the text, so the dictionary compresses well, and IRIs of
//! one family get ids that are close together. Once the shard has adopted the dictionary, the provisional ids
//! are settled.

use std::collections::BTreeMap;
use std::sync::Arc;

use hexad_log::ShardCounters;
use hexad_model::{Bands, Bucket, Commit, Error, Id, Result, ShardId, TermKind, TermRef};

use super::distinct::{self, Batch, Window};
use crate::cluster::Cluster;
use crate::input::chunk::{push_segment_term, segment_terms};
use crate::lookup;
use crate::parallel::{Core, Cores};
use crate::scratch::{Extent, Extents, Scratch, ScratchSpace};
use crate::term_table::TermTable;

/// A worker's table may take one part in this many of its memory. It may have just doubled, and a segment comes on top.
const TABLE_PARTS: usize = 2;
/// The same for a window, whose new terms are copied and compressed.
const WINDOW_PARTS: usize = 8;
/// A file of sorted batches is replaced at this size, which gives its space back.
const SORTED_BYTES_MAX: u64 = 16 << 20;

pub(super) struct NumberedPartition {
    pub shard: ShardId,
    batches: Vec<Batch>,
    /// For each segment, the number of each of its terms in its batch.
    numbers: Extents,
    windows: Windows,
    /// How many new terms each kind and bucket has.
    pub new_counts: BTreeMap<(TermKind, Bucket), u64>,
}

/// Three extents for each window.
#[derive(Default)]
struct Windows {
    /// See [`Window::uses`].
    uses: Extents,
    /// For each term, an id that may be provisional.
    ids: Extents,
    /// A segment with the terms of the provisional ones.
    new_terms: Extents,
}

/// What the workers of one wave share.
pub(super) struct Wave<'a> {
    pub cluster: &'a Cluster,
    pub bands: &'a Bands,
    pub space: &'a Arc<ScratchSpace>,
    pub cores: Cores,
    pub worker_bytes: usize,
    /// For what is needed until the wave ends.
    pub scratch: Scratch,
    pub started_at: Commit,
    /// As they were then.
    pub counters: ShardCounters,
}

/// What a thread keeps from one partition to the next.
pub(super) struct Workspace {
    pub table: TermTable,
    pub sorted: Scratch,
}

impl Wave<'_> {
    /// Looks terms up, and leaves its `core` to another worker meanwhile.
    fn ids_of<'a, 't>(
        &'a self,
        core: &mut Option<Core<'a>>,
        shard: ShardId,
        absent_at: Option<Commit>,
        at: Commit,
        terms: impl Iterator<Item = TermRef<'t>>,
    ) -> Result<std::vec::IntoIter<Option<Id>>> {
        self.cluster.stop.check()?;
        *core = None;
        let ids = lookup::ids_since(self.cluster, shard, absent_at, at, terms)?;
        *core = Some(self.cores.take());
        Ok(ids.into_iter())
    }
}

pub(super) fn number(
    shard: ShardId,
    segments: Extents,
    wave: &Wave<'_>,
    space: &mut Workspace,
) -> Result<NumberedPartition> {
    let (Workspace { table, sorted }, mut core) = (space, Some(wave.cores.take()));
    if sorted.len() > SORTED_BYTES_MAX {
        *sorted = wave.space.create()?;
    }
    let (batches, numbers) =
        distinct::sort(segments, wave.bands, table, wave.worker_bytes / TABLE_PARTS, &wave.scratch, sorted)?;
    let (batches, sorted) = batches.into_iter().unzip();

    let (mut windows, mut new_counts) = (Windows::default(), BTreeMap::new());
    distinct::merge(sorted, wave.bands, wave.worker_bytes / WINDOW_PARTS, |Window { terms, uses }| {
        let terms = Vec::from_iter(terms.iter().map(|term| ((wave.bands.bucket(term), term.kind()), term)));
        // Where no id was ever given out there is nothing to look up, which is everywhere in a first load.
        let may_exist = |(bucket, kind)| wave.counters.get(kind, bucket) > 0;
        let asked = terms.iter().filter(|(place, _)| may_exist(*place)).map(|(_, term)| *term);
        let mut answers = wave.ids_of(&mut core, shard, None, wave.started_at, asked)?;

        let (mut ids, mut segment) = (Vec::with_capacity(terms.len()), Vec::new());
        for group in terms.chunk_by(|a, b| a.0 == b.0) {
            let place @ (bucket, kind) = group[0].0;
            let rank = new_counts.entry((kind, bucket)).or_insert(0);
            for &(_, term) in group {
                let found =
                    if may_exist(place) { answers.next().expect("one answer for each term") } else { None };
                let id = found.unwrap_or_else(|| {
                    push_segment_term(&mut segment, term);
                    *rank += 1;
                    Id::temporary(kind, bucket, *rank - 1)
                });
                ids.push(id.0);
            }
        }
        windows.uses.push(wave.scratch.put(bytemuck::cast_slice(&uses))?)?;
        windows.ids.push(wave.scratch.put(bytemuck::cast_slice(&ids))?)?;
        windows.new_terms.push(wave.scratch.put_compressed(&segment)?)?;
        Ok(())
    })?;
    Ok(NumberedPartition { shard, batches, numbers, windows, new_counts })
}

/// The id that a new term has in this load's dictionary, whose ids begin at `first`.
pub(super) fn reserved_id(provisional: Id, first: &ShardCounters) -> Id {
    let (kind, bucket) = (provisional.kind().expect("it is not inline"), provisional.bucket());
    Id::stored(kind, bucket, first.get(kind, bucket) + provisional.counter())
}

/// What became of the dictionaries that this load staged for a wave.
pub(super) struct Adopted {
    /// The first of the reserved ids.
    pub first: ShardCounters,
    /// The commit of the adoption, if others may have numbered some of the same terms before it.
    pub contested_at: Option<Commit>,
}

pub(super) struct SettledPartition {
    /// For each chunk, the id of each term of its segment.
    pub ids: Extents,
    /// How many of the new terms somebody else numbered first.
    pub lost_races: u64,
}

impl NumberedPartition {
    /// Gives each with its provisional id, sorted by bucket, kind and rank.
    pub fn visit_new_terms(&self, mut visit: impl FnMut(Id, TermRef<'_>) -> Result<()>) -> Result<()> {
        for (ids, text) in self.windows.ids.iter().zip(self.windows.new_terms.iter()) {
            let ids: Vec<u64> = bytemuck::pod_collect_to_vec(&ids?.read_all()?);
            let provisional = ids.into_iter().map(Id).filter(|id| id.is_temporary());
            provisional
                .zip(segment_terms(&text?.read_compressed()?))
                .try_for_each(|(id, term)| visit(id, term))?;
        }
        Ok(())
    }

    pub fn new_term_count(&self) -> u64 {
        self.new_counts.values().sum()
    }

    /// Replaces each provisional id by the one that its term has for good.
    pub fn settle(
        self,
        wave: &Wave<'_>,
        adopted: &Adopted,
        id_scratch: &Scratch,
    ) -> Result<SettledPartition> {
        let (mut core, mut lost_races) = (Some(wave.cores.take()), 0);
        // For each batch, each of its numbers with its id.
        let reserve = |batch: &Batch| wave.scratch.reserve((batch.term_count * size_of::<[u64; 2]>()) as u64);
        let pairs = Vec::from_iter(self.batches.iter().map(reserve));
        let mut unfilled = Vec::from_iter(pairs.iter().map(Extent::filler));
        for window in 0..self.windows.ids.len() {
            let text = adopted
                .contested_at
                .map(|_| self.windows.new_terms.get(window)?.read_compressed())
                .transpose()?;
            let asked = text.iter().flat_map(|text| segment_terms(text));
            let mut winners = adopted
                .contested_at
                .map(|at| wave.ids_of(&mut core, self.shard, Some(wave.started_at), at, asked))
                .transpose()?;

            let mut ids: Vec<u64> = bytemuck::pod_collect_to_vec(&self.windows.ids.get(window)?.read_all()?);
            for id in ids.iter_mut().filter(|id| Id(**id).is_temporary()) {
                let own = reserved_id(Id(*id), &adopted.first);
                let winner = winners.as_mut().map_or(Some(own), |winners| winners.next().flatten());
                *id =
                    winner.ok_or_else(|| Error::Internal("a term is missing from its dictionary".into()))?.0;
                lost_races += u64::from(*id != own.0);
            }

            let mut uses: Vec<[u32; 3]> =
                bytemuck::pod_collect_to_vec(&self.windows.uses.get(window)?.read_all()?);
            uses.sort_unstable_by_key(|[batch, ..]| *batch);
            for uses in uses.chunk_by(|a, b| a[0] == b[0]) {
                let pairs =
                    Vec::from_iter(uses.iter().map(|&[_, number, term]| [number.into(), ids[term as usize]]));
                unfilled[uses[0][0] as usize].fill(bytemuck::cast_slice(&pairs))?;
            }
        }

        let (mut settled, mut segments) = (Extents::default(), self.numbers.iter());
        for (batch, pairs) in self.batches.into_iter().zip(pairs) {
            let mut ids = vec![0; batch.term_count];
            for [number, id] in bytemuck::pod_collect_to_vec::<u8, [u64; 2]>(&pairs.read_all()?) {
                ids[number as usize] = id;
            }
            for numbers in segments.by_ref().take(batch.segment_count) {
                let numbers: Vec<u32> = bytemuck::pod_collect_to_vec(&numbers?.read_all()?);
                let of_chunk = Vec::from_iter(numbers.into_iter().map(|number| ids[number as usize]));
                settled.push(id_scratch.put(bytemuck::cast_slice(&of_chunk))?)?;
            }
        }
        Ok(SettledPartition { ids: settled, lost_races })
    }
}

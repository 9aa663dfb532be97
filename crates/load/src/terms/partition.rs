//! The terms of one partition: which are new, and what each chunk's are called for now.
//!
//! A new term gets a *provisional* id at first: a temporary one whose counter is the term's rank among the
//! new terms of its kind and bucket. Ranks follow the text, so the dictionary compresses well, and IRIs of
//! one family get ids that are close together. Once the shard has adopted the dictionary, the provisional ids
//! are settled.

use hexad_log::ShardCounters;
use hexad_model::{Bucket, Commit, Error, Id, Result, ShardId, TermKind};

use crate::cluster::Cluster;
use crate::input::chunk::{push_segment_term, segment_terms};
use crate::lookup;
use crate::scratch::{Extent, Scratch};
use crate::term_table::TermTable;

pub(super) struct NumberedPartition {
    /// For each chunk, the number of each term of its segment.
    numbers: Vec<Extent>,
    /// For each number, an id that may be provisional.
    ids: Extent,
    /// Sorted by bucket and kind.
    pub new_terms: Vec<NewTerms>,
}

/// The new terms of one kind and bucket, in the order of their ranks.
pub(super) struct NewTerms {
    pub kind: TermKind,
    pub bucket: Bucket,
    pub count: u64,
    pub segment: Extent,
}

/// A shard's dictionary as it was when this load started on its terms.
pub(super) struct Started<'a> {
    pub cluster: &'a Cluster,
    pub shard: ShardId,
    pub at: Commit,
    pub counters: ShardCounters,
}

/// What a thread keeps from one partition to the next.
pub(super) struct Workspace {
    pub table: TermTable,
    pub term_scratch: Scratch,
}

pub(super) fn number(
    segments: Vec<Extent>,
    started: &Started<'_>,
    space: &mut Workspace,
) -> Result<NumberedPartition> {
    started.cluster.stop.check()?;
    let Workspace { table, term_scratch } = space;
    table.clear();
    // The numbers take the place of the text until the ids are known. They wait on disk, because there is
    // one for each time that a term appears in a chunk, and that has no bound.
    let mut numbers = Vec::with_capacity(segments.len());
    for segment in segments {
        let text = segment.read_compressed()?;
        let mut of_chunk = Vec::new();
        table.number(segment_terms(&text), &mut of_chunk);
        numbers.push(term_scratch.put(bytemuck::cast_slice(&of_chunk))?);
    }

    let terms = &*table;
    let mut sorted: Vec<_> =
        terms.iter().zip(0u32..).map(|(it, at)| ((it.bucket(), it.kind()), it, at)).collect();
    sorted.sort_unstable();
    // Where no id was ever given out there is nothing to look up, which is everywhere in a first load.
    let may_exist = |(bucket, kind)| started.counters.get(kind, bucket) > 0;
    let asked = sorted.iter().filter(|(place, ..)| may_exist(*place)).map(|(_, term, _)| *term);
    let mut answers = lookup::ids_of(started.cluster, started.shard, started.at, asked)?.into_iter();

    let mut ids = vec![0u64; terms.len()];
    let mut new_terms = Vec::new();
    for group in sorted.chunk_by(|a, b| a.0 == b.0) {
        let (bucket, kind) = group[0].0;
        let (mut count, mut segment) = (0, Vec::new());
        for &(place, term, number) in group {
            let found =
                if may_exist(place) { answers.next().expect("one answer for each term") } else { None };
            let id = found.unwrap_or_else(|| {
                push_segment_term(&mut segment, term);
                count += 1;
                Id::temporary(kind, bucket, count - 1)
            });
            ids[number as usize] = id.0;
        }
        if count > 0 {
            new_terms.push(NewTerms { kind, bucket, count, segment: term_scratch.put_compressed(&segment)? });
        }
    }

    Ok(NumberedPartition { numbers, ids: term_scratch.put(bytemuck::cast_slice(&ids))?, new_terms })
}

/// What became of the dictionary that this load staged for a shard.
pub(super) struct Adopted<'a> {
    pub started: &'a Started<'a>,
    /// The first of the reserved ids.
    pub first: &'a ShardCounters,
    /// The commit of the adoption, if others may have numbered some of the same terms before it.
    pub contested_at: Option<Commit>,
}

pub(super) struct SettledPartition {
    /// For each chunk, the id of each term of its segment.
    pub ids: Vec<Extent>,
    /// How many of the new terms somebody else numbered first.
    pub lost_races: u64,
}

impl NumberedPartition {
    /// Replaces each provisional id by the one that its term has for good.
    pub fn settle(self, adopted: &Adopted<'_>, id_scratch: &Scratch) -> Result<SettledPartition> {
        let mut lost_races = 0;
        // For each of `new_terms`, the ids in the order of their ranks.
        let mut final_ids: Vec<Vec<Id>> = Vec::new();
        for &NewTerms { kind, bucket, count, .. } in &self.new_terms {
            let first = adopted.first.get(kind, bucket);
            final_ids.push((first..first + count).map(|counter| Id::stored(kind, bucket, counter)).collect());
        }
        if let Some(at) = adopted.contested_at {
            let Started { cluster, shard, .. } = *adopted.started;
            let texts = self.new_terms.iter().map(|terms| terms.segment.read_compressed());
            let texts = texts.collect::<Result<Vec<_>, _>>()?;
            let found =
                lookup::ids_of(cluster, shard, at, texts.iter().flat_map(|text| segment_terms(text)))?;
            for (id, found) in final_ids.iter_mut().flatten().zip(found) {
                let found =
                    found.ok_or_else(|| Error::Internal("a term is missing from its dictionary".into()))?;
                lost_races += u64::from(std::mem::replace(id, found) != found);
            }
        }

        let mut ids: Vec<u64> = bytemuck::pod_collect_to_vec(&self.ids.read()?);
        for id in &mut ids {
            let provisional = Id(*id);
            if provisional.is_temporary() {
                let place = (provisional.bucket(), provisional.kind());
                let group = self.new_terms.partition_point(|terms| (terms.bucket, Some(terms.kind)) < place);
                *id = final_ids[group][provisional.counter() as usize].0;
            }
        }
        let ids_of_chunk = |numbers: Extent| {
            let numbers: Vec<u32> = bytemuck::pod_collect_to_vec(&numbers.read()?);
            let of_chunk: Vec<u64> = numbers.into_iter().map(|number| ids[number as usize]).collect();
            Ok(id_scratch.put(bytemuck::cast_slice(&of_chunk))?)
        };
        let ids = self.numbers.into_iter().map(ids_of_chunk).collect::<Result<_>>()?;
        Ok(SettledPartition { ids, lost_races })
    }
}

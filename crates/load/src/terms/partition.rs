//! The terms of one partition: which are new, and what each chunk's are called for now.
//!
//! A new term gets a *provisional* id at first: a temporary one whose counter is the term's rank among the
//! new terms of its kind and bucket. Ranks follow the text, so the dictionary compresses well, and IRIs of
//! one family get ids that are close together.

use std::ops::ControlFlow;

use hexad_log::ShardCounters;
use hexad_model::{Bucket, Commit, Id, Result, ShardId, TermKind, TermRef};
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::input::chunk::{push_segment_term, segment_terms};
use crate::lookup;
use crate::scratch::{Extent, Scratch};
use crate::term_table::TermTable;

pub(super) struct NumberedPartition {
    /// For each chunk, the id of each term of its segment.
    pub ids: Vec<Extent>,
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

/// A shard's dictionary as it was when this load locked it.
pub(super) struct Locked<'a> {
    pub cluster: &'a Cluster,
    pub shard: ShardId,
    pub at: Commit,
    pub counters: ShardCounters,
}

/// What a thread keeps from one partition to the next.
pub(super) struct Workspace<'a> {
    pub table: TermTable,
    pub id_scratch: &'a Scratch,
    pub term_scratch: Scratch,
}

pub(super) fn number(
    segments: Vec<Extent>,
    locked: &Locked<'_>,
    space: &mut Workspace<'_>,
) -> Result<NumberedPartition> {
    locked.cluster.stop.check()?;
    let Workspace { table, id_scratch, term_scratch } = space;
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
    let may_exist = |(bucket, kind)| locked.counters.get(kind, bucket) > 0;
    let asked = sorted.iter().filter(|(place, ..)| may_exist(*place)).map(|(_, term, _)| *term);
    let mut answers = lookup::ids_of(locked.cluster, locked.shard, locked.at, asked)?.into_iter();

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

    let ids_of_chunk = |numbers: Extent| {
        let numbers: Vec<u32> = bytemuck::pod_collect_to_vec(&numbers.read()?);
        let of_chunk: Vec<u64> = numbers.into_iter().map(|number| ids[number as usize]).collect();
        Ok(id_scratch.put(bytemuck::cast_slice(&of_chunk))?)
    };
    Ok(NumberedPartition { ids: numbers.into_iter().map(ids_of_chunk).collect::<Result<_>>()?, new_terms })
}

/// Which ids of a shard went to this load, and which to live writers while it held the lock.
pub(super) struct Reserved<'a> {
    pub locked: &'a Locked<'a>,
    pub first: &'a ShardCounters,
    pub adopted_at: Commit,
    pub adopted: &'a ShardCounters,
}

/// The provisional ids of those of `new_terms` that a live writer numbered first, each with the writer's id.
pub(super) fn find_lost_races(new_terms: &[NewTerms], reserved: &Reserved<'_>) -> Result<Vec<(Id, Id)>> {
    let mut rivals = Vec::new();
    for &NewTerms { kind, bucket, count, .. } in new_terms {
        let first = reserved.first.get(kind, bucket);
        let before = reserved.locked.counters.get(kind, bucket)..first;
        let after = first + count..reserved.adopted.get(kind, bucket);
        rivals.extend(before.chain(after).map(|counter| Id::stored(kind, bucket, counter)));
    }
    if rivals.is_empty() {
        return Ok(Vec::new());
    }
    rivals.sort_unstable();
    let mut rival_ids: FxHashMap<Box<str>, Id> = FxHashMap::default();
    lookup::terms_of(
        reserved.locked.cluster,
        reserved.locked.shard,
        reserved.adopted_at,
        &rivals,
        |id, term| {
            rival_ids.insert(term.encoded().into(), id);
            ControlFlow::Continue(())
        },
    )?;
    let mut lost = Vec::new();
    for ours in new_terms {
        let text = ours.segment.read_compressed()?;
        for (rank, term) in (0..).zip(segment_terms(&text).map(TermRef::encoded)) {
            lost.extend(rival_ids.get(term).map(|&id| (Id::temporary(ours.kind, ours.bucket, rank), id)));
        }
    }
    Ok(lost)
}

//! Step 2: gives every term an id, a shard at a time. The protocol is told in `hexad_log`'s `loads`.

mod partition;

use std::io::BufWriter;

use hexad_log::{LoadOutcome, LoadStep, ShardCounters};
use hexad_model::{Bucket, Commit, Error, Id, Inline, Result, ShardId, TermKind, TermRef};
use hexad_node::load::confined::{ListKind, ListWriter};
use hexad_store::DictionaryWriter;
use indicatif::ProgressBar;
use rustc_hash::FxHashMap;

use self::partition::{Adopted, NewTerms, Started, Workspace};
use crate::input::chunk::segment_terms;
use crate::load::Job;
use crate::scratch::{Extent, Scratch, WRITE_BYTES};
use crate::session::unexpected;
use crate::staging::{self, BuiltFile};
use crate::{lookup, parallel};

/// A shard's new terms are cut into several files, to be built in parallel, but none is smaller than this.
const FILE_TERMS_MIN: u64 = 500_000;

/// The id of every term of every chunk.
pub(crate) struct Numbered {
    /// For each partition and chunk.
    ids: Vec<Vec<Extent>>,
    pub new_terms: u64,
    /// The terms that somebody else numbered while this load did. Each wastes an id and its text.
    pub lost_races: u64,
    /// A commit at which every term is in the dictionary.
    complete_at: Commit,
}

/// `segments` holds, for each partition, its terms in each chunk.
pub(crate) fn number(job: &Job<'_>, segments: Vec<Vec<Extent>>, progress: &ProgressBar) -> Result<Numbered> {
    let mut segments = segments.into_iter();
    let mut shards: Vec<(ShardId, Vec<Vec<Extent>>)> = (job.placement.shards().iter())
        .map(|shard| (shard.id, segments.by_ref().take(job.partitions.count_in(shard.id)).collect()))
        .collect();
    // Loaders that start together should be at different shards, where each finds the terms of those before it.
    rand::seq::SliceRandom::shuffle(shards.as_mut_slice(), &mut rand::rng());
    let threads_each = job.settings.threads.div_ceil(shards.len());
    let shards_at_once = job.settings.threads / threads_each;
    // One file for all, since there may be more shards than a process may have open files.
    let id_scratch = job.space.create()?;
    let mut shards = parallel::map(shards, shards_at_once, |(shard, segments)| {
        Ok((shard, number_shard(job, shard, segments, threads_each, &id_scratch, progress)?))
    })?;
    shards.sort_by_key(|(shard, _)| *shard);

    let mut all = Numbered { ids: Vec::new(), new_terms: 0, lost_races: 0, complete_at: 0 };
    for (_, numbered) in shards {
        all.ids.extend(numbered.ids);
        all.new_terms += numbered.new_terms;
        all.lost_races += numbered.lost_races;
        all.complete_at = all.complete_at.max(numbered.complete_at);
    }
    Ok(all)
}

fn number_shard(
    job: &Job<'_>,
    shard: ShardId,
    segments: Vec<Vec<Extent>>,
    threads: usize,
    id_scratch: &Scratch,
    progress: &ProgressBar,
) -> Result<Numbered> {
    let session = job.session;
    let (at, counters) = session.count(progress, || Ok(LoadStep::StartTerms(shard)))?;
    let started = Started { cluster: session.cluster, shard, at, counters };

    let new_workspace = || Ok(Workspace { table: Default::default(), term_scratch: job.space.create()? });
    let partitions = parallel::map_with(segments, threads, new_workspace, |workspace, segments| {
        partition::number(segments, &started, workspace).inspect(|_| progress.inc(1))
    })?;
    let new_terms: Vec<&[NewTerms]> = partitions.iter().map(|partition| &*partition.new_terms).collect();

    let counts: FxHashMap<(TermKind, Bucket), u64> =
        new_terms.iter().copied().flatten().map(|terms| ((terms.kind, terms.bucket), terms.count)).collect();
    let total: u64 = counts.values().sum();
    let counts = ShardCounters::new(shard, |kind, bucket| counts.get(&(kind, bucket)).copied().unwrap_or(0));
    let (_, first) = session.count(progress, || Ok(LoadStep::ReserveIds(counts.clone())))?;

    let files_max = if session.cluster.is_confined() { 1 } else { threads };
    let file_count = (total / FILE_TERMS_MIN).clamp(1, files_max as u64) as usize;
    let groups: Vec<_> = (new_terms.chunks(new_terms.len().div_ceil(file_count)))
        .filter(|group| group.iter().any(|partition| !partition.is_empty()))
        .collect();
    let files = parallel::map(groups.into_iter().enumerate(), threads, |(index, group)| {
        let terms = group.iter().copied().flatten();
        let file = if session.cluster.is_confined() {
            write_list(job, terms)?
        } else {
            write_dictionary(job, index, terms, &first)?
        };
        staging::send_ahead(session, shard, &file);
        Ok(file)
    })?;
    let adopt = || Ok(LoadStep::AdoptTerms(staging::stage(session, shard, &files)?));
    let (complete_at, is_contested) = match session.step(progress, adopt)? {
        LoadOutcome::Adopted { commit, is_contested } => (commit, is_contested),
        other => return Err(unexpected(other)),
    };

    let adopted =
        Adopted { started: &started, first: &first, contested_at: is_contested.then_some(complete_at) };
    let settled = parallel::map(partitions, threads, |partition| {
        partition.settle(&adopted, id_scratch).inspect(|_| progress.inc(1))
    })?;
    let lost_races = settled.iter().map(|partition| partition.lost_races).sum();
    let ids = settled.into_iter().map(|partition| partition.ids).collect();
    Ok(Numbered { ids, new_terms: total - lost_races, lost_races, complete_at })
}

fn write_list<'a>(job: &Job<'_>, new_terms: impl Iterator<Item = &'a NewTerms>) -> Result<BuiltFile> {
    let mut scratch = job.space.create()?;
    let mut writer = ListWriter::new(&mut scratch, ListKind::Terms);
    for terms in new_terms {
        segment_terms(&terms.segment.read_compressed()?).try_for_each(|term| writer.push_term(term))?;
    }
    Ok(BuiltFile { name: writer.finish()?, bytes: scratch.since(0) })
}

fn write_dictionary<'a>(
    job: &Job<'_>,
    index: usize,
    new_terms: impl Iterator<Item = &'a NewTerms>,
    first: &ShardCounters,
) -> Result<BuiltFile> {
    let mut scratch = job.space.create()?;
    let mut writer = DictionaryWriter::new(BufWriter::with_capacity(WRITE_BYTES, &mut scratch))
        .in_format(job.session.cluster.layout().format);
    for &NewTerms { kind, bucket, ref segment, .. } in new_terms {
        let text = segment.read_compressed()?;
        for (counter, term) in (first.get(kind, bucket)..).zip(segment_terms(&text)) {
            writer.push(Id::stored(kind, bucket, counter), term)?;
        }
    }
    writer.finish()?;
    Ok(BuiltFile { name: format!("terms{index}"), bytes: scratch.since(0) })
}

impl Numbered {
    /// The ids of a chunk's terms, partition by partition.
    pub fn ids_of_chunk(&self, chunk: usize) -> Result<Vec<Id>> {
        let mut ids = Vec::new();
        for partition in &self.ids {
            ids.extend(
                bytemuck::pod_collect_to_vec::<u8, u64>(&partition[chunk].read()?).into_iter().map(Id),
            );
        }
        Ok(ids)
    }

    /// The ids of a few of the load's terms, in no order.
    pub fn look_up<'a>(&self, job: &Job<'_>, terms: impl Iterator<Item = TermRef<'a>>) -> Result<Vec<Id>> {
        let mut ids = Vec::new();
        let mut by_shard: FxHashMap<ShardId, Vec<TermRef<'_>>> = FxHashMap::default();
        for term in terms {
            match Inline::id_of(term) {
                Some(id) => ids.push(id),
                None => {
                    let shard = job.placement.shards()[job.placement.index_of(term.bucket())].id;
                    by_shard.entry(shard).or_default().push(term);
                }
            }
        }
        let found = parallel::map(by_shard, job.settings.threads, |(shard, terms)| {
            lookup::ids_of(job.session.cluster, shard, self.complete_at, terms.into_iter())
        })?;
        for id in found.into_iter().flatten() {
            ids.push(id.ok_or_else(|| Error::Internal("a term is missing from its dictionary".into()))?);
        }
        Ok(ids)
    }
}

//! Step 2: gives every term an id, a shard at a time. The protocol is told in `hexad_log`'s `loads`.

mod partition;

use std::io::BufWriter;

use hexad_log::{LoadStep, ShardCounters};
use hexad_model::{BUCKETS, Bucket, Commit, Error, Id, Inline, Result, ShardId, TermKind, TermRef};
use hexad_store::DictionaryWriter;
use indicatif::ProgressBar;
use rustc_hash::FxHashMap;

use self::partition::{Locked, NewTerms, NumberedPartition, Reserved, Workspace};
use crate::input::chunk::segment_terms;
use crate::load::Job;
use crate::scratch::{Extent, Scratch, WRITE_BYTES};
use crate::staging::{self, BuiltFile};
use crate::{lookup, parallel};

/// A shard's new terms are cut into several files, to be built in parallel, but none is smaller than this.
const FILE_TERMS_MIN: u64 = 500_000;

/// The id of every term of every chunk.
pub(crate) struct Numbered {
    /// For each partition and chunk.
    ids: Vec<Vec<Extent>>,
    /// For each bucket and kind, the first counter that was reserved.
    first: Vec<[u64; 3]>,
    /// Provisional ids whose terms a live writer numbered first.
    lost_races: FxHashMap<Id, Id>,
    pub new_terms: u64,
    /// A commit at which every term is in the dictionary.
    complete_at: Commit,
}

struct NumberedShard {
    ids: Vec<Vec<Extent>>,
    first: ShardCounters,
    lost_races: Vec<(Id, Id)>,
    new_terms: u64,
    adopted_at: Commit,
}

/// `segments` holds, for each partition, its terms in each chunk.
pub(crate) fn number(job: &Job<'_>, segments: Vec<Vec<Extent>>, progress: &ProgressBar) -> Result<Numbered> {
    let mut segments = segments.into_iter();
    let mut shards: Vec<(ShardId, Vec<Vec<Extent>>)> = (job.placement.shards().iter())
        .map(|shard| (shard.id, segments.by_ref().take(job.partitions.count_in(shard.id)).collect()))
        .collect();
    // Loaders that start together should not queue for the same shards.
    rand::seq::SliceRandom::shuffle(shards.as_mut_slice(), &mut rand::rng());
    let threads_each = job.settings.threads.div_ceil(shards.len());
    let shards_at_once = job.settings.threads / threads_each;
    // One file for all, since there may be more shards than a process may have open files.
    let id_scratch = job.space.create()?;
    let mut shards = parallel::map(shards, shards_at_once, |(shard, segments)| {
        Ok((shard, number_shard(job, shard, segments, threads_each, &id_scratch, progress)?))
    })?;
    shards.sort_by_key(|(shard, _)| *shard);

    let (ids, first) = (Vec::new(), Vec::with_capacity(BUCKETS));
    let mut all = Numbered { ids, first, lost_races: FxHashMap::default(), new_terms: 0, complete_at: 0 };
    for (shard, numbered) in shards {
        let first_of = |bucket| TermKind::ALL.map(|kind| numbered.first.get(kind, bucket));
        all.first.extend((shard.start..shard.end).map(first_of));
        all.ids.extend(numbered.ids);
        all.new_terms += numbered.new_terms - numbered.lost_races.len() as u64;
        all.lost_races.extend(numbered.lost_races);
        all.complete_at = all.complete_at.max(numbered.adopted_at);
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
) -> Result<NumberedShard> {
    let session = job.session;
    let (at, counters) = session.count(progress, || Ok(LoadStep::LockTerms(shard)))?;
    let locked = Locked { cluster: session.cluster, shard, at, counters };

    let new_workspace =
        || Ok(Workspace { table: Default::default(), id_scratch, term_scratch: job.space.create()? });
    let partitions = parallel::map_with(segments, threads, new_workspace, |workspace, segments| {
        partition::number(segments, &locked, workspace).inspect(|_| progress.inc(1))
    })?;
    let (ids, new_terms): (Vec<_>, Vec<_>) =
        partitions.into_iter().map(|NumberedPartition { ids, new_terms }| (ids, new_terms)).unzip();

    let counts: FxHashMap<(TermKind, Bucket), u64> =
        new_terms.iter().flatten().map(|terms| ((terms.kind, terms.bucket), terms.count)).collect();
    let total: u64 = counts.values().sum();
    let counts = ShardCounters::new(shard, |kind, bucket| counts.get(&(kind, bucket)).copied().unwrap_or(0));
    let (_, first) = session.count(progress, || Ok(LoadStep::ReserveIds(counts.clone())))?;

    let file_count = (total / FILE_TERMS_MIN).clamp(1, threads as u64) as usize;
    let groups: Vec<_> = (new_terms.chunks(new_terms.len().div_ceil(file_count)))
        .filter(|group| group.iter().any(|partition| !partition.is_empty()))
        .collect();
    let files = parallel::map(groups.into_iter().enumerate(), threads, |(index, group)| {
        let bytes = write_dictionary(job, group.iter().flatten(), &first)?;
        let file = BuiltFile { name: format!("terms{index}"), bytes };
        staging::send_ahead(session, shard, &file);
        Ok(file)
    })?;
    let adopt = || Ok(LoadStep::AdoptTerms(staging::stage(session, shard, &files)?));
    let (adopted_at, adopted) = session.count(progress, adopt)?;

    let reserved = Reserved { locked: &locked, first: &first, adopted_at, adopted: &adopted };
    let lost_races = parallel::map(new_terms, threads, |new_terms| {
        partition::find_lost_races(&new_terms, &reserved).inspect(|_| progress.inc(1))
    })?;
    Ok(NumberedShard { ids, first, lost_races: lost_races.concat(), new_terms: total, adopted_at })
}

fn write_dictionary<'a>(
    job: &Job<'_>,
    new_terms: impl Iterator<Item = &'a NewTerms>,
    first: &ShardCounters,
) -> Result<Extent> {
    let mut scratch = job.space.create()?;
    let mut writer = DictionaryWriter::new(BufWriter::with_capacity(WRITE_BYTES, &mut scratch));
    for &NewTerms { kind, bucket, ref segment, .. } in new_terms {
        let text = segment.read_compressed()?;
        for (counter, term) in (first.get(kind, bucket)..).zip(segment_terms(&text)) {
            writer.push(Id::stored(kind, bucket, counter), term)?;
        }
    }
    writer.finish()?;
    Ok(scratch.since(0))
}

impl Numbered {
    /// The ids of a chunk's terms, partition by partition.
    pub fn ids_of_chunk(&self, chunk: usize) -> Result<Vec<Id>> {
        let mut ids = Vec::new();
        for partition in &self.ids {
            let provisional: Vec<u64> = bytemuck::pod_collect_to_vec(&partition[chunk].read()?);
            ids.extend(provisional.into_iter().map(|id| self.settle(Id(id))));
        }
        Ok(ids)
    }

    #[inline]
    fn settle(&self, id: Id) -> Id {
        let Some(kind) = id.kind().filter(|_| id.is_temporary()) else { return id };
        let first = self.first[usize::from(id.bucket())][kind as usize - 1];
        self.lost_races.get(&id).copied().unwrap_or(Id::stored(kind, id.bucket(), first + id.counter()))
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

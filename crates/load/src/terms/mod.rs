//! Step 2: gives every term an id, a wave of shards at a time. The protocol is told in `hexad_log`'s `loads`.

mod distinct;
mod partition;
mod waves;

use std::collections::BTreeMap;
use std::io::BufWriter;

use hexad_log::{LoadOutcome, LoadStep, ShardCounters};
use hexad_model::{Bucket, Commit, Error, Id, Inline, Result, Shard, ShardId, TermKind, TermRef};
use hexad_node::load::confined::{ListKind, ListWriter};
use hexad_store::DictionaryWriter;
use indicatif::ProgressBar;
use rustc_hash::FxHashMap;

use self::partition::{Adopted, NumberedPartition, Wave, Workspace, reserved_id};
use crate::input::chunk::Parsed;
use crate::load::Job;
use crate::parallel::Cores;
use crate::scratch::{Extents, Scratch, WRITE_BYTES};
use crate::session::unexpected;
use crate::staging::BuiltFile;
use crate::{lookup, parallel};

/// A shard's new terms are cut into several files, to be built in parallel, but none is smaller than this.
const FILE_TERMS_MIN: u64 = 500_000;
/// Workers mostly wait for look-ups, so there are more of them than threads if there is this much memory for each.
const WORKER_BYTES_MIN: usize = 16 << 20;
const LOOK_UPS_MAX: usize = 64;
const LOOK_UPS_PER_NODE: usize = 2;

/// The id of every term of every chunk.
pub(crate) struct Numbered {
    /// For each partition and chunk.
    ids: Vec<Extents>,
    pub new_terms: u64,
    /// The terms that somebody else numbered while this load did. Each wastes an id and its text.
    pub lost_races: u64,
    /// A commit at which every term is in the dictionary.
    pub complete_at: Commit,
}

/// Takes the segments out of `parsed`.
pub(crate) fn number(job: &Job<'_>, parsed: &mut Parsed, progress: &ProgressBar) -> Result<Numbered> {
    let (threads, chunk_bytes) = (job.settings.threads, job.settings.chunk_bytes());
    // A worker holds a segment's text beside its place in the table.
    let worker_bytes_min = WORKER_BYTES_MIN.max(2 * parsed.segment_bytes_max);
    let workers = (threads * chunk_bytes / worker_bytes_min).min(look_ups_max(job)).max(threads);
    // One file for all, since there may be more shards than a process may have open files.
    let id_scratch = job.space.create()?;
    // Each partition's segments give way to their ids.
    let mut all =
        Numbered { ids: std::mem::take(&mut parsed.segments), new_terms: 0, lost_races: 0, complete_at: 0 };
    let layout = job.session.cluster.layout();
    let mut waves = waves::plan(job.placement.shards(), &layout, parsed.term_bytes, threads);
    while !waves.is_empty() {
        // A loader that is turned away from a crowded wave tries another.
        let start = job.session.count(progress, || {
            waves.rotate_left(1);
            Ok(LoadStep::StartTerms(buckets_of(waves[0])))
        })?;
        number_wave(job, waves.remove(0), start, &mut all, workers, &id_scratch, progress)?;
    }
    Ok(all)
}

/// How many look-ups are worth having under way.
fn look_ups_max(job: &Job<'_>) -> usize {
    LOOK_UPS_MAX.min(LOOK_UPS_PER_NODE * job.placement.members().len())
}

fn buckets_of(wave: &[Shard]) -> ShardId {
    ShardId { start: wave[0].id.start, end: wave[wave.len() - 1].id.end }
}

fn number_wave(
    job: &Job<'_>,
    shards: &[Shard],
    (started_at, counters): (Commit, ShardCounters),
    all: &mut Numbered,
    workers: usize,
    id_scratch: &Scratch,
    progress: &ProgressBar,
) -> Result<()> {
    let (session, threads, buckets) = (job.session, job.settings.threads, buckets_of(shards));
    let slots = &mut all.ids[job.partitions.of(buckets.start)..=job.partitions.of(buckets.end - 1)];
    let wave = Wave {
        cluster: session.cluster,
        bands: &job.partitions.bands,
        space: job.space,
        cores: Cores::new(threads),
        worker_bytes: threads * job.settings.chunk_bytes() / workers.min(slots.len()).max(threads),
        scratch: job.space.create()?,
        started_at,
        counters,
    };

    let owners =
        shards.iter().flat_map(|shard| std::iter::repeat_n(shard.id, job.partitions.count_in(shard.id)));
    let segments = Vec::from_iter(owners.zip(slots.iter_mut().map(std::mem::take)));
    let new_workspace = || Ok(Workspace { table: Default::default(), sorted: job.space.create()? });
    let partitions = parallel::map_with(segments, workers, new_workspace, |workspace, (shard, segments)| {
        partition::number(shard, segments, &wave, workspace).inspect(|_| progress.inc(1))
    })?;

    let counts: FxHashMap<(TermKind, Bucket), u64> =
        partitions.iter().flat_map(|it| it.new_counts.clone()).collect();
    all.new_terms += counts.values().sum::<u64>();
    let counts =
        ShardCounters::new(buckets, |kind, bucket| counts.get(&(kind, bucket)).copied().unwrap_or(0));
    let (_, first) = session.count(progress, || Ok(LoadStep::ReserveIds(counts.clone())))?;

    let mut files = BTreeMap::from_iter(shards.iter().map(|shard| (shard.id, Vec::new())));
    for (shard, file) in build_dictionaries(job, &partitions, &first)? {
        files.entry(shard).or_default().push(file);
    }
    let adopt = || Ok(LoadStep::adopt(buckets, job.stager.stage(&files)?));
    let adopted = match session.step(progress, adopt)? {
        LoadOutcome::Adopted { commit, is_contested } => {
            all.complete_at = commit;
            Adopted { first, contested_at: is_contested.then_some(commit) }
        }
        other => return Err(unexpected(other)),
    };
    drop(files);

    let settled = parallel::map(partitions, workers, |partition| {
        partition.settle(&wave, &adopted, id_scratch).inspect(|_| progress.inc(1))
    })?;
    for (slot, partition) in slots.iter_mut().zip(settled) {
        *slot = partition.ids;
        all.new_terms -= partition.lost_races;
        all.lost_races += partition.lost_races;
    }
    Ok(())
}

/// Builds the files of the new terms, and sends them ahead.
fn build_dictionaries(
    job: &Job<'_>,
    partitions: &[NumberedPartition],
    first: &ShardCounters,
) -> Result<Vec<(ShardId, BuiltFile)>> {
    let (is_confined, threads) = (job.session.cluster.is_confined(), job.settings.threads);
    let shards = Vec::from_iter(partitions.chunk_by(|a, b| a.shard == b.shard));
    let files_max = if is_confined { 1 } else { threads.div_ceil(shards.len()) };
    let count_new = |partitions: &[NumberedPartition]| {
        partitions.iter().map(NumberedPartition::new_term_count).sum::<u64>()
    };
    let groups = Vec::from_iter(shards.into_iter().flat_map(|partitions| {
        let file_count = (count_new(partitions) / FILE_TERMS_MIN).clamp(1, files_max as u64) as usize;
        partitions
            .chunks(partitions.len().div_ceil(file_count))
            .filter(|group| count_new(group) > 0)
            .enumerate()
    }));
    job.stager.sending_ahead(|send| {
        parallel::map_with(
            groups,
            threads,
            || Ok(job.space.create()?),
            |scratch, (index, group)| {
                let shard = group[0].shard;
                let name = if is_confined {
                    write_list(scratch, group)?
                } else {
                    write_dictionary(job, scratch, group, first)?;
                    format!("terms{index}")
                };
                let file = BuiltFile { name, bytes: scratch.end_stream()? };
                send(shard, &file);
                Ok((shard, file))
            },
        )
    })
}

/// Gives the list's name.
fn write_list(scratch: &mut Scratch, partitions: &[NumberedPartition]) -> Result<String> {
    let mut writer = ListWriter::new(&*scratch, ListKind::Terms);
    partitions.iter().try_for_each(|it| it.visit_new_terms(|_, term| writer.push_term(term)))?;
    writer.finish()
}

fn write_dictionary(
    job: &Job<'_>,
    scratch: &mut Scratch,
    partitions: &[NumberedPartition],
    first: &ShardCounters,
) -> Result<()> {
    let mut writer = DictionaryWriter::new(BufWriter::with_capacity(WRITE_BYTES, &*scratch))
        .in_format(job.session.cluster.layout().format);
    partitions
        .iter()
        .try_for_each(|it| it.visit_new_terms(|id, term| writer.push(reserved_id(id, first), term)))?;
    writer.finish().map(drop)
}

impl Numbered {
    /// The ids of a chunk's terms, partition by partition.
    pub fn ids_of_chunk(&self, chunk: usize) -> Result<Vec<Id>> {
        let mut ids = Vec::new();
        for partition in &self.ids {
            ids.extend(
                bytemuck::pod_collect_to_vec::<u8, u64>(&partition.get(chunk)?.read_all()?)
                    .into_iter()
                    .map(Id),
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
                    let bucket = job.partitions.bands.bucket(term);
                    let shard = job.placement.shards()[job.placement.index_of(bucket)].id;
                    by_shard.entry(shard).or_default().push(term);
                }
            }
        }
        let found = parallel::map(by_shard, look_ups_max(job), |(shard, terms)| {
            lookup::ids_of(job.session.cluster, shard, self.complete_at, terms.into_iter())
        })?;
        for id in found.into_iter().flatten() {
            ids.push(id.ok_or_else(|| Error::Internal("a term is missing from its dictionary".into()))?);
        }
        Ok(ids)
    }
}

//! Steps 3 and 4: sorts each chunk in all six orders, and merges the pieces into one run for each shard and
//! order, in the store's own format.

mod merge;
mod sorted;

use std::collections::BTreeMap;
use std::io::BufWriter;

use hexad_log::Additions;
use hexad_model::{BUCKETS, Bucket, Hubs, Id, Order, Result, ShardId, Side};
use hexad_node::load::confined::{ListKind, ListWriter};
use hexad_store::RunWriter;
use indicatif::ProgressBar;
use parking_lot::Mutex;

use self::sorted::SortedWriter;
use crate::input::chunk::{Chunk, LocalQuad};
use crate::load::Job;
use crate::parallel;
use crate::scratch::{Extent, Extents, Scratch, WRITE_BYTES};
use crate::staging::BuiltFile;
use crate::terms::Numbered;

const GATHERED_ENTRIES: usize = 256;

/// The sorted pieces of one run.
pub(crate) struct Pieces {
    /// A position in the placement.
    shard: usize,
    order: Order,
    extents: Extents,
}

pub(crate) struct Runs {
    /// For each shard that has any.
    pub files: BTreeMap<ShardId, Vec<BuiltFile>>,
    /// Repeats are not counted.
    pub additions: Additions,
}

pub(crate) fn sort(
    job: &Job<'_>,
    chunks: Vec<Chunk>,
    numbered: Numbered,
    hubs: &Hubs,
    progress: &ProgressBar,
) -> Result<Vec<Pieces>> {
    let shard_of: Vec<u16> =
        (0..BUCKETS as Bucket).map(|bucket| job.placement.index_of(bucket) as u16).collect();
    // A file for each order, so that the space comes back as the runs are finished.
    let new_scratches = || Order::ALL.iter().map(|_| Ok(job.space.create()?)).collect::<Result<Vec<_>>>();
    let chunks = chunks.into_iter().enumerate();
    let shards = job.placement.shards().len();
    let runs = Order::ALL.into_iter().flat_map(|order| (0..shards).map(move |shard| (order, shard)));
    let runs = Mutex::new(Vec::from_iter(runs.map(|(order, shard)| Pieces {
        shard,
        order,
        extents: Extents::default(),
    })));
    parallel::map_with(chunks, job.settings.threads, new_scratches, |scratches, (index, chunk)| {
        job.session.cluster.stop.check()?;
        let mut ids = numbered.ids_of_chunk(index)?;
        ids.extend(bytemuck::pod_collect_to_vec::<u8, u64>(&chunk.known_ids.read_all()?).into_iter().map(Id));
        let mut quads: Vec<LocalQuad> = bytemuck::pod_collect_to_vec(&chunk.quads.read_all()?);
        let ids = rank(ids, &mut quads);
        for (order, shard, extent) in sort_chunk(&quads, &ids, &shard_of, hubs, scratches)? {
            runs.lock()[order as usize * shards + usize::from(shard)].extents.push(extent)?;
        }
        progress.inc(1);
        Ok(())
    })?;

    let mut runs = runs.into_inner();
    // Loaders that went through the shards in step would all be sending to the same few nodes.
    let first = rand::random_range(0..shards);
    runs.chunks_mut(shards).for_each(|of_order| of_order.rotate_left(first));
    runs.retain(|run| run.extents.len() > 0);
    Ok(runs)
}

/// Sorts a chunk's ids, and renumbers its quads to match. A quad then sorts as one 128-bit number, which is
/// several times faster than as four ids.
fn rank(ids: Vec<Id>, quads: &mut [LocalQuad]) -> Vec<Id> {
    let mut sorted: Vec<(Id, u32)> = ids.into_iter().zip(0..).collect();
    sorted.sort_unstable_by_key(|(id, _)| *id);
    let mut ranks = vec![0; sorted.len()];
    (0..).zip(&sorted).for_each(|(rank, (_, number))| ranks[*number as usize] = rank);
    quads.as_flattened_mut().iter_mut().for_each(|number| *number = ranks[*number as usize]);
    sorted.into_iter().map(|(id, _)| id).collect()
}

fn sort_chunk(
    quads: &[LocalQuad],
    ids: &[Id],
    shard_of_bucket: &[u16],
    hubs: &Hubs,
    scratches: &mut [Scratch],
) -> Result<Vec<(Order, u16, Extent)>> {
    /// In place of a hub's shard: its entries go with their subjects.
    const HUB: u16 = u16::MAX;
    let as_subject: Vec<u16> = ids.iter().map(|id| shard_of_bucket[usize::from(id.bucket())]).collect();
    let as_object: Vec<u16> = ids
        .iter()
        .zip(&as_subject)
        .map(|(&id, &shard)| if hubs.get(id).is_some() { HUB } else { shard })
        .collect();

    let mut pieces = Vec::new();
    let (mut keys, mut entries) = (vec![0u128; quads.len()], Vec::new());
    for side in Side::BOTH {
        let shard_of = |&[subject, _, object, _]: &LocalQuad| match (side, as_object[object as usize]) {
            (Side::Subject, _) | (Side::Object, HUB) => as_subject[subject as usize],
            (Side::Object, shard) => shard,
        };
        let shards: Vec<u16> = quads.iter().map(shard_of).collect();
        let mut starts = vec![0; BUCKETS + 1];
        shards.iter().for_each(|&shard| starts[usize::from(shard) + 1] += 1);
        (0..BUCKETS).for_each(|shard| starts[shard + 1] += starts[shard]);

        for order in side.orders() {
            let [a, b, c] = order.positions();
            let mut next = starts.clone();
            for (quad, &shard) in quads.iter().zip(&shards) {
                let columns = [quad[a], quad[b], quad[c], quad[3]];
                keys[next[usize::from(shard)]] =
                    columns.into_iter().fold(0, |key, rank| key << 32 | u128::from(rank));
                next[usize::from(shard)] += 1;
            }
            for (shard, bounds) in (0..).zip(starts.windows(2)).filter(|(_, bounds)| bounds[0] < bounds[1]) {
                let keys = &mut keys[bounds[0]..bounds[1]];
                keys.sort_unstable();
                let mut writer = SortedWriter::new(&mut scratches[order as usize]);
                for keys in keys.chunks(GATHERED_ENTRIES) {
                    // In a loop of its own, so that the misses in `ids` overlap.
                    entries.clear();
                    entries.extend(keys.iter().map(|key| {
                        let id = |shift: u32| ids[(key >> shift) as u32 as usize].0;
                        [id(96), id(64), id(32), id(0)]
                    }));
                    entries.iter().try_for_each(|entry| writer.push(*entry))?;
                }
                pieces.push((order, shard, writer.finish()?));
            }
        }
    }
    Ok(pieces)
}

/// Builds the runs and sends them ahead.
pub(crate) fn build(job: &Job<'_>, runs: Vec<Pieces>, progress: &ProgressBar) -> Result<Runs> {
    let shards = job.placement.shards();
    let new_scratch = || Ok(job.space.create()?);
    let built = job.stager.sending_ahead(|send| {
        parallel::map_with(runs, job.settings.threads, new_scratch, |scratch, run| {
            let start = scratch.len();
            let (name, entries) = if job.session.cluster.is_confined() {
                let mut writer = ListWriter::new(&mut *scratch, ListKind::Triples(run.order));
                let entries =
                    merge_until_stopped(job, run.extents, |[a, b, c, _]| writer.push_triple([a, b, c]))?;
                (writer.finish()?, entries)
            } else {
                let mut writer =
                    RunWriter::new(BufWriter::with_capacity(WRITE_BYTES, &mut *scratch), run.order)
                        .in_format(job.session.cluster.layout().format);
                let entries = merge_until_stopped(job, run.extents, |entry| writer.push(entry))?;
                writer.finish()?;
                (format!("{:?}", run.order).to_lowercase(), entries)
            };
            let file = BuiltFile { name, bytes: scratch.since(start) };
            send(shards[run.shard].id, &file);
            progress.inc(1);
            Ok((run.shard, file, entries))
        })
    })?;
    // Each ordering has each quad once.
    let quads = built.iter().map(|(_, _, entries)| entries.quads).sum::<u64>() / Order::ALL.len() as u64;
    let graphs = built.iter().map(|(_, _, entries)| entries.graph);
    let graph = graphs.reduce(|one, other| one.filter(|_| one == other)).flatten();
    let mut files = BTreeMap::<_, Vec<_>>::new();
    built.into_iter().for_each(|(shard, file, _)| files.entry(shards[shard].id).or_default().push(file));
    Ok(Runs { files, additions: Additions { graph, quads } })
}

/// Returns what it has emitted.
#[inline]
fn merge_until_stopped(
    job: &Job<'_>,
    pieces: Extents,
    mut emit: impl FnMut([Id; 4]) -> Result<()>,
) -> Result<Additions> {
    const CHECK_EVERY_ENTRIES: u64 = 1 << 20;
    let (mut entries, mut only_graph) = (0, None);
    merge::merge(pieces, job.settings.chunk_bytes(), job.space, |[a, b, c, graph]| {
        if entries % CHECK_EVERY_ENTRIES == 0 {
            job.session.cluster.stop.check()?;
        }
        only_graph = Some(Id(graph)).filter(|&graph| entries == 0 || only_graph == Some(graph));
        entries += 1;
        emit([Id(a), Id(b), Id(c), Id(graph)])
    })?;
    Ok(Additions { graph: only_graph, quads: entries })
}

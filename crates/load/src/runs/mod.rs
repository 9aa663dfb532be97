//! Steps 3 and 4: deals the quads out among the shards, and makes one run of each shard's for each ordering, in the store's own
//! format. A shard's part that fits in memory is sorted there and written at once. A larger one is sorted in batches, which are
//! then merged.

mod batch;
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

use self::batch::BatchSorter;
use self::sorted::{Entry, SortedWriter};
use crate::input::chunk::{Chunk, LocalQuad};
use crate::load::Job;
use crate::parallel;
use crate::scratch::{Extent, Extents, Scratch, WRITE_BYTES};
use crate::staging::BuiltFile;
use crate::terms::Numbered;

const GATHERED_ENTRIES: usize = 256;
/// No extent of a batch has more than one part in this many of it, so that batches are nearly full.
const EXTENT_PARTS: usize = 8;

/// Some entries of one shard and side, and their number.
type Batch = (Extents, usize);

/// What one thread makes some of a shard's runs from.
pub(crate) struct Pieces {
    /// A position in the placement.
    shard: usize,
    content: Content,
}

enum Content {
    /// For three runs.
    Unsorted(Side, Batch),
    Sorted(Order, Extents),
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
    let shards = job.placement.shards().len();
    let (mut all, mut to_sort) = (Vec::new(), Vec::new());
    for (side, of_shards) in Side::BOTH.into_iter().zip(deal(job, chunks, numbered, hubs, progress)?) {
        for (shard, mut batches) in of_shards.into_iter().enumerate() {
            let only = if batches.len() == 1 { batches.pop() } else { None };
            all.extend(only.map(|batch| Pieces { shard, content: Content::Unsorted(side, batch) }));
            to_sort.extend(batches.into_iter().map(|batch| (side, shard, batch)));
        }
    }

    progress.inc_length(to_sort.len() as u64);
    let sorted = Mutex::new(BTreeMap::<_, Extents>::new());
    // A file for each order, so that the space comes back as the runs are finished.
    let new_state = || Ok((BatchSorter::default(), new_scratches(job, Order::ALL.len())?));
    parallel::map_with(
        to_sort,
        job.settings.threads,
        new_state,
        |(sorter, scratches), (side, shard, batch)| {
            sorter.sort(side, batch, |order, entries| {
                job.session.cluster.stop.check()?;
                let extent = sorted::write(&mut scratches[order as usize], entries)?;
                Ok(sorted.lock().entry((order as usize, shard)).or_default().push(extent)?)
            })?;
            progress.inc(1);
            Ok(())
        },
    )?;
    for ((order, shard), extents) in sorted.into_inner() {
        all.push(Pieces { shard, content: Content::Sorted(Order::ALL[order], extents) });
    }

    // Loaders that went through the shards in step would all be sending to the same few nodes.
    let first = rand::random_range(0..shards);
    all.sort_by_key(|pieces| {
        let stage = match pieces.content {
            Content::Sorted(order, _) => order as usize,
            Content::Unsorted(side, _) => Order::ALL.len() + side as usize,
        };
        (stage, (pieces.shard + first) % shards)
    });
    Ok(all)
}

fn new_scratches(job: &Job<'_>, count: usize) -> Result<Vec<Scratch>> {
    (0..count).map(|_| Ok(job.space.create()?)).collect()
}

/// The batches of each side and shard.
fn deal(
    job: &Job<'_>,
    chunks: Vec<Chunk>,
    numbered: Numbered,
    hubs: &Hubs,
    progress: &ProgressBar,
) -> Result<[Vec<Vec<Batch>>; 2]> {
    let shard_of: Vec<u16> =
        (0..BUCKETS as Bucket).map(|bucket| job.placement.index_of(bucket) as u16).collect();
    let batch_entries = job.settings.chunk_bytes() / batch::ENTRY_BYTES;
    let no_batches = |_| Vec::from_iter(job.placement.shards().iter().map(|_| Vec::<Batch>::new()));
    let all = Mutex::new(Side::BOTH.map(no_batches));
    let (chunks, new_state) = (chunks.into_iter().enumerate(), || new_scratches(job, Side::BOTH.len()));
    parallel::map_with(chunks, job.settings.threads, new_state, |scratches, (index, chunk)| {
        job.session.cluster.stop.check()?;
        let mut ids = numbered.ids_of_chunk(index)?;
        ids.extend(bytemuck::pod_collect_to_vec::<u8, u64>(&chunk.known_ids.read_all()?).into_iter().map(Id));
        let quads: Vec<LocalQuad> = bytemuck::pod_collect_to_vec(&chunk.quads.read_all()?);
        deal_chunk(&quads, &ids, &shard_of, hubs, |side, shard, quads| {
            for quads in quads.chunks(batch_entries / EXTENT_PARTS) {
                let extent = write_with_ids(&mut scratches[side as usize], quads, &ids)?;
                let batches = &mut all.lock()[side as usize][shard];
                if batches.last().is_none_or(|(_, count)| count + quads.len() > batch_entries) {
                    batches.push(Batch::default());
                }
                let (extents, count) = batches.last_mut().expect("there is one");
                extents.push(extent)?;
                *count += quads.len();
            }
            Ok(())
        })?;
        progress.inc(1);
        Ok(())
    })?;
    Ok(all.into_inner())
}

/// Gives `emit` the quads of each side and shard, with the columns of a [batch].
fn deal_chunk(
    quads: &[LocalQuad],
    ids: &[Id],
    shard_of_bucket: &[u16],
    hubs: &Hubs,
    mut emit: impl FnMut(Side, usize, &[LocalQuad]) -> Result<()>,
) -> Result<()> {
    /// In place of a hub's shard: its entries go with their subjects.
    const HUB: u16 = u16::MAX;
    let as_subject: Vec<u16> = ids.iter().map(|id| shard_of_bucket[usize::from(id.bucket())]).collect();
    let as_object: Vec<u16> = ids
        .iter()
        .zip(&as_subject)
        .map(|(&id, &shard)| if hubs.get(id).is_some() { HUB } else { shard })
        .collect();

    let mut dealt = vec![LocalQuad::default(); quads.len()];
    for side in Side::BOTH {
        let shard_of = |&[subject, _, object, _]: &LocalQuad| match (side, as_object[object as usize]) {
            (Side::Subject, _) | (Side::Object, HUB) => as_subject[subject as usize],
            (Side::Object, shard) => shard,
        };
        let shards: Vec<u16> = quads.iter().map(shard_of).collect();
        let mut starts = vec![0; BUCKETS + 1];
        shards.iter().for_each(|&shard| starts[usize::from(shard) + 1] += 1);
        (0..BUCKETS).for_each(|shard| starts[shard + 1] += starts[shard]);

        let ([a, b, c], mut next) = (batch::orders_of(side)[0].positions(), starts.clone());
        for (quad, &shard) in quads.iter().zip(&shards) {
            dealt[next[usize::from(shard)]] = [quad[a], quad[b], quad[c], quad[3]];
            next[usize::from(shard)] += 1;
        }
        for (shard, bounds) in starts.windows(2).enumerate().filter(|(_, bounds)| bounds[0] < bounds[1]) {
            emit(side, shard, &dealt[bounds[0]..bounds[1]])?;
        }
    }
    Ok(())
}

fn write_with_ids(scratch: &mut Scratch, quads: &[LocalQuad], ids: &[Id]) -> Result<Extent> {
    let (mut writer, mut entries) = (SortedWriter::new(scratch), Vec::new());
    for quads in quads.chunks(GATHERED_ENTRIES) {
        // In a loop of its own, so that the misses in `ids` overlap.
        entries.clear();
        entries.extend(quads.iter().map(|quad| quad.map(|number| ids[number as usize].0)));
        entries.iter().try_for_each(|entry| writer.push(*entry))?;
    }
    writer.finish()
}

/// Builds the runs and sends them ahead.
pub(crate) fn build(job: &Job<'_>, runs: Vec<Pieces>, progress: &ProgressBar) -> Result<Runs> {
    let shards = job.placement.shards();
    let new_state = || Ok((BatchSorter::default(), job.space.create()?));
    let built = job.stager.sending_ahead(|send| {
        parallel::map_with(
            runs,
            job.settings.threads,
            new_state,
            |(sorter, scratch), Pieces { shard, content }| {
                let mut built = Vec::new();
                let mut finish = |writer: FileWriter<'_>| {
                    let (file, additions) = writer.finish()?;
                    send(shards[shard].id, &file);
                    built.push((shard, file, additions));
                    Ok(())
                };
                match content {
                    Content::Unsorted(side, batch) => sorter.sort(side, batch, |order, entries| {
                        let mut writer = FileWriter::new(job, scratch, order);
                        writer.push(entries)?;
                        finish(writer)
                    })?,
                    Content::Sorted(order, extents) => {
                        let mut writer = FileWriter::new(job, scratch, order);
                        merge::merge(extents, job.settings.chunk_bytes(), job.space, |entries| {
                            writer.push(entries)
                        })?;
                        finish(writer)?;
                    }
                }
                progress.inc(1);
                Ok(built)
            },
        )
    })?;
    let built = Vec::from_iter(built.into_iter().flatten());
    // Each ordering has each quad once.
    let quads = built.iter().map(|(_, _, entries)| entries.quads).sum::<u64>() / Order::ALL.len() as u64;
    let graphs = built.iter().map(|(_, _, entries)| entries.graph);
    let graph = graphs.reduce(|one, other| one.filter(|_| one == other)).flatten();
    let mut files = BTreeMap::<_, Vec<_>>::new();
    built.into_iter().for_each(|(shard, file, _)| files.entry(shards[shard].id).or_default().push(file));
    Ok(Runs { files, additions: Additions { graph, quads } })
}

/// Writes one ordering's file at the end of a scratch file.
struct FileWriter<'a> {
    job: &'a Job<'a>,
    order: Order,
    scratch: &'a Scratch,
    encoder: Encoder<'a>,
    additions: Additions,
}

enum Encoder<'a> {
    /// For a confined load, whose runs the nodes make.
    List(Box<ListWriter<&'a Scratch>>),
    Run(Box<RunWriter<BufWriter<&'a Scratch>>>),
}

impl<'a> FileWriter<'a> {
    fn new(job: &'a Job<'a>, scratch: &'a Scratch, order: Order) -> Self {
        let cluster = job.session.cluster;
        let encoder = if cluster.is_confined() {
            Encoder::List(Box::new(ListWriter::new(scratch, ListKind::Triples(order))))
        } else {
            let writer = RunWriter::new(BufWriter::with_capacity(WRITE_BYTES, scratch), order);
            Encoder::Run(Box::new(writer.in_format(cluster.layout().format)))
        };
        Self { job, order, scratch, encoder, additions: Additions { graph: None, quads: 0 } }
    }

    fn push(&mut self, entries: &[Entry]) -> Result<()> {
        self.job.session.cluster.stop.check()?;
        let (Some(&[.., graph]), Additions { graph: only_graph, quads }) =
            (entries.first(), &mut self.additions)
        else {
            return Ok(());
        };
        let is_only =
            (*quads == 0 || *only_graph == Some(Id(graph))) && entries.iter().all(|entry| entry[3] == graph);
        (*only_graph, *quads) = (is_only.then_some(Id(graph)), *quads + entries.len() as u64);
        match &mut self.encoder {
            Encoder::List(writer) => {
                entries.iter().try_for_each(|&[a, b, c, _]| writer.push_triple([a, b, c].map(Id)))
            }
            Encoder::Run(writer) => entries.iter().try_for_each(|entry| writer.push(entry.map(Id))),
        }
    }

    fn finish(self) -> Result<(BuiltFile, Additions)> {
        let name = match self.encoder {
            Encoder::List(writer) => writer.finish()?,
            Encoder::Run(writer) => writer.finish().map(|_| format!("{:?}", self.order).to_lowercase())?,
        };
        Ok((BuiltFile { name, bytes: self.scratch.end_stream()? }, self.additions))
    }
}

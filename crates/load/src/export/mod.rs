//! Reads one snapshot of the whole store as N-Quads, for a dump or a backup.
//!
//! An export opens a load that it never commits. The commit that opened it is the snapshot. While it is open,
//! no shard splits and no replica forgets that snapshot, and if the client vanishes it expires like any load.
//!
//! Each shard is read a page at a time, and a page names the quad that it follows. So nodes keep no cursors,
//! and when a replica fails the next page simply comes from another.

pub(crate) mod backup;
pub(crate) mod dump;
mod take_name;

use std::fmt::Write;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use hexad_model::{
    Commit, CommitNumber, Error, Id, Inline, Placement, Quad, Result, ShardId, TermList, TermRef,
};
use hexad_node::load::{QuadsAfter, ReadCommit};
use indicatif::ProgressBar;
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::progress::{Amount, progress_bar};
use crate::session::Session;
use crate::{lookup, parallel};

/// Text is handed on in pieces of about this size.
const PIECE_BYTES: usize = 4 << 20;
/// About the most text of terms that one thread holds. A page with more is written in parts.
const TERMS_BYTES_MAX: usize = 16 << 20;

/// Where an export finds the text of ids.
trait Dictionaries: Sync {
    /// How many shards one thread asks for terms at once.
    const LOOKUPS_AT_ONCE: usize;

    /// In order.
    fn shards(&self) -> Vec<ShardId>;
    /// The terms of as many of the first `ids` as are soon read.
    fn first_terms(&self, shard: ShardId, ids: &[Id]) -> Result<TermList>;
}

struct ClusterDictionaries<'a> {
    cluster: &'a Cluster,
    placement: &'a Placement,
    at: Commit,
}

impl Dictionaries for ClusterDictionaries<'_> {
    const LOOKUPS_AT_ONCE: usize = 8;

    fn shards(&self) -> Vec<ShardId> {
        self.placement.shards().iter().map(|shard| shard.id).collect()
    }

    fn first_terms(&self, shard: ShardId, ids: &[Id]) -> Result<TermList> {
        lookup::first_terms(self.cluster, shard, self.at, ids)
    }
}

#[derive(Debug, clap::Args)]
pub(crate) struct ExportOptions {
    /// How many pages are read at once. More is faster, and takes more from queries
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// Show no progress and no summary
    #[arg(long, short)]
    quiet: bool,
}

pub(crate) struct Exported {
    pub at: Commit,
    pub commit: CommitNumber,
    pub quads: u64,
    pub has_named_graphs: bool,
}

/// Tells `begin` the snapshot's commit. Then gives `sink` whole lines, from several threads and in no order.
pub(crate) fn export(
    cluster: &Cluster,
    options: &ExportOptions,
    begin: impl FnOnce(CommitNumber) -> Result<()>,
    sink: impl Fn(&str) -> Result<()> + Sync,
) -> Result<Exported> {
    let progress = progress_bar("export", Amount::Quads, options.quiet);
    let read = |at| {
        begin(cluster.fetch_layout(at)?.timeline.number_of(at))?;
        export_at(cluster, at, options.threads.max(1), &progress, &sink)
    };
    let session = match Session::open(cluster, &progress) {
        // A log on full disks still serves reads. A replica that has forgotten the snapshot by then says so.
        Err(error @ (Error::Unavailable(_) | Error::Disk(_))) => {
            return read(cluster.ask_anyone_briefly(&ReadCommit).map_err(|_| error)?);
        }
        session => session?,
    };
    session.while_alive(|| {
        let exported = read(session.load);
        session.abandon();
        exported
    })
}

fn export_at(
    cluster: &Cluster,
    at: Commit,
    threads: usize,
    progress: &ProgressBar,
    sink: &(impl Fn(&str) -> Result<()> + Sync),
) -> Result<Exported> {
    let placement = cluster.fetch_layout(at)?.placement.clone();
    let (sender, pages) = crossbeam_channel::bounded::<Vec<Quad>>(threads);
    let has_named_graphs = &AtomicBool::new(false);
    let read_shard = move |shard: ShardId| {
        let (mut after, mut quads) = (None, 0);
        loop {
            let page = cluster.ask_shard(shard, &QuadsAfter { shard, at, after })?;
            let Some(&last) = page.last() else { return Ok(quads) };
            (after, quads) = (Some(last), quads + page.len() as u64);
            has_named_graphs.fetch_or(page.iter().any(|quad| quad.graph != Id::DEFAULT_GRAPH), Relaxed);
            sender.send(page).map_err(|_| Error::Internal("the export's writers have stopped".into()))?;
        }
    };
    let counts = std::thread::scope(|scope| {
        for pages in vec![pages; threads] {
            let placement = &placement;
            scope.spawn(move || {
                for page in pages {
                    match write_page(&ClusterDictionaries { cluster, placement, at }, &page, sink) {
                        Ok(()) => progress.inc(page.len() as u64),
                        Err(error) => return cluster.stop.raise(error),
                    }
                }
            });
        }
        parallel::map(placement.shards().iter().map(|shard| shard.id), threads, read_shard)
    });
    cluster.stop.check()?;
    Ok(Exported {
        at,
        commit: cluster.layout().timeline.number_of(at),
        quads: counts?.into_iter().sum(),
        has_named_graphs: has_named_graphs.load(Relaxed),
    })
}

fn write_page(
    dictionaries: &impl Dictionaries,
    page: &[Quad],
    sink: &impl Fn(&str) -> Result<()>,
) -> Result<()> {
    let (mut rest, mut step) = (page, page.len());
    while let Some(quads) = rest.get(..step.min(rest.len())).filter(|quads| !quads.is_empty()) {
        let bytes_max = if quads.len() == 1 { usize::MAX } else { TERMS_BYTES_MAX };
        match write_within(dictionaries, quads, bytes_max, sink)? {
            None => step = quads.len().div_ceil(8),
            Some(terms_bytes) => {
                rest = &rest[quads.len()..];
                if terms_bytes < TERMS_BYTES_MAX / 4 {
                    step = page.len().min(2 * step);
                }
            }
        }
    }
    Ok(())
}

/// Writes the quads, and returns the size of their terms. If that is more than `bytes_max`, it writes nothing.
fn write_within<D: Dictionaries>(
    dictionaries: &D,
    page: &[Quad],
    bytes_max: usize,
    sink: &impl Fn(&str) -> Result<()>,
) -> Result<Option<usize>> {
    let columns = |quad: &Quad| {
        [quad.subject, quad.predicate, quad.object, quad.graph]
            .into_iter()
            .filter(|&id| id != Id::DEFAULT_GRAPH)
    };
    let mut ids: Vec<Id> = page.iter().flat_map(columns).collect();
    ids.sort_unstable();
    ids.dedup();

    let mut inline = Spellings::default();
    let shards = dictionaries.shards();
    let mut stored = vec![Vec::new(); shards.len()];
    for &id in &ids {
        match Inline::from_id(id) {
            Some(value) => inline.push(id, value.to_term().as_ref()),
            None => stored[shards.partition_point(|shard| shard.end <= id.bucket())].push(id),
        }
    }
    let terms_bytes = AtomicUsize::new(0);
    let stored = parallel::map(shards.into_iter().zip(stored), D::LOOKUPS_AT_ONCE, |(shard, ids)| {
        let (mut spellings, mut rest) = (Spellings::default(), &ids[..]);
        while !rest.is_empty() && terms_bytes.load(Relaxed) <= bytes_max {
            let (terms, before) = (dictionaries.first_terms(shard, rest)?, spellings.text.len());
            if terms.is_empty() {
                return Err(Error::Internal(format!("shard {shard} gave no term for {:?}", rest[0])));
            }
            rest.iter().zip(terms.iter()).for_each(|(&id, term)| spellings.push(id, term));
            terms_bytes.fetch_add(spellings.text.len() - before, Relaxed);
            rest = &rest[terms.len()..];
        }
        Ok(spellings)
    })?;
    let terms_bytes = terms_bytes.into_inner();
    if terms_bytes > bytes_max {
        return Ok(None);
    }
    let spelling: FxHashMap<Id, &str> = stored.iter().chain([&inline]).flat_map(Spellings::iter).collect();

    let mut text = String::new();
    for quad in page {
        columns(quad).for_each(|id| text.push_str(spelling[&id]));
        text.push_str(".\n");
        if text.len() >= PIECE_BYTES {
            sink(&text)?;
            text.clear();
        }
    }
    if !text.is_empty() {
        sink(&text)?;
    }
    Ok(Some(terms_bytes))
}

/// Terms as N-Quads spells them, each followed by a space.
#[derive(Default)]
struct Spellings {
    text: String,
    ranges: Vec<(Id, std::ops::Range<usize>)>,
}

impl Spellings {
    fn push(&mut self, id: Id, term: TermRef<'_>) {
        let start = self.text.len();
        write!(self.text, "{} ", term.to_rdf()).expect("a string takes any text");
        self.ranges.push((id, start..self.text.len()));
    }

    fn iter(&self) -> impl Iterator<Item = (Id, &str)> {
        self.ranges.iter().map(|(id, range)| (*id, &self.text[range.clone()]))
    }
}

/// One zstd frame. Frames can be joined end to end, so each thread compresses its own pieces.
fn compress(text: &str) -> Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(zstd::DEFAULT_COMPRESSION_LEVEL)?;
    // Without a checksum, a flipped bit can decompress to other terms that are just as valid.
    compressor.include_checksum(true)?;
    Ok(compressor.compress(text.as_bytes())?)
}

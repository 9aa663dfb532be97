//! Writing what a snapshot holds of some buckets as the files of a bulk load, with the same ids.
//!
//! That is how a backup's shard enters a cluster whose shards and commits are others. Every ordering is read in its own
//! order, so nothing is sorted. The files depend only on the snapshot and the arguments, so all replicas write the same.
//! A list is cut into [parts](Extraction::parts), which any number of threads can write in any order.

use std::io::Write;
use std::ops::Range;

use hexad_model::{Bucket, Format, Id, Order, Result, ShardId, Side};

use crate::compaction::{DictionaryMerge, has_terms};
use crate::entry::{Entry, Key};
use crate::run::Run;
use crate::{DictionaryWriter, Matches, RunWriter, Snapshot};

const BATCH_ROWS: usize = 4096;

/// Where an [`Extraction`] writes, one file at a time.
pub trait ExtractedFiles {
    type File: Write;

    /// Begins a file of `order`, or else of the dictionary.
    fn create(&mut self, order: Option<Order>) -> Result<Self::File>;
    fn finish(&mut self, file: Self::File) -> Result<()>;
}

/// What one shard takes from the snapshot of a shard that shares buckets with it.
pub struct Extraction {
    source: Snapshot,
    /// The buckets that both have.
    shard: ShardId,
    /// Sorted. None was spreading at the snapshot.
    hubs: Vec<Id>,
    format: Format,
    piece_bytes: u64,
}

/// A range of one list.
pub enum ExtractedPart {
    Quads(Order, Range<Key>),
    Terms(ShardId),
}

/// What the files of a part hold.
#[derive(Default)]
pub struct Extracted {
    /// For each ordering.
    pub entries: [u64; 6],
    /// Of each kind and bucket.
    pub highest_ids: Vec<Id>,
}

impl Extraction {
    pub fn new(
        source: Snapshot,
        shard: ShardId,
        mut hubs: Vec<Id>,
        format: Format,
        piece_bytes: u64,
    ) -> Self {
        assert!(shard.overlaps(source.shard()));
        hubs.sort_unstable();
        let shard =
            ShardId { start: shard.start.max(source.shard().start), end: shard.end.min(source.shard().end) };
        Self { source, shard, hubs, format, piece_bytes }
    }

    /// Cuts one ordering, or else the dictionary, into parts that mostly fit a file each. Their files, in this order, make
    /// one run. This blocks.
    pub fn parts(&self, list: Option<Order>) -> Result<Vec<ExtractedPart>> {
        let (runs, width) = (self.source.0.runs(), |shard: ShardId| u64::from(shard.end - shard.start));
        let list_bytes: u64 = runs.list(list).iter().map(Run::bytes).sum();
        // With a quarter to spare, or many parts would end in a second, tiny file.
        let bytes = list_bytes * width(self.shard) / width(self.source.shard()) * 5 / 4;
        let count = bytes / self.piece_bytes + 1;
        let Some(order) = list else {
            let cut = |part: u64| self.shard.start + (width(self.shard) * part / count) as Bucket;
            let parts = (0..count).map(|part| ShardId { start: cut(part), end: cut(part + 1) });
            return Ok(parts.map(ExtractedPart::Terms).collect());
        };
        let mut cuts = vec![Key::default()];
        if let Some(run) = runs.index(order).iter().max_by_key(|run| run.summary.entries) {
            for rank in (1..count).map(|part| run.summary.entries * part / count) {
                let piece =
                    (1..run.pieces.len()).take_while(|&it| run.rank_before(it).entries <= rank).count();
                cuts.extend(run.pieces[piece].table.key_near(rank - run.rank_before(piece).entries)?);
            }
        }
        cuts.push([u64::MAX; 3]);
        cuts.dedup();
        Ok(cuts.windows(2).map(|ends| ExtractedPart::Quads(order, ends[0]..ends[1])).collect())
    }

    /// This blocks.
    pub fn write(&self, part: ExtractedPart, files: &mut impl ExtractedFiles) -> Result<Extracted> {
        let mut extracted = Extracted::default();
        match part {
            ExtractedPart::Quads(order, keys) => {
                extracted.entries[order as usize] = self.write_quads(order, keys, files)?
            }
            ExtractedPart::Terms(buckets) => extracted.highest_ids = self.write_terms(buckets, files)?,
        }
        Ok(extracted)
    }

    /// A load that lost a race has left a second id for a term. A merge keeps the first one first.
    fn write_terms(&self, mut buckets: ShardId, files: &mut impl ExtractedFiles) -> Result<Vec<Id>> {
        if self.source.0.layers.hidden.is_some() {
            return Err(hexad_model::Error::Unavailable(format!(
                "shard {} has yet to erase its terms",
                self.shard
            )));
        }
        let (runs, mut highest_ids) = (&self.source.0.runs().dictionaries, Vec::new());
        while has_terms(runs, buckets)? {
            let writer = DictionaryWriter::new(files.create(None)?).in_format(self.format);
            let (file, rest) =
                DictionaryMerge::write_for_load(runs, buckets, writer, self.piece_bytes, &mut highest_ids)?;
            files.finish(file)?;
            buckets = rest;
        }
        Ok(highest_ids)
    }

    fn write_quads(&self, order: Order, keys: Range<Key>, files: &mut impl ExtractedFiles) -> Result<u64> {
        let (mut scan, mut matches) = (self.source.scan_between(order, 0, keys), Matches::default());
        let (mut run, mut entries) = (CutRun::new(order, self.format, self.piece_bytes), 0);
        let takes_all = self.shard == self.source.shard();
        while scan.next(&mut matches, BATCH_ROWS)? {
            for row in 0..matches.len() {
                let key = matches.columns.each_ref().map(|column| column[row]);
                if takes_all || self.holds(order, key) {
                    run.push(files, Entry::new(key.map(|id| id.0), 0, true))?;
                    entries += 1;
                }
            }
        }
        run.finish(files).map(|()| entries)
    }

    fn holds(&self, order: Order, key: [Id; 4]) -> bool {
        let quad = order.quad(key);
        let is_with_subject = order.side() == Side::Subject || self.hubs.binary_search(&quad.object).is_ok();
        self.shard.contains(if is_with_subject { quad.subject } else { quad.object }.bucket())
    }
}

/// Writes sorted entries as files of about one size, which join into one run when they are adopted.
pub(crate) struct CutRun<W> {
    order: Order,
    format: Format,
    piece_bytes: u64,
    writer: Option<RunWriter<W>>,
    previous: Key,
}

impl<W: Write> CutRun<W> {
    pub fn new(order: Order, format: Format, piece_bytes: u64) -> Self {
        Self { order, format, piece_bytes, writer: None, previous: Key::default() }
    }

    #[inline]
    pub fn push(&mut self, files: &mut impl ExtractedFiles<File = W>, entry: Entry) -> Result<()> {
        // Pieces make one run only if no triple spans two.
        let may_end =
            |it: &mut RunWriter<W>| it.size_bytes() >= self.piece_bytes && entry.key() != self.previous;
        if let Some(full) = self.writer.take_if(may_end) {
            files.finish(full.finish()?)?;
        }
        let writer = match &mut self.writer {
            Some(writer) => writer,
            none => none
                .insert(RunWriter::new(files.create(Some(self.order))?, self.order).in_format(self.format)),
        };
        self.previous = entry.key();
        writer.push_entry(entry)
    }

    pub fn finish(self, files: &mut impl ExtractedFiles<File = W>) -> Result<()> {
        self.writer.map_or(Ok(()), |writer| files.finish(writer.finish()?))
    }
}

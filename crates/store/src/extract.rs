//! Writing what a snapshot holds of some buckets as the files of a bulk load, with the same ids.
//!
//! That is how a backup's shard enters a cluster whose shards and commits are others. Every ordering is read in its own
//! order, so nothing is sorted. The files depend only on the snapshot and the arguments, so all replicas write the same.

use std::io::Write;

use hexad_model::{Format, Id, Order, Result, ShardId, Side, TermList};

use crate::compaction::for_each_id;
use crate::copy::HighestIds;
use crate::entry::{Entry, Key};
use crate::piece::DictionaryPiece;
use crate::{DictionaryWriter, Matches, RunWriter, Snapshot};

const BATCH_ROWS: usize = 4096;
/// A longer term is a batch by itself.
const BATCH_TEXT_BYTES: usize = 256 << 10;

/// Where an [`Extraction`] writes, one file at a time.
pub trait ExtractedFiles {
    type File: Write;

    /// Begins a file of `order`, or else of the dictionary.
    fn create(&mut self, order: Option<Order>) -> Result<Self::File>;
    fn finish(&mut self, file: Self::File) -> Result<()>;
}

/// Files of one shard, from the snapshots of shards that share buckets with it.
pub struct Extraction<F> {
    pub files: F,
    shard: ShardId,
    /// Sorted. None was spreading at the snapshots.
    hubs: Vec<Id>,
    format: Format,
    piece_bytes: u64,
    /// How many have been written for each ordering.
    pub entries: [u64; 6],
    highest_ids: HighestIds,
}

impl<F: ExtractedFiles> Extraction<F> {
    pub fn new(files: F, shard: ShardId, mut hubs: Vec<Id>, format: Format, piece_bytes: u64) -> Self {
        hubs.sort_unstable();
        Self { files, shard, hubs, format, piece_bytes, entries: [0; 6], highest_ids: HighestIds::default() }
    }

    /// Writes the shard's part of one ordering of `source`, or else of its dictionary. This blocks.
    pub fn add(&mut self, source: &Snapshot, order: Option<Order>) -> Result<()> {
        if let Some(order) = order {
            return self.add_quads(source, order);
        }
        for run in &source.0.runs().dictionaries {
            // A merge that is half done has put the earlier buckets into another run.
            let start = self.shard.start.max(source.shard().start).max(run.first_bucket());
            let buckets = start..self.shard.end.min(source.shard().end);
            run.pieces
                .iter()
                .try_for_each(|piece| self.add_terms(source, piece, |id| buckets.contains(&id.bucket())))?;
        }
        Ok(())
    }

    /// The files, and the highest id of each kind and bucket in them.
    pub fn finish(self) -> (F, Vec<Id>) {
        (self.files, self.highest_ids.into_vec())
    }

    fn add_terms(
        &mut self,
        source: &Snapshot,
        piece: &DictionaryPiece,
        is_wanted: impl Fn(Id) -> bool,
    ) -> Result<()> {
        let (mut writer, mut ids, mut outcome) = (None, Vec::new(), Ok(()));
        for_each_id(piece, |id| {
            ids.extend(Some(id).filter(|&id| outcome.is_ok() && is_wanted(id)));
            if ids.len() == BATCH_ROWS {
                outcome = self.write_terms(source, &std::mem::take(&mut ids), &mut writer);
            }
        })?;
        outcome?;
        self.write_terms(source, &ids, &mut writer)?;
        writer.map_or(Ok(()), |writer| self.files.finish(writer.finish()?))
    }

    fn write_terms(
        &mut self,
        source: &Snapshot,
        ids: &[Id],
        writer: &mut Option<DictionaryWriter<F::File>>,
    ) -> Result<()> {
        let mut terms = TermList::default();
        if !source.terms_within(ids, if ids.len() > 1 { BATCH_TEXT_BYTES } else { usize::MAX }, &mut terms)? {
            drop(terms);
            return ids
                .chunks(ids.len().div_ceil(4))
                .try_for_each(|ids| self.write_terms(source, ids, writer));
        }
        for ((&id, term), first_id) in ids.iter().zip(terms.iter()).zip(source.first_ids(ids, &terms)?) {
            // A load that lost a race has left a second id, which no quad uses. In the new files it might come first.
            if first_id.is_some_and(|first| first != id) {
                continue;
            }
            let writer = match writer {
                Some(writer) => writer,
                None => writer.insert(DictionaryWriter::new(self.files.create(None)?).in_format(self.format)),
            };
            writer.push(id, term)?;
            self.highest_ids.note(id);
        }
        Ok(())
    }

    fn add_quads(&mut self, source: &Snapshot, order: Order) -> Result<()> {
        let (mut scan, mut matches) = (source.scan(order, 0, vec![[Id(0); 3]]), Matches::default());
        let mut run = CutRun::new(order, self.format, self.piece_bytes);
        let takes_all = self.shard.covers(source.shard());
        while scan.next(&mut matches, BATCH_ROWS)? {
            for row in 0..matches.len() {
                let key = matches.columns.each_ref().map(|column| column[row]);
                if !takes_all && !self.holds(order, key) {
                    continue;
                }
                run.push(&mut self.files, Entry::new(key.map(|id| id.0), 0, true))?;
                self.entries[order as usize] += 1;
            }
        }
        run.finish(&mut self.files)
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

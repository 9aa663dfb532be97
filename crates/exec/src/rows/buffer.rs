//! Batches that wait for their turn: in memory while there is room, and in a file from then on.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Error, Result};
use hexad_runtime::ScratchFile;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::Batch;
use crate::budget::{Grant, Share};

/// A spilled batch's length and checksum.
const HEADER_BYTES: usize = 16;
const REMOVED_IN_PLACE_BYTES_MAX: u64 = 1 << 20;

/// Gives its batches back in the order in which they came.
pub(crate) struct Buffer {
    share: Arc<Share>,
    held: VecDeque<Batch>,
    held_bytes: usize,
    grant: Grant,
    spill: Option<SpillFile>,
    /// The rows that are not to be read, by their places among all that came. The last are first.
    disowned: Vec<Range<usize>>,
    pub rows: usize,
    /// The size that all its batches would have in memory.
    pub bytes: usize,
}

impl Buffer {
    pub fn new(share: &Arc<Share>) -> Self {
        let (share, grant) = (share.clone(), share.grant());
        Self {
            share,
            held: VecDeque::new(),
            held_bytes: 0,
            grant,
            spill: None,
            disowned: Vec::new(),
            rows: 0,
            bytes: 0,
        }
    }

    pub fn push(&mut self, batch: Batch) -> Result<()> {
        let size = batch.size_bytes();
        if self.spill.is_some() || !self.grant.try_reserve_spillable(self.held_bytes + size) {
            return self.push_to_disk(&batch);
        }
        (self.rows, self.bytes, self.held_bytes) =
            (self.rows + batch.len, self.bytes + size, self.held_bytes + size);
        self.held.push_back(batch);
        Ok(())
    }

    /// For an operator that is spilling in order to free memory.
    pub fn push_to_disk(&mut self, batch: &Batch) -> Result<()> {
        let spill = match &mut self.spill {
            Some(spill) => spill,
            None => self.spill.insert(SpillFile::create(&self.share)?),
        };
        for rows in batch.ranges_within(Batch::ENCODED_BYTES_MAX) {
            if rows.len() == batch.len {
                spill.write(batch)?
            } else {
                spill.write(&batch.slice(rows))?
            };
        }
        (self.rows, self.bytes) = (self.rows + batch.len, self.bytes + batch.size_bytes());
        Ok(())
    }

    /// Takes back the batch of so many `bytes` that came as these `rows`. No other may be pushed afterwards.
    pub fn disown(&mut self, rows: Range<usize>, bytes: usize) {
        (self.rows, self.bytes) = (self.rows - rows.len(), self.bytes - bytes);
        self.disowned.insert(self.disowned.partition_point(|other| other.start > rows.start), rows);
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.spill.as_ref().map_or(0, |spill| spill.len)
    }

    /// Reads it once through. The only holder of a buffer takes its batches; any other copies them.
    pub fn read(mut self: Arc<Self>) -> impl Iterator<Item = Result<Batch>> + Send {
        let (mut next, mut offset, mut disowned, mut rows) = (0, 0, self.disowned.clone(), 0);
        let is_owned = move |batch: &Result<Batch>| {
            let Ok(batch) = batch else { return true };
            while disowned.pop_if(|range| range.end <= rows).is_some() {}
            rows += batch.len;
            disowned.last().is_none_or(|range| range.start >= rows)
        };
        let all = std::iter::from_fn(move || {
            let held = match Arc::get_mut(&mut self) {
                Some(own) if next == 0 => own.take_held(),
                _ => self.held.get(next).cloned().inspect(|_| next += 1),
            };
            held.map(Ok).or_else(|| self.spill.as_ref()?.read(&mut offset).transpose())
        });
        all.filter(is_owned)
    }

    fn take_held(&mut self) -> Option<Batch> {
        let batch = self.held.pop_front()?;
        self.held_bytes -= batch.size_bytes();
        self.grant.try_reserve_spillable(self.held_bytes);
        Some(batch)
    }
}

/// A file of checksummed records, which counts against the spill quota until it is dropped.
pub(crate) struct SpillFile {
    share: Arc<Share>,
    file: Option<ScratchFile>,
    len: u64,
}

impl SpillFile {
    pub fn create(share: &Arc<Share>) -> Result<Self> {
        let budget = &share.budget;
        let file = ScratchFile::create(budget.disk(), budget.next_spill_path());
        Ok(Self {
            share: share.clone(),
            file: Some(file.map_err(|error| budget.cannot_spill(error))?),
            len: 0,
        })
    }

    fn file(&self) -> &ScratchFile {
        self.file.as_ref().expect("only the drop takes it")
    }

    /// Appends a record, and gives its offset.
    pub fn write(&mut self, value: &impl Serialize) -> Result<u64> {
        let offset = self.len;
        let mut record = postcard::to_extend(value, vec![0; HEADER_BYTES]).expect("it is plain data");
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        header[..8].copy_from_slice(&(body.len() as u64).to_le_bytes());
        header[8..].copy_from_slice(&xxh3_64(body).to_le_bytes());
        self.share.take_spill(record.len() as u64)?;
        self.len += record.len() as u64;
        self.file().append(&record).map_err(|error| self.share.budget.cannot_spill(error))?;
        Ok(offset)
    }

    /// The record at `offset`, which moves on to the next. `None` at the end.
    pub fn read<T: DeserializeOwned>(&self, offset: &mut u64) -> Result<Option<T>> {
        if *offset == self.len {
            return Ok(None);
        }
        let damaged =
            || self.share.budget.cannot_spill(Error::Corrupt(self.file().path().display().to_string()));
        let mut header = [[0; 8]; 2];
        self.file().read_at(*offset, header.as_flattened_mut()).map_err(|_| damaged())?;
        let [size, checksum] = header.map(u64::from_le_bytes);
        *offset += HEADER_BYTES as u64;
        if size > self.len - *offset {
            return Err(damaged());
        }
        let mut body = vec![0; size as usize];
        self.file().read_at(*offset, &mut body).map_err(|_| damaged())?;
        *offset += size;
        if xxh3_64(&body) != checksum {
            return Err(damaged());
        }
        postcard::from_bytes(&body).map(Some).map_err(|_| damaged())
    }
}

impl Drop for SpillFile {
    /// Freeing a gigabyte of cached pages takes a large part of a second, so it is done on another thread.
    fn drop(&mut self) {
        let (share, file, len) = (self.share.clone(), self.file.take(), self.len);
        let remove = move || {
            drop(file);
            share.return_spill(len);
        };
        if len < REMOVED_IN_PLACE_BYTES_MAX {
            return remove();
        }
        let tasks = self.share.budget.env.tasks.clone();
        tasks.clone().spawn(async move { tasks.blocking(remove).await }).detach();
    }
}

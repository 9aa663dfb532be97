//! A run file on its way to the node's disk.

use std::io::{self, Write};

use hexad_model::{Order, Result};
use hexad_runtime::{Disk, File};

use super::{DictionaryWriter, RunWriter};

const BUFFER_BYTES: usize = 128 << 10;
/// One huge sync at the end would stall the commit log's syncs on the same disk.
const UNSYNCED_BYTES_MAX: usize = 8 << 20;

/// Removes its file when dropped, unless it was finished. So a failed write leaves nothing behind, and a
/// failed sync is never retried on the same file.
pub(crate) struct Sink {
    disk: Disk,
    file: File,
    buffer: Vec<u8>,
    unsynced_bytes: usize,
    is_finished: bool,
}

impl Sink {
    pub fn create(disk: &Disk, path: &str) -> Result<Self> {
        let file = disk.create(path)?;
        Ok(Self { disk: disk.clone(), file, buffer: Vec::new(), unsynced_bytes: 0, is_finished: false })
    }

    /// A writer of one ordering, in the folder's format.
    pub fn into_run(self, order: Order) -> RunWriter<Self> {
        let format = self.disk.format().get();
        RunWriter::new(self, order).in_format(format)
    }

    /// A writer of terms, in the folder's format.
    pub fn into_dictionary(self) -> DictionaryWriter<Self> {
        let format = self.disk.format().get();
        DictionaryWriter::new(self).in_format(format)
    }

    /// Makes the contents durable. The name is durable once the folder is synced.
    pub fn finish(mut self) -> Result<()> {
        self.flush()?;
        self.file.sync()?;
        self.is_finished = true;
        Ok(())
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(BUFFER_BYTES)];
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= BUFFER_BYTES {
            self.flush()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.append(&self.buffer).map_err(io::Error::other)?;
        self.unsynced_bytes += self.buffer.len();
        self.buffer.clear();
        if self.unsynced_bytes >= UNSYNCED_BYTES_MAX {
            self.file.sync().map_err(io::Error::other)?;
            self.unsynced_bytes = 0;
        }
        Ok(())
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        if !self.is_finished {
            // If this fails too, the file is removed when the store is next opened.
            self.disk.remove(self.file.path()).ok();
        }
    }
}

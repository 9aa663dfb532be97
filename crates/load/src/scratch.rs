//! Temporary files that cannot be left behind.
//!
//! A scratch file has no name, so the system reclaims it however the process ends. It only grows,
//! and it disappears with the last [`Extent`] that points into it.

mod extents;

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub(crate) use self::extents::Extents;

/// A good size for the buffer of a stream.
pub(crate) const WRITE_BYTES: usize = 256 << 10;

/// Where scratch files go, and how much they hold.
pub(crate) struct ScratchSpace {
    folder: PathBuf,
    used_bytes: AtomicU64,
    peak_bytes: AtomicU64,
    lists: Mutex<Weak<ScratchFile>>,
}

impl ScratchSpace {
    pub fn new(folder: PathBuf) -> Arc<Self> {
        Arc::new(Self { folder, used_bytes: 0.into(), peak_bytes: 0.into(), lists: Mutex::default() })
    }

    pub fn create(self: &Arc<Self>) -> io::Result<Scratch> {
        let file = tempfile::tempfile_in(&self.folder).map_err(|error| self.explain(error))?;
        Ok(Scratch(Arc::new(ScratchFile { file, len: 0.into(), space: self.clone() })))
    }

    /// The file that all [`Extents`] share.
    fn for_lists(self: &Arc<Self>) -> io::Result<Scratch> {
        let mut lists = self.lists.lock();
        let scratch = lists.upgrade().map_or_else(|| self.create(), |file| Ok(Scratch(file)))?;
        *lists = Arc::downgrade(&scratch.0);
        Ok(scratch)
    }

    pub fn peak_bytes(&self) -> u64 {
        self.peak_bytes.load(Relaxed)
    }

    fn explain(&self, error: io::Error) -> io::Error {
        let folder = self.folder.display();
        io::Error::new(error.kind(), format!("temporary files in {folder} (see --temp-dir): {error}"))
    }
}

struct ScratchFile {
    file: File,
    len: AtomicU64,
    space: Arc<ScratchSpace>,
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        self.space.used_bytes.fetch_sub(*self.len.get_mut(), Relaxed);
    }
}

/// A scratch file. Threads may share it to put whole extents, but a stream needs it to itself.
pub(crate) struct Scratch(Arc<ScratchFile>);

impl Scratch {
    pub fn put(&self, bytes: &[u8]) -> io::Result<Extent> {
        let extent = self.reserve(bytes.len() as u64);
        extent.clone().fill_front(bytes)?;
        Ok(extent)
    }

    /// An extent that is to be [filled](Extent::fill_front).
    pub fn reserve(&self, len: u64) -> Extent {
        let (start, space) = (self.0.len.fetch_add(len, Relaxed), &self.0.space);
        space.peak_bytes.fetch_max(space.used_bytes.fetch_add(len, Relaxed) + len, Relaxed);
        Extent { file: self.0.clone(), start, len }
    }

    /// For [`Extent::read_compressed`].
    pub fn put_compressed(&self, bytes: &[u8]) -> io::Result<Extent> {
        self.put(&lz4_flex::block::compress_prepend_size(bytes))
    }

    pub fn len(&self) -> u64 {
        self.0.len.load(Relaxed)
    }

    /// Everything that was written from `start` on.
    pub fn since(&self, start: u64) -> Extent {
        Extent { file: self.0.clone(), start, len: self.len() - start }
    }
}

impl Write for &Scratch {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.put(bytes)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Some bytes in a scratch file.
#[derive(Clone)]
pub(crate) struct Extent {
    file: Arc<ScratchFile>,
    start: u64,
    len: u64,
}

impl Extent {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.clone().take_front(usize::MAX, &mut bytes)?;
        Ok(bytes)
    }

    pub fn read_compressed(&self) -> io::Result<Vec<u8>> {
        lz4_flex::block::decompress_size_prepended(&self.read_all()?).map_err(io::Error::other)
    }

    /// Moves up to `max_bytes` from the front of the extent to the end of `out`.
    pub fn take_front(&mut self, max_bytes: usize, out: &mut Vec<u8>) -> io::Result<()> {
        let taken = self.len.min(max_bytes as u64);
        let old_len = out.len();
        out.resize(old_len + taken as usize, 0);
        self.read_exact(&mut out[old_len..])
    }

    /// Writes `bytes` at the front of the extent, which then begins after them.
    pub fn fill_front(&mut self, bytes: &[u8]) -> io::Result<()> {
        let start = self.advance(bytes.len());
        self.file.file.write_all_at(bytes, start).map_err(|error| self.file.space.explain(error))
    }

    /// Gives where the extent began.
    fn advance(&mut self, bytes: usize) -> u64 {
        self.len = self.len.checked_sub(bytes as u64).expect("the bytes are within the extent");
        self.start += bytes as u64;
        self.start - bytes as u64
    }
}

impl Read for Extent {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let taken = self.len.min(buffer.len() as u64) as usize;
        let start = self.advance(taken);
        self.file
            .file
            .read_exact_at(&mut buffer[..taken], start)
            .map_err(|error| self.file.space.explain(error))?;
        Ok(taken)
    }
}

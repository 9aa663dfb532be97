//! Temporary files that cannot be left behind.
//!
//! A scratch file has no name, so the system reclaims it however the process ends. It only grows,
//! and it disappears with the last [`Extent`] that points into it. All that is read from it is [checked](frames).

mod extents;
mod frames;

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub(crate) use self::extents::Extents;
use self::frames::{Framer, stored_len};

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
        Ok(Scratch(Arc::new(ScratchFile { file, len: 0.into(), stream: None.into(), space: self.clone() })))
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
    /// The stream that is being written at its end.
    stream: Mutex<Option<Framer>>,
    space: Arc<ScratchSpace>,
}

impl ScratchFile {
    /// Gives where the new bytes begin.
    fn grow(&self, bytes: u64) -> u64 {
        self.space.peak_bytes.fetch_max(self.space.used_bytes.fetch_add(bytes, Relaxed) + bytes, Relaxed);
        self.len.fetch_add(bytes, Relaxed)
    }

    fn write(&self, (place, stored): (u64, Vec<u8>)) -> io::Result<()> {
        self.file.write_all_at(&stored, place).map_err(|error| self.space.explain(error))
    }

    fn append(&self, stream: &mut Option<Framer>, bytes: &[u8], is_last: bool) -> io::Result<()> {
        let framer = stream.get_or_insert_with(|| Framer::new(self.len.load(Relaxed)));
        let (place, stored) = framer.encode(bytes, is_last);
        assert_eq!(self.grow(stored.len() as u64), place, "a stream has its file to itself");
        self.write((place, stored))
    }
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
        extent.filler().fill(bytes)?;
        Ok(extent)
    }

    /// An extent that is to be [filled](Extent::filler).
    pub fn reserve(&self, len: u64) -> Extent {
        Extent::new(self.0.clone(), self.0.grow(stored_len(len)), len)
    }

    /// For [`Extent::read_compressed`].
    pub fn put_compressed(&self, bytes: &[u8]) -> io::Result<Extent> {
        self.put(&lz4_flex::block::compress_prepend_size(bytes))
    }

    pub fn len(&self) -> u64 {
        self.0.len.load(Relaxed)
    }

    /// All that it has been given as a [`Write`] since the last call.
    pub fn end_stream(&self) -> io::Result<Extent> {
        let mut stream = self.0.stream.lock();
        self.0.append(&mut stream, &[], true)?;
        let Framer { start, len, .. } = stream.take().expect("it has just been appended to");
        Ok(Extent::new(self.0.clone(), start, len))
    }
}

impl Write for &Scratch {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.append(&mut self.0.stream.lock(), bytes, false)?;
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
    /// How many have been read from its front.
    taken: u64,
}

impl Extent {
    fn new(file: Arc<ScratchFile>, start: u64, len: u64) -> Self {
        Self { file, start, len, taken: 0 }
    }

    /// What is left to read.
    pub fn len(&self) -> u64 {
        self.len - self.taken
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
        let taken = self.len().min(max_bytes as u64);
        let old_len = out.len();
        out.resize(old_len + taken as usize, 0);
        self.read_exact(&mut out[old_len..])
    }

    /// For a reserved extent, which cannot be read until it is full.
    pub fn filler(&self) -> Filler {
        Filler { file: self.file.clone(), framer: Framer::new(self.start), len: self.len }
    }
}

impl Read for Extent {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.len().min(buffer.len() as u64) as usize;
        let stored = self.start..self.start + stored_len(self.len);
        let read_exact_at = |frames: &mut [u8], place| self.file.file.read_exact_at(frames, place);
        frames::read(stored, self.taken, &mut buffer[..count], read_exact_at)
            .map_err(|error| self.file.space.explain(error))?;
        self.taken += count as u64;
        Ok(count)
    }
}

/// Writes an extent from its front, a piece at a time.
pub(crate) struct Filler {
    file: Arc<ScratchFile>,
    framer: Framer,
    len: u64,
}

impl Filler {
    pub fn fill(&mut self, bytes: &[u8]) -> io::Result<()> {
        let left = self
            .len
            .checked_sub(self.framer.len + bytes.len() as u64)
            .expect("the bytes are within the extent");
        self.file.write(self.framer.encode(bytes, left == 0 && !bytes.is_empty()))
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn bytes_come_back_as_written_or_not_at_all(
        len in proptest::prop_oneof![0..70_000usize, proptest::sample::select(vec![0, 4096, 8192, 69_632])],
        piece in 1..9_000usize,
        damage: proptest::sample::Index,
    ) {
        let bytes = Vec::from_iter((0..len).map(|at| (at * 7 % 251) as u8));
        let scratch = ScratchSpace::new(std::env::temp_dir()).create()?;
        let filled = scratch.reserve(len as u64);
        let mut filler = filled.filler();
        for piece in bytes.chunks(piece) {
            filler.fill(piece)?;
            (&scratch).write_all(piece)?;
        }
        let extents = [filled, scratch.end_stream()?, scratch.put(&bytes)?];
        let read = |extent: &Extent| {
            let (mut extent, mut out) = (extent.clone(), Vec::new());
            while extent.len() > 0 {
                extent.take_front(piece, &mut out).ok()?;
            }
            Some(out)
        };
        assert!(extents.iter().all(|extent| read(extent).as_ref() == Some(&bytes)));
        if len > 0 {
            let (place, mut byte) = (damage.index(scratch.0.len.load(Relaxed) as usize) as u64, [0]);
            scratch.0.file.read_exact_at(&mut byte, place)?;
            scratch.0.file.write_all_at(&[byte[0] ^ 1], place)?;
            assert_eq!(extents.iter().filter_map(read).filter(|it| *it == bytes).count(), 2);
            assert_eq!(extents.iter().filter_map(read).count(), 2);
        }
    }
}

//! The memory of the readers of documents.
//!
//! Each reader has a small share of `--memory`, which is enough for nearly any document. One that needs more, for
//! a long line or a large zstd window, waits for its turn at a large allowance, and keeps that until its document
//! ends. So any number of threads can read terms of megabytes, and only one of them does so at a time.
//!
//! A decompressor's window may be as large as all of `--memory`, since it takes memory only as text fills it, and
//! `zstd --long=31` declares 2 GiB for a stream of any length. The load fails if it then outgrows what the chunks leave.

use std::cell::{Cell, OnceCell};
use std::io::{self, Read};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Error, Result};
use parking_lot::{Mutex, MutexGuard};

use crate::settings::Settings;

/// What all the threads that read the input hold.
#[derive(Default)]
pub(crate) struct SharedMemory {
    /// Whoever holds this lock has the large allowance.
    large: Mutex<()>,
    /// As much of their windows as has been filled.
    window_bytes: AtomicUsize,
    chunk_bytes: AtomicUsize,
}

impl SharedMemory {
    /// Notes that a chunk is larger than it has ever been, by `bytes`.
    pub fn grow_chunks(&self, bytes: usize) {
        self.chunk_bytes.fetch_add(bytes, Relaxed);
    }
}

/// What the reader of one document may hold.
pub(crate) struct Allowance<'a> {
    settings: &'a Settings,
    shared: &'a SharedMemory,
    /// The decompressor and the parser of a document share it, and either may take it at any time.
    turn: OnceCell<MutexGuard<'a, ()>>,
    /// The decompressor's present window, and the text that has gone through it.
    window_bytes: Cell<usize>,
    text_bytes: Cell<usize>,
    /// The most that any of its windows has held.
    filled_bytes: Cell<usize>,
}

impl<'a> Allowance<'a> {
    pub fn new(settings: &'a Settings, shared: &'a SharedMemory) -> Self {
        let (turn, window_bytes, text_bytes, filled_bytes) = Default::default();
        Self { settings, shared, turn, window_bytes, text_bytes, filled_bytes }
    }

    /// Returns once the reader may hold `bytes`, or fails if no reader may.
    pub fn reserve(&self, bytes: usize) -> Result<()> {
        let bytes_max = self.settings.reader_bytes_max();
        if bytes > bytes_max {
            return Err(Error::OverBudget(format!(
                "a term, a line or a nest needs more than {} MiB to read; raise --memory",
                bytes_max >> 20
            )));
        }
        self.wait_for(bytes);
        let (windows, chunks) =
            (self.shared.window_bytes.load(Relaxed), self.shared.chunk_bytes.load(Relaxed));
        if windows > self.settings.window_bytes_max(chunks, bytes) {
            return Err(Error::OverBudget(format!(
                "the window of a compressed input needs more than the {} MiB that are left for it; raise --memory, \
                 or decompress that input first",
                windows >> 20
            )));
        }
        Ok(())
    }

    /// Returns once the decompressor may allocate a window of `bytes`.
    pub fn open_window(&self, bytes: usize) {
        self.wait_for(bytes);
        self.window_bytes.set(bytes);
        self.text_bytes.set(0);
    }

    /// Counts the decompressor's `text` as it fills the window.
    pub fn filling_window<R: Read>(&self, text: R) -> FillingWindow<'_, 'a, R> {
        FillingWindow { text, allowance: self }
    }

    /// Takes the turn at the large allowance if `bytes` is more than a reader's share.
    fn wait_for(&self, bytes: usize) {
        if bytes > self.settings.reader_share_bytes() {
            self.turn.get_or_init(|| self.shared.large.lock());
        }
    }
}

impl Drop for Allowance<'_> {
    fn drop(&mut self) {
        self.shared.window_bytes.fetch_sub(self.filled_bytes.get(), Relaxed);
    }
}

/// A decompressor's text, which is counted in an [`Allowance`].
pub(crate) struct FillingWindow<'a, 'i, R> {
    text: R,
    allowance: &'a Allowance<'i>,
}

impl<R: Read> Read for FillingWindow<'_, '_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.text.read(buffer)?;
        let Allowance { shared, window_bytes, text_bytes, filled_bytes, .. } = self.allowance;
        text_bytes.set(window_bytes.get().min(text_bytes.get() + count));
        let added = text_bytes.get().saturating_sub(filled_bytes.get());
        filled_bytes.set(filled_bytes.get() + added);
        shared.window_bytes.fetch_add(added, Relaxed);
        Ok(count)
    }
}

//! The memory of the readers of documents.
//!
//! Each reader has a small share of `--memory`, which is enough for nearly any document. One that needs more, for
//! a long line or a large zstd window, waits for its turn at a large allowance, and keeps that until its document
//! ends. So any number of threads can read terms of megabytes, and only one of them does so at a time.

use std::cell::OnceCell;

use hexad_model::{Error, Result};
use parking_lot::{Mutex, MutexGuard};

use crate::settings::Settings;

/// What the reader of one document may hold.
pub(crate) struct Allowance<'a> {
    settings: &'a Settings,
    /// All readers share this lock.
    large: &'a Mutex<()>,
    /// The decompressor and the parser of a document share it, and either may take it at any time.
    turn: OnceCell<MutexGuard<'a, ()>>,
}

impl<'a> Allowance<'a> {
    pub fn new(settings: &'a Settings, large: &'a Mutex<()>) -> Self {
        Self { settings, large, turn: OnceCell::new() }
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
        Ok(())
    }

    /// Takes the turn at the large allowance if `bytes` is more than a reader's share.
    pub fn wait_for(&self, bytes: usize) {
        if bytes > self.settings.reader_share_bytes() {
            self.turn.get_or_init(|| self.large.lock());
        }
    }
}

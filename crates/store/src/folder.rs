//! Writing pieces into a folder that no store uses yet, as splits and repairs do.

use hexad_model::{Result, ShardId};
use hexad_runtime::Disk;

use crate::Cache;
use crate::file::Sink;
use crate::piece::{Piece, piece_name};

pub(crate) struct NewFolder<'a> {
    pub disk: &'a Disk,
    pub cache: &'a Cache,
    pub dir: &'a str,
    /// The first number that no piece has.
    pub next_number: u64,
}

impl NewFolder<'_> {
    pub fn path(&self, number: u64) -> String {
        format!("{}/{}", self.dir, piece_name(number))
    }

    /// Begins the next piece.
    pub fn create(&self) -> Result<Sink> {
        Sink::create(self.disk, &self.path(self.next_number))
    }

    /// Opens the piece that was begun last, which must be finished.
    pub fn open_created(&mut self, buckets: Option<ShardId>) -> Result<Piece> {
        self.next_number += 1;
        Piece::open(self.disk, self.dir, self.next_number - 1, 0, buckets, self.cache)
    }
}

//! Counting how often a reader waits for a device that serves any number of reads side by side.

use std::ops::Range;

use crate::disk::FileId;

#[derive(Default)]
pub(super) struct PageCache {
    /// All that the device has been asked for, in order.
    asked: Vec<(FileId, Range<u64>)>,
    /// How many of those it had delivered by the end of the last wait.
    delivered: usize,
    pub waits: usize,
}

impl PageCache {
    pub fn read_ahead(&mut self, file: FileId, bytes: Range<u64>) {
        self.asked.push((file, bytes));
    }

    pub fn read(&mut self, file: FileId, bytes: Range<u64>) {
        let covers = |(other, has): &(FileId, Range<u64>)| {
            *other == file && has.start <= bytes.start && bytes.end <= has.end
        };
        if !self.asked[..self.delivered].iter().any(covers) {
            self.read_ahead(file, bytes);
            (self.delivered, self.waits) = (self.asked.len(), self.waits + 1);
        }
    }
}

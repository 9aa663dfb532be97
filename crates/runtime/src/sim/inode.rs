//! The contents of a simulated file, and what a power cut may leave of them.

use std::ops::Range;

use crate::Random;

#[derive(Default)]
pub(super) struct Inode {
    /// What reads see.
    pub bytes: Vec<u8>,
    /// Whether reads fail. A power cut does not change that.
    pub is_unreadable: bool,
    /// The bits that a test has flipped, each as an offset and a mask.
    pub flips: Vec<(usize, u8)>,
    /// The length to which it can grow without taking more room.
    pub allocated_len: usize,
    synced_len: usize,
    /// The synced contents, while a truncation of them is not yet synced.
    before_truncation: Option<Vec<u8>>,
    /// Bytes whose sync failed. As on Linux, they stay readable and are never written again.
    dropped: Vec<Range<usize>>,
}

impl Inode {
    pub fn synced(bytes: Vec<u8>) -> Self {
        Self { synced_len: bytes.len(), bytes, ..Self::default() }
    }

    /// The file as an image of its disk holds it. A flipped bit is copied along with the rest.
    pub fn synced_copy(&self) -> Self {
        Self { flips: self.flips.clone(), ..Self::synced(self.bytes.clone()) }
    }

    /// The room that it takes on its disk.
    pub fn used_bytes(&self) -> u64 {
        self.bytes.len().max(self.allocated_len) as u64
    }

    pub fn sync(&mut self) {
        self.synced_len = self.bytes.len();
        self.before_truncation = None;
    }

    pub fn fail_sync(&mut self) {
        self.dropped.push(self.synced_len..self.bytes.len());
    }

    /// Replaces its first bytes, durably.
    pub fn overwrite(&mut self, bytes: &[u8]) {
        self.bytes.splice(..bytes.len().min(self.bytes.len()), bytes.iter().copied());
        self.flips.retain(|&(at, _)| at >= bytes.len());
        self.synced_len = self.synced_len.max(bytes.len());
        for range in &mut self.dropped {
            range.start = range.start.max(bytes.len()).min(range.end);
        }
    }

    pub fn truncate(&mut self, len: usize) {
        if len < self.synced_len {
            if self.before_truncation.is_none() {
                self.before_truncation = Some(self.on_platter(self.synced_len));
            }
            self.synced_len = len;
        }
        self.bytes.resize(len, 0);
        self.allocated_len = 0;
        for range in &mut self.dropped {
            *range = range.start.min(len)..range.end.min(len);
        }
    }

    pub fn lose_power(&mut self, random: &Random) {
        if let Some(before) = self.before_truncation.take().filter(|_| random.chance(0.5)) {
            *self = Self {
                is_unreadable: self.is_unreadable,
                flips: std::mem::take(&mut self.flips),
                ..Self::synced(before)
            };
            return;
        }
        let between = |low: usize, high: usize| low + random.below((high - low + 1) as u64) as usize;
        let len = match random.below(3) {
            0 => self.synced_len,
            1 => self.bytes.len(),
            _ => between(self.synced_len, self.bytes.len()),
        };
        let mut bytes = self.on_platter(len);
        // Pages reach the platter in any order, so a later one may survive an earlier one.
        if random.chance(0.3) {
            let start = between(self.synced_len, len);
            bytes[start..between(start, len)].fill(if random.chance(0.5) { 0 } else { random.u64() as u8 });
        }
        *self = Self {
            is_unreadable: self.is_unreadable,
            flips: std::mem::take(&mut self.flips),
            ..Self::synced(bytes)
        };
    }

    fn on_platter(&self, len: usize) -> Vec<u8> {
        let mut bytes = self.bytes[..len].to_vec();
        for range in &self.dropped {
            bytes[range.start.min(len)..range.end.min(len)].fill(0);
        }
        bytes
    }
}

//! The [copies of other nodes' classes](super::class_copies) that this node was sent last.

use std::sync::Arc;

use hexad_runtime::{CacheShare, Memory, Pool, Reservation};
use hexad_store::{Class, MemberSet};
use parking_lot::Mutex;

/// What it spends on a class, beside its bitmap.
const CLASS_BYTES: usize = 256;
/// They are searched one by one.
const CLASSES_MAX: usize = 128;

pub(super) struct KnownCopies {
    /// The one that was used last is the last.
    all: Mutex<Vec<(Class, Arc<MemberSet>, Reservation)>>,
    memory: Memory,
}

impl KnownCopies {
    pub fn new(memory: &Memory) -> Self {
        Self { all: Mutex::default(), memory: memory.clone() }
    }

    pub fn latest(&self, class: Class) -> Option<Arc<MemberSet>> {
        let mut all = self.all.lock();
        let position = all.iter().rposition(|(known, ..)| *known == class)?;
        all[position..].rotate_left(1);
        all.last().map(|(_, set, _)| set.clone())
    }

    /// Keeps a set, unless that would displace most others.
    pub fn keep(&self, class: Class, set: &Arc<MemberSet>) {
        let (mut all, bytes_max) = (self.all.lock(), CacheShare::MemberSets.bytes_max(&self.memory));
        all.retain(|(known, ..)| *known != class);
        if set.size_bytes() <= bytes_max / 2 {
            // The block cache evicts to make up for it.
            let mut charge = self.memory.empty(Pool::Cache);
            charge.force_grow(CLASS_BYTES + set.size_bytes());
            all.push((class, set.clone(), charge));
        }
        while all.len() > CLASSES_MAX || all.iter().map(|(.., it)| it.bytes()).sum::<usize>() > bytes_max {
            drop(all.remove(0));
        }
    }
}

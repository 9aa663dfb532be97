//! Sums over all the stores of a node.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub(crate) struct Gauge(Arc<AtomicU64>);

/// A part of a [`Gauge`]'s sum, until it is dropped.
pub(crate) struct Share {
    sum: Arc<AtomicU64>,
    amount: u64,
}

impl Gauge {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn add(&self, amount: u64) -> Share {
        self.0.fetch_add(amount, Relaxed);
        Share { sum: self.0.clone(), amount }
    }
}

impl Share {
    pub fn set(&mut self, amount: u64) {
        self.sum.fetch_add(amount.wrapping_sub(self.amount), Relaxed);
        self.amount = amount;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

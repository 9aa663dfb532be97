//! Top-k for a `k` too large to keep in memory, as on a late page: drops rows before they reach a sort that spills.
//!
//! It keeps a histogram of the sort keys that it has let through. Once `k` of them are known to be at most some key, no
//! row beyond that *cutoff* can be among the first `k`. Of `n` rows in random order, about `k · (1 + ln(n / k))` pass.

use std::collections::BinaryHeap;

use super::Site;
use super::reshape::until_none_left;
use super::step::{BoxOperator, map};

/// More buckets make the cutoff fall sooner, and take more memory.
const BUCKETS_PER_BATCH: usize = 16;

/// The greatest key of some rows, and how many they are.
type Bucket = (Box<[u8]>, u64);

/// The first `top` rows, with their notes. Each counts once, however often it occurs.
pub(super) fn first<'a>(top: u64) -> BoxOperator<'a> {
    until_none_left(top, |batch, left| {
        let batch = batch.filter(|row| (row as u64) < *left);
        *left -= batch.len as u64;
        batch
    })
}

/// Drops rows that cannot be among the `top` with the least notes.
pub(super) fn drop_beyond(site: &dyn Site, top: u64) -> BoxOperator<'_> {
    let (mut buckets, mut grant) = (BinaryHeap::<Bucket>::new(), site.grant());
    let (mut counted_rows, mut held_bytes) = (0, 0);
    map(move |mut batch| {
        if let Some((cutoff, _)) = buckets.peek().filter(|_| counted_rows >= top) {
            let is_within: Vec<bool> = (0..batch.len).map(|row| batch.note(row) <= &**cutoff).collect();
            batch = batch.filter(|row| is_within[row]);
        }
        site.spend(4 * batch.len);
        let mut keys: Vec<&[u8]> = (0..batch.len).map(|row| batch.note(row)).collect();
        keys.sort_unstable();
        for keys in keys.chunks(batch.len.div_ceil(BUCKETS_PER_BATCH).max(1)) {
            let greatest = keys[keys.len() - 1];
            // Rows that go uncounted only leave the cutoff higher than it could be.
            if grant.try_reserve_spillable(held_bytes + bucket_bytes(greatest)) {
                held_bytes += bucket_bytes(greatest);
                counted_rows += keys.len() as u64;
                buckets.push((greatest.into(), keys.len() as u64));
            }
            while let Some((key, rows)) = buckets.peek().filter(|(_, rows)| counted_rows - rows >= top) {
                held_bytes -= bucket_bytes(key);
                counted_rows -= rows;
                buckets.pop();
            }
        }
        batch
    })
}

/// The heap may be half empty.
fn bucket_bytes(key: &[u8]) -> usize {
    2 * size_of::<Bucket>() + key.len()
}

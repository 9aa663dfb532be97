//! Changes in a random order. They come in the order of their ids, and a term that a hidden graph had first has an older one.
//!
//! Each change gets a random key, and the keys are sent a range at a time. A range that is too much to hold is dealt into
//! spools of narrower ones. If those have no room, the changes are read again for half as many keys.

use std::sync::Arc;

use hexad_model::{Id, Quad, Result};
use hexad_node::{Change, Changes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Server;
use crate::connections::Connection;
use crate::spool::Spool;

/// As many as one batch of changes may have.
const HELD_MAX: usize = 32 << 10;
const SPOOLS: u64 = 16;
const KEYS: u64 = 1 << 62;
const ID_BYTES: usize = size_of::<Id>();
const CHANGE_BYTES: usize = 4 * ID_BYTES + 1;

pub struct Shuffle {
    server: Arc<Server>,
    connection: Connection,
    seed: u64,
    /// The first key that has not been sent.
    start: u64,
    /// How many keys one reading of the changes is for.
    keys_per_reading: u64,
    held: Vec<u8>,
    /// Empty until something has been dealt.
    filling: Vec<Spool>,
    /// Each with its number of keys. The last one begins at `start`.
    full: Vec<(u64, Spool)>,
}

impl Shuffle {
    pub fn new(server: Arc<Server>, connection: Connection) -> Self {
        let (seed, (held, filling, full)) = (server.node.env().random.u64(), Default::default());
        Self { server, connection, seed, start: 0, keys_per_reading: KEYS, held, filling, full }
    }

    /// `None` at the end.
    pub async fn next(&mut self, changes: &mut Changes<'_>) -> Result<Option<Vec<Change>>> {
        while self.start < KEYS {
            let keys = self.full.last().map_or(self.keys_per_reading, |&(keys, _)| keys);
            if !self.gather(changes, keys).await? {
                (self.held, self.filling, self.full) = Default::default();
                self.keys_per_reading /= 2;
            } else if self.filling.is_empty() {
                self.start += keys;
                let mut batch =
                    Vec::from_iter(std::mem::take(&mut self.held).as_chunks().0.iter().map(decode));
                batch.sort_by_cached_key(|_| self.server.node.env().random.u64());
                return Ok(Some(batch));
            } else {
                self.full.extend(self.filling.drain(..).rev().map(|spool| (keys / SPOOLS, spool)));
            }
        }
        Ok(None)
    }

    /// Either holds or deals all changes that have the next `keys`. False if the spools cannot take them.
    async fn gather(&mut self, changes: &mut Changes<'_>, keys: u64) -> Result<bool> {
        let mut source = self.full.pop();
        changes.rewind();
        while let Some(bytes) = match &mut source {
            Some((_, spool)) => spool.next_chunk().await?,
            None => changes.next().await?.map(|batch| {
                batch.iter().map(encode).filter(|change| self.offset_of(change) < keys).flatten().collect()
            }),
        } {
            self.held.extend(bytes);
            if self.held.len() > HELD_MAX * CHANGE_BYTES && self.deal(keys, false).await.is_err() {
                return Ok(false);
            }
        }
        Ok(self.filling.is_empty() || self.deal(keys, true).await.is_ok())
    }

    /// How far its key is past `start`. One that has been sent is beyond any range.
    fn offset_of(&self, change: &[u8; CHANGE_BYTES]) -> u64 {
        (xxh3_64_with_seed(change, self.seed) % KEYS).wrapping_sub(self.start)
    }

    async fn deal(&mut self, keys: u64, is_last: bool) -> Result<()> {
        self.filling.resize_with(SPOOLS as usize, || self.server.spools.open(&self.connection));
        let (mut chunks, (changes, rest)) = (vec![Vec::new(); self.filling.len()], self.held.as_chunks());
        for change in changes {
            chunks[(self.offset_of(change) / (keys / SPOOLS)) as usize].extend(change);
        }
        self.held = rest.to_vec();
        for (spool, chunk) in self.filling.iter_mut().zip(chunks) {
            spool.push(chunk, is_last).await?;
        }
        Ok(())
    }
}

fn encode(change: &Change) -> [u8; CHANGE_BYTES] {
    let Quad { subject, predicate, object, graph } = change.quad;
    let mut bytes = [change.is_insert.into(); CHANGE_BYTES];
    bytes
        .as_chunks_mut()
        .0
        .copy_from_slice(&[subject, predicate, object, graph].map(|id| id.0.to_le_bytes()));
    bytes
}

fn decode(bytes: &[u8; CHANGE_BYTES]) -> Change {
    let (ids, flag) = bytes.as_chunks::<ID_BYTES>();
    let [subject, predicate, object, graph] = std::array::from_fn(|it| Id(u64::from_le_bytes(ids[it])));
    Change { quad: Quad { subject, predicate, object, graph }, is_insert: flag == [1], overwritten_by: None }
}

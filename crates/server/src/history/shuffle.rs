//! Changes in a random order. They come in the order of their ids, and a term that a hidden graph had first has an older one.
//!
//! Those that are too many to hold are dealt at random into spools, each of which is then shuffled likewise.

use std::sync::Arc;

use hexad_model::{Id, Quad, Result};
use hexad_node::Change;

use crate::Server;
use crate::connections::Connection;
use crate::spool::Spool;

/// As many as one batch of changes may have.
const HELD_MAX: usize = 32 << 10;
const SPOOLS: usize = 16;
const ID_BYTES: usize = size_of::<Id>();
const CHANGE_BYTES: usize = 4 * ID_BYTES + 1;

pub struct Shuffle {
    server: Arc<Server>,
    connection: Connection,
    held: Vec<u8>,
    /// Empty until something has been dealt.
    filling: Vec<Spool>,
    full: Vec<Spool>,
}

impl Shuffle {
    pub fn new(server: Arc<Server>, connection: Connection) -> Self {
        Self { server, connection, held: Vec::new(), filling: Vec::new(), full: Vec::new() }
    }

    pub async fn add(&mut self, changes: Vec<Change>) -> Result<()> {
        for Change { quad: Quad { subject, predicate, object, graph }, is_insert, .. } in changes {
            self.held.extend([subject, predicate, object, graph].iter().flat_map(|id| id.0.to_le_bytes()));
            self.held.push(is_insert.into());
        }
        self.deal(false).await
    }

    /// `None` at the end. Nothing may be added after the first call.
    pub async fn next(&mut self) -> Result<Option<Vec<Change>>> {
        while self.held.is_empty() || !self.filling.is_empty() {
            if !self.filling.is_empty() {
                self.deal(true).await?;
                self.full.append(&mut self.filling);
            }
            let Some(mut spool) = self.full.pop() else { return Ok(None) };
            while let Some(chunk) = spool.next_chunk().await? {
                self.held.extend(chunk);
                self.deal(false).await?;
            }
        }
        let decode = |bytes: &[u8; CHANGE_BYTES]| {
            let (ids, flag) = bytes.as_chunks::<ID_BYTES>();
            let [subject, predicate, object, graph] =
                std::array::from_fn(|it| Id(u64::from_le_bytes(ids[it])));
            Change {
                quad: Quad { subject, predicate, object, graph },
                is_insert: flag == [1],
                overwritten_by: None,
            }
        };
        let mut changes = Vec::from_iter(std::mem::take(&mut self.held).as_chunks().0.iter().map(decode));
        changes.sort_by_cached_key(|_| self.server.node.env().random.u64());
        Ok(Some(changes))
    }

    async fn deal(&mut self, is_last: bool) -> Result<()> {
        if !is_last && self.held.len() <= HELD_MAX * CHANGE_BYTES {
            return Ok(());
        }
        self.filling.resize_with(SPOOLS, || self.server.spools.open(&self.connection));
        let (mut chunks, (changes, rest)) = (vec![Vec::new(); SPOOLS], self.held.as_chunks::<CHANGE_BYTES>());
        for change in changes {
            chunks[self.server.node.env().random.below(SPOOLS as u64) as usize].extend(change);
        }
        self.held = rest.to_vec();
        for (spool, chunk) in self.filling.iter_mut().zip(chunks) {
            spool.push(chunk, is_last).await?;
        }
        Ok(())
    }
}

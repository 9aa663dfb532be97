//! Putting every hub's entries with their subjects, wherever they were before, in all snapshots.
//!
//! Those entries are then a part of the store's own subject side in other orderings, so no other shard is asked.
//! They get runs of their own, and the pieces that had none of them take no further room.

use hexad_model::{Commit, Hubs, Order, Quad, Result, Side};
use hexad_runtime::Env;

use super::versions::NewSide;
use crate::ShardStore;
use crate::manifest::Manifest;

impl ShardStore {
    /// As [`Self::derive`] for the whole shard, but the new store is as if all `hubs` had always been spread. This blocks.
    pub fn derive_with_hubs_spread(&self, env: &Env, dir: &str, at: Commit, hubs: &Hubs) -> Result<()> {
        let (shard, piece_bytes) = (self.shard(), self.piece_bytes());
        let is_of_hub = |quad: Quad| hubs.get(quad.object).is_some();
        self.derive(dir, shard, at, |side, quad| side == Side::Subject || !is_of_hub(quad))?;
        let manifest = Manifest::expect_of_shard(Manifest::read(&self.disk, dir)?, dir, shard)?;
        let sources = [Ok((self.snapshot(at)?, Order::Spo))];
        NewSide { env, cache: &self.cache, dir, manifest, side: Side::Object, hubs, piece_bytes }
            .write(sources, |quad, _| is_of_hub(quad))
    }
}

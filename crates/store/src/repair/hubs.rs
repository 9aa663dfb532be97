//! Putting every hub's entries with their subjects, wherever they were before, in all snapshots.
//!
//! Those entries are then a part of the store's own subject side in other orderings, so no other shard is asked.

use hexad_model::{Commit, Hubs, Result, Side};
use hexad_runtime::Env;

use super::versions::NewSide;
use crate::ShardStore;
use crate::manifest::Manifest;

impl ShardStore {
    /// As [`Self::derive`] for the whole shard, but the new store is as if all `hubs` had always been spread. This blocks.
    pub fn derive_with_hubs_spread(&self, env: &Env, dir: &str, at: Commit, hubs: &Hubs) -> Result<()> {
        let (shard, piece_bytes) = (self.shard(), self.piece_bytes());
        self.derive(dir, shard, at, |side, _| side == Side::Subject)?;
        let manifest = Manifest::expect_of_shard(Manifest::read(&self.disk, dir)?, dir, shard)?;
        let sources = Side::BOTH.map(|side| Ok((self.snapshot(at)?, side.orders()[0])));
        NewSide { env, cache: &self.cache, dir, manifest, side: Side::Object, hubs, piece_bytes }
            .write(sources, |source, quad, _| hubs.get(quad.object).is_some() == (source == Side::Subject))
    }
}

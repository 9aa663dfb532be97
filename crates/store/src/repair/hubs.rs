//! Putting every hub's entries with their subjects, wherever they were before.
//!
//! Those entries are then a part of the store's own subject side in other orderings, so no other shard is asked.

use hexad_model::{Commit, Hubs, Order, Quad, Result, Side};
use hexad_runtime::Env;

use super::side::write_quads;
use super::sort::sort;
use crate::ShardStore;
use crate::folder::NewFolder;
use crate::manifest::Manifest;
use crate::run::{Run, Runs};

impl ShardStore {
    /// As [`Self::derive`] for the whole shard, but the new store is as if all `hubs` had spread by the commit `at`. This blocks.
    pub fn derive_with_hubs_spread(&self, env: &Env, dir: &str, at: Commit, hubs: &Hubs) -> Result<()> {
        let (disk, shard) = (&self.disk, self.shard());
        let is_of_hub = |quad: Quad| hubs.get(quad.object).is_some();
        self.derive(dir, shard, at, |side, quad| side == Side::Subject || !is_of_hub(quad))?;
        let mut manifest = Manifest::expect_of_shard(Manifest::read(disk, dir)?, dir, shard)?;
        manifest.retained = None;

        let mut folder = NewFolder { disk, cache: &self.cache, dir, next_number: manifest.next_run_number };
        let path = folder.path(folder.next_number);
        write_quads(&self.snapshot(at)?, Order::Spo, |quad| Ok(is_of_hub(quad)), folder.create()?)?;
        let unsorted = Runs::from_iter(Run::of(folder.adopt_created(at)?));
        for order in Side::Object.orders() {
            let sorted = sort(env, &mut folder, unsorted.index(Order::Spo), order, self.piece_bytes())?;
            manifest.runs.extend(sorted.names());
        }
        manifest.next_run_number = folder.next_number;
        disk.remove(path)?;
        manifest.write(disk, dir)
    }
}

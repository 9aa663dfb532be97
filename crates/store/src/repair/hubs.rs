//! Putting every hub's entries with their subjects, wherever they were before.
//!
//! Those entries are then a part of the store's own subject side in other orderings, so no other shard is asked.

use hexad_model::{Commit, Hubs, Order, Quad, Result, Side};
use hexad_runtime::Env;

use super::side::write_quads;
use super::sort::Sorter;
use crate::ShardStore;
use crate::file::Sink;
use crate::manifest::Manifest;
use crate::run::{Run, Runs, run_name};

impl ShardStore {
    /// As [`Self::derive`] for the whole shard, but the new store is as if all `hubs` had spread by the commit `at`. This blocks.
    pub fn derive_with_hubs_spread(&self, env: &Env, dir: &str, at: Commit, hubs: &Hubs) -> Result<()> {
        let (disk, shard) = (&self.disk, self.shard());
        let is_of_hub = |quad: Quad| hubs.get(quad.object).is_some();
        self.derive(dir, shard, at, |side, quad| side == Side::Subject || !is_of_hub(quad))?;
        let mut manifest = Manifest::expect_of_shard(Manifest::read(disk, dir)?, dir, shard)?;

        let (number, mut unsorted) = (manifest.next_run_number, Runs::default());
        let path = format!("{dir}/{}", run_name(number));
        write_quads(&self.snapshot(at)?, Order::Spo, |quad| Ok(is_of_hub(quad)), Sink::create(disk, &path)?)?;
        unsorted.push(Run::open(disk, dir, number, at, None, &self.cache)?);
        let mut sorter = Sorter::new(env, &self.cache, dir, number + 1);
        for order in Side::Object.orders() {
            manifest.runs.extend(sorter.sort(unsorted.index(Order::Spo), order)?);
        }
        manifest.next_run_number = sorter.next_run_number();
        disk.remove(path)?;
        manifest.write(disk, dir)
    }
}

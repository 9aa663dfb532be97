//! Rows on disk, cut by a hash of some columns so that each part can be handled alone.

use std::sync::Arc;

use hexad_model::Result;
use hexad_plan::Var;

use super::Site;
use crate::budget::Forecast;
use crate::rows::{Batch, Buffer, hash_rows};

/// How many ways an operator cuts rows that do not fit in memory.
pub(super) const SPILL_PARTS: usize = 16;

pub(super) struct Parts<'a> {
    site: &'a dyn Site,
    vars: &'a [Var],
    depth: u64,
    buffers: Vec<Buffer>,
    forecast: Forecast,
}

impl<'a> Parts<'a> {
    pub fn new(site: &'a dyn Site, vars: &'a [Var], depth: u64) -> Self {
        let buffers = (0..SPILL_PARTS).map(|_| site.buffer()).collect();
        Self { site, vars, depth, buffers, forecast: site.forecast() }
    }

    pub fn push(&mut self, batch: Batch) -> Result<()> {
        let hashes = hash_rows(&batch, self.vars, self.depth + 1);
        let parts: Vec<u16> = hashes.into_iter().map(|hash| (hash % SPILL_PARTS as u64) as u16).collect();
        batch
            .split(SPILL_PARTS, &parts)
            .into_iter()
            .try_for_each(|(part, rows)| self.buffers[part].push_to_disk(&rows))?;
        let spilled_bytes = self.buffers.iter().map(Buffer::spilled_bytes).sum();
        self.forecast.revise(spilled_bytes, self.site.growth())
    }

    pub fn finish(self) -> Vec<Arc<Buffer>> {
        self.buffers.into_iter().inspect(|buffer| self.site.count_spill(buffer)).map(Arc::new).collect()
    }
}

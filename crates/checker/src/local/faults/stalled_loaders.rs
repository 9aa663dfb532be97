//! Loaders that meet silent nodes in the middle of their work.

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

use super::{Blow, Nemesis};
use crate::history::Due;

const LOADERS: usize = 8;
/// They start up to this far apart, so that the freeze meets each at another step.
const GAP_MAX: Duration = Duration::from_millis(300);
/// Longer than a loader waits for a failure that no silent node explains, and than an open load may be silent.
const FREEZE: Duration = Duration::from_secs(40);

impl Nemesis<'_> {
    /// The loaders talk to the struck zone, and the two others freeze. Every one must commit, in its one run.
    pub(super) fn stall_loaders(&mut self, blow: &Blow) -> Result<()> {
        let ([own, second, third], clients) = (blow.zones(&mut self.random)?, self.clients);
        let frozen = [second, third].concat();
        thread::scope(|scope| {
            let loaders = Vec::from_iter(own.iter().cycle().take(LOADERS).map(|node| {
                sleep(GAP_MAX.mul_f64(self.random.random()));
                scope.spawn(move || clients.try_to_load_one_lane(&node.endpoint()))
            }));
            self.window(&blow.sparing_none(&frozen), Due::Nothing, || {
                self.cluster.signal(&frozen, Signal::STOP);
                sleep(FREEZE);
                self.cluster.signal(&frozen, Signal::CONT);
                Ok(())
            })?;
            let committed = loaders.into_iter().flat_map(|loader| loader.join()).filter(|&it| it).count();
            ensure!(committed == LOADERS, "all {LOADERS} loads commit: {committed} did");
            Ok(())
        })
    }
}

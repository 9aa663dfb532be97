//! Faults that overlap, each coming before the cluster has got over the last.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

use super::{Blow, Nemesis, isolate, split};
use crate::local::cluster::Node;
use crate::local::disk;
use crate::local::network::{self, Cut};
use crate::local::plan::Kind;
use crate::record::{PATIENCE, eventually};

const STORM_BLOWS: usize = 14;

impl Nemesis<'_> {
    pub(super) fn storm(&mut self, blow: &Blow) -> Result<()> {
        self.storm_among(blow, &blow.all, &blow.all)
    }

    pub(super) fn stormy_move(&mut self, blow: &Blow) -> Result<()> {
        let (dead, ask) = (&blow.struck[0], blow.spared.first().context("a node is spared")?);
        let mut held = self.cluster.shards(ask)?;
        held.retain(|(_, holders)| holders.contains(&dead.id));
        self.cluster.kill(&blow.struck)?;
        let has_begun =
            || self.cluster.shards(ask).is_ok_and(|now| !held.iter().all(|old| now.contains(old)));
        ensure!(held.is_empty() || eventually(PATIENCE, has_begun), "a dead node's replicas begin to move");
        let mut touched = self.cluster.shards(ask)?;
        touched.retain(|(name, _)| held.iter().any(|(old, _)| old == name));
        let (involved, _) = split(&blow.spared, |node| {
            node.voter || touched.iter().any(|(_, holders)| holders.contains(&node.id))
        });
        self.storm_among(blow, &blow.spared, &involved)?;
        self.cluster.start(&blow.struck)
    }

    fn storm_among(&mut self, blow: &Blow, all: &[Node], victims: &[Node]) -> Result<()> {
        self.deal_blows(blow, all, victims)?;
        self.end_storm(all)
    }

    /// Each blow hits up to three of the `victims`, or a quarter of them if that is more. The last ones stay in force.
    pub(super) fn deal_blows(&mut self, blow: &Blow, all: &[Node], victims: &[Node]) -> Result<()> {
        let has_disks = blow.fault.kind == Kind::DiskStorm;
        if has_disks {
            self.take_images(&blow.struck, "storm")?;
        }
        for _ in 0..STORM_BLOWS * if has_disks { 2 } else { 1 } {
            let count = self.random.random_range(1..=(victims.len() / 4).max(3));
            let chosen: Vec<_> =
                victims.choose_multiple(&mut self.random, count).map(|node| node.id).collect();
            let (some, rest) = split(all, |node| chosen.contains(&node.id));
            match self.random.random_range(0..if has_disks { 13 } else { 8 }) {
                0 => self.cluster.kill(&some)?,
                1 => {
                    self.cluster.kill(&some).and_then(|()| self.cluster.start_replacing_lost_disks(&some))?
                }
                2 => self.cluster.signal(&some, Signal::STOP),
                3 => isolate(&some, &rest)?,
                4 => network::cut(&some, &rest, Cut::Calls)?,
                5 => network::cut(&rest, &some, Cut::Packets)?,
                6 | 7 => self.end_storm(all)?,
                8 => some.iter().try_for_each(|node| disk::fill(&node.data_dir))?,
                _ => self.harm_disk(&blow.struck)?,
            }
            sleep(Duration::from_millis(self.random.random_range(50..1500)));
        }
        Ok(())
    }

    fn harm_disk(&mut self, among: &[Node]) -> Result<()> {
        let node = among.choose(&mut self.random).context("a node was struck")?;
        self.cluster.kill(std::slice::from_ref(node))?;
        match self.random.random_range(0..3) {
            0 => disk::wipe(&node.data_dir)?,
            1 => self.restore(node, "storm")?,
            _ => drop(disk::damage(&node.data_dir, &["log", "shards"], &mut self.random)),
        }
        self.cluster.start_replacing_lost_disks(std::slice::from_ref(node))
    }

    fn end_storm(&self, all: &[Node]) -> Result<()> {
        all.iter().try_for_each(|node| disk::make_room(&node.data_dir))?;
        network::heal()?;
        self.cluster.signal(all, Signal::CONT);
        self.cluster.start_replacing_lost_disks(all)
    }
}

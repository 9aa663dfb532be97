//! Two zones that are lost at a bad moment, and what the third may do while it is alone.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::{self, sleep};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;

use super::{Blow, HOLD, Nemesis, isolate, split};
use crate::history::{Due, Event, Promise};
use crate::local::cluster::{Node, ids};
use crate::local::plan::Kind;
use crate::local::{disk, network, run};
use crate::record::{PATIENCE, eventually};

/// So slow that even the first load's data is still being copied when the fault ends.
const SLOW_COPIES: &str = "--set=copy_bytes_per_second=5000";
const USUAL_COPIES: &str = "--set=copy_bytes_per_second=50000000";

impl Nemesis<'_> {
    /// Zone C comes back with empty disks, or from an outage in which it missed a load, and begins to copy. Zone B stops.
    /// Writes may now be refused. But if they are acknowledged, C is one of their two zones: A is then lost too, and
    /// C must be recovered with every write.
    pub(super) fn recover_while_copying(&mut self, blow: &Blow) -> Result<()> {
        let [c, _, b] = blow.zones(&mut self.random)?;
        self.slow_copies_down(&blow.all)?;
        self.cluster.kill(&c)?;
        if blow.fault.kind == Kind::RecoverCopying {
            c.iter().try_for_each(|node| disk::wipe(&node.data_dir))?;
        } else {
            ensure!(self.clients.load_one_lane(&b[0].endpoint()), "two zones commit a load");
        }
        self.cluster.start(&c)?;
        sleep(HOLD);
        ensure!(self.clients.wait_for_writes(), "writes go on while a zone copies");

        self.cluster.kill(&b)?;
        let mut do_writes_go_on = false;
        self.window(&blow.sparing_none(&b), Due::Nothing, || {
            do_writes_go_on = self.clients.are_writes_acknowledged_within(4 * HOLD);
            Ok(())
        })?;
        if do_writes_go_on {
            self.cluster.kill(&blow.all)?;
            self.recover_from(&c[0].zone, &blow.all)?;
        }
        self.restart_all_with(&blow.all, USUAL_COPIES)
    }

    /// Two zones are lost, as in `lose_two_zones`. The third is recovered, and runs alone, also after a restart.
    /// It must answer with every write, and acknowledge no new one until the others have joined.
    pub(super) fn recover_alone(&mut self, blow: &Blow) -> Result<()> {
        let [b, a, c] = blow.zones(&mut self.random)?;
        self.stop_all_while_only_two_zones_commit(&blow.all, &[&a[..], &b].concat(), &c)?;
        self.recover_folders(&b[0].zone, &blow.all)?;
        let alone = Blow { struck: [a, c].concat(), spared: b.clone(), all: Vec::new(), fault: blow.fault };
        for _ in 0..2 {
            self.window(&alone, Due::OnlyReads, || {
                self.cluster.start(&b)?;
                ensure!(self.clients.wait_for_answers(&b[0].endpoint()), "a recovered zone answers alone");
                sleep(2 * HOLD);
                self.cluster.kill(&b)
            })?;
        }
        self.start_recovered(&blow.all)
    }

    /// In each zone, a node without a vote dies with its disk. No two share a shard, so writes must not pause, and a load
    /// must commit. Then, before any is rebuilt, every node stops and a zone is lost. The rest must recover every write.
    pub(super) fn dead_in_every_zone(&mut self, blow: &Blow) -> Result<()> {
        self.slow_copies_down(&blow.all)?;
        let mut all = self.settle()?;
        all.shuffle(&mut self.random);
        let (shards, mut dead) = (self.cluster.shards(&all[0])?, Vec::new());
        for node in all.iter().filter(|node| !node.voter) {
            let is_apart = |other: &Node| {
                let has_both = |(_, on): &(String, Vec<u32>)| on.contains(&node.id) && on.contains(&other.id);
                other.zone != node.zone && !shards.iter().any(has_both)
            };
            if dead.iter().all(is_apart) {
                dead.push(node.clone());
            }
        }
        ensure!(dead.len() == 3, "each zone has a node without a vote that holds other shards");
        let (dead, living) = split(&all, |node| dead.iter().any(|it| it.id == node.id));
        let rebuilds =
            || self.cluster.list_shards(&living[0]).unwrap_or_default().matches("being built").count();

        let deaths =
            Blow { struck: dead.clone(), spared: living.clone(), all: Vec::new(), fault: blow.fault };
        self.window(&deaths, Due::Service, || {
            self.cluster.kill(&dead)?;
            dead.iter().try_for_each(|node| disk::wipe(&node.data_dir))?;
            ensure!(eventually(PATIENCE, || rebuilds() >= dead.len()), "the dead nodes' places are taken");
            self.hold(&deaths, HOLD)?;
            let has_loaded = self.clients.load_one_lane(&living[0].endpoint());
            self.recorder.observe(Promise::Available, "a load commits while no zone is whole", has_loaded);
            Ok(())
        })?;
        let what = "no zone was whole when the load had committed";
        self.recorder.observe(Promise::Evidence, what, rebuilds() >= dead.len());

        self.cluster.kill(&living)?;
        let (lost, _) = split(&all, |node| node.zone == blow.struck[0].zone);
        lost.iter().try_for_each(|node| disk::wipe(&node.data_dir))?;
        eprint!(
            "{}",
            run(self.cluster.hexad().args(["recover", "--give-up-absent", "--dir"]).arg(self.cluster.dir()))?
        );
        self.restart_all_with(&all, USUAL_COPIES)?;
        self.start_recovered(&all)
    }

    /// One zone stops, and the others go on. Its operator takes them for lost, and tries to recover it on a machine
    /// whose launcher does not know their processes. That must be refused, since it would drop their later writes.
    pub(super) fn recover_in_error(&self, blow: &Blow) -> Result<()> {
        let zone = &blow.struck[0].zone;
        let (stopped, _) = split(&blow.all, |node| node.zone == *zone);
        let copy = self.copy_cluster(&stopped)?;
        ensure!(self.clients.wait_for_writes(), "two zones commit");
        let outcome = run(self
            .cluster
            .hexad()
            .args(["recover", "--give-up-absent", "--zone", zone, "--dir"])
            .arg(&copy));
        let what = format!("a recovery is refused while the other zones answer: {outcome:?}");
        self.recorder.observe(Promise::Durable, what, outcome.is_err());
        std::fs::remove_dir_all(copy)?;
        self.cluster.start(&stopped)
    }

    /// Every node stops in the middle of a storm, in which a shard was to split. Half of the time copies are slow,
    /// so that a node which misses a load does not make up for it.
    pub(super) fn stormy_power_cut(&mut self, blow: &Blow) -> Result<()> {
        if self.random.random() {
            self.slow_copies_down(&blow.all)?;
        }
        let mut command = self.split_command(blow)?;
        thread::scope(|scope| {
            // The command may lose its node. The split then happens or not, and either is right.
            scope.spawn(|| run(&mut command).ok());
            self.deal_blows(blow, &blow.all, &blow.all)?;
            self.try_recovery_of_each_zone(&blow.all)
        })
    }

    /// One zone is cut off while a node of another retires. Its folder is deleted, and every node stops at once.
    pub(super) fn retire_and_power_cut(&mut self, blow: &Blow) -> Result<()> {
        self.cluster.grow(3, &[])?;
        let all = self.settle()?;
        let (leaving, staying) = split(&all, |node| node.id == blow.struck[0].id);
        // The command asks the first node that stays, so that one must not be cut off.
        let is_apart = |node: &&Node| node.zone != leaving[0].zone && node.zone != staying[0].zone;
        let zone = &all.iter().find(is_apart).context("there are three zones")?.zone;
        let (c, rest) = split(&all, |node| node.zone == *zone);
        isolate(&c, &rest)?;
        self.cluster.excuse(&leaving);
        self.cluster.manage("retire", &[&leaving[0].id.to_string()])?;
        disk::wipe(&leaving[0].data_dir)?;
        self.try_recovery_of_each_zone(&staying)
    }

    /// Stops every node, and records how far each zone gets when a copy of it is recovered alone. Then all start again.
    fn try_recovery_of_each_zone(&self, all: &[Node]) -> Result<()> {
        self.cluster.kill(all)?;
        network::heal()?;
        let (at_us, mut reached) = (self.recorder.now_us(), BTreeMap::new());
        for zone in all.iter().map(|node| node.zone.clone()).collect::<BTreeSet<_>>() {
            let copy = self.copy_cluster(&split(all, |node| node.zone == zone).0)?;
            // The end of a zone's log may be of no use to it. That is no loss unless it was acknowledged.
            let said = run(self
                .cluster
                .hexad()
                .args(["recover", "--give-up-absent", "--roll-back", "--zone", &zone, "--dir"])
                .arg(&copy));
            let said = said.unwrap_or_else(|refusal| refusal.to_string());
            eprintln!("zone {zone}: {}", said.lines().next().unwrap_or_default());
            let commit = said
                .split_once("Recovered up to commit ")
                .and_then(|(_, rest)| rest.split('.').next()?.parse().ok());
            reached.insert(zone, commit.unwrap_or(0));
            std::fs::remove_dir_all(copy)?;
        }
        self.recorder.add(&Event::Recoverable { at_us, reached });
        self.restart_all_with(all, USUAL_COPIES)
    }

    /// Afterwards each of the two zones holds every acknowledged write.
    pub(super) fn stop_all_while_only_two_zones_commit(
        &self,
        all: &[Node],
        two: &[Node],
        third: &[Node],
    ) -> Result<()> {
        isolate(third, two)?;
        ensure!(self.clients.wait_for_writes(), "two zones commit");
        self.cluster.kill(all)?;
        network::heal()
    }

    /// Nodes that have just joined are `ready` before they are given replicas, which at this pace they would never get.
    fn slow_copies_down(&self, all: &[Node]) -> Result<()> {
        self.cluster.wait_until_shards_rest(&all[0], HOLD)?;
        self.restart_all_with(all, SLOW_COPIES)?;
        self.settle().map(drop)
    }

    fn restart_all_with(&self, all: &[Node], setting: &str) -> Result<()> {
        self.cluster.kill(all)?;
        self.cluster.manage("up", &[setting, "--only", &ids(all)])?;
        self.cluster.watch_new_processes()
    }
}

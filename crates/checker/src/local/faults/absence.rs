//! Restarts in which some voters stay away. The cluster must wait for them.

use std::thread;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

use super::{Blow, HOLD, Nemesis, split};
use crate::history::{Due, NodeId};
use crate::local::cluster::Node;
use crate::local::disk;
use crate::record::{PATIENCE, eventually};

impl Nemesis<'_> {
    /// Every node is killed, and all but one voter return. This happens three times: with sound disks, with one
    /// zone's disks rolled back, and with one zone's disks empty. It must wait for that voter each time.
    pub(super) fn cold_start(&mut self, blow: &Blow) -> Result<()> {
        for image in [None, Some("cold"), Some("none")] {
            let all = self.wait_for_voters(6)?;
            let (voters, _) = split(&all, |node| node.voter);
            let blow = Blow { all: all.clone(), ..self.aim(blow.fault, voters) };
            let away = &blow.struck[0];
            let (_, others) = split(&all, |node| node.id == away.id);
            let zone = &all.choose(&mut self.random).context("there are nodes")?.zone;
            let (harmed, _) = split(&others, |node| node.zone == *zone);
            self.take_images(&harmed, "cold")?;
            self.settle()?;
            self.cluster.kill(&all)?;
            if let Some(image) = image {
                harmed.iter().try_for_each(|node| self.restore(node, image))?;
            }
            self.wait_for_absent(&blow, &blow.struck[..1], &others)?;
        }
        Ok(())
    }

    /// Every node is killed, and one without a vote never returns. The cluster must wait until it is declared lost.
    pub(super) fn lose_member(&mut self, blow: &Blow) -> Result<()> {
        self.cluster.grow(3, &[])?;
        let all = self.wait_for_voters(6)?;
        let (voters, members) = split(&all, |node| node.voter);
        let lost = members.choose(&mut self.random).context("some node has no vote")?.id;
        let (dead, others) = split(&all, |node| node.id == lost);
        let declare = |id: NodeId| self.cluster.manage("retire", &["--lost", &id.to_string()]);
        self.cluster.kill(&all)?;
        disk::wipe(&dead[0].data_dir)?;

        let blow = blow.sparing_none(&dead);
        self.window(&blow, Due::OnlyErrors, || {
            self.cluster.start(&others)?;
            let is_offered = || {
                self.cluster.manage("status", &[]).is_ok_and(|said| said.contains(&format!("--lost {lost}`")))
            };
            ensure!(eventually(PATIENCE, is_offered), "the status gives the command that goes on");
            let running = members.iter().filter(|node| node.id != lost).chain(&voters[..1]);
            ensure!(
                running.map(|node| declare(node.id)).all(|it| it.is_err()),
                "no running node is declared lost"
            );
            self.hold(&blow, HOLD)
        })?;
        thread::scope(|scope| {
            let command = scope.spawn(|| declare(lost));
            // The window shows how long service took to come back.
            self.window(&Blow { spared: others, ..blow }, Due::Nothing, || {
                ensure!(self.clients.wait_for_writes(), "writes go on once the member is declared lost");
                Ok(())
            })?;
            command.join().expect("the command does not panic").map(drop)
        })
    }

    /// While a zone is down, one more voter restarts. The other three are too few to admit it.
    pub(super) fn restart_in_outage(&mut self, blow: &Blow) -> Result<()> {
        let all = self.wait_for_voters(6)?;
        let (down, up) = split(&all, |node| node.zone == blow.struck[0].zone);
        let (voters, _) = split(&up, |node| node.voter);
        let restarted = [voters.choose(&mut self.random).context("there are voters")?.clone()];
        self.cluster.kill(&down)?;
        ensure!(self.clients.wait_for_writes(), "two zones commit");
        self.cluster.kill(&restarted)?;
        self.wait_for_absent(blow, &down, &restarted)
    }

    /// Two zones restart while the third is dead, and then while it is frozen.
    pub(super) fn restart_without_zone(&mut self, blow: &Blow) -> Result<()> {
        let voter_count = blow.all.iter().filter(|node| node.voter).count();
        for is_frozen in [false, true] {
            let all = self.wait_for_voters(voter_count)?;
            let (away, others) = split(&all, |node| node.zone == blow.struck[0].zone);
            self.cluster.signal(&away, Signal::STOP);
            self.cluster.kill(if is_frozen { &others } else { &all })?;
            self.wait_for_absent(blow, &away, &others)?;
        }
        Ok(())
    }

    /// Starts the `returning` nodes. No request may succeed while the others are `away`, and the status must name those
    /// that vote. Then they are woken or started, and writes must go on unaided.
    pub(super) fn wait_for_absent(&self, blow: &Blow, away: &[Node], returning: &[Node]) -> Result<()> {
        let blow = blow.sparing_none(away);
        let names_them = |said: String| {
            let mut voters = away.iter().filter(|node| node.voter);
            voters.all(|node| said.contains(&format!("node {} (zone ", node.id)))
                && said.contains("hexad recover")
        };
        self.window(&blow, Due::OnlyErrors, || {
            self.cluster.start_replacing_lost_disks(returning)?;
            self.hold(&blow, 3 * HOLD)?;
            let is_explained = || self.cluster.manage("status", &[]).is_ok_and(names_them);
            ensure!(
                eventually(PATIENCE, is_explained),
                "the status names the missing machines and the ways on"
            );
            Ok(())
        })?;
        self.cluster.signal(away, Signal::CONT);
        self.cluster.start(away)?;
        ensure!(self.clients.wait_for_writes(), "writes go on once the missing voters are back");
        Ok(())
    }

    /// A voter that was away for long has lost its vote, and gets it back a little after it is ready.
    pub(super) fn wait_for_voters(&self, count: usize) -> Result<Vec<Node>> {
        let has_all = |nodes: Vec<Node>| nodes.iter().filter(|node| node.voter).count() == count;
        ensure!(eventually(PATIENCE, || self.cluster.nodes().is_ok_and(has_all)), "there are {count} voters");
        self.settle()
    }
}

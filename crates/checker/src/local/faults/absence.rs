//! Restarts in which some voters stay away, and the command that goes on without them.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

use super::{Blow, HOLD, Nemesis, isolate, split};
use crate::history::Due;
use crate::local::cluster::Node;
use crate::local::{network, run};
use crate::record::{PATIENCE, eventually};

impl Nemesis<'_> {
    /// Every node is killed, and all but one voter return. This happens three times: with sound disks, with one
    /// zone's disks rolled back, and with one zone's disks empty. Writes must go on each time.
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
            self.cluster.start(&others)?;
            self.window(&Blow { struck: vec![away.clone()], spared: others, ..blow }, Due::Nothing, || {
                ensure!(self.clients.wait_for_writes(), "writes go on, with zone {zone}'s disks {image:?}");
                Ok(())
            })?;
            self.cluster.start(&all)?;
        }
        Ok(())
    }

    /// While a zone is down, one more voter restarts. All four that are left are then needed.
    pub(super) fn restart_in_outage(&mut self, blow: &Blow) -> Result<()> {
        let all = self.wait_for_voters(6)?;
        let (down, up) = split(&all, |node| node.zone == blow.struck[0].zone);
        let (voters, _) = split(&up, |node| node.voter);
        let restarted = [voters.choose(&mut self.random).context("there are voters")?.clone()];
        self.cluster.kill(&down)?;
        ensure!(self.clients.wait_for_writes(), "two zones commit");
        self.cluster.kill(&restarted)?;
        self.cluster.start(&restarted)?;
        self.window(blow, Due::Nothing, || {
            ensure!(self.clients.wait_for_writes(), "writes go on after node {} restarts", restarted[0].id);
            Ok(())
        })?;
        self.cluster.start(&down)
    }

    /// Two zones restart while the third is dead, and then while it is frozen. The log must wait, say for whom, and go
    /// on when it is resumed. No disk is harmed, so no acknowledged write may be lost.
    pub(super) fn resume(&mut self, blow: &Blow) -> Result<()> {
        let voter_count = blow.all.iter().filter(|node| node.voter).count();
        for is_frozen in [false, true] {
            let all = self.wait_for_voters(voter_count)?;
            let (away, others) = split(&all, |node| node.zone == blow.struck[0].zone);
            let mut resume = self.resume_command(&others[0], &away);
            ensure!(run(&mut resume).is_err(), "a cluster that has a leader is not resumed");
            self.cluster.signal(&away, Signal::STOP);
            self.cluster.kill(if is_frozen { &others } else { &all })?;
            let blow = Blow { struck: away.clone(), spared: Vec::new(), all: Vec::new(), fault: blow.fault };
            self.window(&blow, Due::OnlyErrors, || {
                self.cluster.start(&others)?;
                self.hold(&blow, 2 * HOLD)?;
                let names_the_command =
                    || self.cluster.manage("status", &[]).is_ok_and(|said| said.contains("cluster resume"));
                ensure!(eventually(PATIENCE, names_the_command), "the status names the command that goes on");
                Ok(())
            })?;
            run(&mut resume)?;
            ensure!(self.clients.wait_for_writes(), "writes go on once the cluster is resumed");
            self.cluster.signal(&away, Signal::CONT);
            self.cluster.start(&away)?;
        }
        Ok(())
    }

    /// The hard case among the voters alone. The other nodes keep running, and have seen the commits that only the
    /// missing voters hold. So the command that would drop those commits must be refused.
    pub(super) fn unsafe_resume(&mut self, blow: &Blow) -> Result<()> {
        ensure!(blow.all.iter().any(|node| !node.voter), "some node is no voter");
        let [a, b, c] = blow.zones(&mut self.random)?.map(|zone| split(&zone, |node| node.voter).0);
        self.take_images(&b, "hard")?;
        isolate(&c, &split(&blow.all, |node| c.iter().any(|cut| cut.id == node.id)).1)?;
        ensure!(self.clients.wait_for_writes(), "two zones commit");
        self.cluster.kill(&[&a[..], &b, &c].concat())?;
        b.iter().try_for_each(|node| self.restore(node, "hard"))?;
        network::heal()?;
        let blow = Blow { struck: a.clone(), spared: Vec::new(), all: Vec::new(), fault: blow.fault };
        self.window(&blow, Due::OnlyErrors, || {
            self.cluster.start(&[&b[..], &c].concat())?;
            self.hold(&blow, HOLD)?;
            let refusal = run(&mut self.resume_command(&b[0], &a)).err();
            let refusal = refusal.context("a resumption that would drop known commits is refused")?;
            eprintln!("rightly not so: {refusal}");
            self.hold(&blow, HOLD)
        })?;
        self.cluster.start(&a)
    }

    pub(super) fn resume_command(&self, at: &Node, away: &[Node]) -> Command {
        let ids: Vec<_> = away.iter().filter(|node| node.voter).map(|node| node.id.to_string()).collect();
        let mut command = self.cluster.hexad();
        command.args(["cluster", "resume", "--endpoint", &at.http, "--without", &ids.join(",")]);
        command
    }

    /// A voter that was away for long has lost its vote, and gets it back a little after it is ready.
    pub(super) fn wait_for_voters(&self, count: usize) -> Result<Vec<Node>> {
        let has_all = |nodes: Vec<Node>| nodes.iter().filter(|node| node.voter).count() == count;
        ensure!(eventually(PATIENCE, || self.cluster.nodes().is_ok_and(has_all)), "there are {count} voters");
        self.settle()
    }
}

//! Voters that are replaced or lost: replaced processes that wake, half of the voters down, and a node that
//! lags when its zone is all that is left.

use std::path::Path;
use std::thread::sleep;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

use super::{Blow, HOLD, Nemesis, isolate, split};
use crate::history::{Due, Promise};
use crate::local::cluster::Node;
use crate::local::network;
use crate::record::{PATIENCE, eventually};

impl Nemesis<'_> {
    /// The struck nodes are frozen and replaced. Then the network has two sides: the replacements with zone B, and the old
    /// processes, awake again, with zone C. Clients use both sides, and there must still be one history.
    ///
    /// This happens twice. First C has seen the replacement, so its side must answer nothing. Then C is cut off
    /// beforehand, so either side may go on, but not both.
    pub(super) fn replace(&mut self, blow: &Blow) -> Result<()> {
        for is_seen_by_all in [true, false] {
            let all = self.settle()?;
            ensure!(
                all.iter().filter(|node| node.voter).count() == 6,
                "ready means that all votes are given out"
            );
            let (old, _) = split(&all, |node| blow.struck.iter().any(|struck| struck.id == node.id));
            let [a, b, c] = blow.zones(&mut self.random)?;
            let (_, neighbours) = split(&a, |node| old.iter().any(|old| old.id == node.id));
            self.take_images(&old, "copy")?;
            if !is_seen_by_all {
                isolate(&c, &[&a[..], &b].concat())?;
                ensure!(self.clients.wait_for_writes(), "two zones commit");
            }
            self.cluster.signal(&old, Signal::STOP);
            self.cluster.excuse(&old);

            let name = if self.random.random() { "copy" } else { "empty" };
            let images = self.images.clone();
            let new = self.cluster.replacements(&old, |node| images.join(format!("{name}-{}", node.id)))?;
            let (new_side, old_side) = ([&new[..], &b].concat(), [&old[..], &neighbours, &c].concat());
            if !is_seen_by_all {
                isolate(&new, &c)?;
            }
            self.cluster.start_replacements(&old, &new)?;
            self.clients.endpoints.lock().extend(new.iter().map(Node::endpoint));
            if is_seen_by_all {
                self.wait_until_serving(&new)?;
                ensure!(self.clients.wait_for_writes(), "writes go on with the replacements");
            }
            sleep(HOLD);

            network::repartition(&new_side, &old_side)?;
            let sides = blow.sparing_none(&old_side);
            self.window(&sides, if is_seen_by_all { Due::Replaced } else { Due::Nothing }, || {
                self.cluster.signal(&old, Signal::CONT);
                sleep(2 * HOLD);
                Ok(())
            })?;
            network::heal()?;
            self.wait_until_displaced(&old)?;
            self.wait_until_serving(&new)?;
            ensure!(self.clients.wait_for_writes(), "writes go on once the old processes have stopped");

            // The nodes move back to their first machines, whose folders are older copies by now.
            self.cluster.kill(&[&old[..], &new].concat())?;
            self.clients.endpoints.lock().retain(|to| new.iter().all(|node| node.id != to.node));
            new.iter().try_for_each(|node| std::fs::remove_dir_all(&node.data_dir))?;
            self.cluster.start(&old)?;
        }
        Ok(())
    }

    fn wait_until_serving(&self, nodes: &[Node]) -> Result<()> {
        let is_ready = |node: &Node| self.clients.client().get(&node.endpoint(), "/ready", HOLD).is_some();
        ensure!(eventually(PATIENCE, || nodes.iter().all(is_ready)), "the replacements become ready");
        Ok(())
    }

    fn wait_until_displaced(&self, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            let process = format!("/proc/{}", node.pid.context("it was running")?);
            ensure!(
                eventually(PATIENCE, || !Path::new(&process).exists()),
                "replaced node {} stops",
                node.id
            );
            let log = std::fs::read_to_string(self.cluster.log_of(node))?;
            let says_why =
                log.lines().rev().take(10).any(|line| line.contains("another process has started"));
            let what = format!("replaced node {} says why it stops", node.id);
            self.recorder.observe(Promise::ReplacedCountsForNothing, what, says_why);
        }
        Ok(())
    }

    /// A zone's voters and one more are killed. The other three must wait until those are back.
    /// This happens twice, and the second time the three restart too. No disk is harmed, so no acknowledged write may be lost.
    pub(super) fn lose_half(&mut self, blow: &Blow) -> Result<()> {
        for all_restart in [false, true] {
            let all = self.wait_for_voters(6)?;
            let (voters, _) = split(&all, |node| node.voter);
            let (mut away, mut rest) = split(&voters, |node| node.zone == blow.struck[0].zone);
            rest.shuffle(&mut self.random);
            away.extend(rest.pop());
            self.cluster.kill(if all_restart { &voters } else { &away })?;
            self.wait_for_absent(blow, &away, &rest)?;
        }
        Ok(())
    }

    /// One node of zone B is cut off, for longer than the log is usually kept. Then the other zones are lost. B's other
    /// voter has every acknowledged write, so the recovery must keep them all. This happens twice, and the second time
    /// the node is away until it has lost its vote.
    ///
    /// Loads go on meanwhile. If the node misses one, the two zones of later writes are A and C, unless C is cut off
    /// altogether. Then C must keep them all instead, although one of its nodes lags too.
    pub(super) fn recover_lagging(&mut self, blow: &Blow) -> Result<()> {
        for lag in [3 * HOLD, 7 * HOLD] {
            let all = self.wait_for_voters(6)?;
            let [b, _, c] = blow.zones(&mut self.random)?;
            let cut_off = |some: &[Node]| {
                let (some, rest) = split(&all, |node| some.iter().any(|it| it.id == node.id));
                isolate(&some, &rest)
            };
            let laggard = &blow.struck[..1];
            cut_off(laggard)?;
            self.window(blow, Due::Service, || self.hold(blow, lag))?;

            // Cut off as many of C's voters as can be spared, so that no write is acknowledged without zone B.
            let has_vote =
                || anyhow::Ok(self.cluster.nodes()?.iter().any(|now| now.id == laggard[0].id && now.voter));
            if has_vote()? {
                let (voters, _) = split(&all, |node| node.voter && node.zone == c[0].zone);
                cut_off(&voters[..1])?;
                ensure!(self.clients.wait_for_writes(), "four voters commit");
            }
            let is_c_cut_off = !has_vote()?;
            if is_c_cut_off {
                cut_off(&c)?;
                ensure!(self.clients.wait_for_writes(), "two zones commit");
            }
            self.cluster.kill(&all)?;
            network::heal()?;
            self.take_images(&c, "whole")?;
            match self.recover_from(&b[0].zone, &all) {
                Err(refusal)
                    if !is_c_cut_off && refusal.to_string().contains("lacks the files of the bulk load") =>
                {
                    eprintln!("zone {} has missed a load: {refusal}", b[0].zone);
                    c.iter().try_for_each(|node| self.restore(node, "whole"))?;
                    self.recover_from(&c[0].zone, &all)?;
                }
                recovered => recovered?,
            }
        }
        Ok(())
    }
}

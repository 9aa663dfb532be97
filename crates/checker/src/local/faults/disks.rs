//! Disks that go back in time, rot, fail to sync, or belong to somebody else.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

use super::{Blow, HOLD, Nemesis, isolate};
use crate::history::Due;
use crate::local::cluster::Node;
use crate::local::disk::{self, ThinDisk};
use crate::local::plan::Kind;
use crate::local::{network, run};
use crate::record::{PATIENCE, eventually};

impl Nemesis<'_> {
    /// What a power cut would leave: the node is frozen while its folder is copied.
    pub(super) fn take_images(&self, nodes: &[Node], name: &str) -> Result<()> {
        for node in nodes {
            let image = self.images.join(format!("{name}-{}", node.id));
            std::fs::remove_dir_all(&image).ok();
            self.cluster.signal(std::slice::from_ref(node), Signal::STOP);
            sleep(Duration::from_millis(100));
            disk::copy(&node.data_dir, &image)?;
            self.cluster.signal(std::slice::from_ref(node), Signal::CONT);
        }
        Ok(())
    }

    /// A node that did not exist then had an empty disk.
    pub(super) fn restore(&self, node: &Node, name: &str) -> Result<()> {
        let image = self.images.join(format!("{name}-{}", node.id));
        disk::wipe(&node.data_dir)?;
        if image.exists() { disk::copy(&image, &node.data_dir) } else { Ok(()) }
    }

    pub(super) fn corrupt(&mut self, blow: &Blow) -> Result<()> {
        if blow.fault.kind != Kind::Corrupt {
            self.cluster.kill(&blow.struck)?;
        }
        let mut damage = Vec::new();
        for node in &blow.struck {
            let folders: &[_] =
                if blow.fault.kind == Kind::CorruptLog { &["log"] } else { &["log", "shards"] };
            damage.extend(disk::damage(&node.data_dir, folders, &mut self.random));
        }
        self.cluster.start(&blow.struck)?;
        self.window(blow, Due::Service, || {
            sleep(HOLD);
            self.wait_for_repair(damage);
            Ok(())
        })
    }

    /// A node may well stop when it cannot sync. It is then restarted on what its disk really holds.
    pub(super) fn fail_sync(&mut self, blow: &Blow) -> Result<()> {
        let mut disks = Vec::new();
        for node in blow.struck.chunks(1) {
            self.cluster.kill(node)?;
            disks.push(ThinDisk::replace(
                &node[0].data_dir,
                self.images.join(format!("thin-{}", node[0].id)),
            )?);
            self.cluster.start(node)?;
            self.settle()?;
        }
        self.cluster.excuse(&blow.struck);
        disks.iter().try_for_each(ThinDisk::fail)?;
        self.window(blow, blow.due(), || self.hold(blow, 2 * HOLD))?;
        self.cluster.kill(&blow.struck)?;
        disks.into_iter().try_for_each(ThinDisk::remove)?;
        self.cluster.start(&blow.struck)
    }

    pub(super) fn foreign(&mut self, blow: &Blow) -> Result<()> {
        let (node, struck) = (&blow.struck[0], &blow.struck[..1]);
        self.cluster.kill(struck)?;
        let path = node.data_dir.join("identity.json");
        let own = std::fs::read(&path)?;
        for (field, value) in [("cluster", "another".into()), ("format", serde_json::Value::from(999))] {
            let mut identity: serde_json::Value = serde_json::from_slice(&own)?;
            identity[field] = value;
            disk::forge_identity(&node.data_dir, &identity.to_string())?;
            let before = disk::files(&node.data_dir);
            self.cluster.launch(struck).ok();
            let is_down = |nodes: Vec<Node>| nodes.iter().any(|now| now.id == node.id && now.pid.is_none());
            ensure!(
                eventually(PATIENCE, || self.cluster.nodes().is_ok_and(is_down)),
                "a strange {field} is refused"
            );
            ensure!(disk::files(&node.data_dir) == before, "a refused folder is left alone");
        }
        std::fs::write(&path, own)?;
        self.cluster.start(struck)
    }

    /// C is cut off while A and B commit. B returns without those commits, beside C, while A is down. B and C
    /// are a majority, and neither knows what it lacks.
    pub(super) fn hard_case(&mut self, blow: &Blow) -> Result<()> {
        let mut zones = blow.zones(&mut self.random)?;
        zones.shuffle(&mut self.random);
        let [a, b, c] = zones;
        if blow.fault.kind == Kind::HardCase {
            self.take_images(&b, "hard")?;
        }
        let a_and_b = [&a[..], &b].concat();
        isolate(&c, &a_and_b)?;
        ensure!(self.clients.wait_for_writes(), "two zones commit");
        self.cluster.kill(&a_and_b)?;
        let name = if blow.fault.kind == Kind::HardCase { "hard" } else { "none" };
        b.iter().try_for_each(|node| self.restore(node, name))?;
        let blow = blow.sparing_none(&a);
        self.window(&blow, Due::OnlyErrors, || {
            network::heal()?;
            self.cluster.start_replacing_lost_disks(&b)?;
            self.hold(&blow, 3 * HOLD)
        })?;
        self.cluster.start(&a)
    }

    /// C is cut off first, so every later commit is acknowledged from A and B, and B holds them all.
    pub(super) fn lose_two_zones(&mut self, blow: &Blow) -> Result<()> {
        let [b, a, c] = blow.zones(&mut self.random)?;
        self.stop_all_while_only_two_zones_commit(&blow.all, &[&a[..], &b].concat(), &c)?;
        let lost = [a, c].concat();
        if blow.fault.kind == Kind::EmptyMajority {
            lost.iter().try_for_each(|node| disk::wipe(&node.data_dir))?;
            let blow = blow.sparing_none(&b);
            self.window(&blow, Due::OnlyErrors, || {
                self.cluster.start_replacing_lost_disks(&lost).and(self.hold(&blow, 2 * HOLD))
            })?;
            // With B back the cluster may mend itself, or wait for an operator.
            self.cluster.start(&b)?;
            let has_leader = |nodes: Vec<Node>| nodes.iter().any(|node| node.leader);
            if eventually(2 * HOLD, || self.cluster.nodes().is_ok_and(has_leader)) {
                return Ok(());
            }
            self.cluster.kill(&[&lost[..], &b].concat())?;
        }
        self.recover_from(&b[0].zone, &blow.all)
    }

    /// Recovers a stopped cluster from one zone's folders, and starts the other zones on empty ones.
    pub(super) fn recover_from(&self, zone: &str, all: &[Node]) -> Result<()> {
        self.recover_folders(zone, all)?;
        self.start_recovered(all)
    }

    /// Afterwards the other zones' folders are empty, whether or not the command succeeded.
    pub(super) fn recover_folders(&self, zone: &str, all: &[Node]) -> Result<()> {
        let lost: Vec<_> = all.iter().filter(|node| node.zone != zone).collect();
        lost.iter().try_for_each(|node| disk::unmount(&node.data_dir))?;
        let said = run(self
            .cluster
            .hexad()
            .args(["recover", "--give-up-absent", "--zone", zone, "--dir"])
            .arg(self.cluster.dir()));
        lost.iter().try_for_each(|node| disk::mount(&node.data_dir))?;
        eprint!("{}", said?);
        Ok(())
    }

    pub(super) fn start_recovered(&self, all: &[Node]) -> Result<()> {
        self.cluster.start(all)?;
        // The cluster is in a new epoch, and would rightly refuse the old images.
        self.take_images(&self.settle()?, "first")
    }
}

//! An operator's mistakes: founding a cluster again, mounting the wrong disk, locking a node out of its files, and
//! recovering from damaged folders.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::old_disks::put_in_folders_of;
use super::{Blow, HOLD, Nemesis};
use crate::history::Due;
use crate::local::cluster::Node;
use crate::local::{disk, run};
use crate::record::{PATIENCE, eventually};

impl Nemesis<'_> {
    /// The struck nodes start on empty folders while the others are down, and are told to found a cluster. They are
    /// told again when the others are back.
    pub(super) fn found_again(&self, blow: &Blow) -> Result<()> {
        let mut init = self.cluster.hexad();
        init.args(["cluster", "init", "--endpoint", &blow.struck[0].http]);
        self.cluster.kill(&blow.all)?;
        blow.struck.iter().try_for_each(|node| disk::wipe(&node.data_dir))?;
        let alone = blow.sparing_none(&blow.all);
        self.window(&alone, Due::OnlyErrors, || {
            self.cluster.start_replacing_lost_disks(&blow.struck)?;
            self.hold(&alone, 2 * HOLD)?;
            ensure!(run(&mut init).is_err(), "emptied nodes cannot found a second cluster");
            self.hold(&alone, HOLD)
        })?;
        self.cluster.start(&blow.spared)?;
        ensure!(run(&mut init).is_err(), "a cluster that is starting cannot be founded again");
        Ok(())
    }

    /// The struck nodes get the folders of another cluster that has the same name, node numbers and zones.
    pub(super) fn namesake(&self, blow: &Blow) -> Result<()> {
        let other = self.images.join("namesake");
        fs::remove_dir_all(&other).ok();
        let count = blow.all.iter().map(|node| node.id).max().unwrap_or(1);
        let start_and_stop = || {
            let up = ["cluster", "up", &format!("--nodes={count}"), "--port=17878", "--dir"];
            run(self.cluster.hexad().args(up).arg(&other))?;
            run(self.cluster.hexad().args(["cluster", "down", "--dir"]).arg(&other))
        };
        start_and_stop()?;
        let (theirs, ours) = (cluster_name(&other.join("node-1"))?, cluster_name(&blow.struck[0].data_dir)?);
        let renamed = |path: PathBuf| anyhow::Ok(fs::read_to_string(path)?.replace(&theirs, &ours));
        fs::write(other.join("cluster.toml"), renamed(other.join("cluster.toml"))?)?;
        for dir in (1..=count).map(|id| other.join(format!("node-{id}"))) {
            disk::forge_identity(&dir, &renamed(dir.join("identity.json"))?)?;
        }
        // Its nodes now write their own files under that name.
        start_and_stop()?;
        self.cluster.kill(&blow.struck)?;
        self.take_images(&blow.struck, "own")?;
        put_in_folders_of(&other, &blow.struck)?;
        let before = contents(&blow.struck)?;
        self.window(blow, Due::Shunned, || self.start_in_vain(&blow.struck))?;
        ensure!(contents(&blow.struck)? == before, "another cluster's folder is left alone");
        blow.struck.iter().try_for_each(|node| self.restore(node, "own"))?;
        self.cluster.start(&blow.struck)
    }

    /// The struck nodes start while they may not open some of their files. Afterwards they may again.
    pub(super) fn unreadable(&mut self, blow: &Blow) -> Result<()> {
        self.cluster.kill(&blow.struck)?;
        let folder = *["log", "shards"].choose(&mut self.random).expect("there are two");
        let mut locked = Vec::new();
        for node in &blow.struck {
            let files = disk::files(&node.data_dir.join(folder));
            let count = self.random.random_range(1..=files.len().div_ceil(2).max(1));
            locked.extend(files.choose_multiple(&mut self.random, count).cloned());
        }
        eprintln!("{} files in {folder} cannot be read", locked.len());
        locked.iter().try_for_each(|path| fs::set_permissions(path, Permissions::from_mode(0o000)))?;
        self.window(blow, blow.due(), || {
            // A node that cannot start says so and exits, and the command then fails.
            self.cluster.launch_subject_to_permissions(&blow.struck).ok();
            self.cluster.watch_new_processes_that_may_end()?;
            self.hold(blow, 2 * HOLD)
        })?;
        self.cluster.kill(&blow.struck)?;
        // A file is gone if a peer's copy has replaced it.
        locked.retain(|path| path.exists());
        locked.iter().try_for_each(|path| fs::set_permissions(path, Permissions::from_mode(0o644)))?;
        self.cluster.start(&blow.struck)
    }

    /// Two zones are lost, as in `lose_two_zones`, and some of the survivors' files are damaged. A recovery must refuse
    /// and change nothing, or else keep every write. Afterwards a lost zone returns with its old folders, and must stop.
    pub(super) fn recover_damaged(&mut self, blow: &Blow) -> Result<()> {
        let [b, a, c] = blow.zones(&mut self.random)?;
        self.stop_all_while_only_two_zones_commit(&blow.all, &[&a[..], &b].concat(), &c)?;
        self.take_images(&blow.all, "whole")?;
        let lost = [&a[..], &c].concat();
        lost.iter().try_for_each(|node| disk::unmount(&node.data_dir))?;

        let mut recover = self.cluster.hexad();
        recover
            .args(["recover", "--give-up-absent", "--single-copy", "--zone", &b[0].zone, "--dir"])
            .arg(self.cluster.dir());
        let mut is_recovered = false;
        for folder in ["shards", "log"] {
            let node = b.choose(&mut self.random).context("a zone has nodes")?;
            disk::damage(&node.data_dir, &[folder], &mut self.random);
            let before = contents(&b)?;
            run(self.cluster.hexad().args(["recover", "--report", "--dir"]).arg(self.cluster.dir())).ok();
            ensure!(contents(&b)? == before, "a report changes nothing");
            // The damage may have hit bytes that are not in use.
            let Err(refusal) = run(&mut recover) else {
                is_recovered = true;
                break;
            };
            eprintln!("rightly not so: {refusal}");
            ensure!(contents(&b)? == before, "a recovery that is refused changes nothing");
            self.restore(node, "whole")?;
        }
        if !is_recovered {
            run(&mut recover)?;
        }

        lost.iter().try_for_each(|node| disk::mount(&node.data_dir))?;
        self.cluster.start(&b)?;
        ensure!(self.clients.wait_for_writes(), "the recovered zone commits alone");
        a.iter().try_for_each(|node| self.restore(node, "whole"))?;
        let blow = Blow { struck: a.clone(), spared: b, all: blow.all.clone(), fault: blow.fault };
        self.window(&blow, Due::Shunned, || self.start_in_vain(&a))?;
        a.iter().try_for_each(|node| disk::wipe(&node.data_dir))?;
        self.cluster.start(&lost)?;
        self.take_images(&self.settle()?, "first")
    }

    /// Starts nodes that must stop by themselves.
    pub(super) fn start_in_vain(&self, nodes: &[Node]) -> Result<()> {
        self.cluster.launch(nodes).ok();
        let runs = |now: &Node| now.pid.is_some() && nodes.iter().any(|node| node.id == now.id);
        let have_stopped = || self.cluster.nodes().is_ok_and(|all| !all.iter().any(runs));
        ensure!(eventually(PATIENCE, have_stopped), "nodes stop if their folders hold another history");
        Ok(())
    }
}

/// The name of the cluster that a node's folder belongs to.
pub(super) fn cluster_name(dir: &Path) -> Result<String> {
    let identity: serde_json::Value = serde_json::from_slice(&fs::read(dir.join("identity.json"))?)?;
    Ok(identity["cluster"].as_str().context("a folder names its cluster")?.into())
}

/// A hash of every file in the nodes' folders.
pub(super) fn contents(nodes: &[Node]) -> Result<BTreeMap<PathBuf, u64>> {
    let files = nodes.iter().flat_map(|node| disk::files(&node.data_dir));
    files.map(|path| Ok((path.clone(), xxh3_64(&fs::read(path)?)))).collect()
}

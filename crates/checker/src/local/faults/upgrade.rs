//! A rolling upgrade onto `--next-binary`, back, and forward again, after which its format is turned on.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{self, sleep};
use std::time::Duration;
use std::{fs, slice};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

use super::mistakes::contents;
use super::{Blow, HOLD, Nemesis, split};
use crate::history::Due;
use crate::local::cluster::Node;
use crate::local::{disk, run};
use crate::record::PATIENCE;

/// Two builds of hexad, and the link by which every node and client is started.
#[derive(Clone)]
pub struct Builds {
    old: PathBuf,
    next: PathBuf,
    pub installed: PathBuf,
}

impl Builds {
    /// Installs the old one, in `dir`.
    pub fn new(old: &Path, next: &Path, dir: &Path) -> Result<Self> {
        let builds =
            Self { old: old.canonicalize()?, next: next.canonicalize()?, installed: dir.join("hexad") };
        builds.install(&builds.old)?;
        Ok(builds)
    }

    fn install(&self, build: &Path) -> Result<()> {
        let link = self.installed.with_extension("new");
        std::os::unix::fs::symlink(build, &link)?;
        Ok(fs::rename(link, &self.installed)?)
    }

    fn run_old(&self) -> Command {
        let mut command = Command::new("timeout");
        command.arg(PATIENCE.as_secs().to_string()).arg(&self.old);
        command
    }
}

fn expect_refusal(command: &mut Command, words: &str) -> Result<()> {
    let refusal = run(command).err().with_context(|| format!("{command:?} is refused"))?.to_string();
    ensure!(refusal.contains(words), "a refusal says {words:?}: {refusal}");
    Ok(())
}

impl Nemesis<'_> {
    pub(super) fn upgrade(&mut self, blow: &Blow) -> Result<()> {
        let builds = self.builds.clone().context("the fault `upgrade` has its --next-binary")?;
        // The main job repeats its plan, but a cluster is upgraded only once.
        if fs::read_link(&builds.installed)? == builds.next {
            sleep(HOLD);
            return Ok(());
        }
        let last = &blow.struck[..1];
        let (_, others) = split(&blow.all, |node| node.id == last[0].id);
        for (build, nodes) in [(&builds.next, &blow.all), (&builds.old, &blow.all), (&builds.next, &others)] {
            builds.install(build)?;
            self.restart_in_turn(blow, nodes)?;
        }

        let mut upgrade = self.cluster.hexad();
        upgrade.args(["cluster", "upgrade", "--endpoint", &others[0].http]);
        expect_refusal(&mut upgrade, &format!("nodes [{}] run a version", last[0].id))?;
        self.without(blow, last, || {
            self.cluster.kill(last)?;
            expect_refusal(&mut upgrade, &format!("nodes [{}] do not answer", last[0].id))
        })?;

        // Waits for the loads under way, since one of the old build would be refused from now on.
        drop(self.clients.load_permits.write());
        let (leader, _) = split(&self.settle()?, |node| node.leader);
        let delay = Duration::from_millis(self.random.random_range(0..40));
        self.without(blow, &leader[..1], || {
            thread::scope(|scope| {
                scope.spawn(|| run(&mut upgrade).ok());
                sleep(delay);
                self.cluster.kill(&leader[..1])
            })
        })?;
        // The first may have lost its node, or have found the leader silent.
        let nobody =
            Blow { struck: Vec::new(), spared: blow.all.clone(), all: Vec::new(), fault: blow.fault };
        self.window(&nobody, Due::EveryRequest, || {
            run(&mut upgrade).and_then(|_| self.hold(&nobody, 2 * HOLD))
        })?;
        self.without(blow, last, || self.try_old_build(&builds, &last[0], &others[0]))?;
        // Each now reads what it has written in the new format.
        self.restart_in_turn(blow, &blow.all)
    }

    /// Starts each of `nodes` with the build that is installed. Some are drained, and some killed. If all nodes are to
    /// restart, some take the rest of their zone with them.
    fn restart_in_turn(&mut self, blow: &Blow, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            let signal = if self.random.random_bool(0.5) { Signal::TERM } else { Signal::KILL };
            let takes_zone = nodes.len() == blow.all.len() && self.random.random_bool(0.3);
            let (struck, _) = split(&blow.all, |it| it.id == node.id || (takes_zone && it.zone == node.zone));
            self.without(blow, &struck, || {
                self.cluster.end(slice::from_ref(node), signal).and_then(|()| self.cluster.kill(&struck))
            })?;
        }
        Ok(())
    }

    /// No request to another node may fail from when `stop` ends the `struck` ones until they are ready again.
    fn without(&self, blow: &Blow, struck: &[Node], stop: impl FnOnce() -> Result<()>) -> Result<()> {
        let (struck, spared) = split(&blow.all, |node| struck.iter().any(|it| it.id == node.id));
        let blow = Blow { struck, spared, all: Vec::new(), fault: blow.fault };
        self.window(&blow, Due::EveryRequest, || {
            stop()?;
            self.hold(&blow, Duration::ZERO)?;
            self.cluster.start(&blow.struck)?;
            self.settle().map(drop)
        })
    }

    /// It must be refused as a loader, and as a node on its own folder, on an empty one, and on one from before the upgrade.
    fn try_old_build(&self, builds: &Builds, node: &Node, other: &Node) -> Result<()> {
        let file = self.images.join("refused.nt");
        fs::write(&file, "<urn:refused> <urn:refused> <urn:refused> .\n")?;
        let mut load = builds.run_old();
        load.args(["load", "--endpoint", &other.http]).arg(file);
        expect_refusal(&mut load, "Use the version of hexad that the nodes run")?;

        self.cluster.kill(slice::from_ref(node))?;
        let mut start = builds.run_old();
        start.args(["node", &format!("--id={}", node.id), "--dir"]).arg(&node.data_dir);
        start.arg("--config").arg(self.cluster.dir().join("cluster.toml"));
        let before = contents(slice::from_ref(node))?;
        expect_refusal(&mut start, "this folder is in format")?;
        ensure!(contents(slice::from_ref(node))? == before, "a refused folder is left alone");
        disk::wipe(&node.data_dir)?;
        expect_refusal(&mut start, "the cluster has been upgraded")?;
        self.restore(node, "first")?;
        expect_refusal(&mut start, "the cluster has been upgraded")
    }
}

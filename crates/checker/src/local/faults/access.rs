//! Faults that try to let in somebody who must be kept out: a peer of another cluster, or the bearer of a revoked token.

use std::fs::{self, File};
use std::process::{Child, Command};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::mistakes::cluster_name;
use super::{Blow, HOLD, Nemesis, isolate};
use crate::history::{Bearer, Due, Role};
use crate::local::cluster::Node;
use crate::local::{disk, network};
use crate::record::{PATIENCE, eventually};

const NAME: &str = "another";

impl Nemesis<'_> {
    /// The node knows the token, misses its revocation, and finds requests with it waiting when it comes back.
    pub(super) fn revoke(&self, blow: &Blow) -> Result<()> {
        let (away, other) =
            (blow.struck[0].endpoint(), blow.spared.first().context("a node is spared")?.endpoint());
        for is_frozen in [true, false] {
            let (name, token) = self.clients.create_token(&other, Role::Write)?;
            self.clients.try_every_door_at_once(&away, Bearer::Holder(Role::Write), &token);
            if is_frozen {
                self.cluster.signal(&blow.struck, Signal::STOP);
            } else {
                isolate(&blow.struck, &blow.spared)?;
            }
            self.window(blow, Due::Service, || self.hold(blow, HOLD))?;
            self.clients.revoke_token(&other, &name)?;
            thread::scope(|scope| {
                scope.spawn(|| self.clients.try_every_door_at_once(&away, Bearer::Revoked, &token));
                sleep(Duration::from_millis(300));
                self.cluster.signal(&blow.struck, Signal::CONT);
                network::heal()
            })?;
            self.settle()?;
        }
        Ok(())
    }

    /// Each stranger runs on a copy of the folder of the node whose place it takes, so only the cluster's name tells it
    /// from a member. If it were taken for one, it would catch up and answer its clients.
    pub(super) fn stranger(&self, blow: &Blow) -> Result<()> {
        self.cluster.kill(&blow.struck)?;
        self.window(blow, Due::Shunned, || {
            let strangers =
                blow.struck.iter().map(|node| self.start_stranger(node)).collect::<Result<Vec<_>>>()?;
            let runs = |node: &Node| self.clients.client().get(&node.endpoint(), "/health", HOLD).is_some();
            ensure!(eventually(PATIENCE, || blow.struck.iter().all(runs)), "the other cluster's nodes start");
            self.hold(blow, 2 * HOLD)?;
            strangers
                .into_iter()
                .try_for_each(|mut stranger| stranger.kill().and(stranger.wait()).map(drop))?;
            Ok(())
        })?;
        self.cluster.start(&blow.struck)
    }

    fn start_stranger(&self, node: &Node) -> Result<Child> {
        let (dir, file) =
            (self.images.join(format!("stranger-{}", node.id)), format!("stranger-{}.toml", node.id));
        fs::remove_dir_all(&dir).ok();
        disk::copy(&node.data_dir, &dir)?;
        let identity = fs::read_to_string(dir.join("identity.json"))?;
        let own = &cluster_name(&dir)?;
        disk::forge_identity(&dir, &identity.replace(own, NAME))?;
        let settings = fs::read_to_string(self.cluster.dir().join("cluster.toml"))?;
        fs::write(self.images.join(&file), settings.replace(own, NAME))?;
        Ok(Command::new(&self.clients.options.binary)
            .args(["node", &format!("--id={}", node.id), "--dir"])
            .args([dir, "--config".into(), self.images.join(file)])
            .stderr(File::create(self.cluster.dir().join(format!("logs/stranger-{}.log", node.id)))?)
            .spawn()?)
    }
}

//! Peers of another cluster, at the addresses of this one's nodes.
//!
//! Each runs on a copy of the folder of the node whose place it takes, so only the cluster's name tells it from a member.
//! If it were taken for one, it would catch up and answer its clients.

use std::fs::{self, File};
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};

use super::{Blow, HOLD, Nemesis};
use crate::history::Due;
use crate::local::cluster::Node;
use crate::local::disk;
use crate::record::{PATIENCE, eventually};

const NAME: &str = "another";

impl Nemesis<'_> {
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
        let own: serde_json::Value = serde_json::from_str(&identity)?;
        let own = own["cluster"].as_str().context("a folder names its cluster")?;
        fs::write(dir.join("identity.json"), identity.replace(own, NAME))?;
        let settings = fs::read_to_string(self.cluster.dir().join("cluster.toml"))?;
        fs::write(self.images.join(&file), settings.replace(own, NAME))?;
        Ok(Command::new(&self.clients.options.binary)
            .args(["node", &format!("--id={}", node.id), "--dir"])
            .args([dir, "--config".into(), self.images.join(file)])
            .stderr(File::create(self.cluster.dir().join(format!("logs/stranger-{}.log", node.id)))?)
            .spawn()?)
    }
}

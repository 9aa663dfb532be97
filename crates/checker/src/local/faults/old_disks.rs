//! Old and empty disks beyond one zone, and copies of the cluster that have gone their own way.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;

use super::mistakes::contents;
use super::{Blow, HOLD, Nemesis, isolate, split};
use crate::history::Due;
use crate::lane::{Lane, Style};
use crate::local::cluster::{Node, elsewhere, ids};
use crate::local::network::{self, Cut};
use crate::local::{disk, run};

/// Of a lane that no recorded client writes. An answer that shows it has mixed two histories.
const STRAY_SERIAL: u64 = 1 << 40;

impl Nemesis<'_> {
    /// Zone C is cut off while A and B commit. Then all stop, and three of those four voters go back to before these commits.
    /// The fourth has the last copy, and the others must wait for it.
    ///
    /// This happens twice. First it stays away. Then it starts with the others, but only its short packets arrive, and
    /// it is killed before it has passed the commits on.
    pub(super) fn last_copy(&mut self, blow: &Blow) -> Result<()> {
        for is_heard_first in [false, true] {
            let all = self.wait_for_voters(6)?;
            let [a, b, c] = blow.zones(&mut self.random)?;
            let (voters, _) = split(&all, |node| node.voter && node.zone != c[0].zone);
            let keeper = voters.iter().find(|node| node.zone == a[0].zone).map_or(0, |node| node.id);
            let (keeper, old) = split(&voters, |node| node.id == keeper);
            let (_, others) = split(&all, |node| node.id == keeper[0].id);

            // A load's files are not in the log, so the old disks would destroy every copy of some.
            let no_loads = self.clients.load_permits.write();
            isolate(&c, &[a, b].concat())?;
            ensure!(self.clients.wait_for_writes(), "two zones commit");
            self.take_images(&old, "old")?;
            ensure!(self.clients.wait_for_writes(), "two zones commit");
            self.cluster.kill(&all)?;
            drop(no_loads);
            network::heal()?;
            old.iter().try_for_each(|node| self.restore(node, "old"))?;
            if !is_heard_first {
                self.wait_for_absent(blow, &keeper, &others)?;
                continue;
            }
            network::cut(&keeper, &others, Cut::LongPackets)?;
            self.cluster.start(&all)?;
            sleep(HOLD);
            self.cluster.kill(&keeper)?;
            self.window(&blow.sparing_none(&keeper), Due::Nothing, || {
                sleep(4 * HOLD);
                network::heal()
            })?;
            self.cluster.start(&keeper)?;
        }
        Ok(())
    }

    /// Half of the voters, one in each zone, start with empty folders in place of the other half. Then the halves
    /// change places. Neither may go on, since both could. In the end all have their own disks back.
    pub(super) fn stand_ins(&mut self, blow: &Blow) -> Result<()> {
        let all = self.wait_for_voters(6)?;
        let (mut half, _) = split(&all, |node| node.voter);
        half.shuffle(&mut self.random);
        half.sort_by(|left, right| left.zone.cmp(&right.zone));
        half.dedup_by(|left, right| left.zone == right.zone);
        let (half, rest) = split(&all, |node| half.iter().any(|it| it.id == node.id));
        self.cluster.kill(&all)?;
        for emptied in [half, rest] {
            self.take_images(&emptied, "own")?;
            emptied.iter().try_for_each(|node| disk::wipe(&node.data_dir))?;
            let blow = blow.sparing_none(&emptied);
            self.window(&blow, Due::OnlyErrors, || {
                self.cluster.start_replacing_lost_disks(&all)?;
                self.hold(&blow, 3 * HOLD)
            })?;
            self.cluster.kill(&all)?;
            emptied.iter().try_for_each(|node| self.restore(node, "own"))?;
        }
        self.cluster.start(&all)
    }

    /// A copy of the whole cluster takes a write where nobody can reach it, while the original goes on. The struck
    /// nodes then get the copy's folders, as if a newer disk were put back after a restore. They must stop and keep
    /// their files. This happens twice: at once, and when the log has been trimmed past the fork.
    pub(super) fn fork(&mut self, blow: &Blow) -> Result<()> {
        let copy = self.copy_cluster(&blow.all)?;
        // A node without a vote has no log. Its folder has nothing of the copy's history until it has flushed.
        let linger = if blow.struck.iter().all(|node| node.voter) { Duration::ZERO } else { 2 * HOLD };
        self.run_out_of_reach(&copy, &blow.struck[0], &stray_write(), linger)?;
        self.cluster.start(&blow.all)?;
        for wait in [0, 5] {
            self.settle()?;
            sleep(wait * HOLD);
            self.cluster.kill(&blow.struck)?;
            self.take_images(&blow.struck, "own")?;
            put_in_folders_of(&copy, &blow.struck)?;
            let before = contents(&blow.struck)?;
            self.window(blow, Due::Shunned, || self.start_in_vain(&blow.struck))?;
            let after = contents(&blow.struck)?;
            let changed: Vec<_> =
                before.keys().filter(|path| before.get(*path) != after.get(*path)).collect();
            ensure!(changed.is_empty(), "another history's files are kept: {changed:?}");
            blow.struck.iter().try_for_each(|node| self.restore(node, "own"))?;
            self.cluster.start(&blow.struck)?;
        }
        Ok(fs::remove_dir_all(copy)?)
    }

    /// A copy of the whole cluster starts beside the original, at other addresses: first the struck nodes alone, and
    /// then all. It is sent a write each time. No node of the original may stop, or show that write.
    pub(super) fn drill(&mut self, blow: &Blow) -> Result<()> {
        let copy = self.copy_cluster(&blow.all)?;
        self.cluster.start(&blow.all)?;
        self.settle()?;
        let file = copy.join("cluster.toml");
        let mut settings = fs::read_to_string(&file)?;
        for host in blow.all.iter().flat_map(|node| [&*node.address, node.http_host()]) {
            settings = settings.replace(&format!("{host:?}"), &format!("{:?}", elsewhere(host)?));
        }
        fs::write(&file, settings)?;
        let host = blow.struck[0].http_host();
        let url = blow.struck[0].http.replace(host, &elsewhere(host)?);
        for nodes in [&blow.struck, &blow.all] {
            // The copy may refuse to start or to write. Only what happens to the original counts.
            self.manage_copy(&copy, &["up", "--only", &ids(nodes)]).ok();
            sleep(HOLD);
            run(self.cluster.hexad().args(["update", "--timeout=5", "--endpoint", &url, &stray_write()]))
                .ok();
            ensure!(self.clients.wait_for_writes(), "the original commits beside its copy");
        }
        self.manage_copy(&copy, &["down"])?;
        Ok(fs::remove_dir_all(copy)?)
    }

    /// Stops these nodes, and gives a cluster's folder with copies of theirs.
    pub(super) fn copy_cluster(&self, all: &[Node]) -> Result<PathBuf> {
        let copy = self.images.join("copy");
        fs::create_dir(&copy)?;
        self.cluster.kill(all)?;
        fs::copy(self.cluster.dir().join("cluster.toml"), copy.join("cluster.toml"))?;
        all.iter()
            .try_for_each(|node| disk::copy(&node.data_dir, &copy.join(format!("node-{}", node.id))))?;
        Ok(copy)
    }

    /// Starts the cluster in `dir` on a network of its own, sends one of its nodes an update, and stops it after `linger`.
    fn run_out_of_reach(&self, dir: &Path, to: &Node, update: &str, linger: Duration) -> Result<()> {
        let script = r#"ip link set lo up && "$0" cluster up --dir "$1" && "$0" update --endpoint "$2" "$3"
            status=$?; sleep "$4"; "$0" cluster down --dir "$1"; exit $status"#;
        run(Command::new("unshare")
            .args(["--net", "sh", "-c", script])
            .args([&self.clients.options.binary, dir])
            .args([&to.http, update, &linger.as_secs().to_string()]))
        .map(drop)
    }

    fn manage_copy(&self, copy: &Path, arguments: &[&str]) -> Result<String> {
        run(self.cluster.hexad().arg("cluster").args(arguments).arg("--dir").arg(copy))
    }
}

/// Gives stopped nodes the folders that the cluster in `dir` has for their numbers.
pub(super) fn put_in_folders_of(dir: &Path, nodes: &[Node]) -> Result<()> {
    nodes.iter().try_for_each(|node| {
        disk::wipe(&node.data_dir)?;
        disk::copy(&dir.join(format!("node-{}", node.id)), &node.data_dir)
    })
}

fn stray_write() -> String {
    Lane::new(STRAY_SERIAL, Style::Probe).step(1).as_update()
}

//! Damage in all zones at once, or in the only zone that is left. Each piece of data keeps an intact copy.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;

use super::{Blow, Nemesis};
use crate::history::Promise;
use crate::lane::NAMESPACE;
use crate::local::cluster::Node;
use crate::local::disk::{self, Damage};
use crate::record::client::Request;
use crate::record::{PATIENCE, eventually};

/// A run file ends with its root, and then a footer of this size that begins with the root's length.
const FOOTER_BYTES: usize = 28;

impl Nemesis<'_> {
    /// All nodes stop, and each voter's log is damaged in another of the latest writes.
    pub(super) fn damage_every_log(&mut self, blow: &Blow) -> Result<()> {
        let voters: Vec<_> = blow.all.iter().filter(|node| node.voter).collect();
        let mut marks = Vec::new();
        for node in &voters {
            let mark = format!("{:032x}", self.random.random::<u128>());
            let text = format!("INSERT DATA {{ GRAPH <{NAMESPACE}notes> {{ [] <urn:mark> '{mark}' }} }}");
            let request = Request::sparql("update", text).with("Idempotency-Key", &mark);
            let is_written = || self.clients.client().send(&node.endpoint(), &request, PATIENCE).is_ok();
            ensure!(eventually(PATIENCE, is_written), "a write is acknowledged");
            marks.push(mark);
        }
        ensure!(self.clients.wait_for_writes(), "writes go on");
        self.cluster.kill(&blow.all)?;
        let mut damage = Vec::new();
        for (node, mark) in voters.iter().zip(&marks) {
            let files = disk::files(&node.data_dir.join("log"));
            damage.extend(files.iter().filter_map(|path| Damage::inflict_on_text(path, mark)));
        }
        let what = format!("{} of {} logs were damaged", damage.len(), voters.len());
        self.recorder.observe(Promise::Evidence, what, 2 * damage.len() > voters.len());
        self.cluster.start(&blow.all)?;
        self.wait_for_repair(damage);
        Ok(())
    }

    /// All nodes stop, and every replica of every shard is damaged, each in another ordering than its peers.
    pub(super) fn damage_every_replica(&mut self, blow: &Blow) -> Result<()> {
        self.cluster.kill(&blow.all)?;
        let (first, mut damage) = (self.random.random_range(0..6), Vec::new());
        for (rank, zone) in blow.zones(&mut self.random)?.iter().enumerate() {
            damage.extend(damage_ordering(zone, first + rank)?);
        }
        self.cluster.start(&blow.all)?;
        self.wait_for_repair(damage);
        Ok(())
    }

    /// Two zones are lost, as in `lose_two_zones`, and each replica of the third is damaged in one ordering.
    pub(super) fn recover_damaged_ordering(&mut self, blow: &Blow) -> Result<()> {
        let [b, a, c] = blow.zones(&mut self.random)?;
        self.stop_all_while_only_two_zones_commit(&blow.all, &[&a[..], &b].concat(), &c)?;
        damage_ordering(&b, self.random.random_range(0..6))?;
        self.recover_from(&b[0].zone, &blow.all)
    }

    /// The struck nodes stop, and a few bytes change in the file that says who they are.
    pub(super) fn damage_identity(&mut self, blow: &Blow) -> Result<()> {
        self.cluster.kill(&blow.struck)?;
        let inflict = |node: &Node| Damage::inflict(&node.data_dir.join("identity.json"), &mut self.random);
        let damage =
            blow.struck.iter().map(inflict).collect::<Option<_>>().context("nodes have identities")?;
        self.cluster.start(&blow.struck)?;
        self.wait_for_repair(damage);
        Ok(())
    }

    pub(super) fn wait_for_repair(&self, mut damage: Vec<Damage>) {
        let is_repaired = eventually(PATIENCE, || !damage.iter().any(Damage::remains));
        damage.retain(Damage::remains);
        self.recorder.observe(
            Promise::Repairs,
            format!("corrupt files are replaced: {damage:?}"),
            is_repaired,
        );
    }
}

/// Damages the middle of the largest file of one ordering, in each store of these nodes. `rank` counts round the
/// orderings that a store has files of.
fn damage_ordering(nodes: &[Node], rank: usize) -> Result<Vec<Damage>> {
    let mut stores = BTreeMap::<PathBuf, BTreeMap<u8, (u64, PathBuf)>>::new();
    for path in nodes.iter().flat_map(|node| disk::files(&node.data_dir.join("shards"))) {
        let (Some(store), Some(ordering)) = (path.parent(), ordering_of(&path)) else { continue };
        let file = (fs::metadata(&path)?.len(), path.clone());
        let largest = stores.entry(store.into()).or_default().entry(ordering).or_default();
        *largest = file.max(largest.clone());
    }
    let files = stores.values().filter_map(|orderings| orderings.values().cycle().nth(rank));
    // The halves of a split share files with the whole, and a second blow would undo the first.
    let mut struck = HashSet::new();
    let files =
        files.filter(|(_, path)| fs::metadata(path).is_ok_and(|it| struck.insert((it.dev(), it.ino()))));
    let damage: Vec<_> = files.filter_map(|(bytes, path)| Damage::inflict_at(path, bytes / 2)).collect();
    ensure!(!damage.is_empty(), "the nodes have index files");
    Ok(damage)
}

/// The root of an index file begins with a zero or a two, and the number of its ordering. That of a dictionary begins with a one.
fn ordering_of(path: &Path) -> Option<u8> {
    let bytes = fs::read(path).ok().filter(|_| path.extension().is_some_and(|it| it == "run"))?;
    let (body, footer) = bytes.split_last_chunk::<FOOTER_BYTES>().filter(|_| bytes.ends_with(b"hexadsto"))?;
    let root_bytes = u32::from_le_bytes(*footer.first_chunk()?) as usize;
    match body.get(body.len().checked_sub(root_bytes)?..)? {
        [0 | 2, ordering, ..] => Some(*ordering),
        _ => None,
    }
}

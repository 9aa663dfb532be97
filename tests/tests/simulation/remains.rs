//! What the disks of a surviving zone hold, read without the recovery's reports or its planner.
//!
//! It is the evidence by which a recovery is judged. It errs towards finding a state to recover, so that a
//! refusal is excused only when it is certain that there is none.

use std::collections::BTreeSet;

use hexad_log::recovery::{self as log, Entries};
use hexad_model::{BUCKETS, Commit, Error, NodeId, RaftTerms, Result, ShardId};
use hexad_runtime::sim::World;
use hexad_store::{Cache, DamagedStore, ShardStore, Unreadable};

/// Where the files of a node's replicas are.
pub const STORES: &str = "shards/";

#[derive(Default)]
pub struct Remains {
    stores: Vec<Store>,
    logs: Vec<Entries>,
    /// The shards of the stores in which the simulation has flipped bits that cannot be repaired. These are not among `stores`.
    damaged: Vec<ShardId>,
}

/// A store can be read as of any commit from `horizon` to `durable`.
#[derive(Debug)]
struct Store {
    shard: ShardId,
    horizon: Commit,
    durable: Commit,
    terms: RaftTerms,
}

impl std::fmt::Debug for Remains {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let logs =
            Vec::from_iter(self.logs.iter().map(|it| (it.trimmed_through, it.committed, it.last, &it.terms)));
        write!(f, "{:?}, logs (trimmed, committed, last) {logs:?}, damaged {:?}", self.stores, self.damaged)
    }
}

impl Remains {
    /// Reads the disks of nodes that are stopped.
    pub fn read(world: &World, ids: &[NodeId]) -> Result<Self> {
        let mut remains = Self::default();
        for &id in ids {
            let read = remains.add(world, id);
            world.kill(id);
            read?;
        }
        Ok(remains)
    }

    fn add(&mut self, world: &World, id: NodeId) -> Result<()> {
        let (env, disk) = (world.start(id), world.disk(id));
        self.logs.extend(log::inspect(&env.disk)?.entries);
        let files = disk.files();
        let names = files.iter().filter_map(|file| Some(file.strip_prefix(STORES)?.split_once('/')?.0));
        for name in names.filter(|name| !name.ends_with(".part")).collect::<BTreeSet<_>>() {
            let shard = name.split('.').next().unwrap_or(name).parse()?;
            let folder = format!("{STORES}{name}");
            let opened = ShardStore::open_existing(&env, &folder, shard, &Cache::new(&env.memory));
            let is_flipped =
                |file: &String| file.starts_with(&format!("{folder}/")) && disk.is_corrupted(file);
            match opened.and_then(|store| store.verify().map(|()| store)) {
                Err(Error::Corrupt(_)) if files.iter().any(is_flipped) => {
                    let cache = Cache::new(&env.memory);
                    let left = DamagedStore::inspect(&env, &folder, shard, &cache, Unreadable::Fails);
                    match left.and_then(|store| store.check_repairable(&[]).map(|()| store)) {
                        Err(Error::Corrupt(_)) => self.damaged.push(shard),
                        store => {
                            let store = store?;
                            self.add_store(shard, store.horizon(), store.durable(), store.lineage().terms);
                        }
                    }
                }
                store => {
                    let store = store?;
                    self.add_store(shard, store.horizon(), store.durable(), store.lineage().terms);
                }
            }
        }
        Ok(())
    }

    fn add_store(&mut self, shard: ShardId, horizon: Commit, durable: Commit, terms: RaftTerms) {
        self.stores.push(Store { shard, horizon, durable, terms });
    }

    /// Whether `error` says that a shard is out of reach, and that shard has a damaged store.
    pub fn is_damage_named_by(&self, error: &Error) -> bool {
        let Error::Unavailable(text) = error else { return false };
        self.damaged.iter().any(|shard| text.contains(&format!("shard {shard}")))
    }

    /// Whether the damage is all that stands in the way of a recovery.
    pub fn needs_damaged_stores(&self) -> bool {
        let has_whole_commit = |left_out| self.newest_whole_commit(left_out, |log| log.last).is_some();
        // Sound stores that cover all the data need no damaged one, even if they share only commit 0.
        let from_the_start = self.stores.iter().filter(|it| it.horizon == 0).map(|it| it.shard);
        !covers_all(from_the_start) && !has_whole_commit(&[]) && has_whole_commit(&self.damaged)
    }

    /// The newest commit that all the data can certainly be brought to, or 0. A recovery must keep every write up to it.
    pub fn commit_to_keep(&self) -> Commit {
        self.newest_whole_commit(&[], |log| log.committed).unwrap_or(0)
    }

    /// Whether some logs end sooner in `later`, and every store has synced the entries at which they now break off.
    pub fn has_synced_what_is_lost_in(&self, later: &Self) -> bool {
        let broken = self.logs.iter().zip(&later.logs).filter(|(before, after)| after.last < before.last);
        let last_lost = broken.map(|(_, after)| after.last + 1).max();
        last_lost.is_some_and(|lost| self.stores.iter().all(|store| store.durable >= lost))
    }

    /// The newest commit that the sound stores can bring all the data to, but for that of the shards `left_out`. They
    /// may replay each log up to its `end`. Commit 0 does not count, since an empty store holds no write.
    fn newest_whole_commit(&self, left_out: &[ShardId], end: fn(&Entries) -> Commit) -> Option<Commit> {
        let ranges = self.stores.iter().map(|it| (it.shard, it.horizon..=self.reach(it.durable, end)));
        // An empty store can always be made, and gets as far as the logs go on from their beginning.
        let everything = ShardId { start: 0, end: BUCKETS as u16 };
        let ranges = Vec::from_iter(ranges.chain([(everything, 0..=self.reach(0, end))]));
        let is_common = |commit: &Commit| {
            let readable = ranges.iter().filter(|(_, range)| range.contains(commit)).map(|it| it.0);
            covers_all(readable.chain(left_out.iter().copied()))
        };
        // If some ranges share a commit, they share the earliest of their ends.
        let ends = ranges.iter().map(|(_, range)| *range.end()).chain([Commit::MAX]);
        ends.filter(|&commit| commit > 0).filter(is_common).max()
    }

    /// The last commit that a store gets to from `durable` by replaying entries, each from any of the logs.
    fn reach(&self, durable: Commit, end: fn(&Entries) -> Commit) -> Commit {
        let can_replay = |commit: &Commit| {
            let holds = |log: &&Entries| (log.trimmed_through + 1..=end(log)).contains(commit);
            self.logs.iter().filter(holds).any(|log| !self.is_overruled(log, *commit))
        };
        (durable + 1..).take_while(can_replay).last().unwrap_or(durable)
    }

    /// Whether a store has applied another commit under the number of this entry, which is then a deposed leader's.
    fn is_overruled(&self, log: &Entries, commit: Commit) -> bool {
        let mut applied = self.stores.iter().filter(|store| store.durable >= commit);
        applied
            .any(|store| store.terms.term_at(commit).is_some_and(|it| Some(it) != log.terms.term_at(commit)))
    }
}

fn covers_all(shards: impl Iterator<Item = ShardId>) -> bool {
    shards.flat_map(|shard| shard.start..shard.end).collect::<BTreeSet<_>>().len() == BUCKETS
}

//! Making other replicas from this one: a checkpoint for a peer to copy, or the half of a split.

use std::collections::BTreeMap;
use std::sync::Arc;

use hexad_model::{Bucket, Commit, Error, Id, Order, Quad, Result, ShardId, Side};
use hexad_runtime::{Disk, File};

use crate::compaction::{DictionaryMerge, for_each_id};
use crate::file::Sink;
use crate::manifest::{MANIFEST_FILE, Manifest};
use crate::run::{Run, Runs, run_name};
use crate::{Cache, Matches, ShardStore};

/// The durable state of a store at one moment. Its files stay readable whatever compaction does. Copy them
/// into a folder, the manifest last, and [`ShardStore::open`] opens it.
pub struct Checkpoint {
    commit: Commit,
    manifest: Vec<u8>,
    /// The name and length of each run, and its file.
    runs: Vec<(String, u64, Arc<File>)>,
}

impl Checkpoint {
    /// What is left of the damaged store in `dir`, for a peer to [repair](crate::DamagedStore) its own with. This blocks.
    pub fn of_damaged(disk: &Disk, dir: &str, shard: ShardId) -> Result<Self> {
        let manifest = Manifest::expect_of_shard(Manifest::read_either_copy(disk, dir)?, dir, shard)?;
        let open = |name: String| {
            let file = disk.open(format!("{dir}/{name}")).ok()?;
            Some((name, file.len().ok()?, Arc::new(file)))
        };
        let runs = manifest.runs.iter().filter_map(|name| open(run_name(name.number))).collect();
        Ok(Self { commit: manifest.durable, manifest: manifest.encode(), runs })
    }

    pub fn commit(&self) -> Commit {
        self.commit
    }

    /// Names and lengths. [`MANIFEST_FILE`] is the last.
    pub fn files(&self) -> Vec<(String, u64)> {
        let runs = self.runs.iter().map(|(name, len, _)| (name.clone(), *len));
        runs.chain([(MANIFEST_FILE.to_owned(), self.manifest.len() as u64)]).collect()
    }

    /// Up to `len` bytes, fewer at the end of the file. They are not checked here: the receiver scrubs its copy.
    pub fn read_at(&self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        if name == MANIFEST_FILE {
            return Ok(self.manifest.iter().skip(offset as usize).take(len).copied().collect());
        }
        let run = self.runs.iter().find(|run| run.0 == name);
        let (_, file_len, file) =
            run.ok_or_else(|| Error::Invalid(format!("the checkpoint has no file {name}")))?;
        let mut bytes = vec![0; file_len.saturating_sub(offset).min(len as u64) as usize];
        file.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }
}

impl ShardStore {
    pub fn checkpoint(&self) -> Checkpoint {
        let on_disk = self.on_disk.lock();
        let listed = |run: Run| (run_name(run.number()), run.file().bytes, run.file().file.clone());
        Checkpoint {
            commit: on_disk.manifest.durable,
            manifest: on_disk.manifest.encode(),
            runs: on_disk.runs.iter().map(listed).collect(),
        }
    }

    /// The highest id of each kind and bucket on the disk, for a cluster that has lost its log's counters. It
    /// reads the whole dictionary.
    pub fn highest_ids(&self) -> Result<Vec<Id>> {
        highest_ids(&self.layers().runs)
    }

    /// Writes a durable store for `child` in `dir`, replacing anything there. It holds the quads visible at
    /// `at` that `keep` accepts, the terms that its buckets had then, and no history. This store goes on working.
    pub fn derive(
        &self,
        dir: &str,
        child: ShardId,
        at: Commit,
        keep: impl Fn(Side, Quad) -> bool,
    ) -> Result<()> {
        let snapshot = self.snapshot(at)?;
        if self.durable() < at {
            self.flush()?;
        }
        self.disk.remove_dir(dir)?;
        self.disk.create_dir(dir)?;
        let _charge = self.charge_merge();
        let create = |number| Sink::create(&self.disk, &format!("{dir}/{}", run_name(number)));
        let mut matches = Matches::default();
        for (number, order) in (0..).zip(Order::ALL) {
            let mut writer = create(number)?.into_run(order);
            let mut scan = snapshot.scan(order, 0, vec![[Id(0); 3]]);
            while scan.next(&mut matches, 4096)? {
                let rows = (0..matches.len()).map(|row| matches.columns.each_ref().map(|column| column[row]));
                rows.filter(|row| keep(order.side(), order.quad(*row)))
                    .try_for_each(|row| writer.push(row))?;
            }
            writer.finish()?.finish()?;
        }
        let dictionary = Order::ALL.len() as u64;
        let writer = create(dictionary)?.into_dictionary();
        DictionaryMerge::append(writer, &self.layers().runs.dictionaries, child, at)?.finish()?.finish()?;

        let lineage = self.state.lock().lineage.through(at);
        let mut manifest = Manifest {
            durable: at,
            horizon: at,
            lineage,
            next_run_number: dictionary + 1,
            ..Manifest::empty(child)
        };
        for number in 0..=dictionary {
            // The quads have lost their commits, and the terms keep theirs.
            let adopted_at = if number == dictionary { 0 } else { at };
            let run = Run::open(&self.disk, dir, number, adopted_at, None, &self.cache)?;
            manifest.runs.extend((!run.is_empty()).then(|| run.file().name.clone()));
        }
        manifest.write(&self.disk, dir)
    }
}

/// As [`ShardStore::highest_ids`], for the run in one file. A run of an ordering has none. This blocks.
pub fn highest_ids_in(file: File, cache: &Cache) -> Result<Vec<Id>> {
    let mut runs = Runs::default();
    runs.push(Run::of_file(file, 0, 0, None, cache)?);
    highest_ids(&runs)
}

/// The highest id of each kind and bucket in the dictionary of `runs`.
fn highest_ids(runs: &Runs) -> Result<Vec<Id>> {
    let mut highest = HighestIds::default();
    runs.dictionaries.iter().try_for_each(|run| for_each_id(run, |id| highest.note(id)))?;
    Ok(highest.into_vec())
}

/// The highest id of each kind and bucket so far.
#[derive(Default)]
pub(crate) struct HighestIds(BTreeMap<(u64, Bucket), Id>);

impl HighestIds {
    pub fn note(&mut self, id: Id) {
        let known = self.0.entry((id.tag(), id.bucket())).or_insert(id);
        *known = id.max(*known);
    }

    pub fn into_vec(self) -> Vec<Id> {
        self.0.into_values().collect()
    }
}

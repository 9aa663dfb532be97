//! Finding which of the log's terms were in which lost run of the dictionary.
//!
//! A flush writes the terms of some commits that follow each other, and a merge joins neighbours. So the newest lost run is
//! tried with the terms of ever more commits, until it has the checksum that the manifest lists, and then the one before.
//! Only the checksum is proof. A run that was made in another way is just not found.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hexad_model::{Commit, Id, Result, ShardId, TermRef};

use super::rebuild::{ENTRY_BYTES, Rebuild, TermSource};
use crate::file::term_key;

/// The memory for the terms of the newest commits.
const TERMS_BYTES: usize = 32 << 20;
/// The search gives up once its tries have covered this much, since it is in vain if a term is nowhere.
const TRIED_BYTES_MAX: usize = 2 << 30;
/// What a try costs however few its terms are.
const TRY_BYTES: usize = 64 << 10;

/// Gives the terms of a store's history, each with a commit that added it, in any order.
pub type LoggedTerms = Arc<dyn Fn(&mut dyn FnMut(Commit, Id, TermRef<'_>)) -> Result<()> + Send + Sync>;

/// The terms of one commit.
type Added = Arc<BTreeMap<Id, String>>;

/// The runs that have these `checksums`, oldest first, if all are found. They must be the newest of those that `rest` stands
/// for, which then leaves their terms out.
pub(super) fn split_off(
    rest: &mut Rebuild,
    logged: &LoggedTerms,
    checksums: &[u64],
) -> Result<Option<Vec<Rebuild>>> {
    let commits = newest_commits(logged, rest.shard)?;
    let mut lost_ids = BTreeSet::new();
    let mut unkept = made_of(&commits, rest.shard);
    (unkept.kept, unkept.patched) = (rest.kept.clone(), rest.patched.clone());
    unkept.for_each_lost(|id, _| {
        lost_ids.insert(id);
        Ok(())
    })?;
    let mut commits =
        Vec::from_iter(commits.into_iter().filter(|it| it.keys().any(|id| lost_ids.contains(id))));

    let (mut runs, mut taken, mut tried_bytes) = (Vec::new(), Vec::new(), 0);
    for &checksum in checksums.iter().rev() {
        let (mut first, mut bytes) = (commits.len(), TRY_BYTES);
        runs.push(loop {
            if first == 0 || tried_bytes > TRIED_BYTES_MAX {
                return Ok(None);
            }
            first -= 1;
            bytes += bytes_of(&commits[first]);
            tried_bytes += bytes;
            let mut run = made_of(&commits[first..], rest.shard);
            if run.matches(checksum)? {
                break run;
            }
        });
        taken.extend(commits.drain(first..));
    }
    // A term that two commits have added is in the runs of both.
    let older = BTreeSet::from_iter(commits.iter().flat_map(|added| added.keys()));
    let newer = taken.iter().flat_map(|added| added.iter()).filter(|(id, _)| !older.contains(id));
    rest.patched.extend(newer.map(|(id, text)| (term_key(*id), text.clone())));
    runs.reverse();
    Ok(Some(runs))
}

/// The last commits that added terms to the shard, as far as they fit in memory. Oldest first.
fn newest_commits(logged: &LoggedTerms, shard: ShardId) -> Result<Vec<Added>> {
    let (mut commits, mut bytes, mut first) = (BTreeMap::<Commit, BTreeMap<Id, String>>::new(), 0, 0);
    logged(&mut |commit, id, term| {
        if commit >= first
            && shard.contains(id.bucket())
            && commits.entry(commit).or_default().insert(id, term.encoded().to_owned()).is_none()
        {
            bytes += ENTRY_BYTES + term.encoded().len();
        }
        while bytes > TERMS_BYTES
            && let Some((oldest, added)) = commits.pop_first()
        {
            (bytes, first) = (bytes.saturating_sub(bytes_of(&added)), oldest + 1);
        }
    })?;
    Ok(commits.into_values().map(Arc::new).collect())
}

fn bytes_of(added: &BTreeMap<Id, String>) -> usize {
    added.values().map(|text| ENTRY_BYTES + text.len()).sum()
}

/// A run of just the terms of `commits`.
fn made_of(commits: &[Added], shard: ShardId) -> Rebuild {
    let commits = commits.to_vec();
    let offered: TermSource = Arc::new(move |visit| {
        let terms = commits.iter().flat_map(|added| added.iter());
        terms.for_each(|(id, text)| visit(*id, TermRef::from_encoded(text)));
        Ok(())
    });
    Rebuild::new(shard, offered)
}

//! Putting a dictionary together from those of several replicas, each damaged in other places.
//!
//! Replicas merge their runs at different times, so their files differ. But both tables of a dictionary are in the order
//! of buckets, and only an erasure removes terms. So a replica that has synced at least as much, and no further erasure, has
//! all of a bucket's terms, if none of its pages for that bucket is damaged.

use hexad_model::{BUCKETS, Bucket, Commit, Result, ShardId};

use super::{DamagedStore, Inspected};
use crate::compaction::DictionaryMerge;
use crate::file::{bucket_of_hash_key, bucket_of_term_key};
use crate::folder::NewFolder;
use crate::piece::Piece;
use crate::run::{Run, Runs};

/// Ranges of buckets that cover the shard, each with a store in which it is intact. `None` if some bucket has none.
pub(super) fn sources<'a>(
    own: &'a DamagedStore,
    donors: &'a [DamagedStore],
) -> Result<Option<Vec<(ShardId, &'a DamagedStore)>>> {
    let own_term = own.manifest.lineage.terms.term_at(own.durable());
    let has_every_commit = |donor: &&DamagedStore| {
        donor.durable() >= own.durable()
            && donor.manifest.lineage.terms.term_at(own.durable()) == own_term
            && donor.manifest.purged.erased_at <= own.durable()
    };
    let stores = [own].into_iter().chain(donors.iter().filter(has_every_commit));
    let stores = stores.map(|store| Ok((store, intact_buckets(store)?))).collect::<Result<Vec<_>>>()?;
    let (mut sources, ShardId { mut start, end }) = (Vec::new(), own.manifest.shard);
    while start < end {
        // The longest stretch, so that few pages are read twice.
        let reach =
            |intact: &[bool]| (start..end).find(|&bucket| !intact[usize::from(bucket)]).unwrap_or(end);
        let reaches = stores.iter().map(|(store, intact)| (reach(intact), *store));
        let best = reaches.max_by_key(|&(reach, _)| reach).filter(|&(reach, _)| reach > start);
        let Some((reach, store)) = best else { return Ok(None) };
        sources.push((ShardId { start, end: reach }, store));
        start = reach;
    }
    Ok(Some(sources))
}

/// For each bucket, whether every page that may hold some of its terms can be read.
fn intact_buckets(store: &DamagedStore) -> Result<Vec<bool>> {
    let mut intact =
        Vec::from_iter((0..BUCKETS).map(|bucket| store.manifest.shard.contains(bucket as Bucket)));
    for Inspected { name, run, .. } in
        store.runs.iter().filter(|it| it.name.order.is_none() && it.damage.is_some())
    {
        let ShardId { start, end } = name.buckets_in(store.manifest.shard);
        let Some(Piece::Dictionary(run)) = run else {
            intact[usize::from(start)..usize::from(end)].fill(false);
            continue;
        };
        let tables = [
            (run.terms.index_pages(), bucket_of_term_key as fn(u64) -> u16),
            (run.hashes.index_pages(), bucket_of_hash_key),
        ];
        for (directory, bucket_of) in tables {
            for keys in directory.lost_firsts(&run.file.file)? {
                intact
                    [usize::from(bucket_of(*keys.start()).max(start))..=usize::from(bucket_of(*keys.end()))]
                    .fill(false);
            }
        }
    }
    Ok(intact)
}

/// Writes one run into `folder`, of the terms up to the commit `through`.
pub(super) fn write(
    sources: &[(ShardId, &DamagedStore)],
    folder: &mut NewFolder<'_>,
    through: Commit,
    piece_bytes: u64,
) -> Result<Runs> {
    let mut pieces = Vec::new();
    let mut merge: Option<DictionaryMerge> = None;
    for &(mut buckets, store) in sources {
        let runs = store.opened_runs().dictionaries;
        while buckets.start < buckets.end {
            let mut piece = match merge.take() {
                Some(begun) => begun.go_on(&runs, buckets)?,
                None => DictionaryMerge::new(&runs, buckets, through, folder.create()?, piece_bytes)?,
            };
            piece.step(usize::MAX)?;
            let written = piece.buckets();
            buckets.start = written.unwrap_or(buckets).end;
            if buckets.start == buckets.end && sources.iter().any(|(next, _)| next.start == buckets.end) {
                merge = Some(piece);
            } else {
                piece.finish()?;
                pieces.push(folder.open_created(written)?);
            }
        }
    }
    Ok(Runs::from_iter(Run::new(pieces, None, None)))
}

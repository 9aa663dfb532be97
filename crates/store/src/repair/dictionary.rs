//! Putting a dictionary together from those of several replicas, each damaged in other places.
//!
//! Replicas merge their runs at different times, so their files differ. But both tables of a dictionary are in the order
//! of buckets, and terms are never removed. So a replica that has synced at least as much has all of a bucket's terms,
//! if none of its pages for that bucket is damaged.

use hexad_model::{BUCKETS, Bucket, Result, ShardId};
use hexad_runtime::Disk;

use super::{DamagedStore, Inspected};
use crate::Cache;
use crate::compaction::DictionaryMerge;
use crate::file::{Sink, bucket_of_hash_key, bucket_of_term_key};
use crate::manifest::Manifest;
use crate::run::{Run, run_name};

/// Ranges of buckets that cover the shard, each with a store in which it is intact. `None` if some bucket has none.
pub(super) fn sources<'a>(
    own: &'a DamagedStore,
    donors: &'a [DamagedStore],
) -> Option<Vec<(ShardId, &'a DamagedStore)>> {
    let own_term = own.manifest.lineage.terms.term_at(own.durable());
    let has_every_commit = |donor: &&DamagedStore| {
        donor.durable() >= own.durable() && donor.manifest.lineage.terms.term_at(own.durable()) == own_term
    };
    let stores = [own].into_iter().chain(donors.iter().filter(has_every_commit));
    let stores: Vec<_> = stores.map(|store| (store, intact_buckets(store))).collect();
    let (mut sources, ShardId { mut start, end }) = (Vec::new(), own.manifest.shard);
    while start < end {
        // The longest stretch, so that few pages are read twice.
        let reach =
            |intact: &[bool]| (start..end).find(|&bucket| !intact[usize::from(bucket)]).unwrap_or(end);
        let reaches = stores.iter().map(|(store, intact)| (reach(intact), *store));
        let (reach, store) = reaches.max_by_key(|&(reach, _)| reach).filter(|&(reach, _)| reach > start)?;
        sources.push((ShardId { start, end: reach }, store));
        start = reach;
    }
    Some(sources)
}

/// For each bucket, whether every page that may hold some of its terms can be read.
fn intact_buckets(store: &DamagedStore) -> Vec<bool> {
    let mut intact =
        Vec::from_iter((0..BUCKETS).map(|bucket| store.manifest.shard.contains(bucket as Bucket)));
    for Inspected { run, .. } in store.runs.iter().filter(|it| it.name.order.is_none() && it.damage.is_some())
    {
        let Some(Run::Dictionary(run)) = run else { return vec![false; BUCKETS] };
        let tables = [
            (run.terms.index_pages(), bucket_of_term_key as fn(u64) -> u16),
            (run.hashes.index_pages(), bucket_of_hash_key),
        ];
        for (directory, bucket_of) in tables {
            for keys in directory.lost_firsts(&run.file.file) {
                intact[usize::from(bucket_of(*keys.start()))..=usize::from(bucket_of(*keys.end()))]
                    .fill(false);
            }
        }
    }
    intact
}

/// Writes one run into `dir`, and lists it in `manifest`. It leaves out the terms of commits that the manifest lacks.
pub(super) fn write(
    sources: &[(ShardId, &DamagedStore)],
    disk: &Disk,
    cache: &Cache,
    dir: &str,
    manifest: &mut Manifest,
) -> Result<()> {
    let number = manifest.next_run_number;
    let mut writer = Sink::create(disk, &format!("{dir}/{}", run_name(number)))?.into_dictionary();
    for &(buckets, store) in sources {
        writer =
            DictionaryMerge::append(writer, &store.opened_runs().dictionaries, buckets, manifest.durable)?;
    }
    writer.finish()?.finish()?;
    let run = Run::open(disk, dir, number, 0, None, cache)?;
    manifest.runs.extend((!run.is_empty()).then(|| run.file().name.clone()));
    manifest.next_run_number += 1;
    Ok(())
}

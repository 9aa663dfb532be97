//! `hexad backup --files`: one replica of each shard writes its files, all at once, and then the manifest is written.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use futures::future::try_join_all;
use hexad_log::LoadOutcome;
use hexad_model::{CommitNumber, Error, HubState, NodeId, Placement, Result, Shard, ShardId};
use hexad_node::backup::{GetLastWrite, GetRevoked, GetTokens, Place, PlaceAddress, SaveShard, ShardBackup};
use indicatif::ProgressBar;

use super::choice::revoked_in_any;
use super::{Catalog, FilesManifest, is_final, run_job};
use crate::cluster::{Cluster, RETRY_PAUSE};
use crate::export::backup::extras::own_prefixes;
use crate::export::backup::keys::SavedKeys;
use crate::export::backup::private::make_private;
use crate::patience::{Hindrance, Patience};
use crate::progress::{Amount, progress_bar};
use crate::session::{Session, unexpected, until_allowed};

pub fn save(cluster: &Cluster, place: &Place, quiet: bool) -> Result<()> {
    let runtime = &cluster.runtime;
    let catalog = runtime.block_on(Catalog::find_or_begin(place))?;
    make_private(place)?;
    let heads = runtime.block_on(catalog.heads());
    // One that is damaged must not keep a new backup of data from being made.
    let own = heads.iter().filter(|head| head.entry.cluster_id == Some(cluster.id().0));
    let earlier = own.flat_map(|head| &head.manifest).next().map_or(&[][..], |it| &it.shards);
    let progress = progress_bar("backup", Amount::Pieces(cluster.layout().placement.shards().len()), quiet);
    let session = open_while_no_hub_spreads(cluster, &progress)?;
    let (mut manifest, new_bytes) = session.while_alive(|| {
        let saved = save_at(&session, place, earlier, &progress);
        session.abandon();
        saved
    })?;
    if manifest.quads() == 0
        && !heads.iter().all(|head| head.manifest.as_ref().is_ok_and(|it| it.quads() == 0))
    {
        return Err(Error::Invalid(format!(
            "the cluster is empty, and {} holds a backup with data, so none was made. Check --endpoint, or run \
             `hexad restore` if you meant that. To back up this cluster, choose a new place",
            place.name
        )));
    }
    let numbering = manifest.numbering.as_ref().expect("a new manifest has it");
    let last_write = numbering.number_of(cluster.ask_anyone(&GetLastWrite { through: session.load })?);
    let mut revoked = revoked_in_any(&heads);
    revoked.add(manifest.revoked.ids());
    manifest.revoked = revoked;
    let catalog = runtime.block_on(catalog.add(&manifest, cluster.id(), last_write))?;
    progress.finish_and_clear();
    if let Err(doubt) = runtime.block_on(check_is_restored(&catalog, manifest.commit)) {
        eprintln!("warning: this backup was made, but {doubt}.");
    }
    if !quiet {
        println!(
            "Backed up {} quads ({}, of which {} are new), as of commit {}, to {}.",
            manifest.quads(),
            ByteSize(manifest.shards.iter().map(|shard| shard.size_bytes).sum()),
            ByteSize(new_bytes),
            manifest.commit,
            place.name
        );
    }
    Ok(())
}

/// Fails unless a plain restore gives the backup of this commit, or a later one of the same history.
async fn check_is_restored(catalog: &Catalog<'_>, commit: CommitNumber) -> Result<()> {
    let heads = catalog.heads().await;
    let latest = catalog.latest(&heads)?;
    if latest.commit == commit || heads.iter().all(|head| head.entry.commit != commit) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a restore without --at gives that of commit {}, which this cluster lacks. It may be an old copy, or have been \
         rolled back",
        latest.commit
    )))
}

/// While a hub spreads, its entries may be on either of two shards, and a restore would not know where to look.
fn open_while_no_hub_spreads<'a>(cluster: &'a Cluster, progress: &ProgressBar) -> Result<Session<'a>> {
    let mut opened = None;
    let outcome = until_allowed(cluster, progress, || {
        let session = Session::open(cluster, progress)?;
        if session.fetch_layout(session.load)?.hubs.last_commit_without_spreading(session.load) < session.load
        {
            session.abandon();
            return Ok(LoadOutcome::Wait("hubs are still spreading".into()));
        }
        Ok(LoadOutcome::Done(opened.insert(session).load))
    })?;
    opened.ok_or_else(|| unexpected(outcome))
}

/// Also returns how many bytes were new to the place.
fn save_at(
    session: &Session<'_>,
    place: &Place,
    earlier: &[ShardBackup],
    progress: &ProgressBar,
) -> Result<(FilesManifest, u64)> {
    let (cluster, commit, layout) = (session.cluster, session.load, session.cluster.layout());
    let hubs = layout
        .hubs
        .iter()
        .map(|(hub, _)| hub)
        .filter(|&hub| layout.hubs.state(hub, commit) == HubState::Spread);
    let tokens = cluster.ask_anyone(&GetTokens)?.0;
    let revoked = cluster.ask_anyone(&GetRevoked)?;
    let keys = SavedKeys::fetch(cluster, commit);
    let needs_token = crate::export::backup::needs_token(cluster)?;

    let address = PlaceAddress::from_env(&place.name)?;
    let mut unsaved = choose_replicas(&layout.placement, earlier);
    let (mut shards, mut new_bytes, mut patience) = (Vec::new(), 0, None);
    while !unsaved.is_empty() {
        let round = unsaved.iter().map(async |(&shard, &node)| {
            match save_shard(cluster, node, SaveShard { load: commit, shard, place: address.clone() }).await {
                Ok(saved) => {
                    saved.0.check_is_in(place).await.map(|()| Ok(saved)).inspect(|_| progress.inc(1))
                }
                Err(error) if is_final(&error) => Err(error),
                Err(error) => Ok(Err(format!("no replica can back up shard {shard}: {error}"))),
            }
        });
        let mut failure = None;
        for outcome in cluster.runtime.block_on(try_join_all(round))? {
            match outcome {
                Ok((saved, bytes)) => {
                    unsaved.remove(&saved.shard);
                    shards.push(saved);
                    (new_bytes, patience) = (new_bytes + bytes, None);
                }
                Err(reason) => failure = Some(reason),
            }
        }
        if let Some(reason) = failure {
            if !patience.get_or_insert_with(|| Patience::new(cluster)).outlasts(&reason, Hindrance::Slow) {
                return Err(Error::Unavailable(reason));
            }
            std::thread::sleep(RETRY_PAUSE);
            cluster.stop.check()?;
            cluster.fetch_layout(0)?;
        }
    }
    shards.sort_unstable_by_key(|saved| saved.shard);
    let commit = layout.timeline.number_of(commit);
    let (bands, prefixes) = (layout.bands.list().to_vec(), own_prefixes(&layout));
    let numbering = Some(layout.timeline.numbering());
    let hubs = hubs.collect();
    Ok((
        FilesManifest {
            commit,
            shards,
            hubs,
            tokens,
            needs_token,
            bands,
            prefixes,
            revoked,
            numbering,
            keys,
        },
        new_bytes,
    ))
}

/// The replica that wrote a shard last time has the fewest new files. The other shards are spread over the nodes.
fn choose_replicas(placement: &Placement, earlier: &[ShardBackup]) -> BTreeMap<ShardId, Option<NodeId>> {
    let earlier = BTreeMap::from_iter(earlier.iter().map(|saved| (saved.shard, saved.node)));
    let mut counts = BTreeMap::<Option<NodeId>, usize>::new();
    let choose = |shard: &Shard| {
        let cost = |node: &NodeId| (earlier.get(&shard.id) != Some(node), counts.get(&Some(*node)).copied());
        let node = shard.serving().min_by_key(cost);
        *counts.entry(node).or_default() += 1;
        (shard.id, node)
    };
    placement.shards().iter().map(choose).collect()
}

/// Tries each replica once.
async fn save_shard(
    cluster: &Cluster,
    preferred: Option<NodeId>,
    call: SaveShard,
) -> Result<(ShardBackup, u64)> {
    let mut nodes =
        Vec::from_iter(cluster.layout().placement.shard(call.shard).into_iter().flat_map(Shard::serving));
    nodes.sort_by_key(|&node| (cluster.liveness.is_suspect(node), Some(node) != preferred));
    let mut failure = Error::Unavailable("no node serves it".into());
    for node in nodes {
        match run_job(cluster, node, &call).await {
            Err(error) if !is_final(&error) => failure = error,
            outcome => return outcome,
        }
    }
    Err(failure)
}

//! `hexad backup --files`: one replica of each shard writes its files, all at once, and then the manifest is written.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use futures::future::try_join_all;
use hexad_log::LoadOutcome;
use hexad_model::{
    Commit, CommitNumber, Error, HubState, NodeId, Placement, Result, Shard, ShardId, SnapshotName, Timeline,
};
use hexad_node::backup::{GetLastWrite, GetTokens, Place, PlaceAddress, SINCE, SaveShard, ShardBackup};
use hexad_node::load::{Audience, GetAudience, ReadCommit};
use indicatif::ProgressBar;

use super::{Catalog, FilesManifest, is_final, run_job};
use crate::cluster::{Cluster, RETRY_PAUSE};
use crate::export::backup::extras::{own_prefixes, revoked_in};
use crate::export::backup::private::make_private;
use crate::patience::{Hindrance, Patience};
use crate::progress::{Amount, progress_bar};
use crate::session::{Session, unexpected, until_allowed};

pub fn save(cluster: &Cluster, place: &Place, quiet: bool) -> Result<()> {
    cluster.layout().format.require(SINCE, "a backup by files")?;
    let catalog = cluster.runtime.block_on(Catalog::find_or_begin(place))?;
    make_private(place)?;
    // One that is damaged must not keep a new backup of data from being made.
    let latest = cluster.runtime.block_on(catalog.read(None)).ok();
    let may_hold_data = latest.as_ref().map_or(!catalog.is_empty(), |it| it.quads() > 0);
    let (earlier, mut revoked) = latest.map(|it| (it.shards, it.revoked)).unwrap_or_default();
    let progress = progress_bar("backup", Amount::Pieces(cluster.layout().placement.shards().len()), quiet);
    let session = open_while_no_hub_spreads(cluster, &progress)?;
    let (mut manifest, new_bytes) = session.while_alive(|| {
        let saved = save_at(&session, place, &earlier, &progress);
        session.abandon();
        saved
    })?;
    let last_write = match cluster.layout().format >= Timeline::LEADERS_DRAW_SINCE {
        true => cluster.ask_anyone(&GetLastWrite { through: session.load })?,
        false => session.load,
    };
    // A copy may have every write of the latest backup, and still lack a revocation.
    revoked.add(manifest.revoked.ids());
    manifest.revoked = revoked;
    // Others may have finished meanwhile. In this order, so that the commits of this cluster's own are known.
    let now = cluster.runtime.block_on(Catalog::find(place))?;
    let (now, latest_commit) = (now.as_ref().unwrap_or(&catalog), cluster.ask_anyone(&ReadCommit)?);
    let timeline = &cluster.fetch_layout(latest_commit)?.timeline;
    let has_commit = |number| timeline.commit_of(&SnapshotName::Number(number), latest_commit).is_ok();
    // A restore renumbers every commit, beyond even those that the original of a copy makes later.
    let is_restored =
        |commit| commit < timeline.number_of(1) && now.was_restored_since(cluster.id(), has_commit);
    let followed = now.latest_of(cluster.id()).filter(|&(commit, _)| !is_restored(commit));
    let is_behind = followed.is_some_and(|(_, last_write)| !has_commit(last_write));
    let has_parted = followed.is_some_and(|(commit, _)| !has_commit(commit));
    let problem = if may_hold_data && manifest.quads() == 0 {
        Some("the cluster is empty")
    } else if may_hold_data && !catalog.belongs_to(cluster.id(), has_commit) {
        Some("this is another cluster")
    } else {
        is_behind.then_some("this cluster lacks commits that were backed up, as a copy or after a rollback")
    };
    if let Some(what) = problem {
        if is_behind {
            cluster.runtime.block_on(note_any_fork(cluster, now, last_write, timeline.number_of(last_write)));
        }
        return Err(Error::Invalid(format!(
            "{what}, and its backup would be restored instead of the latest one in {}, so none was made. \
             Check --endpoint, or run `hexad restore` if you meant that. To back up this cluster, choose a new place",
            place.name
        )));
    }
    let is_later = |commit| commit > manifest.commit && has_commit(commit);
    let number =
        now.number_of_overtaker(&catalog, cluster.id(), is_later).unwrap_or(now.next_number(has_parted));
    cluster.runtime.block_on(catalog.add(&manifest, cluster.id(), number, timeline.number_of(last_write)))?;
    check_no_copy_finished_too(cluster, place, now, manifest.commit)?;
    progress.finish_and_clear();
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

/// For a cluster that lacks a write of the latest backup. If that lacks one of the cluster's too, restores must know.
async fn note_any_fork(cluster: &Cluster, catalog: &Catalog<'_>, last_write: Commit, number: CommitNumber) {
    if catalog.read(None).await.is_ok_and(|latest| !latest.may_lack(last_write, number)) {
        return;
    }
    let fork = "this cluster may have writes that the latest backup lacks";
    match catalog.note_fork(cluster.id()).await {
        Ok(()) => eprintln!("warning: {fork}, so a restore from that place now needs --at."),
        Err(error) => eprintln!("warning: {fork}, and a restore will not know that: {error}"),
    }
}

/// Of two copies of a cluster that add their manifests at once, at least one sees the other's here.
fn check_no_copy_finished_too(
    cluster: &Cluster,
    place: &Place,
    before: &Catalog<'_>,
    own_commit: CommitNumber,
) -> Result<()> {
    let now = cluster.runtime.block_on(Catalog::find(place))?;
    let mut commits = now.map(|now| now.commits_since(before, cluster.id())).unwrap_or_default();
    commits.remove(&own_commit);
    if commits.is_empty() {
        return Ok(());
    }
    let latest_commit = cluster.ask_anyone(&ReadCommit)?;
    let timeline = &cluster.fetch_layout(latest_commit)?.timeline;
    if commits.iter().all(|&it| timeline.commit_of(&SnapshotName::Number(it), latest_commit).is_ok()) {
        return Ok(());
    }
    cluster.runtime.block_on(before.note_fork(cluster.id()))?;
    Err(Error::Invalid(format!(
        "a copy of this cluster has backed up to {} at the same time, so a restore from there \
         now needs --at. Give each its own place",
        place.name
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
    let revoked = revoked_in(cluster)?;
    let needs_token = cluster.ask_anyone(&GetAudience)? == Audience::TokenHolders;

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
    let numbering = (layout.format >= Timeline::LEADERS_DRAW_SINCE).then(|| layout.timeline.numbering());
    let hubs = hubs.collect();
    Ok((
        FilesManifest { commit, shards, hubs, tokens, needs_token, bands, prefixes, revoked, numbering },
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

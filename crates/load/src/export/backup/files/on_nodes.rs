//! A restore in which every replica makes its own files, all at once.
//!
//! To the log it is an ordinary load, whose reserved ids happen to be those of the backup. That takes a cluster that has
//! never numbered a term. Nothing is reserved until the whole backup has been read and counted, so a restore that finds
//! damage or is interrupted before then leaves the cluster as new as it was.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use hexad_log::{LoadOutcome, LoadStep, ShardCounters, Staged};
use hexad_model::{Error, NodeId, Order, Result, ShardId};
use hexad_node::backup::{PlaceAddress, StageBackup, StagedBackup};
use indicatif::ProgressBar;

use super::{Restore, is_final, run_job};
use crate::cluster::RETRY_PAUSE;
use crate::load::{Failure, Report, Restoring, conclude, number_of, renumber};
use crate::patience::{Hindrance, Patience};
use crate::progress::{Amount, Steps};
use crate::session::{Session, unexpected};

/// Each of the backup's shards gives a run of each ordering, which queries must all read until they are merged.
const SOURCES_PER_SHARD_MAX: usize = 48;

/// Why the nodes cannot do it.
type Obstacle = &'static str;
const HAS_TERMS: Obstacle = "this cluster has held data before";

/// Each shard's holders, without the names of files, and what they hold.
type Offers = Vec<(Staged, StagedBackup)>;

pub fn restore(restore: &Restore<'_>) -> Result<Result<Report, Obstacle>, Failure> {
    let (cluster, mut steps) = (restore.cluster, Steps::new(restore.settings.quiet));
    let shards = || Amount::Pieces(cluster.layout().placement.shards().len());
    if crate::bands::are_lacking(cluster, &restore.manifest.bands) {
        let rehearsed = steps.run("check", shards(), |progress| rehearse(restore, progress));
        if let Err(obstacle) = rehearsed.map_err(Failure::NothingChanged)? {
            return Ok(Err(obstacle));
        }
        crate::bands::restore(cluster, &restore.manifest.bands).map_err(Failure::NothingChanged)?;
    }
    let session = steps.run("open", Amount::Pieces(1), |progress| Session::open(cluster, progress));
    let session = &session.map_err(Failure::NothingChanged)?;
    session.while_alive(|| {
        let prepared = steps.run("stage", shards(), |progress| prepare(restore, session, progress));
        if !matches!(prepared, Ok(Ok(_))) {
            session.abandon();
        }
        let calls = match prepared.map_err(Failure::NothingChanged)? {
            Ok(calls) => calls,
            Err(obstacle) => return Ok(Err(obstacle)),
        };
        let commit = steps.run("commit", Amount::Pieces(1), |progress| {
            let mut was_asked_for = false;
            let outcome = session.step(progress, || {
                let staged = offer(session, &calls, |files| files.runs)?;
                cluster.stop.check_signals()?;
                was_asked_for = true;
                Ok(LoadStep::Commit(staged))
            });
            conclude(session, outcome, was_asked_for)
        })?;
        let commit = number_of(cluster, commit)?;
        Ok(Ok(Report { commit, quads: restore.manifest.quads(), staged: None, times: steps.times }))
    })
}

/// Reads the backup in a load that is then given up, since bands can be set only while none is open.
fn rehearse(restore: &Restore<'_>, progress: &ProgressBar) -> Result<Result<(), Obstacle>> {
    let session = &Session::open(restore.cluster, progress)?;
    let read = session.while_alive(|| read_backup(restore, session, progress));
    match read {
        Ok(Ok(_)) => _ = session.try_step(LoadStep::Abort)?,
        _ => session.abandon(),
    }
    Ok(read?.map(drop))
}

/// Has the replicas stage all of it, and checks its counts.
fn read_backup(
    restore: &Restore<'_>,
    session: &Session<'_>,
    progress: &ProgressBar,
) -> Result<Result<(Vec<StageBackup>, Offers), Obstacle>> {
    let (manifest, layout) = (restore.manifest, session.fetch_layout(session.load)?);
    let place = PlaceAddress::from_env(&restore.place.name)?;
    let calls = Vec::from_iter(layout.placement.shards().iter().map(|shard| StageBackup {
        load: session.load,
        shard: shard.id,
        format: layout.format,
        place: place.clone(),
        sources: manifest.shards.iter().filter(|source| source.shard.overlaps(shard.id)).cloned().collect(),
        hubs: manifest.hubs.clone(),
    }));
    if calls.iter().any(|call| call.sources.len() > SOURCES_PER_SHARD_MAX) {
        return Ok(Err("this cluster has far fewer shards than the backup"));
    }
    session.take(LoadStep::RequireNoInsertAfter(restore.empty_at))?;
    if session.count(progress, || Ok(LoadStep::StartTerms(ShardId::ALL)))?.1.max() > 0 {
        return Ok(Err(HAS_TERMS));
    }

    let offers = stage(session, &calls, progress)?;
    for order in Order::ALL {
        let (found, expected) =
            (offers.iter().map(|(_, it)| it.entries[order as usize]).sum::<u64>(), manifest.quads());
        if found != expected {
            return Err(Error::Invalid(format!(
                "the backup's index {order:?} holds {found} quads, and its manifest says {expected}. Try --on-client, which builds the indexes anew"
            )));
        }
    }
    session.cluster.stop.check_signals()?;
    Ok(Ok((calls, offers)))
}

/// Takes every step but the commit.
fn prepare(
    restore: &Restore<'_>,
    session: &Session<'_>,
    progress: &ProgressBar,
) -> Result<Result<Vec<StageBackup>, Obstacle>> {
    let manifest = restore.manifest;
    if !session.fetch_layout(session.load)?.bands.are_like(&manifest.bands) {
        return Ok(Err("this cluster has other bands than the backup"));
    }
    let (calls, offers) = match read_backup(restore, session, progress)? {
        Ok(read) => read,
        Err(obstacle) => return Ok(Err(obstacle)),
    };
    let highest = offers.iter().flat_map(|(_, files)| &files.highest_ids);
    let counts = BTreeMap::from_iter(highest.map(|id| ((id.kind(), id.bucket()), id.counter() + 1)));
    let counts = ShardCounters::new(ShardId::ALL, |kind, bucket| {
        counts.get(&(Some(kind), bucket)).copied().unwrap_or(0)
    });
    if session.count(progress, || Ok(LoadStep::ReserveIds(counts.clone())))?.1.max() > 0 {
        return Ok(Err(HAS_TERMS));
    }
    let adopt = || Ok(LoadStep::adopt(ShardId::ALL, offer(session, &calls, |files| files.dictionaries)?));
    match session.step(progress, adopt)? {
        LoadOutcome::Adopted { is_contested: false, .. } => {}
        // Some term may have got another id first, and the runs have the backup's.
        LoadOutcome::Adopted { .. } => return Ok(Err(HAS_TERMS)),
        other => return Err(unexpected(other)),
    }
    let hubs = &session.fetch_layout(session.take(LoadStep::PinHubs(manifest.hubs.clone()))?)?.hubs;
    if hubs.iter().len() != manifest.hubs.len() || manifest.hubs.iter().any(|&hub| hubs.get(hub).is_none()) {
        return Ok(Err("this cluster has other hubs than the backup"));
    }
    renumber(session, Restoring { empty_at: restore.empty_at, backup: manifest.commit })?;
    Ok(Ok(calls))
}

/// Asks each replica again, since it may have moved or lost its disk. One that has its files answers at once.
fn offer(
    session: &Session<'_>,
    calls: &[StageBackup],
    names: fn(StagedBackup) -> Vec<String>,
) -> Result<Vec<Staged>> {
    let offers = stage(session, calls, &ProgressBar::hidden())?.into_iter();
    Ok(offers
        .map(|(staged, files)| Staged { files: names(files), ..staged })
        .filter(|it| !it.files.is_empty())
        .collect())
}

/// Has every replica that answers stage its files, until each shard has some holder. The log says if they are enough.
fn stage(session: &Session<'_>, calls: &[StageBackup], progress: &ProgressBar) -> Result<Offers> {
    let (cluster, mut patience) = (session.cluster, None);
    loop {
        progress.set_position(0);
        let round =
            calls.iter().map(async |call| stage_shard(session, call).await.inspect(|_| progress.inc(1)));
        let error = match cluster.runtime.block_on(try_join_all(round)) {
            Err(error) if !is_final(&error) => error,
            outcome => return outcome,
        };
        if !patience
            .get_or_insert_with(|| Patience::new(cluster))
            .outlasts(&error.to_string(), Hindrance::of(&error))
        {
            return Err(error);
        }
        std::thread::sleep(RETRY_PAUSE);
        cluster.fetch_layout(0)?;
    }
}

async fn stage_shard(session: &Session<'_>, call: &StageBackup) -> Result<(Staged, StagedBackup)> {
    let (cluster, shard, offered_after) = (session.cluster, call.shard, session.layout_known_through());
    let layout = cluster.layout();
    let nodes =
        layout.placement.shard(shard).into_iter().flat_map(|it| &it.replicas).map(|replica| replica.node);
    let jobs = nodes.map(async |node: NodeId| match run_job(cluster, node, call).await {
        Err(error) if is_final(&error) => Err(error),
        outcome => Ok((node, outcome)),
    });
    let (mut holders, mut held) =
        (Vec::new(), Err(Error::Unavailable(format!("shard {shard} has no replica"))));
    for (node, outcome) in try_join_all(jobs).await? {
        // A replica that misses the load takes single files from any peer, so they must be the same.
        if matches!((&held, &outcome), (Ok(held), Ok(files)) if held != files) {
            return Err(Error::Invalid(format!(
                "the replicas of shard {shard} made different files; run one version of hexad on all nodes, or add --on-client"
            )));
        }
        holders.extend(outcome.is_ok().then_some(node));
        held = held.or(outcome);
    }
    Ok((Staged { shard, files: Vec::new(), holders, offered_after }, held?))
}

//! One bulk load, from its first step to its outcome.

use std::sync::Arc;
use std::time::Duration;

use hexad_log::{LoadOutcome, LoadStep};
use hexad_model::{Commit, Error, Placement, Result};
use hexad_node::load::CountQuads;
use indicatif::ProgressBar;

use crate::cluster::Cluster;
use crate::input::source::Source;
use crate::partitions::Partitions;
use crate::progress::{Amount, Steps};
use crate::scratch::ScratchSpace;
use crate::session::{Session, unexpected};
use crate::settings::Settings;
use crate::staging::{self, BuiltFile};
use crate::{input, parallel, runs, terms};

/// What every step needs.
pub(crate) struct Job<'a> {
    pub session: &'a Session<'a>,
    pub settings: &'a Settings,
    /// As it was when the load opened. Replicas may move since, but the shards stay.
    pub placement: &'a Placement,
    pub partitions: &'a Partitions,
    pub space: &'a Arc<ScratchSpace>,
}

/// What is to be loaded.
pub(crate) struct Inputs {
    pub sources: Vec<Source>,
    /// How many quads the sources must hold, if a backup's manifest says.
    pub expected_quads: Option<u64>,
    /// For a restore, a commit at which the store was empty. No other load may commit after it.
    pub empty_at: Option<Commit>,
}

pub(crate) struct Report {
    pub commit: Commit,
    /// Repeats are counted.
    pub quads: u64,
    pub new_terms: u64,
    pub staged_bytes: u64,
    pub scratch_peak_bytes: u64,
    pub times: Vec<(&'static str, Duration)>,
}

pub(crate) enum Failure {
    NothingChanged(Error),
    /// The commit was asked for, and then the cluster stopped answering.
    OutcomeUnknown(Error),
}

struct Built {
    /// For each shard.
    files: Vec<Vec<BuiltFile>>,
    quads: u64,
    new_terms: u64,
}

pub(crate) fn load(cluster: &Cluster, inputs: &Inputs, settings: &Settings) -> Result<Report, Failure> {
    let mut steps = Steps::new(settings.quiet);
    let session = steps.run("open", Amount::Pieces(1), |progress| Session::open(cluster, progress));
    let session = session.map_err(Failure::NothingChanged)?;
    let session = &session;
    session.while_alive(|| {
        let abort = |error| {
            // If this is lost, the load expires.
            let _ = session.try_step(LoadStep::Abort);
            Failure::NothingChanged(error)
        };

        let placement = cluster.fetch_layout(session.load).map_err(abort)?.placement.clone();
        let (partitions, space) = (Partitions::new(&placement), ScratchSpace::new(settings.temp_dir.clone()));
        let job = Job { session, settings, placement: &placement, partitions: &partitions, space: &space };
        let Built { files, quads, new_terms } = build(&job, inputs, &mut steps).map_err(abort)?;
        let commit = steps.run("commit", Amount::Pieces(1), |progress| commit(&job, &files, progress))?;
        let staged_bytes = files.iter().flatten().map(|file| file.bytes.len()).sum();
        let scratch_peak_bytes = space.peak_bytes();
        Ok(Report { commit, quads, new_terms, staged_bytes, scratch_peak_bytes, times: steps.times })
    })
}

fn build(job: &Job<'_>, inputs: &Inputs, steps: &mut Steps) -> Result<Built> {
    let Inputs { sources, expected_quads, empty_at } = inputs;
    if let Some(commit) = *empty_at {
        // If the load has been aborted, its next step says so.
        job.session.try_step(LoadStep::RequireNoLoadAfter(commit))?;
    }
    let cluster = job.session.cluster;
    let input_bytes = sources.iter().map(|source| source.size_bytes).sum();
    let parsed = steps.run("parse", Amount::Bytes(input_bytes), |progress| {
        input::parse(sources, job.settings, job.partitions, job.space, progress, &cluster.stop)
    })?;
    let quads = parsed.quad_count;
    if let Some(expected) = expected_quads.filter(|&expected| expected != quads) {
        return Err(Error::Invalid(format!(
            "the backup is not whole: its parts hold {quads} quads, and its manifest says {expected}"
        )));
    }

    let (numbered, layout) = steps.run("terms", Amount::Pieces(2 * job.partitions.count()), |progress| {
        let numbered = terms::number(job, parsed.segments, progress)?;
        // A term is a hub for ever, so a small load must not make one of what is rare in a large store.
        let shard = job.placement.shards()[0].id;
        let stored_quads = (cluster.ask_shard(shard, &CountQuads { shard })? as f64 / shard.share()) as u64;
        let hubs = numbered.look_up(job, parsed.hub_counts.hubs(stored_quads + quads))?;
        match job.session.step(progress, || Ok(LoadStep::PinHubs(hubs.clone())))? {
            LoadOutcome::Done(pinned_at) => Ok((numbered, cluster.fetch_layout(pinned_at)?)),
            other => Err(unexpected(other)),
        }
    })?;
    let new_terms = numbered.new_terms;

    let pieces = steps.run("sort", Amount::Pieces(parsed.chunks.len()), |progress| {
        runs::sort(job, parsed.chunks, numbered, &layout.hubs, progress)
    })?;
    let files =
        steps.run("index", Amount::Pieces(pieces.len()), |progress| runs::build(job, pieces, progress))?;
    Ok(Built { files, quads, new_terms })
}

fn commit(job: &Job<'_>, files: &[Vec<BuiltFile>], progress: &ProgressBar) -> Result<Commit, Failure> {
    let session = job.session;
    let mut was_asked_for = false;
    let outcome = session.step(progress, || {
        // Each replica is asked again what it holds: it may have lost its disk since.
        let shards: Vec<_> =
            job.placement.shards().iter().zip(files).filter(|(_, it)| !it.is_empty()).collect();
        let stage = |(shard, files): (&hexad_model::Shard, &Vec<_>)| staging::stage(session, shard.id, files);
        let staged = parallel::map(shards, job.settings.threads, stage)?;
        was_asked_for = true;
        Ok(LoadStep::Commit(staged))
    });
    let error = match outcome {
        Ok(LoadOutcome::Committed(commit)) => return Ok(commit),
        Ok(other) => unexpected(other),
        Err(error) => error,
    };
    // A commit record may still be on its way. The log puts it and the abort in order, and tells us who won.
    match session.try_step(LoadStep::Abort) {
        Ok(LoadOutcome::Committed(commit)) => Ok(commit),
        Ok(LoadOutcome::Aborted) => Err(Failure::NothingChanged(error)),
        _ if was_asked_for => Err(Failure::OutcomeUnknown(error)),
        _ => Err(Failure::NothingChanged(error)),
    }
}

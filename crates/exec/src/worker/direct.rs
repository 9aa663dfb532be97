//! A node's side of a direct [`Call`]: all its tasks of a small stage, as one job on the thread that took the call.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use futures::future::{try_join, try_join_all};
use hexad_model::{Commit, Error, Id, Result};
use hexad_scheduler::Job;
use hexad_store::Snapshot;

use super::Worker;
use super::task::{self, Role};
use crate::physical::{self, ShardIndex};
use crate::protocol::{Call, CallWithTerm, Report, RunTask};

pub(super) async fn run(worker: Arc<Worker>, job: Arc<Job>, call: Call) -> Result<Report> {
    let Call { header, priority, pipelines, output, tasks } = call;
    if tasks.iter().any(|task| task.branch >= pipelines.len()) {
        return Err(Error::Internal("a call for a branch that is not in its stage".into()));
    }
    let (mut tasks, mut total) = (tasks.into_iter(), None::<Report>);
    let mut add = |report| match &mut total {
        Some(total) => total.add(report),
        None => total = Some(report),
    };
    while let Some(task) = tasks.next() {
        let pipeline = pipelines[task.branch].clone();
        let task = RunTask { header: header.clone(), priority, pipeline, output: output.clone(), task };
        let mut running = pin!(task::run(worker.clone(), job.clone(), task, Role::Called));
        if let Poll::Ready(report) = futures::poll!(running.as_mut()) {
            add(report?);
            continue;
        }
        // The morsel is used up, or the task waits for something. The others get jobs of their own, so that they can
        // use other cores, and do their waiting at the same time.
        let others = tasks.by_ref().map(|task| {
            let (header, pipelines, output) = (header.clone(), pipelines.clone(), output.clone());
            worker
                .env
                .net
                .call(worker.env.node, Call { header, priority, pipelines, output, tasks: vec![task] })
        });
        let (others, report) = try_join(try_join_all(others), running).await?;
        std::iter::once(report).chain(others).for_each(&mut add);
    }
    Ok(total.unwrap_or_default())
}

pub(super) async fn run_with_term(
    worker: Arc<Worker>,
    job: Arc<Job>,
    message: CallWithTerm,
    found: Arc<OnceLock<(Id, Commit)>>,
) -> Result<Report> {
    let CallWithTerm { mut call, placeholder, term } = message;
    let shard = call.header.routes.partition_point(|(shard, _)| shard.end <= placeholder.bucket());
    let find = |snapshot: &Snapshot| {
        let bands = worker.host.bands().at(call.header.commit);
        let id = snapshot.ids_of(&term, &bands)?.pop().flatten();
        Ok((id.unwrap_or(placeholder), snapshot.known_by(id.into_iter())))
    };
    let (id, known_by) = worker.read(call.header.target(shard as ShardIndex, call.priority), find).await?;
    found.get_or_init(|| (id, known_by));
    physical::replace_constant(&mut call.pipelines, placeholder, id);
    run(worker, job, call).await
}

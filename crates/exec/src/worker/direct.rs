//! A node's side of a direct [`Call`]: all its tasks of a small stage, as one job on the thread that took the call.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures::future::{try_join, try_join_all};
use hexad_model::{Error, Id, Result, TermList};
use hexad_plan::Var;
use hexad_scheduler::Job;

use super::task::{self, Role};
use super::{Context, Worker};
use crate::operator::Site;
use crate::protocol::{Call, Report, RunTask};
use crate::rows::Batch;

/// The most terms and text that a task sends unasked. They are not reserved, and the entry node may have them already.
const OWN_TERMS_MAX: usize = 64;
const OWN_TEXT_BYTES_MAX: usize = 4 << 10;

pub(super) async fn run(worker: Arc<Worker>, job: Arc<Job>, call: Call) -> Result<Report> {
    let Call { header, priority, pipelines, output, tasks } = call;
    if tasks.iter().any(|task| task.branch >= pipelines.len()) {
        return Err(Error::Internal("a call for a branch that is not in its stage".into()));
    }
    let (mut tasks, mut total) = (tasks.into_iter(), Report::default());
    while let Some(task) = tasks.next() {
        let pipeline = pipelines[task.branch].clone();
        let task = RunTask { header: header.clone(), priority, pipeline, output: output.clone(), task };
        let mut running = pin!(task::run(worker.clone(), job.clone(), task, Role::Called));
        if let Poll::Ready(report) = futures::poll!(running.as_mut()) {
            total.add(report?);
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
        std::iter::once(report).chain(others).for_each(|report| total.add(report));
    }
    Ok(total)
}

/// The terms in some `columns` that the task's own shard stores, if they are few. The entry node need not ask for those.
pub(super) fn own_text(
    context: &Context,
    rows: &Batch,
    columns: &[Var],
) -> Result<Option<(Vec<Id>, TermList)>> {
    let ids = columns.iter().filter_map(|&var| rows.get(var)).flatten().copied();
    let mut ids: Vec<Id> =
        ids.filter(|id| id.is_stored() && context.router.home(*id) == context.shard).collect();
    ids.sort_unstable();
    ids.dedup();
    // The text is cached, so it must not come from uncommitted changes.
    if ids.is_empty() || ids.len() > OWN_TERMS_MAX || context.header.id.overlay.is_some() {
        return Ok(None);
    }
    let mut terms = TermList::default();
    match context.worker.texts.read_through(context.snapshot(), &ids, OWN_TEXT_BYTES_MAX, &mut terms) {
        Ok(fits) => Ok(fits.then_some((ids, terms))),
        // A restarted replica may lack a term that is newer than the snapshot. The fetch that follows deals with that.
        Err(Error::Internal(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

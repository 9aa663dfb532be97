//! One attempt at a query, from start to end, on the node that took the request.
//!
//! `attempt` makes its header, `constants` turns the query's terms into ids, the [planner](crate::planner) has the shards
//! find the rows, and `answer` turns those into text.

mod ahead;
mod answer;
mod attempt;
mod constants;
mod projection;

use std::sync::Arc;

use futures::future::{BoxFuture, OptionFuture};
use hexad_model::Result;
use hexad_runtime::Env;
use hexad_scheduler::{Peers, Scheduler};
use tokio::time::Instant;

pub use self::answer::AnswerSink;
use self::answer::AnySink;
pub use self::attempt::{Attempt, Explain, Outcome};
use self::projection::answer;
use crate::budget::Limits;
use crate::dispatch::census::Census;
use crate::dispatch::{Dispatcher, Ending, Prefetcher, Resources};
use crate::operator::Federation;
use crate::physical::ENTRY;
use crate::planner::{self, Planner, Query};
use crate::protocol::Header;
use crate::worker::{Context, Host, Overlay, SharedOverlay, Worker};

/// A node's part in queries: in its own, and through its [`Worker`] in those of other nodes.
pub struct Engine {
    worker: Arc<Worker>,
    constants: constants::Cache,
    census: Census,
    planner_caches: planner::Caches,
}

impl Engine {
    pub fn start(
        env: &Env,
        scheduler: &Scheduler,
        peers: &Peers,
        host: impl Host,
        limits: Limits,
    ) -> Result<Arc<Self>> {
        let worker = Worker::start(env, scheduler, peers, host, limits)?;
        Ok(Arc::new(Self {
            constants: constants::Cache::new(env),
            census: Census::start(&worker),
            worker,
            planner_caches: planner::Caches::new(&env.memory),
        }))
    }

    /// Dropping the future stops the attempt on every node.
    pub fn run<'a>(
        &'a self,
        attempt: Attempt<'a>,
        sink: &'a mut impl AnswerSink,
    ) -> BoxFuture<'a, Result<Outcome>> {
        self.run_boxed(attempt, sink)
    }

    /// Boxed in a function without type parameters, or each crate that awaits it would compile it again.
    fn run_boxed<'a>(
        &'a self,
        attempt: Attempt<'a>,
        sink: &'a mut dyn AnySink,
    ) -> BoxFuture<'a, Result<Outcome>> {
        Box::pin(self.coordinate(attempt, sink))
    }

    async fn coordinate(&self, mut attempt: Attempt<'_>, sink: &mut dyn AnySink) -> Result<Outcome> {
        let header = attempt.begin(&self.worker);
        let mut ending = Ending::new(self.worker.clone(), header.clone());
        let Attempt { job, program, commit, layout, overlay, .. } = attempt;
        let ids_per_row = 4 * (program.select.columns.len() + 1);
        let mut context = Context::new(self.worker.clone(), job, header, ENTRY, 0, ids_per_row)?;
        // The attempts that read one overlay have one share, which has counted their request already.
        if overlay.is_none() {
            context.state.share.add_request_bytes(attempt.request_bytes);
        }
        let overlay = overlay.map_or_else(Vec::new, |overlay| overlay.slices(&layout, commit));
        let (constants, anchor) = self.constants.resolve(&context, program, &layout).await?;
        constants::keep_listed_text(&context, program, &constants);
        let query = Query {
            program,
            constants,
            readable: attempt.graphs.clone(),
            union_default_graph: attempt.union_default_graph,
        };
        let dataset = query.dataset();
        if dataset.size_bytes() > 0 {
            context.header = Arc::new(Header { dataset, ..Header::clone(&context.header) });
        }

        let prefetcher = attempt.lost_stake.map(Prefetcher::new);
        let mut dispatcher =
            Dispatcher::new(&context, &mut ending, &self.census, layout, overlay, anchor.as_ref());
        dispatcher.stake = attempt.stake;
        dispatcher.prefetcher = prefetcher.as_ref();
        let (layout, resources) = (
            dispatcher.shard_layout(),
            Resources::new(&self.worker.budget, &self.worker.scheduler, &context.job),
        );
        let mut planner =
            Planner::new(query, &mut dispatcher, layout, &context, resources, &self.planner_caches);
        planner.is_for_update = attempt.is_for_update;
        planner.absorb_own_usage()?;
        let explanation = match attempt.explain {
            Explain::No => {
                let prefetch = OptionFuture::from(prefetcher.as_ref().map(|it| Box::pin(it.run(&context))));
                tokio::select! {
                    biased;
                    outcome = answer(&context, &mut planner, &program.select, sink) => outcome.map(|()| None)?,
                    Some(never) = prefetch => match never {},
                }
            }
            Explain::Plan => Some(Box::pin(planner.explain()).await?),
            Explain::Analyze => {
                let started_at = Instant::now();
                planner.start_analysis(attempt.stages_so_far);
                Box::pin(answer(&context, &mut planner, &program.select, sink)).await?;
                Some(Box::pin(planner.analyze(started_at.elapsed())).await?)
            }
        };
        let hidden_failures = match attempt.is_for_update && program.has_service {
            true => Box::pin(planner.hidden_failures()).await?,
            false => Vec::new(),
        };
        planner.finish()?;
        drop(dispatcher);
        ending.is_complete = true;
        anchor.inspect(|anchor| self.constants.remember_anchor(anchor));
        Ok(Outcome { explanation, hidden_failures })
    }

    /// Makes `changes` available to queries. Their request holds `request_bytes` of this node's query memory,
    /// which must cover the changes and their slices.
    pub fn share_overlay(&self, changes: Overlay, request_bytes: usize) -> SharedOverlay {
        self.worker.share_overlay(changes, request_bytes)
    }

    /// Lets `SERVICE` reach other endpoints. Only the first call counts.
    pub fn federate(&self, federation: impl Federation) {
        self.worker.federation.get_or_init(|| Box::new(federation));
    }

    pub fn tasks_running(&self) -> usize {
        self.worker.tasks_running()
    }

    /// How many tasks have found their top rows by an ordered list, and how many have tried in vain.
    pub fn top_walks(&self) -> [u64; 2] {
        self.worker.budget.walks.each_ref().map(|count| count.load(std::sync::atomic::Ordering::Relaxed))
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.worker.budget.spilled_bytes()
    }
}

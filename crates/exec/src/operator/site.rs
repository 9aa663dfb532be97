//! What operators need of the place where they run.

use std::ops::Deref;
use std::sync::Arc;

use futures::future::BoxFuture;
use hexad_model::{Commit, Error, Hubs, Id, Result, TermRef};
use hexad_plan::Var;
use hexad_store::Snapshot;

use super::{Copies, Federation, GraphState, Terms, Verdicts, Workspace};
use crate::physical::{Dataset, RelationId, ShardIndex, Test};
use crate::rows::{Batch, Buffer};

/// One task, as its operators see it: the store, the dictionaries, a core, and the memory of its [`Workspace`].
pub(crate) trait Site: Deref<Target = Workspace> + Sync {
    /// Only a shard has one.
    fn snapshot(&self) -> &Snapshot;
    fn scope(&self) -> Scope<'_>;
    /// The rows that an earlier stage sent here.
    fn take_input(&self, relation: RelationId) -> Result<Arc<Buffer>>;
    /// What outlives the task. Asking for it makes the node keep the attempt's state, and report its loss.
    fn graphs(&self) -> &GraphState;
    fn verdicts(&self) -> &Verdicts;
    fn federation(&self) -> Result<&dyn Federation>;
    /// On the whole node.
    fn tasks_running(&self) -> usize;
    /// A failure that another replica would not have.
    fn cannot(&self, reason: &str) -> Error;

    /// Accounts for handling some `rows`, and says whether the morsel is used up. Fails if the query was abandoned.
    fn charge(&self, rows: usize) -> Result<bool>;
    /// Lets other jobs have the core. Fails if the query is out of time.
    fn give_way(&self) -> BoxFuture<'_, Result<()>>;
    /// The terms of the rows from `start` on, or of as many of them as fit in memory.
    fn text_of<'a>(&'a self, batch: &'a Batch, vars: &'a [Var], start: usize)
    -> BoxFuture<'a, Result<Terms>>;
    /// An id for each term, with a commit by which every replica knows it if it is a stored one.
    fn ids_of<'a>(&'a self, terms: &'a [TermRef<'a>]) -> BoxFuture<'a, Result<Vec<(Id, Commit)>>>;
    /// Every shard's members of a class, as far as their ids have this `tag`.
    fn copies_of<'a>(&'a self, test: &'a Test, tag: u64) -> BoxFuture<'a, Result<Copies>>;
    /// Those of `ids` that pass the test, sorted.
    fn members_among<'a>(&'a self, test: &'a Test, ids: Vec<Id>) -> BoxFuture<'a, Result<Vec<Id>>>;
    /// Those of a layout that is no older than the attempt's.
    fn hubs(&self) -> BoxFuture<'_, Result<Arc<Hubs>>>;
}

/// What the query reads, and which part of it is this task's.
pub(crate) struct Scope<'a> {
    pub commit: Commit,
    pub dataset: &'a Dataset,
    pub expressions: &'a hexad_sparql::Context,
    pub shard: ShardIndex,
    pub shards: usize,
}

impl dyn Site + '_ {
    /// Pays for some `rows`, and for what has been [spent](Workspace::spend). This is where the scheduler may let another
    /// job run, and where a query that has been abandoned or is out of time stops.
    pub async fn pace(&self, rows: usize) -> Result<()> {
        if self.charge(rows + self.take_spent().unwrap_or(0))? { self.give_way().await } else { Ok(()) }
    }
}

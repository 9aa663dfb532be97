//! Turns a query into a plan without holding up the threads that serve everybody else.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hexad_model::{Error, Result};
use hexad_plan::{Program, RowOrder};
use hexad_runtime::Tasks;
use spargebra::Query;

use crate::{Inferring, QueryRequest};

/// A query, as far as its sender has taken it.
#[derive(Clone)]
pub enum Statement {
    Parsed(Arc<Query>),
    /// One whose `LIMIT` may take any rows, if its client may read all graphs.
    Unordered(Arc<Query>),
    /// One whose rows reach no client, so that any of them will do.
    Probe(Arc<Query>),
    /// Only for a client that may read all graphs.
    Lowered(Arc<Program>),
    /// One that is still to be rewritten, at its snapshot.
    Inferring(Arc<Inferring>),
}

impl From<Query> for Statement {
    fn from(query: Query) -> Self {
        Self::Parsed(Arc::new(query))
    }
}

/// A long query is lowered on a blocking thread. Dropping the future stops that thread too.
pub(crate) async fn lower(tasks: &Tasks, request: &QueryRequest) -> Result<Arc<Program>> {
    let order = if request.scope.graphs.is_all() { RowOrder::Paged } else { RowOrder::ByTerms };
    let (query, order) = match &request.query {
        Statement::Parsed(query) => (query, order),
        Statement::Unordered(query) if order == RowOrder::ByTerms => (query, order),
        Statement::Unordered(query) | Statement::Probe(query) => (query, RowOrder::Any),
        Statement::Lowered(program) if order == RowOrder::Paged => return Ok(program.clone()),
        Statement::Lowered(_) => return Err(Error::Internal("the plan was made for other rights".into())),
        Statement::Inferring(_) => return Err(Error::Internal("the query has not been rewritten".into())),
    };
    let program = match hexad_plan::lower_if_short(query, order) {
        Some(outcome) => outcome?,
        None => {
            let cancel = CancelOnDrop::default();
            let (query, is_cancelled) = (query.clone(), cancel.flag());
            tasks.blocking(move || hexad_plan::lower(&query, order, is_cancelled)).await?
        }
    };
    Ok(Arc::new(program))
}

/// Sets a flag when it is dropped, to tell a blocking thread that nobody waits for its result any more.
#[derive(Default)]
pub(crate) struct CancelOnDrop(Arc<AtomicBool>);

impl CancelOnDrop {
    pub fn flag(&self) -> Arc<AtomicBool> {
        self.0.clone()
    }
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

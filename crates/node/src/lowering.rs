//! Turns a query into a plan without holding up the threads that serve everybody else.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hexad_model::Result;
use hexad_plan::Program;
use hexad_runtime::Tasks;
use spargebra::Query;

/// A query, as far as its sender has taken it.
#[derive(Clone)]
pub enum Statement {
    Parsed(Arc<Query>),
    Lowered(Arc<Program>),
}

impl From<Query> for Statement {
    fn from(query: Query) -> Self {
        Self::Parsed(Arc::new(query))
    }
}

/// A long query is lowered on a blocking thread. Dropping the future stops that thread too.
pub(crate) async fn lower(tasks: &Tasks, statement: &Statement) -> Result<Arc<Program>> {
    let query = match statement {
        Statement::Parsed(query) => query,
        Statement::Lowered(program) => return Ok(program.clone()),
    };
    if let Some(outcome) = hexad_plan::lower_if_short(query) {
        return outcome.map(Arc::new);
    }
    let cancel = CancelOnDrop::default();
    let (query, is_cancelled) = (query.clone(), cancel.flag());
    tasks.blocking(move || hexad_plan::lower(&query, is_cancelled)).await.map(Arc::new)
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

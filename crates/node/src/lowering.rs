//! Turns a query into a plan without holding up the threads that serve everybody else.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hexad_model::Result;
use hexad_plan::Program;
use hexad_runtime::Tasks;
use spargebra::Query;

/// A long query is lowered on a blocking thread. Dropping the future stops that thread too.
pub(crate) async fn lower(tasks: &Tasks, query: &Arc<Query>) -> Result<Program> {
    if let Some(outcome) = hexad_plan::lower_if_short(query) {
        return outcome;
    }
    let cancel = CancelOnDrop(Arc::default());
    let (query, is_cancelled) = (query.clone(), cancel.0.clone());
    tasks.blocking(move || hexad_plan::lower(&query, is_cancelled)).await
}

struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

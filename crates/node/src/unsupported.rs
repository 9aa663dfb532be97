//! The shape of queries and updates, which are refused until the engine is there.

use std::sync::Arc;

use hexad_log::ReadPoint;
use hexad_model::{AnswerRows, Commit, Error, Result};
use tokio::time::Instant;

use crate::Node;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Explain {
    No,
    Plan,
    Analyze,
}

pub struct QueryRequest {
    pub query: Arc<spargebra::Query>,
    pub union_default_graph: bool,
    pub deadline: Instant,
    pub explain: Explain,
    pub restartable: bool,
    pub client: String,
    pub at: Option<ReadPoint>,
    pub overlay: Option<()>,
}

pub trait AnswerSink: Send {
    fn rows(&mut self, rows: AnswerRows) -> impl Future<Output = Result<()>> + Send;
}

pub struct Answer<S> {
    pub sink: S,
    pub commit: Commit,
    pub explain: Option<serde_json::Value>,
}

pub struct UpdateRequest {
    pub update: spargebra::Update,
    pub key: Option<String>,
    pub client: String,
    pub deadline: Instant,
}

impl Node {
    pub async fn query<S: AnswerSink>(
        &self,
        _: QueryRequest,
        _: impl Fn() -> Result<S>,
    ) -> Result<Answer<S>> {
        Err(Error::Invalid("queries are not supported yet".into()))
    }

    pub fn tasks_running(&self) -> usize {
        0
    }

    pub async fn update(&self, _: UpdateRequest) -> Result<Commit> {
        Err(Error::Invalid("updates are not supported yet".into()))
    }
}

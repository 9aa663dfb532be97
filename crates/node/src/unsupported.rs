//! The shape of updates, which are refused until their translation is there.

use hexad_model::{Commit, Error, Result};
use tokio::time::Instant;

use crate::Node;

pub struct UpdateRequest {
    pub update: spargebra::Update,
    pub key: Option<String>,
    pub client: String,
    pub deadline: Instant,
}

impl Node {
    pub async fn update(&self, _: UpdateRequest) -> Result<Commit> {
        Err(Error::Invalid("updates are not supported yet".into()))
    }
}

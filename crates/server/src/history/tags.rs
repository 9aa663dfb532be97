//! `/tags`. Each change is a commit, so every request that begins after it sees it.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use hexad_log::OrderedName;
use hexad_model::SnapshotName;
use serde_json::{Value, json};

use crate::access::Client;
use crate::admin::orders;
use crate::parameters::Parameters;
use crate::{Problem, Server};

pub async fn list(State(server): State<Arc<Server>>) -> Result<Json<Value>, Problem> {
    let timeline = &server.confirmed_layout().await?.timeline;
    let mut tags = Vec::from_iter(timeline.tags());
    tags.sort_by_key(|&(_, commit)| commit);
    Ok(Json(
        tags.iter()
            .map(|&(name, &commit)| json!({ "name": name, "commit": timeline.number_of(commit) }))
            .collect(),
    ))
}

pub async fn create(
    State(server): State<Arc<Server>>,
    Path(name): Path<String>,
    head: Parts,
) -> Result<(StatusCode, Json<Value>), Problem> {
    let mut parameters = Parameters::of_url(&head)?;
    let deadline = server.deadline(Client::of(&head).arrived, parameters.take_timeout()?);
    let at = parameters.take("at")?.map(|at| at.parse()).transpose()?;
    parameters.refuse_unknown("a new tag")?;
    let order = server.node.add_tag(tag_name(&name)?, at.as_ref(), deadline);
    let commit = orders::carry_out(&server, &head, OrderedName::Tag(&name), order).await?;
    Ok((StatusCode::CREATED, Json(json!({ "name": name, "commit": server.node.number_of(commit) }))))
}

pub async fn delete(
    State(server): State<Arc<Server>>,
    Path(name): Path<String>,
    head: Parts,
) -> Result<StatusCode, Problem> {
    let mut parameters = Parameters::of_url(&head)?;
    let deadline = server.deadline(Client::of(&head).arrived, parameters.take_timeout()?);
    parameters.refuse_unknown("the deletion of a tag")?;
    let order = server.node.delete_tag(tag_name(&name)?, deadline);
    orders::carry_out(&server, &head, OrderedName::Tag(&name), order).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn tag_name(text: &str) -> Result<String, Problem> {
    match text.parse()? {
        SnapshotName::Tag(name) => Ok(name),
        SnapshotName::Number(_) => Err(Problem::bad_request("a tag of only digits would look like a commit")),
    }
}

//! `/sparql`: the [SPARQL 1.1 Protocol](https://www.w3.org/TR/sparql11-protocol/), queries and updates both.

use std::sync::Arc;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use hexad_node::{PendingKey, UpdateRequest, Updated, check_rights};
use hexad_plan::RowOrder;
use hexad_sparql::{Operation, Update, parse_query_within, parse_update_within};
use spargebra::algebra::QueryDataset;
use tokio::time::Instant;

use crate::access::Client;
use crate::answer::{self, Question};
use crate::audit::Note;
use crate::idempotency::{ClientKey, Written, contend_once_early};
use crate::parameters::{self, Parameters};
use crate::plans::with_dataset;
use crate::room::Room;
use crate::running::{Job, Kind};
use crate::{Problem, Role, Server, body, conditions, description, inference, outbound, prefixes};

/// A longer update is not parsed until its key shows that it is no repeat.
const EARLY_TEXT_BYTES_MAX: usize = 1 << 20;

pub async fn handle(server: &Arc<Server>, head: &Parts, body: Body) -> Result<Response, Problem> {
    let client = Client::of(head);
    let arrived = client.arrived;
    let note = Note::of(server, head);
    // Nothing is read until a query or an update has been parsed, and has noted its graphs.
    note.inspect(|note| note.graphs(hexad_model::AllowedGraphs::new(Vec::new())));
    let mut parameters = Parameters::of_url(head)?;
    let timeout = parameters.take_timeout()?;
    let deadline = server.deadline(arrived, timeout);
    let key = ClientKey::look_up(server, head, deadline);
    let mut room = match read_body(server, head, body, &mut parameters, deadline).await {
        Ok(room) => room,
        Err(problem) => return Err(key.refuse_unread(server, problem).await),
    };
    let timeout = match (timeout, parameters.take_timeout()?) {
        (Some(_), Some(_)) => return Err(Problem::bad_request("`timeout` is given more than once")),
        (in_url, in_form) => in_url.or(in_form),
    };
    let deadline = server.deadline(arrived, timeout);
    room.deadline = deadline;
    let key = key.with_deadline(deadline);
    let job = |kind, text: &str| {
        note.inspect(|note| note.text(text.as_bytes()));
        Job::new(server, kind, &client.name, text, arrived, deadline)
    };

    match (parameters.take("query")?, parameters.take("update")?) {
        (Some(text), None) => {
            server.node.check_door(&client.name, None)?;
            conditions::refuse_if_match(&head.headers)?;
            let job = job(Kind::Query, &text);
            let dataset = take_dataset(&mut parameters, "default-graph-uri", "named-graph-uri")?;
            let order = match parameters.take("order")?.as_deref() {
                None | Some("") => RowOrder::Paged,
                Some("any") => RowOrder::Any,
                Some(other) => {
                    let why = format!("`order` can only be any, not {other:?}; to sort rows, write ORDER BY");
                    return Err(Problem::bad_request(why));
                }
            };
            let inference = inference::take(server, &mut parameters)?;
            let (shared, reads_all) = (server.clone(), client.graphs.read.is_all());
            let (query, room) = prefixes::parse(server, client, (text, room), move |text, reserve| {
                if let Some(inference) = &inference {
                    let query = parse_query_within(text, Some(&shared.sparql_iri), reserve)?;
                    Ok(inference::statement(with_dataset(query, dataset.clone()), order, inference.clone()))
                } else if reads_all {
                    shared.plans.parse(text, &shared.sparql_iri, dataset.clone(), order, reserve)
                } else {
                    crate::plans::parse_afresh(text, &shared.sparql_iri, dataset.clone(), order, reserve)
                }
            })
            .await?;
            server.node.check_door(&client.name, Some(&query.statement))?;
            let question = Question::new(server, job, query, Some(room), head, &mut parameters)?;
            let (response, _digest) = question.answer(server).await;
            Ok(response)
        }
        (None, Some(text)) if head.method == Method::POST => {
            client.require(Role::Write)?;
            let mut check_parameters = || {
                let dataset = take_dataset(&mut parameters, "using-graph-uri", "using-named-graph-uri")?;
                let is_union = match parameters.take_flag("union-default-graph")? {
                    Some(true) => {
                        return Err(Problem::bad_request("an update cannot have union-default-graph=true"));
                    }
                    Some(false) => false,
                    None => server.settings.union_default_graph,
                };
                let allow_loss = parameters.take_spelled_flag("allow-loss")?.unwrap_or(false);
                let inference = inference::take(server, &mut parameters)?;
                // An update's answer has no body, so it is as good in any format.
                parameters.take_formats();
                parameters.refuse_unsupported_in_update()?;
                conditions::refuse_unsupported(&head.headers)?;
                conditions::refuse_conditional(&head.headers, "an update")?;
                Ok((dataset, is_union, allow_loss, inference))
            };
            let (dataset, is_union, allow_loss, inference) = match check_parameters() {
                Ok(checked) => checked,
                Err(problem) => return Err(Box::pin(key.refuse_parameters(server, problem)).await),
            };
            let job = job(Kind::Update, &text);
            let for_work = (server.clone(), job.clone(), client.clone(), note.cloned());
            let work = async move {
                let (server, job, client, note) = for_work;
                let graphs = dataset.as_ref().map(ToString::to_string).unwrap_or_default();
                // The log keeps fingerprints, so those of updates without the flag must never change.
                let kind = if allow_loss { "update with allow-loss" } else { "update" };
                let kind = kind.to_owned() + &inference::fingerprint(inference.as_ref());
                let key = key.for_request(&[&kind, &graphs, &text].map(String::as_bytes));
                let remarks = inference.as_ref().map(|it| it.remarks.clone());
                let write = async |key: PendingKey| {
                    if text.len() > EARLY_TEXT_BYTES_MAX {
                        key.get().await;
                    }
                    let base = server.sparql_iri.clone();
                    let (mut update, room) =
                        prefixes::parse(&server, &client, (text, room), move |text, reserve| {
                            hexad_formats::refuse_hole_in_update(text)?;
                            parse_update_within(text, Some(base.as_str()), reserve)
                        })
                        .await?;
                    if let Some(dataset) = dataset {
                        set_update_dataset(&mut update, &Arc::new(dataset))?;
                    }
                    note.inspect(|note| note.update(&update));
                    // The node checks again, but only after the documents have been fetched.
                    check_rights(&update, &client.graphs)?;
                    client.warrant.check_expiry()?;
                    client.warrant.check(&server.node.log().layout())?;
                    if update.operations.iter().any(|it| matches!(it, Operation::Load { .. })) {
                        key.get().await;
                    }
                    let (loaded, unmapped_keys) =
                        outbound::load_documents(&server, &client.name, &mut update, deadline).await?;
                    let rooms = [room, loaded];
                    let request = answer::update_request(&job, &client, update, &rooms, None);
                    let request =
                        UpdateRequest { union_default_graph: is_union, allow_loss, inference, ..request };
                    let Updated { commit, counts, .. } = server.node.update_with_key(request, key).await?;
                    Ok(Written { commit, was_graph_absent: false, counts, unmapped_keys })
                };
                let written = contend_once_early(&server, key, write).await?;
                let warning = remarks.and_then(|it| it.warning()).map(|text| [(answer::WARNING, text)]);
                Ok((warning, written).into_response())
            };
            Ok(Box::pin(answer::write(server, &job, work)).await)
        }
        (None, Some(_)) => Err(Problem::bad_request("an update must be sent by POST")),
        (Some(_), Some(_)) => Err(Problem::bad_request("a request holds a query or an update, not both")),
        (None, None) if head.method == Method::POST => {
            Err(Problem::bad_request("there is no query or update"))
        }
        (None, None) => description::service(server, &head.headers, &parameters.take_formats()),
    }
}

/// Whichever way a query or update is posted, it ends among the `parameters`.
async fn read_body(
    server: &Server,
    head: &Parts,
    body: Body,
    parameters: &mut Parameters,
    deadline: Instant,
) -> Result<Room, Problem> {
    if head.method != Method::POST {
        let text_bytes = head.uri.query().map_or(0, str::len);
        return server.rooms.reserve(&Client::of(head).name, Kind::Query, text_bytes, deadline).await;
    }
    let (bytes, room) = body::read(server, head, body, deadline).await?;
    match parameters::media_type(&head.headers)?.as_str() {
        "application/x-www-form-urlencoded" => parameters.add_form(&bytes)?,
        "application/sparql-query" => parameters.add("query", parameters::utf8(bytes)?),
        "application/sparql-update" => {
            body::refuse_missing(&head.headers, &bytes)?;
            parameters.add("update", parameters::utf8(bytes)?);
        }
        _ => {
            let detail = "the Content-Type must be application/sparql-query, application/sparql-update \
                          or application/x-www-form-urlencoded";
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, detail));
        }
    }
    Ok(room)
}

fn take_dataset(
    parameters: &mut Parameters,
    default: &str,
    named: &str,
) -> Result<Option<QueryDataset>, Problem> {
    let (default, named) = (parameters.take_graphs(default)?, parameters.take_graphs(named)?);
    Ok((!default.is_empty() || !named.is_empty()).then_some(QueryDataset { default, named: Some(named) }))
}

/// For an update, [giving both](https://www.w3.org/TR/sparql11-protocol/#update-dataset) is an error.
fn set_update_dataset(update: &mut Update, given: &Arc<QueryDataset>) -> Result<(), Problem> {
    for operation in &mut update.operations {
        if let Operation::DeleteInsert { using, .. } = operation
            && using.replace(given.clone()).is_some()
        {
            return Err(Problem::bad_request("using-graph-uri cannot be combined with USING or WITH"));
        }
    }
    Ok(())
}

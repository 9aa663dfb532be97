//! The routes of bulk loads, dumps and backups. They are for this program's own commands, not a public API.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::{post, put};
use axum::{Extension, Router};
use hexad_log::{LoadId, LoadRecord};
use hexad_model::{Bucket, Commit, Error, Layout, Placement, ShardId};
use hexad_node::backup::{
    AddKeys, AddPrefix, AddRevoked, AddToken, CALL_NAME_HEADER, GetKeys, GetLastWrite, GetRevoked, GetTokens,
    Order, Protect, SaveShard, StageBackup,
};
use hexad_node::load::confined::{self, ConfinedClient};
use hexad_node::load::{
    ADDRESSEE_HEADER, Audience, Call, CountQuads, CountTriples, FORMATS_HEADER, GetAudience, GetDeadAfter,
    GetHistory, GetIntroducer, GetLayout, Grant, History, INTRODUCER_HEADER, IdsOf, IdsOfPacked, ListStaged,
    QuadsAfter, ReadCommit, SENT_AFTER_HEADER, SetBands, TermsOf, Upload, WriteLoad, WriteQuads, addressee,
    append_for_admin, check_formats, knows_introducer, wrong_version,
};
use hexad_runtime::{Pool, Reservation};
use http_body::Body as _;
use http_body_util::BodyExt;
use oxrdf::NamedNodeRef;
use tokio::time::{Instant, timeout, timeout_at};

use crate::access::Client;
use crate::answer::COMMIT;
use crate::arrival::SentAfter;
use crate::body::TAIL_BYTES_MAX;
use crate::connections::{BYTES_PER_SECOND_MIN, Connection};
use crate::parameters::header_text;
use crate::{Problem, Server};

/// A client of format 12 names no formats, but asks here for the layout before it does anything.
const FORMAT_12_PATH: &str = "/load/layout";
const FILES_PATH: &str = "/load/files/{load}/{start}/{end}/{name}";
/// The load, the start and the end of the shard, and the file's name.
type FilePath = Path<(LoadId, Bucket, Bucket, String)>;

/// The routes for a client with the admin role.
pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route(LoadRecord::PATH, post(append))
        .route(GetHistory::PATH, post(answer::<GetHistory>))
        .route(GetIntroducer::PATH, post(answer::<GetIntroducer>))
        .route(GetAudience::PATH, post(audience))
        .route(GetDeadAfter::PATH, post(answer::<GetDeadAfter>))
        .route(GetLayout::PATH, post(answer::<GetLayout>))
        .route(ReadCommit::PATH, post(answer::<ReadCommit>))
        .route(IdsOf::PATH, post(answer::<IdsOf>))
        .route(IdsOfPacked::PATH, post(answer::<IdsOfPacked>))
        .route(TermsOf::PATH, post(answer_terms))
        .route(CountQuads::PATH, post(answer::<CountQuads>))
        .route(CountTriples::PATH, post(answer::<CountTriples>))
        .route(QuadsAfter::PATH, post(answer::<QuadsAfter>))
        .route(SetBands::PATH, post(answer::<SetBands>))
        .route(ListStaged::PATH, post(answer::<ListStaged>))
        .route(WriteQuads::PATH, post(write::<WriteQuads>))
        .route(WriteLoad::PATH, post(write::<WriteLoad>))
        .route(SaveShard::PATH, post(answer::<SaveShard>))
        .route(StageBackup::PATH, post(answer::<StageBackup>))
        .route(GetTokens::PATH, post(answer::<GetTokens>))
        .route(GetRevoked::PATH, post(answer::<GetRevoked>))
        .route(GetLastWrite::PATH, post(answer::<GetLastWrite>))
        .route(GetKeys::PATH, post(answer::<GetKeys>))
        .route(AddKeys::PATH, post(answer::<AddKeys>))
        .route(AddRevoked::PATH, post(answer::<AddRevoked>))
        .route(Protect::PATH, post(answer::<Protect>))
        .route(AddPrefix::PATH, post(carry_out::<AddPrefix>))
        .route(AddToken::PATH, post(carry_out::<AddToken>))
        .route(FILES_PATH, put(receive_file))
        .route(FORMAT_12_PATH, post(refuse_format_12))
}

/// The routes for a client with the write role, whose loads are [confined] to one graph.
pub fn confined_routes() -> Router<Arc<Server>> {
    let path = |path| format!("{}{path}", confined::PATH_PREFIX);
    Router::new()
        .route(&path(IdsOf::PATH), post(answer_confined::<IdsOf>))
        .route(&path(ListStaged::PATH), post(answer_confined::<ListStaged>))
        .route(&path(LoadRecord::PATH), post(append_confined))
        .route(&path(FILES_PATH), put(receive_list))
        .route_layer(from_fn(require_all_graphs))
        // Only what a small load calls is below that layer, and so open to a client that may not read all graphs.
        .route(&path(GetHistory::PATH), post(answer_confined::<GetHistory>))
        .route(&path(GetIntroducer::PATH), post(answer_confined::<GetIntroducer>))
        .route(&path(GetLayout::PATH), post(layout_for_confined))
        .route(&path(ReadCommit::PATH), post(answer_confined::<ReadCommit>))
        .route(&path(CountTriples::PATH), post(count_confined).layer(from_fn(require_readable_graph)))
        .route(&path(WriteQuads::PATH), post(write_confined::<WriteQuads>))
        .route(&path(WriteLoad::PATH), post(write_confined::<WriteLoad>))
        .route(&path(GetDeadAfter::PATH), post(answer_confined::<GetDeadAfter>))
        .route(&path(FORMAT_12_PATH), post(refuse_format_12))
}

async fn refuse_format_12(State(server): State<Arc<Server>>) -> Problem {
    wrong_version(server.node.log().layout().format).into()
}

/// Every request that can change anything comes through here, with the graph that its load is for.
fn confine(client: &Client, headers: &HeaderMap) -> Result<ConfinedClient, Problem> {
    let graph = graph_in(headers)?;
    client.graphs.require_write(graph)?;
    Ok(ConfinedClient::new(owner(client).into(), graph.as_str())?.called(&client.name))
}

fn graph_in(headers: &HeaderMap) -> Result<NamedNodeRef<'_>, Problem> {
    let graph = headers.get(confined::GRAPH_HEADER).and_then(|value| str::from_utf8(value.as_bytes()).ok());
    let graph = graph.ok_or_else(|| Problem::bad_request("the request names no graph"))?;
    Ok(NamedNodeRef::new_unchecked(graph))
}

/// Stands before the calls that speak in ids. Those tell which terms the store has, and a client that loaded every id into
/// its own graph could read them all.
async fn require_all_graphs(
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    client.require_all_graphs(&format!(
        "a bulk load uses the dictionary of the whole store. With this token, load up to {} triples and {} KiB of text \
         at once, or send the file to /store?graph=IRI",
        WriteQuads::QUADS_MAX,
        WriteQuads::TERM_BYTES_MAX >> 10
    ))?;
    Ok(next.run(request).await)
}

/// Stands before the calls whose answers depend on the size of the load's graph.
async fn require_readable_graph(
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    client.graphs.require_read(graph_in(request.headers())?, "counting")?;
    Ok(next.run(request).await)
}

/// Hubs, bands and loads tell of other graphs. So a client that may not read those gets only what a small load needs.
async fn layout_for_confined(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<Client>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let layout = async |call: GetLayout| {
        let mut layout = call.answer(&server.node).await?;
        if !client.graphs.read.is_all() {
            let whole = layout.0;
            layout.0 = Layout {
                format: whole.format,
                timeline: Arc::new(whole.timeline.numbering()),
                ..Layout::new(whole.version, Placement::clone(&whole.placement))
            };
        }
        Ok(layout)
    };
    answer_with(&server, &connection, Some(owner(&client)), &headers, body, layout).await
}

/// What tells a confined client from all others. Clients without a token count as one.
fn owner(client: &Client) -> &str {
    client.token_sha256.as_deref().unwrap_or_default()
}

async fn answer_confined<C: Call>(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<Client>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    answer_with(&server, &connection, Some(owner(&client)), &headers, body, |call: C| {
        call.answer(&server.node)
    })
    .await
}

/// The layout has the members' addresses, but a node may listen on others.
async fn audience(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let audience = async |call: GetAudience| match call.answer(&server.node).await? {
        Audience::ThisMachine if !server.hosts.is_loopback => Ok(Audience::Anybody),
        audience => Ok(audience),
    };
    answer_with(&server, &connection, None, &headers, body, audience).await
}

async fn append(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<Client>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let append = |record: LoadRecord| append_for_admin(&server.node, &client.name, record);
    answer_with(&server, &connection, None, &headers, body, append).await
}

async fn append_confined(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<Client>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let confined = confine(&client, &headers)?;
    let append = |record: LoadRecord| confined.append(&server.node, record);
    answer_with(&server, &connection, Some(owner(&client)), &headers, body, append).await
}

async fn count_confined(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<Client>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let confined = confine(&client, &headers)?;
    let count = |count: CountTriples| confined.count(&server.node, count);
    answer_with(&server, &connection, Some(owner(&client)), &headers, body, count).await
}

async fn write<C: Call<Reply = Commit> + Into<WriteLoad>>(
    State(server): State<Arc<Server>>,
    Extension(arrival): Extension<SentAfter>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<Client>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let write = |load: C| load.into().commit(&server.node, &client.name, first_sent_after(arrival, &headers));
    answer_with(&server, &connection, None, &headers, body, write).await
}

async fn write_confined<C: Call<Reply = Commit> + Into<WriteLoad>>(
    State(server): State<Arc<Server>>,
    Extension(arrival): Extension<SentAfter>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<Client>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let (confined, graph) = (confine(&client, &headers)?, graph_in(&headers)?);
    let write = async |load: C| {
        let load = load.into();
        let sent_after = first_sent_after(arrival, &headers);
        // Whether a bound holds says how large the graph is.
        if load.bound.is_some() {
            client.graphs.require_read(graph, "counting")?;
        }
        if client.graphs.read.is_all() {
            confined.write(&server.node, load, sent_after).await
        } else {
            confined.count_and_write(&server.node, load, sent_after).await
        }
    };
    answer_with(&server, &connection, Some(owner(&client)), &headers, body, write).await
}

/// A commit from before the first sending of a small load, or at least from before the `arrival` of this one.
fn first_sent_after(SentAfter(arrival): SentAfter, headers: &HeaderMap) -> Commit {
    let named = header_text(headers, SENT_AFTER_HEADER).and_then(|commit| commit.parse().ok());
    named.map_or(arrival, |named| arrival.min(named))
}

/// Refuses a call that was meant for another node or [`History`], or for a copy of the cluster, as if that node were down.
async fn check_addressee(server: &Server, headers: &HeaderMap) -> Result<(), Error> {
    let (history, node) = (History::of(&server.node), server.node.env().node);
    let own = addressee(history, Some(node));
    if let Some(meant) = headers.get(ADDRESSEE_HEADER)
        && *meant != own
        && *meant != addressee(history, None)
    {
        return Err(Error::Unavailable(format!("this is {own}, and the call was for {meant:?}")));
    }
    if let Some(introducer) = headers.get(INTRODUCER_HEADER)
        && !knows_introducer(&server.node, introducer.to_str().unwrap_or_default()).await
    {
        return Err(Error::Unavailable(format!(
            "the call was begun among the nodes {introducer:?}, and this node knows none of them at that address, or \
             does not have their commit"
        )));
    }
    Ok(())
}

async fn answer<C: Call>(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    answer_with(&server, &connection, None, &headers, body, |call: C| call.answer(&server.node)).await
}

async fn carry_out<C: Order>(
    State(server): State<Arc<Server>>,
    Extension(client): Extension<Client>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let name = header_text(&headers, CALL_NAME_HEADER).and_then(|text| {
        let (random, sent_after) = text.split_once(' ')?;
        Some(hexad_log::CallName { random: random.parse().ok()?, sent_after: sent_after.parse().ok()? })
    });
    let carry_out = async |order: C| match (
        order.added_token().map_or(Ok(()), |it| client.require_outliving(it)),
        name,
    ) {
        (Err(refusal), _) => Ok(Err(refusal.to_string())),
        (Ok(()), Some(name)) => order.carry_out(&server.node, name).await,
        (Ok(()), None) => order.answer(&server.node).await,
    };
    answer_with(&server, &connection, None, &headers, body, carry_out).await
}

async fn answer_terms(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let (node, long_term) = (&server.node, &mut None);
    answer_with(&server, &connection, None, &headers, body, |call: TermsOf| {
        call.answer_holding(node, long_term)
    })
    .await
}

/// `confined_owner` is the client whose share the call's memory comes from, unless it is an administrator.
async fn answer_with<C: Call, F: Future<Output = Result<C::Reply, Error>>>(
    server: &Server,
    connection: &Connection,
    confined_owner: Option<&str>,
    headers: &HeaderMap,
    body: Body,
    reply_to: impl FnOnce(C) -> F,
) -> Result<Response, Problem> {
    check_formats(server.node.env().net.format().get(), header_text(headers, FORMATS_HEADER))?;
    check_addressee(server, headers).await?;
    let size_bytes = declared_bytes(&body)? as usize;
    let answer = async {
        let needed_bytes = size_bytes.saturating_mul(C::BYTES_PER_CALL_BYTE).saturating_add(C::WORKING_BYTES);
        let (request, _room) = match confined_owner {
            Some(owner) => {
                let room = server.node.reserve_for_confined_call(owner, needed_bytes).await?;
                (read_call(body, size_bytes).await?, (Some(room), None))
            }
            None => {
                let (request, body_room, answer_room) =
                    read_admin_call(server, body, size_bytes, needed_bytes).await?;
                (request, (body_room, Some(answer_room)))
            }
        };
        let strange = |_| Problem::bad_request("the call does not decode; is the client another version?");
        let (call, nonce) = postcard::take_from_bytes::<C>(&request).map_err(strange)?;
        let nonce = <[u8; 16]>::try_from(nonce).ok();
        drop(request);
        let snapshot = call.snapshot();
        let reply = reply_to(call).await?;
        // The audit takes it from the header.
        let commit = match C::commit_in(&reply) {
            Some(made) => Some(server.node.log().number_of_appended(made).await?),
            None => snapshot.map(|read| server.node.number_of(read)),
        };
        let reply = match nonce {
            Some(nonce) => postcard::to_stdvec(&(reply, nonce)),
            None => postcard::to_stdvec(&{ reply }),
        };
        // The call's memory is given back when this returns, and its client may read the answer much later.
        let reply = reply.map_err(|error| Error::Internal(error.to_string()))?;
        let body = server.spools.respond_with(connection, reply).await?;
        Ok((commit.map(|it| [(COMMIT, it.0)]), body).into_response())
    };
    timeout(C::TIMEOUT, answer).await.map_err(|_| Error::Timeout(C::PATH.into()))?
}

/// Gives the call, the memory for its body, and the rest of `needed_bytes`. That rest is taken only once the body has
/// come, so that calls which stall keep it from nobody.
async fn read_admin_call(
    server: &Server,
    body: Body,
    size_bytes: usize,
    needed_bytes: usize,
) -> Result<(Vec<u8>, Option<Grant>, Reservation), Problem> {
    let memory = &server.node.env().memory;
    let pool = if needed_bytes <= memory.limit(Pool::Client) / 2 { Pool::Client } else { Pool::Query };
    if needed_bytes > memory.limit(pool) {
        let most = memory.limit(pool);
        let reason =
            format!("this call needs {needed_bytes} bytes of memory, and this node has {most} for it");
        return Err(Error::OverBudget(reason).into());
    }
    // A short body is part of its connection, as that of a query is. So no heartbeat waits behind other calls' bodies.
    let (body_room, held_bytes) = match size_bytes < TAIL_BYTES_MAX {
        true => (None, 0),
        false => (Some(server.node.reserve_for_admin_call_body(size_bytes).await?), size_bytes),
    };
    let request = read_call(body, size_bytes).await?;
    Ok((request, body_room, memory.reserve(pool, needed_bytes - held_bytes).await?))
}

/// The pieces are copied as they come. Kept as they are, those of one byte each would take many times their length.
async fn read_call(mut body: Body, size_bytes: usize) -> Result<Vec<u8>, Problem> {
    let mut call = Vec::with_capacity(size_bytes);
    while let Some(frame) = body.frame().await {
        call.extend_from_slice(&frame.map_err(broke_off)?.into_data().unwrap_or_default());
    }
    Ok(call)
}

async fn receive_file(
    State(server): State<Arc<Server>>,
    Path((load, start, end, name)): FilePath,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, Problem> {
    check_addressee(&server, &headers).await?;
    let size_bytes = declared_bytes(&body)?;
    let upload = Upload::begin(&server.node, load, ShardId { start, end }, &name, size_bytes).await?;
    receive(&server, upload, body).await
}

async fn receive_list(
    State(server): State<Arc<Server>>,
    Extension(client): Extension<Client>,
    Path((load, start, end, name)): FilePath,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, Problem> {
    check_addressee(&server, &headers).await?;
    let (client, size_bytes) = (confine(&client, &headers)?, declared_bytes(&body)?);
    let upload = client.upload(&server.node, load, ShardId { start, end }, &name, size_bytes).await?;
    receive(&server, upload, body).await
}

/// Time spent waiting for the client uses up a store of patience, and only bytes refill it. So an upload that falls
/// behind the least pace ends, however often it sends a byte.
async fn receive(server: &Server, mut upload: Upload, mut body: Body) -> Result<StatusCode, Problem> {
    let too_slow = |_| Error::Timeout("the file came too slowly".into());
    let mut patience = server.settings.patience;
    loop {
        let deadline = Instant::now() + patience;
        let Some(frame) = timeout_at(deadline, body.frame()).await.map_err(too_slow)? else { break };
        let bytes = frame.map_err(broke_off)?.into_data().unwrap_or_default();
        let earned = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_SECOND_MIN);
        patience = server.settings.patience.min(deadline.saturating_duration_since(Instant::now()) + earned);
        upload.append(bytes).await?;
    }
    upload.finish().await?;
    Ok(StatusCode::CREATED)
}

fn declared_bytes(body: &Body) -> Result<u64, Problem> {
    body.size_hint().exact().ok_or_else(|| Problem::new(StatusCode::LENGTH_REQUIRED, "send a Content-Length"))
}

fn broke_off(error: axum::Error) -> Problem {
    Problem::bad_request(format!("the body broke off: {error}"))
}

#[test]
fn a_small_load_is_as_old_as_its_first_sending() {
    let headers = |commit: u64| HeaderMap::from_iter([(SENT_AFTER_HEADER.parse().unwrap(), commit.into())]);
    assert_eq!(first_sent_after(SentAfter(900), &headers(5)), 5);
    assert_eq!(first_sent_after(SentAfter(900), &headers(901)), 900);
    assert_eq!(first_sent_after(SentAfter(900), &HeaderMap::new()), 900);
}

//! `/changes`: what differs between two snapshots, as [RDF Patch](https://afs.github.io/rdf-delta/rdf-patch.html).

use std::io::Write;
use std::sync::{Arc, OnceLock};

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures::TryFutureExt;
use hexad_model::{Commit, CommitNumber, Id, Result, SnapshotName, Term, TermRef};
use hexad_node::{Change, Changes, Node};
use hexad_runtime::Pool;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::shuffle::Shuffle;
use crate::access::Client;
use crate::answer::COMMIT;
use crate::connections::Connection;
use crate::parameters::Parameters;
use crate::running::{Job, Kind};
use crate::sink::Destination;
use crate::streaming::{self, SentText};
use crate::{Problem, Server, unsupported};

const MEDIA_TYPE: &str = "application/rdf-patch";
const CHUNK_BYTES: usize = 64 << 10;
/// Escaping makes a character of one byte into up to this many.
const ESCAPED_BYTES_MAX: usize = 6;

pub async fn get(State(server): State<Arc<Server>>, head: Parts) -> Result<Response, Problem> {
    let (client, mut parameters) = (Client::of(&head), Parameters::of_url(&head)?);
    let deadline = server.deadline(client.arrived, parameters.take_timeout()?);
    let after = parameters.take("after")?.ok_or_else(|| {
        Problem::bad_request("say which snapshot you have: after=COMMIT, after=TAG, or after=0 for none")
    })?;
    let (after, through) =
        (after.parse()?, parameters.take("through")?.map(|name| name.parse()).transpose()?);
    let streams = streaming::is_asked_for(&mut parameters, &head)?;
    parameters.refuse_unknown("/changes")?;
    unsupported::refuse_headers(&head.headers)?;

    let text = format!("GET /changes?after={after}");
    let job = Job::new(&server, Kind::Query, &client.name, &text, client.arrived, deadline);
    let (node, graphs) = (server.node.clone(), client.graphs.read.clone());
    let connection = Connection::of(&head);
    let number = Arc::new(OnceLock::new());
    let (shared, found) = (server.clone(), number.clone());
    let shuffle = (!graphs.is_all()).then(|| Shuffle::new(server.clone(), connection.clone()));
    let write = |mut destination: Destination| async move {
        let work = async move {
            let [after, through] = find_commits(&node, after, through, deadline).await?;
            found.get_or_init(|| node.number_of(through));
            let commits = [after, through, through];
            let changes = match streams {
                true => Changes::open_stream(&node, commits, &graphs).await?,
                false => Changes::open(&node, commits, &graphs).await?,
            };
            Ok((write_patch(&node, changes, shuffle, through, &mut destination).await?, destination))
        };
        // Only the changes are under the deadline: the end of a whole patch may wait for its client.
        let (end, mut destination) = job.supervise(&shared, work).await?;
        destination.push(end, true).await?;
        Ok::<_, Problem>(destination)
    };
    let respond = |body: Body| {
        let number = *number.get().expect("it is found before the first chunk");
        ([(header::CONTENT_TYPE, MEDIA_TYPE)], [(COMMIT, number.0)], body).into_response()
    };
    if streams {
        let own = connection.clone();
        let write =
            |client| write(Destination::Stream { client, connection: own, permit: None }).map_ok(drop);
        let body = streaming::body(&server, connection, None, SentText::default(), write).await?;
        return Ok(respond(body));
    }
    let spool = Destination::Spool { spool: server.spools.open(&connection), coding: None, compressor: None };
    let Destination::Spool { spool, .. } = write(spool).await? else { unreachable!("it was given a spool") };
    Ok(([(header::CONTENT_LENGTH, spool.len_bytes())], respond(spool.into_body())).into_response())
}

async fn find_commits(
    node: &Node,
    after: SnapshotName,
    through: Option<SnapshotName>,
    deadline: Instant,
) -> Result<[Commit; 2], Problem> {
    let latest = node.permitted_snapshot(deadline).await?;
    let timeline = &node.layout_with_history(latest).await?.timeline;
    let through = through.map_or(Ok(latest.commit), |name| timeline.snapshot_of(&name, latest.commit))?;
    let after = if after == SnapshotName::Number(CommitNumber(0)) {
        0
    } else {
        timeline.snapshot_of(&after, latest.commit)?
    };
    if after > through {
        return Err(Problem::bad_request("`after` names a later snapshot than `through`"));
    }
    Ok([after, through])
}

/// Gives the last chunk, which it has not passed on.
async fn write_patch(
    node: &Node,
    mut changes: Changes<'_>,
    mut shuffle: Option<Shuffle>,
    through: Commit,
    destination: &mut Destination,
) -> Result<Vec<u8>> {
    let mut chunk = b"TX .\n".to_vec();
    while let Some(batch) = match &mut shuffle {
        Some(shuffle) => shuffle.next(&mut changes).await?,
        None => changes.next().await?,
    } {
        let (mut rest, mut step) = (&batch[..], batch.len());
        while !rest.is_empty() {
            let some = &rest[..step.min(rest.len())];
            let Some(terms) = terms_of(node, some, through).await? else {
                step = some.len().div_ceil(4);
                continue;
            };
            for change in some {
                chunk.extend_from_slice(if change.is_insert { b"A " } else { b"D " });
                for term in ids_of(change).map(|id| terms[&id].as_ref()) {
                    let bytes = term.encoded().len() * ESCAPED_BYTES_MAX;
                    let mut memory = node.env().memory.empty(Pool::Query);
                    if bytes > CHUNK_BYTES && !memory.try_grow(bytes) {
                        return Err(hexad_model::Error::Overloaded(
                            "there is no memory for a long term just now".into(),
                        ));
                    }
                    write!(chunk, "{} ", term.to_rdf())?;
                    if chunk.len() >= CHUNK_BYTES {
                        destination.push(std::mem::take(&mut chunk), false).await?;
                    }
                }
                chunk.extend_from_slice(b".\n");
            }
            rest = &rest[some.len()..];
            tokio::task::yield_now().await;
        }
    }
    chunk.extend_from_slice(b"TC .\n");
    Ok(chunk)
}

fn ids_of(&Change { quad, .. }: &Change) -> impl Iterator<Item = Id> + use<> {
    [quad.subject, quad.predicate, quad.object]
        .into_iter()
        .chain(Some(quad.graph).filter(|&it| it != Id::DEFAULT_GRAPH))
}

/// `None` if they are too long to hold, and of several changes.
async fn terms_of(node: &Node, changes: &[Change], at_least: Commit) -> Result<Option<FxHashMap<Id, Term>>> {
    let (mut terms, mut bytes) = (FxHashMap::default(), 0);
    let keep = |id, term: TermRef<'_>| {
        bytes += term.encoded().len();
        terms.insert(id, term.to_owned());
        bytes <= Changes::TEXT_BYTES_MAX || changes.len() == 1
    };
    let ids = changes.iter().flat_map(ids_of).collect();
    Ok(node.visit_terms(ids, at_least, keep).await?.then_some(terms))
}

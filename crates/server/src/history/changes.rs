//! `/changes`: what differs between two snapshots, as [RDF Patch](https://afs.github.io/rdf-delta/rdf-patch.html).

use std::io::Write;
use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use hexad_model::{AllowedGraphs, Commit, Id, Result, SnapshotName, Term, TermRef};
use hexad_node::{Change, Changes, Node};
use hexad_runtime::Pool;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::access::Client;
use crate::answer::COMMIT;
use crate::connections::Connection;
use crate::parameters::Parameters;
use crate::running::{Job, Kind};
use crate::spool::Spool;
use crate::{Problem, Server};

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
    parameters.refuse_unknown("/changes")?;

    let text = format!("GET /changes?after={after}");
    let job = Job::new(&server, Kind::Query, &client.name, &text, client.arrived, deadline);
    let (node, graphs) = (server.node.clone(), client.graphs.read.clone());
    let mut spool = server.spools.open(&Connection::of(&head));
    let work = async move {
        let commits @ [_, through] = find_commits(&node, after, through, deadline).await?;
        write_patch(&node, commits, &graphs, &mut spool).await?;
        let numbers = [(COMMIT, node.number_of(through)), (header::CONTENT_LENGTH, spool.len_bytes())];
        Ok(([(header::CONTENT_TYPE, MEDIA_TYPE)], numbers, spool.into_body()).into_response())
    };
    job.supervise(&server, work).await
}

async fn find_commits(
    node: &Node,
    after: SnapshotName,
    through: Option<SnapshotName>,
    deadline: Instant,
) -> Result<[Commit; 2], Problem> {
    let latest = node.read_commit(deadline).await?;
    let timeline = &node.layout_with_history(latest).await?.timeline;
    let through = through.map_or(Ok(latest.commit), |name| timeline.snapshot_of(&name, latest.commit))?;
    let after =
        if after == SnapshotName::Number(0) { 0 } else { timeline.snapshot_of(&after, latest.commit)? };
    if after > through {
        return Err(Problem::bad_request("`after` names a later snapshot than `through`"));
    }
    Ok([after, through])
}

async fn write_patch(
    node: &Node,
    [after, through]: [Commit; 2],
    graphs: &AllowedGraphs,
    spool: &mut Spool,
) -> Result<()> {
    let (mut changes, mut chunk) =
        (Changes::open(node, [after, through, through], graphs).await?, b"TX .\n".to_vec());
    while let Some(batch) = changes.next().await? {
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
                        spool.push(std::mem::take(&mut chunk), false).await?;
                    }
                }
                chunk.extend_from_slice(b".\n");
            }
            rest = &rest[some.len()..];
            tokio::task::yield_now().await;
        }
    }
    chunk.extend_from_slice(b"TC .\n");
    spool.push(chunk, true).await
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

//! The real loader is a program with threads and HTTP, so this small one stands in for it. It takes the same steps, as
//! a client without the admin role.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use hexad_log::{LoadId, LoadOutcome, LoadRecord, LoadStep, ShardCounters, Staged};
use hexad_model::{Bands, Commit, Error, Format, Id, Layout, Order, Quad, Result, ShardId, Side, Term};
use hexad_node::Node;
use hexad_node::load::confined::{ConfinedClient, ListKind, ListWriter};
use hexad_node::load::{Call, GetLayout, IdsOf};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::history::{Exchange, Moment, Write};
use crate::requests::BASE;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const TRIES: usize = 6;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// One load, which replaces a graph by a few random triples.
pub struct Load<'a> {
    cluster: &'a Cluster,
    client: ConfinedClient,
    pub id: LoadId,
    pub graph: Term,
    pub triples: Vec<[Term; 3]>,
    pub began: Moment,
    /// When the client learned how the load ended, and its commit if it has one.
    ended: RefCell<Option<(Moment, Option<Commit>)>>,
}

fn iri(name: impl std::fmt::Display) -> Term {
    Term::iri(&format!("{BASE}{name}"))
}

/// Asks one node after another, until one gives an answer that is not a passing failure.
async fn ask<T, F>(cluster: &Cluster, request: impl Fn(Arc<Node>) -> F) -> Result<T>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    for _ in 0..TRIES * cluster.ids().len() {
        match cluster.on(cluster.any_id(), CALL_TIMEOUT, &request).await {
            answer @ (Ok(_) | Err(Error::Invalid(_) | Error::Internal(_))) => return answer,
            Err(_) => sleep(RETRY_PAUSE / 10).await,
        }
    }
    Err(Error::Unavailable("no node answered".into()))
}

async fn append(cluster: &Cluster, client: &ConfinedClient, record: LoadRecord) -> Result<LoadOutcome> {
    let append = |node: Arc<Node>| {
        let (client, record) = (client.clone(), record.clone());
        async move { client.append(&node, record).await }
    };
    ask(cluster, append).await
}

fn unexpected(outcome: &LoadOutcome) -> Error {
    match outcome {
        LoadOutcome::Aborted
        | LoadOutcome::Wait(_)
        | LoadOutcome::OfferAgain(_)
        | LoadOutcome::TooFewZones(_) => Error::Unavailable(format!("{outcome:?}")),
        _ => Error::Internal(format!("the log answered {outcome:?}")),
    }
}

impl<'a> Load<'a> {
    pub async fn open(cluster: &'a Cluster) -> Option<Self> {
        let (random, graph_name) = (&cluster.random, format!("{BASE}g{}", cluster.random.below(2)));
        // Writers are numbering the same new terms just now, and so are the other pipelines.
        let recent = cluster.history.borrow().writes.len() as u64 / 4;
        let triple = |_| match random.below(3) {
            0 => [iri(format!("new{}", recent + random.below(3))), iri("kind"), iri("Common")],
            1 => [
                iri(format!("e{}", random.below(14))),
                iri("p"),
                iri(format!("new{}", recent + random.below(3))),
            ],
            _ => [iri(format!("e{}", random.below(14))), iri("p"), iri(format!("e{}", random.below(14)))],
        };
        let triples = (0..=random.below(12)).map(triple).collect();
        let client = ConfinedClient::new("pipeline".into(), &graph_name).expect("it is an IRI");
        let began = cluster.history.borrow_mut().tick();
        let Ok(LoadOutcome::Done(id)) =
            append(cluster, &client, LoadRecord::Open { token: random.u64() }).await
        else {
            return None;
        };
        Some(Self {
            cluster,
            client,
            id,
            graph: Term::iri(&graph_name),
            triples,
            began,
            ended: RefCell::default(),
        })
    }

    async fn step(&self, step: LoadStep) -> Result<LoadOutcome> {
        append(self.cluster, &self.client, LoadRecord::Step(self.id, step)).await
    }

    async fn layout(&self, at_least: Commit) -> Result<Layout> {
        ask(self.cluster, |node| async move { Ok(GetLayout { at_least }.answer(&node).await?.0) }).await
    }

    pub async fn carry_out(&self) -> Result<()> {
        let opened = self.layout(self.id).await?;
        let shards: Vec<_> = opened.placement.shards().iter().map(|it| it.id).collect();
        // Every other load speaks as in format 13, which later formats still take.
        let has_waves = self.id % 2 == 1 && opened.format >= Format::V14;
        let waves = shards.chunks(if has_waves { 2 + self.id as usize % 3 } else { 1 });
        let ids = try_join_all(waves.map(|shards| self.number_terms(shards, &opened.bands))).await?;
        let ids: BTreeMap<Term, Id> = ids.into_iter().flatten().collect();
        let graph = ids[&self.graph];
        for step in [LoadStep::ClearAtCommit(graph), LoadStep::PinHubs(Vec::new())] {
            let outcome = self.step(step).await?;
            let LoadOutcome::Done(_) = outcome else { return Err(unexpected(&outcome)) };
        }
        let outcome = self.step(LoadStep::KeepAlive).await?;
        let LoadOutcome::Done(now) = outcome else { return Err(unexpected(&outcome)) };
        let layout = self.layout(now).await?;

        let mut runs: BTreeMap<ShardId, BTreeMap<Order, BTreeSet<[Id; 4]>>> = BTreeMap::new();
        for [subject, predicate, object] in
            self.triples.iter().map(|triple| triple.each_ref().map(|term| ids[term]))
        {
            for order in Order::ALL {
                let is_with_object = order.side() == Side::Object && layout.hubs.get(object).is_none();
                let shard =
                    shards[layout.placement.index_of(if is_with_object { object } else { subject }.bucket())];
                let key = order.key(Quad { subject, predicate, object, graph });
                runs.entry(shard).or_default().entry(order).or_default().insert(key);
            }
        }
        let list = |(order, keys): (Order, BTreeSet<[Id; 4]>)| {
            let mut bytes = Vec::new();
            let mut writer = ListWriter::new(&mut bytes, ListKind::Triples(order));
            keys.into_iter().for_each(|[a, b, c, _]| writer.push_triple([a, b, c]).expect("it is in memory"));
            (writer.finish().expect("it is in memory"), bytes)
        };
        let staged =
            runs.into_iter().map(|(shard, runs)| self.stage(shard, runs.into_iter().map(list).collect()));
        let staged = try_join_all(staged).await?;
        for _ in 0..TRIES {
            match self.step(LoadStep::Commit(staged.clone())).await? {
                LoadOutcome::Committed(_) => break,
                LoadOutcome::Wait(_) => sleep(RETRY_PAUSE).await,
                other => return Err(unexpected(&other)),
            }
        }
        Ok(())
    }

    async fn number_terms(&self, shards: &[ShardId], bands: &Bands) -> Result<Vec<(Term, Id)>> {
        let wave = ShardId { start: shards[0].start, end: shards[shards.len() - 1].end };
        let terms = self.triples.iter().flatten().chain([&self.graph]);
        let mut terms: Vec<Term> =
            terms.filter(|term| wave.contains(bands.bucket(term.as_ref()))).cloned().collect();
        terms.sort_by_key(|term| (bands.bucket(term.as_ref()), term.clone()));
        terms.dedup();
        let look_up = async |at| {
            let mut ids = Vec::new();
            for &shard in shards {
                let call = |node: Arc<Node>| {
                    let terms =
                        terms.iter().map(Term::as_ref).filter(|term| shard.contains(bands.bucket(*term)));
                    let call = IdsOf { shard, at, terms: terms.collect() };
                    async move { call.answer(&node).await }
                };
                ids.extend(ask(self.cluster, call).await?);
            }
            Ok::<_, Error>(ids)
        };

        let outcome = self.step(LoadStep::StartTerms(wave)).await?;
        let LoadOutcome::Counters(started_at, _) = outcome else { return Err(unexpected(&outcome)) };
        let mut ids = look_up(started_at).await?;
        let new: Vec<usize> = (0..terms.len()).filter(|&index| ids[index].is_none()).collect();
        let mut counts = BTreeMap::new();
        for term in new.iter().map(|&index| terms[index].as_ref()) {
            *counts.entry((term.kind(), bands.bucket(term))).or_default() += 1;
        }
        let counts =
            ShardCounters::new(wave, |kind, bucket| counts.get(&(kind, bucket)).copied().unwrap_or(0));
        let outcome = self.step(LoadStep::ReserveIds(counts)).await?;
        let LoadOutcome::Counters(_, first) = &outcome else { return Err(unexpected(&outcome)) };

        let (mut staged, mut next) = (Vec::new(), BTreeMap::new());
        for &shard in shards {
            let (mut bytes, mut is_empty) = (Vec::new(), true);
            let mut writer = ListWriter::new(&mut bytes, ListKind::Terms);
            for &index in new.iter().filter(|&&index| shard.contains(bands.bucket(terms[index].as_ref()))) {
                let term = terms[index].as_ref();
                let counter =
                    next.entry(bands.bucket(term)).or_insert(first.get(term.kind(), bands.bucket(term)));
                ids[index] = Some(Id::stored(term.kind(), bands.bucket(term), *counter));
                *counter += 1;
                writer.push_term(term)?;
                is_empty = false;
            }
            let list = (writer.finish()?, bytes);
            staged.push(self.stage(shard, if is_empty { Vec::new() } else { vec![list] }));
        }
        let outcome = self.step(LoadStep::adopt(wave, try_join_all(staged).await?)).await?;
        let LoadOutcome::Adopted { commit, is_contested } = outcome else { return Err(unexpected(&outcome)) };
        if is_contested {
            let settled = look_up(commit).await?;
            self.cluster
                .count("races that a load lost", ids.iter().zip(&settled).filter(|(a, b)| a != b).count());
            ids = settled;
        }
        Ok(terms
            .iter()
            .cloned()
            .zip(ids.into_iter().map(|id| id.expect("every term has been adopted")))
            .collect())
    }

    /// Sends each list once to each replica, and claims that all of them hold it. The nodes must find the truth.
    async fn stage(&self, shard: ShardId, lists: Vec<(String, Vec<u8>)>) -> Result<Staged> {
        let layout = self.layout(self.id).await?;
        let replicas = layout.placement.shard(shard).into_iter().flat_map(|shard| &shard.replicas);
        let holders: Vec<_> = replicas.map(|replica| replica.node).collect();
        let send = async |holder| {
            let (client, load, lists) = (self.client.clone(), self.id, lists.clone());
            let upload = async move |node: Arc<Node>| {
                for (name, bytes) in lists {
                    let mut upload = client.upload(&node, load, shard, &name, bytes.len() as u64).await?;
                    upload.append(bytes.into()).await?;
                    upload.finish().await?;
                }
                Ok(())
            };
            match self.cluster.on(holder, CALL_TIMEOUT, upload).await {
                Err(error @ (Error::Invalid(_) | Error::Internal(_))) => Err(error),
                _ => Ok(()),
            }
        };
        try_join_all(holders.iter().copied().map(send)).await?;
        let files = lists.into_iter().map(|(name, _)| name).collect();
        Ok(Staged { shard, files, holders, offered_after: layout.version })
    }

    /// Aborts the load unless it has committed. False if no node could say which.
    pub async fn end(&self) -> bool {
        if self.ended.borrow().is_none() {
            let commit = match self.step(LoadStep::Abort).await {
                Ok(LoadOutcome::Committed(commit)) => Some(commit),
                Ok(LoadOutcome::Aborted) => None,
                _ => return false,
            };
            self.ended.replace(Some((self.cluster.history.borrow_mut().tick(), commit)));
        }
        true
    }

    pub fn has_ended(&self) -> bool {
        self.ended.borrow().is_some()
    }

    /// Its commit, if the client has learned of one.
    pub fn commit(&self) -> Option<Commit> {
        self.ended.borrow().and_then(|(_, commit)| commit)
    }

    /// The update that means the same, if the load committed.
    pub fn as_write(&self) -> Option<Write> {
        let (ended, Some(commit)) = (*self.ended.borrow())? else { return None };
        let text = |term: &Term| format!("{} ", term.as_ref().to_rdf());
        let triples: String =
            self.triples.iter().map(|it| it.iter().map(text).collect::<String>() + ". ").collect();
        let graph = text(&self.graph);
        Some(Write {
            text: format!("DROP SILENT GRAPH {graph}; INSERT DATA {{ GRAPH {graph} {{ {triples} }} }}"),
            sendings: vec![Exchange { node: 0, epoch: None, began: self.began, ended, outcome: Ok(commit) }],
        })
    }
}

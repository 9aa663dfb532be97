//! A load by a client that may write to one graph, and is trusted with nothing else.
//!
//! An administrator's loader sends finished store files, which could hold anything. A confined loader does the same
//! parsing and sorting, but sends plain lists of terms and of triples, and each replica writes the files itself:
//!
//! - The replica fills in the graph column, and numbers the terms with the ids that the log reserved for the load.
//!   So no other graph and no other id can even be expressed.
//! - Every term must be valid and come once, and every id must be the one that its term has (`id_check`).
//! - A file's name holds a hash of its list. So replicas that hold files of one name hold the same file.
//! - Before files are adopted, a node asks the replicas whether they hold them, and whether the six orderings hold the
//!   same triples (`staged`).
//! - The client can take steps only in its own loads, clear only its own graph, and declare no hubs.
//! - It may hold only a share of the memory (`quotas`) and of the log's room for loads, and a load only for some hours.

mod encoder;
mod id_check;
mod lists;
mod staged;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use hexad_log::{
    Additions, Confinement, LoadDescription, LoadId, LoadOutcome, LoadRecord, LoadStep, SizeBound, Staged,
};
use hexad_model::{Commit, Error, Id, Result, ShardId, TERM_BYTES_MAX, Term, TermParts};
use hexad_runtime::Pool;
use tokio::time::Instant;

pub(super) use self::encoder::Encoder;
use self::id_check::IdChecker;
pub use self::lists::{ListKind, ListWriter};
pub(super) use self::staged::TripleSum;
use super::quotas::counted_buckets;
use super::small::check_term;
use super::staging::UPLOAD_BYTES;
use super::{Call, CountTriples, Upload, WriteLoad};
use crate::Node;

/// A confined client puts this before the path of each call.
pub const PATH_PREFIX: &str = "/confined";
/// The header in which it names its graph.
pub const GRAPH_HEADER: &str = "hexad-graph";

/// This allows four billion new IRIs in one load. Ids that are reserved are never given out again, so a client
/// that took many more would lengthen all later ids.
const TERMS_PER_BUCKET_MAX: u64 = 1 << 20;
/// The encoding adds a few bytes.
const ENCODED_TERM_BYTES_MAX: u64 = TERM_BYTES_MAX as u64 + 16;

/// A client, and the graph that it is allowed to load into.
#[derive(Debug, Clone)]
pub struct ConfinedClient {
    owner: String,
    author: String,
    graph: Term,
}

impl ConfinedClient {
    /// `owner` tells the client from all others. The caller has checked that it may write to `graph_iri`.
    pub fn new(owner: String, graph_iri: &str) -> Result<Self> {
        let graph = Term::iri(graph_iri);
        check_term(graph.as_ref())?;
        Ok(Self { owner, author: String::new(), graph })
    }

    /// Gives it the name under which its commits are listed.
    pub fn called(self, author: &str) -> Self {
        Self { author: author.into(), ..self }
    }

    /// [Commits](WriteQuads::commit) a small load.
    pub async fn write(&self, node: &Node, load: impl Into<WriteLoad>, sent_after: Commit) -> Result<Commit> {
        let write = load.into();
        if !write.is_within(&self.graph) {
            return Err(Error::Invalid("this load may change only the graph that it named".into()));
        }
        write.commit(node, &self.author, sent_after).await
    }

    /// As [`Self::write`], for a client that may not read all graphs.
    ///
    /// The log counts a load of several graphs towards every bound, so a refusal would tell of its size. Here a bound is
    /// refused only if a count of the graph itself is beyond it.
    pub async fn count_and_write(&self, node: &Node, load: WriteLoad, sent_after: Commit) -> Result<Commit> {
        let Some(SizeBound { triples_max, .. }) = load.bound else {
            return self.write(node, load, sent_after).await;
        };
        let TermParts::Iri(iri) = self.graph.as_ref().parts() else { unreachable!("it was made of an IRI") };
        let deadline = Instant::now() + WriteLoad::TIMEOUT;
        while Instant::now() < deadline {
            let snapshot = node.read_commit(deadline).await?.commit;
            let triples = CountTriples { graph_iri: iri.into() }.answer(node).await?;
            let bound = Some(SizeBound { snapshot, triples, triples_max });
            // It is sent even so, since it may be a repeat of one that has committed.
            match self.write(node, WriteLoad { bound, ..load.clone() }, sent_after).await {
                Err(Error::Conflict(_)) if triples <= triples_max => {}
                outcome => return outcome,
            }
        }
        Err(Error::Timeout(WriteLoad::PATH.into()))
    }

    /// Counts the triples of the client's own graph.
    pub async fn count(&self, node: &Node, count: CountTriples) -> Result<u64> {
        if Term::iri(&count.graph_iri) != self.graph {
            return Err(Error::Invalid("this load may count only the graph that it named".into()));
        }
        count.answer(node).await
    }

    /// Passes a record on to the log, if it can do no harm.
    pub async fn append(&self, node: &Node, record: LoadRecord) -> Result<LoadOutcome> {
        match record {
            LoadRecord::Open { token } => {
                let terms = [self.graph.as_ref()].into_iter().collect();
                let graph = node.intern(&terms, Instant::now() + LoadRecord::TIMEOUT).await?[0];
                let confinement =
                    Confinement { owner: self.owner.clone(), graph, hash_key: node.env().random.u128() };
                let outcome = LoadRecord::OpenConfined { token, confinement }.answer(node).await?;
                match outcome {
                    LoadOutcome::Done(load) if has_lost_its_graph(node, load, &terms).await? => {
                        LoadRecord::Step(load, LoadStep::Abort).answer(node).await?;
                        Ok(LoadOutcome::Wait("a purge is under way".into()))
                    }
                    outcome => Ok(outcome),
                }
            }
            LoadRecord::Step(load, step) => {
                let description = match LoadRecord::Describe(load, None).answer(node).await? {
                    LoadOutcome::Open(description) => description,
                    // The step is not passed on, since somebody else might yet open a load of this number.
                    ended => return Ok(ended),
                };
                let graph = self.confinement_of_own(node, load, &description).await?.graph;
                self.pass_on(node, LoadRecord::Step(load, harmless_step(node, load, graph, step).await?))
                    .await
            }
            _ => Err(needs_admin()),
        }
    }

    /// Begins to make a store file out of a list, whose `name` comes from [`ListWriter::finish`].
    pub async fn upload(
        &self,
        node: &Node,
        load: LoadId,
        shard: ShardId,
        name: &str,
        size_bytes: u64,
    ) -> Result<Upload> {
        // This comes first, since it also finds the latest leader, whose description is complete.
        let layout = node.log().layout_at_least(node.log().read_commit().await?.layout_version).await?;
        let description = self.describe(node, load, None).await?;
        let &Confinement { graph, hash_key, .. } = self.confinement_of_own(node, load, &description).await?;
        if layout.placement.shard(shard).is_none() {
            return Err(Error::Unavailable(format!("there is no shard {shard}, or load {load} has ended")));
        }
        let begin = async |encoder_bytes: usize| {
            let memory =
                node.load_quotas.for_confined(&self.owner, Pool::Query, UPLOAD_BYTES + encoder_bytes);
            Upload::begin_with(node, load, shard, name, size_bytes, memory.await?).await
        };
        match ListKind::of_name(name)? {
            ListKind::Terms => {
                // They are also gone once the dictionary has been adopted, which a slow upload may find.
                let no_ids =
                    || Error::Unavailable(format!("load {load} has no ids reserved in shard {shard}"));
                let ids = async || self.describe(node, load, Some(shard)).await?.reserved.ok_or_else(no_ids);
                // No term is longer than its list.
                let longest_bytes = size_bytes.min(ENCODED_TERM_BYTES_MAX) as usize;
                // The ids are large, so they are asked for again rather than held while the upload waits for memory.
                let encoder_bytes = encoder::dictionary_bytes(shard, &ids().await?, longest_bytes);
                let (upload, ids) = (begin(encoder_bytes).await?, ids().await?);
                Ok(upload
                    .encoded_by(|file| Encoder::of_terms(file, name, shard, ids, longest_bytes, &layout)))
            }
            ListKind::Triples(order) => {
                let too_early = || Error::Invalid("a load pins the hubs before it sends triples".into());
                let at_least = description.hubs_pinned_at.ok_or_else(too_early)?;
                let (peers, zone) = (node.peers().clone(), node.config().me.zone.clone());
                let id_checker = IdChecker { peers, zone, layout, at_least };
                let rules = encoder::TripleRules { shard, order, graph, hash_key, id_checker };
                Ok(begin(encoder::RUN_BYTES).await?.encoded_by(|file| Encoder::of_triples(file, name, rules)))
            }
        }
    }

    async fn describe(&self, node: &Node, load: LoadId, shard: Option<ShardId>) -> Result<LoadDescription> {
        match self.pass_on(node, LoadRecord::Describe(load, shard)).await? {
            LoadOutcome::Open(description) => Ok(*description),
            _ => Err(Error::Unavailable(format!("load {load} has ended"))),
        }
    }

    async fn pass_on(&self, node: &Node, record: LoadRecord) -> Result<LoadOutcome> {
        let _turn = match counted_buckets(&record) {
            0 => None,
            buckets => Some(node.load_quotas.turn_for_counters(&self.owner, buckets).await?),
        };
        super::calls::answer_record(node, record, Some(&self.author)).await
    }

    /// What the load was opened for, if this client opened it for the graph that it may write now.
    async fn confinement_of_own<'a>(
        &self,
        node: &Node,
        load: LoadId,
        description: &'a LoadDescription,
    ) -> Result<&'a Confinement> {
        let own = description.confinement.as_ref().filter(|it| it.owner == self.owner);
        let own = own.ok_or_else(|| Error::Invalid("this load belongs to another client".into()))?;
        let mut request = crate::WriteRequest::new(Instant::now() + LoadRecord::TIMEOUT);
        request.terms.id(self.graph.as_ref());
        let found = node.dictionary.look_up(&request, load, node.log().layout().purge.erased_at).await?;
        if found.ids != [Some(own.graph)] {
            return Err(Error::Forbidden("this load was opened for another graph".into()));
        }
        Ok(own)
    }
}

/// Whether the id that `load` has for the one term of `graph` was erased just before it opened. None is while it is open.
async fn has_lost_its_graph(node: &Node, load: LoadId, graph: &hexad_model::TermList) -> Result<bool> {
    if node.log().layout_at_least(load).await?.purge.erased_at == 0 {
        return Ok(false);
    }
    let id = node.intern(graph, Instant::now() + LoadRecord::TIMEOUT).await?[0];
    Ok(match LoadRecord::Describe(load, None).answer(node).await? {
        LoadOutcome::Open(description) => description.confinement.is_some_and(|it| it.graph != id),
        _ => false,
    })
}

fn needs_admin() -> Error {
    Error::Invalid("only a load with the admin role may do this".into())
}

/// The step, without what the client cannot be trusted with. `graph` is the load's.
async fn harmless_step(node: &Node, load: LoadId, graph: Id, step: LoadStep) -> Result<LoadStep> {
    Ok(match step {
        LoadStep::KeepAlive | LoadStep::Heartbeat | LoadStep::StartTerms(_) | LoadStep::Abort => step,
        LoadStep::ReserveIds(ref counts)
            if counts.is_well_formed() && counts.max() <= TERMS_PER_BUCKET_MAX =>
        {
            step
        }
        LoadStep::ClearAtCommit(cleared) if cleared == graph => step,
        // A term is a hub for ever and in every graph. The replicas find the true ones from their own counts.
        LoadStep::PinHubs(_) => LoadStep::PinHubs(Vec::new()),
        LoadStep::AdoptTerms(staged) => {
            check_files(&staged, |kind| kind == ListKind::Terms)?;
            LoadStep::AdoptTerms(staged::confirm(node, load, staged).await.staged)
        }
        LoadStep::AdoptWave { wave, staged } => {
            let shards = confirm_all(node, load, staged, |kind| kind == ListKind::Terms).await?;
            LoadStep::AdoptWave { wave, staged: shards.into_iter().map(|it| it.staged).collect() }
        }
        LoadStep::Commit(staged) => LoadStep::Commit(confirmed_runs(node, load, staged).await?),
        // A false number can mislead only a replacement of this graph, which the client could empty anyway.
        LoadStep::CommitBounded { staged, additions, bound } => LoadStep::CommitBounded {
            staged: confirmed_runs(node, load, staged).await?,
            additions: Additions { graph: Some(graph), ..additions },
            bound,
        },
        _ => return Err(needs_admin()),
    })
}

/// The files of a commit, with only the holders that have them.
async fn confirmed_runs(node: &Node, load: LoadId, staged: Vec<Staged>) -> Result<Vec<Staged>> {
    let shards = confirm_all(node, load, staged, |kind| kind != ListKind::Terms).await?;
    staged::check_orderings_agree(&shards)?;
    Ok(shards.into_iter().map(|it| it.staged).collect())
}

async fn confirm_all(
    node: &Node,
    load: LoadId,
    staged: Vec<Staged>,
    is_due: fn(ListKind) -> bool,
) -> Result<Vec<staged::Confirmed>> {
    if staged.len() > node.log().layout_at_least(load).await?.placement.shards().len() {
        return Err(Error::Invalid("a commit names each shard at most once".into()));
    }
    staged.iter().try_for_each(|staged| check_files(staged, is_due))?;
    Ok(join_all(staged.into_iter().map(|it| staged::confirm(node, load, it))).await)
}

/// At most one file of each kind may be adopted. Two dictionaries could give one id to two terms.
fn check_files(staged: &Staged, is_due: impl Fn(ListKind) -> bool) -> Result<()> {
    let mut kinds = BTreeSet::new();
    for name in &staged.files {
        let kind = ListKind::of_name(name)?;
        if !is_due(kind) || !kinds.insert(kind) {
            return Err(Error::Invalid(format!("the file {name} cannot be adopted in this step")));
        }
    }
    Ok(())
}

/// Answers what other nodes ask when they check a confined load.
pub(crate) fn answer_peers(node: &Arc<Node>) {
    staged::answer_peers(node);
    id_check::answer_peers(node);
}

//! A load by a client that may write to one graph, and is trusted with nothing else.
//!
//! An administrator's loader sends finished store files, which could hold anything. A confined loader does the same
//! parsing and sorting, but sends plain lists of terms and of triples, and each replica writes the files itself:
//!
//! - The replica fills in the graph column, and numbers the terms with the ids that the log reserved for the load.
//!   So no other graph and no other id can even be expressed.
//! - Every term must be valid, and every id must have a term, or queries and backups of the whole store would fail.
//! - A file's name holds a hash of its list. So replicas that hold files of one name hold the same file.
//! - Before files are adopted, a node asks the replicas whether they hold them. The client's word is not enough,
//!   since a shard whose replicas all lacked an adopted file would stop.
//! - The client can take steps only in its own loads, clear only its own graph, and declare no hubs.
//!
//! A dishonest client can still make the six orderings of its own graph disagree, until that is next replaced.

mod encoder;
mod known_ids;
mod lists;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{Confinement, LoadDescription, LoadId, LoadOutcome, LoadRecord, LoadStep, Staged};
use hexad_model::{Commit, Error, Id, NodeId, Result, ShardId, Term};
use hexad_runtime::{Message, Pool, TrafficClass};
use tokio::time::{Instant, timeout};

pub(super) use self::encoder::Encoder;
pub(crate) use self::known_ids::KnownIdsCache;
pub use self::lists::{ListKind, ListWriter};
use super::small::check_term;
use super::staging::term_bytes_max;
use super::{Call, ListStaged, Upload, WriteQuads};
use crate::Node;

/// A confined client puts this before the path of each call.
pub const PATH_PREFIX: &str = "/confined";
/// The header in which it names its graph.
pub const GRAPH_HEADER: &str = "hexad-graph";

/// This allows four billion new IRIs in one load. Ids that are reserved are never given out again, so a client
/// that took many more would lengthen all later ids.
const TERMS_PER_BUCKET_MAX: u64 = 1 << 20;
/// A replica that is silent for this long does not count as holding a load's files.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(2);

/// A client, and the graph that it is allowed to load into.
#[derive(Debug, Clone)]
pub struct ConfinedClient {
    owner: String,
    graph: Term,
}

impl ConfinedClient {
    /// `owner` tells the client from all others. The caller has checked that it may write to `graph_iri`.
    pub fn new(owner: String, graph_iri: &str) -> Result<Self> {
        let graph = Term::iri(graph_iri);
        check_term(graph.as_ref())?;
        Ok(Self { owner, graph })
    }

    /// Answers a small load.
    pub async fn write(&self, node: &Node, write: WriteQuads) -> Result<Commit> {
        if !write.is_within(&self.graph) {
            return Err(Error::Invalid("this load may change only the graph that it named".into()));
        }
        write.answer(node).await
    }

    /// Passes a record on to the log, if it can do no harm.
    pub async fn append(&self, node: &Node, record: LoadRecord) -> Result<LoadOutcome> {
        match record {
            LoadRecord::Open { token } => {
                let terms = [self.graph.as_ref()].into_iter().collect();
                let graph = node.intern(&terms, Instant::now() + LoadRecord::TIMEOUT).await?[0];
                let confinement = Confinement { owner: self.owner.clone(), graph };
                LoadRecord::OpenConfined { token, confinement }.answer(node).await
            }
            LoadRecord::Step(load, step) => {
                let description = match LoadRecord::Describe(load, None).answer(node).await? {
                    LoadOutcome::Open(description) => description,
                    // The step is not passed on, since somebody else might yet open a load of this number.
                    ended => return Ok(ended),
                };
                let graph = self.graph_of_own(&description)?;
                LoadRecord::Step(load, harmless_step(node, load, graph, step).await?).answer(node).await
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
        let LoadOutcome::Open(description) = LoadRecord::Describe(load, Some(shard)).answer(node).await?
        else {
            return Err(Error::Unavailable(format!("load {load} has ended")));
        };
        let graph = self.graph_of_own(&description)?;
        let env = node.env();
        match ListKind::of_name(name)? {
            ListKind::Terms => {
                // They are also gone once the dictionary has been adopted, which a slow upload may find.
                let no_ids =
                    || Error::Unavailable(format!("load {load} has no ids reserved in shard {shard}"));
                let ids = description.reserved.ok_or_else(no_ids)?;
                let memory = env
                    .memory
                    .reserve(Pool::Query, encoder::dictionary_bytes(shard, &ids, term_bytes_max(env)))
                    .await?;
                let upload = Upload::begin(node, load, shard, name, size_bytes).await?;
                Ok(upload.encoded_by(|file| {
                    Encoder::of_terms(file, name, shard, ids, term_bytes_max(env), memory)
                }))
            }
            ListKind::Triples(order) => {
                let too_early = || Error::Invalid("a load pins the hubs before it sends triples".into());
                let pinned_at = description.hubs_pinned_at.ok_or_else(too_early)?;
                let known_ids = node.known_ids.get(node, pinned_at).await?;
                let rules = encoder::TripleRules { shard, order, graph, known_ids };
                let memory = env.memory.reserve(Pool::Query, encoder::RUN_BYTES).await?;
                let upload = Upload::begin(node, load, shard, name, size_bytes).await?;
                Ok(upload.encoded_by(|file| Encoder::of_triples(file, name, rules, memory)))
            }
        }
    }

    /// The graph that the load was opened for, if this client opened it.
    fn graph_of_own(&self, load: &LoadDescription) -> Result<Id> {
        match &load.confinement {
            Some(Confinement { owner, graph }) if *owner == self.owner => Ok(*graph),
            _ => Err(Error::Invalid("this load belongs to another client".into())),
        }
    }
}

fn needs_admin() -> Error {
    Error::Invalid("only a load with the admin role may do this".into())
}

/// The step, without what the client cannot be trusted with. `graph` is the load's.
async fn harmless_step(node: &Node, load: LoadId, graph: Id, step: LoadStep) -> Result<LoadStep> {
    Ok(match step {
        LoadStep::KeepAlive | LoadStep::StartTerms(_) | LoadStep::Abort => step,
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
            LoadStep::AdoptTerms(with_true_holders(node, load, staged).await)
        }
        LoadStep::Commit(staged) => {
            let placement = &node.log().layout_at_least(load).await?.placement;
            if staged.len() > placement.shards().len() {
                return Err(Error::Invalid("a commit names each shard at most once".into()));
            }
            staged.iter().try_for_each(|staged| check_files(staged, |kind| kind != ListKind::Terms))?;
            LoadStep::Commit(join_all(staged.into_iter().map(|it| with_true_holders(node, load, it))).await)
        }
        _ => return Err(needs_admin()),
    })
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

/// Leaves out the holders that do not themselves say that they hold every file.
async fn with_true_holders(node: &Node, load: LoadId, staged: Staged) -> Staged {
    let layout = node.log().layout();
    let replicas = layout.placement.shard(staged.shard).into_iter().flat_map(|shard| &shard.replicas);
    let claimed = replicas.map(|replica| replica.node).filter(|node| staged.holders.contains(node));
    let confirm = async |holder: NodeId| {
        let list = node.env().net.call(holder, ListStaged { load, shard: staged.shard });
        let held = timeout(HOLDER_TIMEOUT, list).await.ok()?.ok()?;
        staged.files.iter().all(|name| held.contains(name)).then_some(holder)
    };
    let holders = join_all(claimed.map(confirm)).await.into_iter().flatten().collect();
    Staged { holders, ..staged }
}

impl Message for ListStaged {
    const NAME: &'static str = "node.list_staged";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = Vec<String>;
}

/// Answers what other nodes ask when they check a confined load.
pub(crate) fn answer_peers(node: &Arc<Node>) {
    let this = node.clone();
    node.env().net.handle(move |_, list: ListStaged| {
        let node = this.clone();
        async move { list.answer(&node).await }
    });
    known_ids::answer_peers(node);
}

//! What a loading client may ask of a node. Each call can be repeated, at any node that can answer it.

use std::fmt;
use std::time::Duration;

use hexad_log::{LoadId, LoadOutcome, LoadRecord, LoadStep, Outcome, Record};
use hexad_model::{Bands, Commit, Epoch, Error, Id, Layout, NodeId, Order, Quad, Result, ShardId, TermList};
use hexad_runtime::{Pool, Reservation};
use hexad_store::Snapshot;
use hexad_stored::named::Named;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::{backlog, quotas, staging};
use crate::Node;

/// An answer with terms ends early once it has this much.
const TERMS_REPLY_BYTES: usize = 512 << 10;
/// A long term is held in its block, twice while it is read from there, and once more as the answer is encoded.
const LONG_TERM_COPIES: usize = 4;
const TERMS_STEP: usize = 64;
const PAGE_QUADS: usize = 32 << 10;
/// How many nodes an [`INTRODUCER_HEADER`] names. It is sent with every call.
const INTRODUCERS_MAX: usize = 12;
/// How long a node may take to find out whether a call was begun in its cluster, if it cannot tell at once.
const INQUIRY_TIME_MAX: Duration = Duration::from_secs(2);
/// Every node holds every hub for ever, so loads declare none beyond this number. The replicas still find true ones.
const DECLARED_HUBS_MAX: usize = 32 << 10;

/// A request that is posted to [`Call::PATH`]. It and its reply are encoded with postcard.
///
/// Sixteen bytes of the client's choice may follow it. They then follow the reply, which shows that a node sent it.
pub trait Call: Serialize + DeserializeOwned + Send + 'static {
    const PATH: &'static str;
    /// After this long the client asks another node.
    const TIMEOUT: Duration = Duration::from_secs(5);
    /// The memory for each byte of a call: itself, what it is decoded into, and the answer.
    const BYTES_PER_CALL_BYTE: usize = 3;
    /// The memory that answering takes, beside the call itself.
    const WORKING_BYTES: usize = 0;
    type Reply: Serialize + DeserializeOwned + Send;

    fn answer(self, node: &Node) -> impl Future<Output = Result<Self::Reply>> + Send;

    /// The snapshot whose data it gives out, if any.
    fn snapshot(&self) -> Option<Commit> {
        None
    }

    /// The commit by which it has changed the data, if any.
    fn commit_in(_reply: &Self::Reply) -> Option<Commit> {
        None
    }
}

impl Call for LoadRecord {
    const PATH: &'static str = "/load/log";
    /// An empty name is one byte long, and is decoded into a whole `String`.
    const BYTES_PER_CALL_BYTE: usize = 32;
    type Reply = LoadOutcome;

    async fn answer(self, node: &Node) -> Result<LoadOutcome> {
        answer_record(node, self, None).await
    }

    fn commit_in(reply: &LoadOutcome) -> Option<Commit> {
        if let LoadOutcome::Committed(commit) = reply { Some(*commit) } else { None }
    }
}

/// If the record commits a load, that is listed as by `author`.
pub(super) async fn answer_record(
    node: &Node,
    record: LoadRecord,
    author: Option<&str>,
) -> Result<LoadOutcome> {
    let mut turn = None;
    if let LoadRecord::Step(load, step) = &record
            // One that has ended is told how.
            && node.log().layout().loads.contains(load)
    {
        let admitted = match step {
            LoadStep::Commit(staged) | LoadStep::CommitBounded { staged, .. } => {
                backlog::admit(node, staged).await
            }
            LoadStep::AdoptTerms(staged) => {
                backlog::admit_terms(node, std::slice::from_ref(staged)).await.map(|()| None)
            }
            LoadStep::AdoptWave { staged, .. } => backlog::admit_terms(node, staged).await.map(|()| None),
            _ => Ok(None),
        };
        match admitted {
            Ok(admitted) => turn = admitted,
            Err(reason) => return Ok(LoadOutcome::Wait(reason)),
        }
    }
    match append(node, record, author).await? {
        Outcome::Load(outcome) => {
            if let (Some(turn), LoadOutcome::Committed(commit)) = (&mut turn, &outcome) {
                **turn = Some((*commit, Instant::now()));
            }
            Ok(outcome)
        }
        other => Err(Error::Internal(format!("a load's record had the outcome {other:?}"))),
    }
}

async fn append(node: &Node, record: LoadRecord, author: Option<&str>) -> Result<Outcome> {
    let (log, deadline) = (node.log().clone(), Instant::now() + LoadRecord::TIMEOUT);
    let buckets = quotas::counted_buckets(&record);
    if buckets == 0 {
        return log.append(node.load_by(record, author).await, deadline).await;
    }
    let room = node.load_quotas.for_counters(buckets).await?;
    // The leader holds the counters until it answers, even if the client has hung up. So the room outlives this call.
    let (reply, answer) = oneshot::channel();
    let task = node.env().tasks.spawn(async move {
        let _ = reply.send((log.append(Record::Load(record), deadline).await, room));
    });
    task.detach();
    answer.await.map_err(|_| Error::Unavailable("this node is stopping".into()))?.0
}

/// Passes an administrator's record on to the log, unless it would have every node keep more than a loader's does.
pub async fn append_for_admin(node: &Node, author: &str, mut record: LoadRecord) -> Result<LoadOutcome> {
    match &mut record {
        LoadRecord::Step(_, LoadStep::PinHubs(objects)) => {
            objects.truncate(DECLARED_HUBS_MAX.saturating_sub(node.log().layout().hubs.iter().len()));
        }
        LoadRecord::Open { .. } | LoadRecord::Step(..) => {}
        _ => return Err(Error::Invalid("only a node sends this record".into())),
    }
    answer_record(node, record, Some(author)).await
}

/// A layout that includes every change up to the commit `at_least`.
#[derive(Serialize, Deserialize)]
pub struct GetLayout {
    pub at_least: Commit,
}

impl Call for GetLayout {
    const PATH: &'static str = "/load/named-layout";
    type Reply = Named<Layout>;

    async fn answer(self, node: &Node) -> Result<Named<Layout>> {
        if node.log().layout().version < self.at_least {
            let now = node.log().read_commit().await?;
            node.log().layout_at_least(now.layout_version).await?;
        }
        // A client has no use for the hashes of other clients' tokens.
        Ok(Named(Layout {
            tokens: Default::default(),
            revoked: Default::default(),
            access: None,
            ..Layout::clone(&node.log().layout())
        }))
    }
}

/// How long the cluster waits for a silent node before it goes on without it.
#[derive(Serialize, Deserialize)]
pub struct GetDeadAfter;

impl Call for GetDeadAfter {
    const PATH: &'static str = "/load/dead-after";
    type Reply = Duration;

    async fn answer(self, node: &Node) -> Result<Duration> {
        Ok(node.settings().dead_after)
    }
}

/// Asks who may read the cluster.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetAudience;

/// Who may read a cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    TokenHolders,
    /// It is on loopback, and has no settings for access.
    ThisMachine,
    Anybody,
}

impl Call for GetAudience {
    const PATH: &'static str = "/load/audience";
    type Reply = Audience;

    async fn answer(self, node: &Node) -> Result<Audience> {
        let (layout, identity) = (node.log().layout(), node.identity());
        let policy = identity.access_policy(Some(&layout));
        let is_local =
            layout.placement.members().iter().all(|member| hexad_runtime::is_loopback(member.host()));
        Ok(match (policy.anonymous_role, &policy.admin_token_sha256) {
            (None, Some(_)) => Audience::TokenHolders,
            (None, None) if is_local => Audience::ThisMachine,
            _ => Audience::Anybody,
        })
    }
}

/// One sequence of commits. A recovery begins another, in which the same commit numbers, load ids
/// and term ids may mean something else. So a client must not carry what it learned in one history into the next.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct History {
    epoch: Epoch,
}

impl History {
    /// The history that `node` is in now.
    pub fn of(node: &Node) -> Self {
        Self { epoch: node.identity().epoch }
    }

    /// It stays the same through recoveries.
    pub fn cluster_id(self) -> hexad_model::RandomId {
        self.epoch.cluster_id
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.epoch.fmt(f)
    }
}

/// The history that the node is in.
#[derive(Serialize, Deserialize)]
pub struct GetHistory;

impl Call for GetHistory {
    const PATH: &'static str = "/load/epoch";
    type Reply = History;

    async fn answer(self, node: &Node) -> Result<History> {
        Ok(History::of(node))
    }
}

/// The header in which a client names the node that a call is meant for. The URL alone does not: after hosts have
/// moved, another node may answer there, even one of another cluster.
pub const ADDRESSEE_HEADER: &str = "hexad-addressee";

/// The value of [`ADDRESSEE_HEADER`] for one node of `history`, or for any.
pub fn addressee(history: History, node: Option<NodeId>) -> String {
    node.map_or_else(|| history.to_string(), |node| format!("node {node} of {history}"))
}

/// The header in which a client names the node that gave it the layout. In a copy of a cluster, a member that has not
/// started is still listed with the original's URL, and nothing else tells the two apart.
pub const INTRODUCER_HEADER: &str = "hexad-introducer";

/// The value of [`INTRODUCER_HEADER`] for the node that answers: its number, and its address for peers. Those of some
/// of its peers follow, since it may move or be retired while the client is at work. Last comes its newest commit with
/// that one's Raft term, since a copy may have the same addresses in another network, but elects in terms of its own.
#[derive(Serialize, Deserialize)]
pub struct GetIntroducer;

impl Call for GetIntroducer {
    const PATH: &'static str = "/load/introducer";
    type Reply = String;

    async fn answer(self, node: &Node) -> Result<String> {
        let me = &node.config().me;
        let nodes = [(me.id, me.peer_address.clone())].into_iter().chain(node.env().net.confirmed_peers());
        let names = nodes.take(INTRODUCERS_MAX).map(|(id, address)| format!("{id} {address}"));
        let (commit, term) = node.env().net.forks().with_history(|own| (own.through(), own.last_term()));
        Ok(format!("{};{commit} {term}", Vec::from_iter(names).join(",")))
    }
}

/// Whether a value of [`INTRODUCER_HEADER`] names `node` or one of its peers, and a commit of their history.
pub async fn knows_introducer(node: &Node, introducer: &str) -> bool {
    let Some((names, newest)) = introducer.rsplit_once(';') else { return false };
    let Some((Ok(commit), Ok(term))) = newest.split_once(' ').map(|it| (it.0.parse(), it.1.parse())) else {
        return false;
    };
    let inquiry = async { knows_any(node, names).await && has_commit(node, commit, term).await };
    timeout(INQUIRY_TIME_MAX, inquiry).await.unwrap_or(false)
}

async fn knows_any(node: &Node, names: &str) -> bool {
    let (net, me) = (&node.env().net, &node.config().me);
    let named = Vec::from_iter(names.split(',').filter_map(|name| {
        let (id, address) = name.split_once(' ')?;
        Some((id.parse::<NodeId>().ok()?, address))
    }));
    let is_known = |&(id, address): &(NodeId, &str)| {
        (id, address) == (me.id, &me.peer_address) || net.knows_address_at_first_hand(id, address)
    };
    if named.iter().any(is_known) {
        return true;
    }
    // The membership is no proof, since a member that has never started in a copy is listed there at its old address.
    // The original's node at that address refuses the copy's greeting.
    let Some(&(id, address)) = named.first() else { return false };
    net.knows_address(id, address) && Box::pin(net.has_peer_at(id, address)).await
}

/// Whether `commit` was made in `term`, as far as `node` can tell.
async fn has_commit(node: &Node, commit: Commit, term: u64) -> bool {
    let agrees = || {
        node.env().net.forks().with_history(|own| {
            // One term has one leader, so a node that has not got as far need only be in the same term.
            let own_term = own.terms().term_at(commit.min(own.through()));
            own_term.map_or(commit <= own.through(), |own_term| own_term == term)
        })
    };
    // It may not have heard of the latest election yet.
    agrees() || Box::pin(node.log().read_commit()).await.is_ok() && agrees()
}

/// A commit whose snapshot holds every write that was acknowledged before the call.
#[derive(Serialize, Deserialize)]
pub struct ReadCommit;

impl Call for ReadCommit {
    const PATH: &'static str = "/load/commit";
    type Reply = Commit;

    async fn answer(self, node: &Node) -> Result<Commit> {
        Ok(node.log().read_commit().await?.commit)
    }
}

/// About how many quads have their subjects in one shard.
#[derive(Serialize, Deserialize)]
pub struct CountQuads {
    pub shard: ShardId,
}

impl Call for CountQuads {
    const PATH: &'static str = "/load/count";
    type Reply = u64;

    async fn answer(self, node: &Node) -> Result<u64> {
        read(node, self.shard, 0, |snapshot| Ok(snapshot.estimate(Order::Spo, &[])?.entries)).await
    }
}

/// The next quads whose subjects are in one shard, at exactly the commit `at`. There are none at the end.
#[derive(Serialize, Deserialize)]
pub struct QuadsAfter {
    pub shard: ShardId,
    pub at: Commit,
    pub after: Option<Quad>,
}

impl Call for QuadsAfter {
    const PATH: &'static str = "/load/quads";
    const TIMEOUT: Duration = Duration::from_secs(15);
    const WORKING_BYTES: usize = 2 * PAGE_QUADS * size_of::<Quad>();
    type Reply = Vec<Quad>;

    fn snapshot(&self) -> Option<Commit> {
        Some(self.at)
    }

    async fn answer(self, node: &Node) -> Result<Vec<Quad>> {
        let snapshot = node.replicas().snapshot(self.shard, self.at).await?;
        let page = node
            .env()
            .tasks
            .blocking_in_background(move || snapshot.quads_after(self.after, PAGE_QUADS))
            .await;
        page.inspect_err(|error| node.replicas().report_corrupt(self.shard, error))
    }
}

/// The ids of terms of one shard, at the commit `at` or a later one.
#[derive(Serialize, Deserialize)]
pub struct IdsOf {
    pub shard: ShardId,
    pub at: Commit,
    #[serde(deserialize_with = "super::decode::terms_to_look_up")]
    pub terms: TermList,
}

impl IdsOf {
    /// The most terms that one call may have.
    pub const TERMS_MAX: usize = 8192;

    pub(super) async fn look_up(
        self,
        node: &Node,
        find: impl FnOnce(&Snapshot, &TermList, &Bands) -> Result<Vec<Option<Id>>> + Send + 'static,
    ) -> Result<Vec<Option<Id>>> {
        // A call that waits for a commit holds no turn.
        drop(node.replicas().latest_snapshot(self.shard, self.at).await?);
        let (log, _turn) = (node.log().clone(), node.load_quotas.turn_to_look_up().await?);
        read(node, self.shard, self.at, move |snapshot| find(&snapshot, &self.terms, &log.layout().bands))
            .await
    }
}

impl Call for IdsOf {
    const PATH: &'static str = "/load/ids";
    const TIMEOUT: Duration = Duration::from_secs(15);
    const WORKING_BYTES: usize = 128 * Self::TERMS_MAX;
    type Reply = Vec<Option<Id>>;

    async fn answer(self, node: &Node) -> Result<Self::Reply> {
        self.look_up(node, Snapshot::ids_of).await
    }
}

/// The terms of ids of one shard. If they are long, only the first of them are answered.
#[derive(Serialize, Deserialize)]
pub struct TermsOf {
    pub shard: ShardId,
    pub at: Commit,
    #[serde(deserialize_with = "super::decode::at_most::<_, _, { IdsOf::TERMS_MAX }>")]
    pub ids: Vec<Id>,
}

impl Call for TermsOf {
    const PATH: &'static str = "/load/terms";
    const TIMEOUT: Duration = Duration::from_secs(15);
    const WORKING_BYTES: usize = 3 * TERMS_REPLY_BYTES;
    type Reply = TermList;

    fn snapshot(&self) -> Option<Commit> {
        Some(self.at)
    }

    async fn answer(self, node: &Node) -> Result<TermList> {
        self.answer_holding(node, &mut None).await
    }
}

impl TermsOf {
    /// As [`Call::answer`]. A long term is answered alone, and its `memory` is left for the caller to hold until the
    /// answer is out of its hands.
    pub async fn answer_holding(self, node: &Node, memory: &mut Option<Reservation>) -> Result<TermList> {
        let Self { shard, at, ids } = self;
        let first = ids.first().copied();
        let short =
            read(node, shard, at, move |snapshot| first_terms(&snapshot, &ids, TERMS_REPLY_BYTES)).await?;
        let Some(long) = first.filter(|_| short.is_empty()) else { return Ok(short) };
        let bytes = LONG_TERM_COPIES * staging::term_bytes_max(node.env());
        *memory = Some(node.env().memory.reserve(Pool::Query, bytes).await?);
        read(node, shard, at, move |snapshot| first_terms(&snapshot, &[long], usize::MAX)).await
    }
}

/// The terms of as many of the first `ids` as fit in a reply. They end before one that has more than `term_bytes_max`.
pub fn first_terms(snapshot: &Snapshot, ids: &[Id], term_bytes_max: usize) -> Result<TermList> {
    let (mut terms, mut step) = (TermList::default(), TERMS_STEP);
    while terms.size_bytes() < TERMS_REPLY_BYTES
        && let Some(ids) = ids[terms.len()..].chunks(step).next()
    {
        let max_bytes = if step == 1 { term_bytes_max } else { TERMS_REPLY_BYTES };
        match (snapshot.terms_within(ids, max_bytes, &mut terms)?, step) {
            (true, _) => {}
            (false, 1) => break,
            (false, _) => step = step.div_ceil(8),
        }
    }
    Ok(terms)
}

pub(super) async fn read<T: Send + 'static>(
    node: &Node,
    shard: ShardId,
    at_least: Commit,
    read: impl FnOnce(Snapshot) -> Result<T> + Send + 'static,
) -> Result<T> {
    let snapshot = node.replicas().latest_snapshot(shard, at_least).await?;
    let answer = node.env().tasks.blocking_in_background(move || read(snapshot)).await;
    answer.inspect_err(|error| node.replicas().report_corrupt(shard, error))
}

/// The names of the whole, synced files that this node holds for one shard of a load.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ListStaged {
    pub load: LoadId,
    pub shard: ShardId,
}

impl Call for ListStaged {
    const PATH: &'static str = "/load/staged";
    type Reply = Vec<String>;

    async fn answer(self, node: &Node) -> Result<Vec<String>> {
        let disk = node.env().disk.clone();
        node.env().tasks.blocking(move || staging::list(&disk, self.load, self.shard)).await
    }
}

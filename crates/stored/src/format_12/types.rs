//! Every type that format 12 stored, as it was then. None of them may ever change, or use a type from elsewhere.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::rows;

type Commit = u64;
type Id = u64;
type NodeId = u32;
type Key = [u8; 16];
pub type Incarnations = BTreeMap<NodeId, Incarnation>;

// Who is in the cluster, and where everything lives.

#[derive(Serialize, Deserialize)]
struct ShardId {
    start: u16,
    end: u16,
}

#[derive(Serialize, Deserialize)]
struct Member {
    id: NodeId,
    zone: String,
    peer_address: String,
    http: String,
    voter: bool,
    memory_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Replica {
    node: NodeId,
    serving: bool,
}

#[derive(Serialize, Deserialize)]
struct Shard {
    id: ShardId,
    replicas: Vec<Replica>,
}

#[derive(Serialize, Deserialize)]
enum CopyCount {
    Fixed(u16),
    Auto,
}

#[derive(Serialize, Deserialize)]
struct Copies {
    wanted: CopyCount,
    further: BTreeMap<NodeId, u16>,
}

#[derive(Serialize, Deserialize)]
struct Placement {
    members: Vec<Member>,
    shards: Vec<Shard>,
    draining: Vec<NodeId>,
    given_up: Vec<NodeId>,
    splitting: Vec<ShardId>,
    copies: Copies,
}

#[derive(Serialize, Deserialize)]
struct Hub {
    spreading_from: Commit,
    spread_from: Option<Commit>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Role {
    Read,
    Write,
    Admin,
}

#[derive(Serialize, Deserialize)]
struct Token {
    sha256: String,
    role: Role,
}

#[derive(Serialize, Deserialize)]
struct AccessPolicy {
    version: u32,
    admin_token_sha256: Option<String>,
    anonymous_role: Option<Role>,
}

#[derive(Serialize, Deserialize)]
struct Layout {
    version: Commit,
    placement: Placement,
    hubs: BTreeMap<Id, Hub>,
    loads: Vec<Commit>,
    tokens: BTreeMap<String, Token>,
    awaits_second_zone: bool,
    retired: Vec<NodeId>,
    access: Option<AccessPolicy>,
}

#[derive(Serialize, Deserialize)]
struct RaftTerms {
    starts: Vec<(Commit, u64)>,
}

#[derive(Serialize, Deserialize)]
struct History {
    terms: RaftTerms,
    through: Commit,
}

#[derive(Serialize, Deserialize)]
pub struct SavedLayout {
    layout: Layout,
    history: History,
}

// Entries of the log. Their slices, which hold the rows, are the same in format 13.

#[derive(Serialize, Deserialize)]
pub struct Effect {
    time_ms: u64,
    request: Option<Key>,
    key: Option<IdempotencyKey>,
    new_ids: Vec<Id>,
    inserts_quads: bool,
    load: Option<LoadRecord>,
    layout: Option<LayoutChange>,
    heir: Option<NodeId>,
    trimmable: Option<Commit>,
    zones: Vec<ZoneChange>,
    is_write: bool,
}

#[derive(Serialize, Deserialize)]
struct IdempotencyKey {
    name: Key,
    fingerprint: u64,
    unused_through: Option<Commit>,
}

#[derive(Serialize, Deserialize)]
struct LayoutChange {
    from_version: Commit,
    version: Commit,
    placement: Option<PlacementChange>,
    hubs: Vec<(Id, Hub)>,
    loads: Vec<Commit>,
    tokens: Vec<(String, Option<Token>)>,
    awaits_second_zone: bool,
    retired: Vec<NodeId>,
    access: Option<AccessPolicy>,
}

#[derive(Serialize, Deserialize)]
struct PlacementChange {
    members: Vec<Member>,
    departed: Vec<NodeId>,
    shards: Vec<Shard>,
    draining: Vec<NodeId>,
    given_up: Vec<NodeId>,
    splitting: Vec<ShardId>,
    copies: Option<Copies>,
}

#[derive(Serialize, Deserialize)]
enum ZoneChange {
    Started { node: NodeId, process_id: u32 },
    Marked { node: NodeId, shard: ShardId },
    Cleared { node: NodeId, shard: ShardId, store: u64 },
    Base { zone: String, commit: Commit },
}

#[derive(Serialize, Deserialize)]
enum LoadRecord {
    Open { token: u64 },
    OpenConfined { token: u64, confinement: Confinement },
    Describe(Commit, Option<ShardId>),
    Step(Commit, LoadStep),
    Expire { idle_since: Commit },
    ExpireConfined { opened_by: Commit },
    AllowOvertaking(Commit),
}

#[derive(Serialize, Deserialize)]
enum LoadStep {
    KeepAlive,
    StartTerms(ShardId),
    ReserveIds(ShardCounters),
    AdoptTerms(Staged),
    PinHubs(Vec<Id>),
    Commit(Vec<Staged>),
    Abort,
    RequireNoInsertAfter(Commit),
    ClearAtCommit(Id),
}

#[derive(Serialize, Deserialize)]
struct Confinement {
    owner: String,
    graph: Id,
    hash_key: u128,
}

#[derive(Serialize, Deserialize)]
struct ShardCounters {
    shard: ShardId,
    values: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct Staged {
    shard: ShardId,
    files: Vec<String>,
    holders: Vec<NodeId>,
    offered_after: Commit,
}

// A voter's files.

#[derive(Serialize, Deserialize)]
struct Position {
    term: u64,
    index: Commit,
}

#[derive(Serialize, Deserialize)]
pub struct HardState {
    term: u64,
    vote: u64,
    lost_through: Commit,
    stand_in_until: Position,
}

#[derive(Serialize, Deserialize)]
pub struct Incarnation {
    number: u64,
    process_id: u32,
    voter_starts: u32,
}

#[derive(Serialize, Deserialize)]
pub struct RaftSnapshot {
    position: Position,
    state: State,
}

#[derive(Serialize, Deserialize)]
struct State {
    history: History,
    layout: Layout,
    counters: Vec<u64>,
    loads: Loads,
    keys: IdempotencyKeys,
    requests: RecentKeys,
    time_ms: u64,
    heir: Option<NodeId>,
    trimmable: Commit,
    zones: Zones,
    last_write: Commit,
}

#[derive(Serialize, Deserialize)]
struct Loads {
    open: BTreeMap<Commit, OpenLoad>,
    committed: BTreeMap<Commit, Commit>,
    forgotten_through: Commit,
    last_insert: Commit,
    terms_adopted_at: Vec<Commit>,
}

#[derive(Serialize, Deserialize)]
struct OpenLoad {
    token: u64,
    last_step: Commit,
    confinement: Option<Confinement>,
    may_be_overtaken: bool,
    hubs_pinned_at: Option<Commit>,
    cleared_graph: Option<Id>,
    requires_no_insert_after: Option<Commit>,
    numberings: Vec<(ShardId, Numbering)>,
}

#[derive(Serialize, Deserialize)]
enum Numbering {
    Started { at: Commit, counters: ShardCounters },
    Reserved { started_at: Commit, ids: ReservedIds, is_contested: bool },
    Adopted { at: Commit, is_contested: bool },
}

#[derive(Serialize, Deserialize)]
struct ReservedIds {
    first: ShardCounters,
    counts: ShardCounters,
}

#[derive(Serialize, Deserialize)]
struct IdempotencyKeys {
    recent: RecentKeys,
    files: Vec<KeyFile>,
    expired_through: Commit,
    expired_promise_end: Commit,
    open_promise_end: Option<Commit>,
}

#[derive(Serialize, Deserialize)]
struct KeyFile {
    name: Commit,
    newest_ms: u64,
    keys: u64,
    promise_end: Option<Commit>,
}

#[derive(Serialize, Deserialize)]
struct KeyUse {
    commit: Commit,
    fingerprint: u64,
}

#[derive(Serialize, Deserialize)]
struct RecentKeys {
    sealed: Vec<Generation>,
    #[serde(serialize_with = "rows::serialize")]
    open: Vec<(Key, KeyUse)>,
    opened_ms: u64,
    newest_ms: u64,
    forgotten_through: Commit,
}

#[derive(Serialize, Deserialize)]
pub struct Generation {
    #[serde(serialize_with = "rows::serialize")]
    keys: Vec<(Key, KeyUse)>,
    last: Commit,
    newest_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Zones {
    nodes: BTreeMap<NodeId, NodeRecord>,
    zones: BTreeMap<String, Zone>,
}

#[derive(Serialize, Deserialize)]
struct NodeRecord {
    process_id: Option<u32>,
    released_at: Commit,
    replicas: Vec<(ShardId, ReplicaRecord)>,
}

#[derive(Serialize, Deserialize)]
struct ReplicaRecord {
    condition: Condition,
    since: Commit,
}

#[derive(Serialize, Deserialize)]
enum Condition {
    Marked(Commit),
    Sound(u64),
}

#[derive(Serialize, Deserialize)]
struct Zone {
    base: Commit,
    cleared_at: Commit,
    broken_at: Commit,
    lacks: Vec<ShardId>,
}

// A store's manifest. Its runs are the same in format 13.

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    shard: ShardId,
    durable: Commit,
    horizon: Commit,
    next_run_number: u64,
    runs: Vec<RunName>,
    #[serde(serialize_with = "rows::serialize")]
    clears: Vec<(Commit, GraphTarget)>,
    lineage: Lineage,
}

#[derive(Serialize, Deserialize)]
struct RunName {
    number: u64,
    checksum: u64,
    adopted_at: Commit,
    order: Option<Order>,
    inventory: Option<Inventory>,
}

#[derive(Serialize, Deserialize)]
enum Order {
    Spo,
    Sop,
    Pso,
    Osp,
    Ops,
    Pos,
}

#[derive(Serialize, Deserialize)]
struct Inventory {
    first: Arrival,
    last: Arrival,
    digest: [u8; 8],
}

#[derive(Serialize, Deserialize)]
struct Arrival {
    commit: Commit,
    key: u64,
}

#[derive(Serialize, Deserialize)]
enum GraphTarget {
    One(Id),
    Named,
    All,
}

#[derive(Serialize, Deserialize)]
struct Lineage {
    terms: RaftTerms,
    layout_version: Commit,
}

// Whose folder it is, and the notes of a recovery.

#[derive(Serialize, Deserialize)]
pub struct Epoch {
    cluster_id: String,
    number: u32,
    recovery_id: String,
}

#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub cluster: String,
    pub epoch: Epoch,
    pub node: NodeId,
    pub zone: String,
    pub known_commit: Commit,
    pub has_joined: bool,
    pub is_original: bool,
    pub has_lost_log: bool,
    pub given_up: Vec<NodeId>,
    pub founding: Founding,
    pub recovery: Option<Recovery>,
}

#[derive(Serialize, Deserialize)]
pub struct Founding {
    members: Vec<Member>,
    shards: u64,
    copies: CopyCount,
    access: AccessPolicy,
}

#[derive(Serialize, Deserialize)]
pub struct Recovery {
    from: Epoch,
    commit: Commit,
    term: u64,
    survivors: Vec<NodeId>,
    follows_no_write: bool,
    earlier: Vec<Recovery>,
}

#[derive(Serialize, Deserialize)]
pub struct Superseded {
    by: Epoch,
    lacks: Option<(Commit, Commit)>,
}

#[derive(Serialize, Deserialize)]
pub struct Contested {
    pub lacks: (Commit, Commit),
}

#[derive(Serialize, Deserialize)]
pub struct Progress {
    original: String,
    is_finished: bool,
    survivors: Vec<NodeId>,
    kept_loads: Vec<Commit>,
}

// Discovery.

#[derive(Serialize, Deserialize)]
pub struct AskPresence;

#[derive(Serialize, Deserialize)]
pub enum Presence {
    Empty { coordinator: Option<NodeId> },
    Member { epoch: Epoch, commit: Commit, layout_version: Option<Commit> },
}

#[derive(Serialize, Deserialize)]
pub struct Standing {
    epoch: Epoch,
    recovery: Option<Recovery>,
    last_write: Option<LastWrite>,
    voters: u64,
}

#[derive(Serialize, Deserialize)]
struct LastWrite {
    commit: Commit,
    term: Option<u64>,
}

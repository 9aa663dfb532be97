//! A large write's files: sorted on the node that took it, fetched by the replicas, and committed as a load.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use hexad_log::{Additions, Idle, LoadOutcome, Outcome, Provisos, Record, Staged, StagedChanges, Write};
use hexad_model::{Commit, Error, GraphTarget, Id, Layout, NodeId, Order, Quad, Result, ShardId, TermRef};
use hexad_runtime::Env;
use hexad_store::{ChangeCounts, ChangeSink, ChangeSort};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::{timeout, timeout_at};

use super::Spool;
use super::left_out::{self, LeftOut};
use super::lists::{ListFile, Lists, note_graphs};
use super::session::{AbortOnDrop, Session, aborted, pause};
use super::tallies::{self, GraphTally, Tallies};
use super::terms;
use crate::load::{StagedFiles, admit_commit, load_folder};
use crate::replicas::{FetchStaged, are_unchanged};
use crate::write::idle::{cleared_graphs, fit_in_note, leaves_idle_out};
use crate::write::{WriteRequest, resolved_write};

/// Half of a node's blocking threads. Sorts also leave a quarter of its cores to queries.
const SORTS_AT_ONCE_MAX: usize = 8;
/// About a million quads. Fewer are sorted in a second or two, which a low priority could stretch beyond their timeout.
const LONG_LISTS_BYTES: u64 = 16 << 20;
const FILE_BYTES: u64 = 32 << 20;
/// A replica that takes longer for a file is left to catch up after the commit, if the log can do without it. If not, it gets twice as long.
const FETCH_TIME: Duration = Duration::from_secs(10);

/// Each covers only the commits since the one before, so another is needed only if the leader has new doubts by then.
const RECHECKS_MAX: usize = 8;
/// Other writes may never stop inserting what it has left out.
const SORTS_AGAIN_MAX: usize = 3;

/// A large write that lacks only its commit.
pub struct StagedWrite {
    session: AbortOnDrop,
    files: Files,
    /// Kept while any of their deletes are not in the files.
    lists: Option<Arc<AllLists>>,
    left_out: Arc<LeftOut>,
    /// Those of its quads, or more than [`StagedChanges::GRAPHS_MAX`] of them.
    graphs: BTreeSet<Id>,
    pub counts: ChangeCounts,
    /// A graph may have a [temporary id](Self::absent_term).
    pub(crate) tallies: Tallies,
    fetching: Fetching,
}

type Files = BTreeMap<ShardId, Vec<String>>;

struct AllLists {
    file: Arc<ListFile>,
    steps: Vec<Lists>,
    /// Each with the number of steps before it.
    clears: Vec<(usize, GraphTarget)>,
    passes: AtomicUsize,
}

/// What all sorts of one pass over the lists read.
struct Input {
    session: Arc<Session>,
    lists: Arc<AllLists>,
    left_out: Arc<LeftOut>,
    /// Its number, which is in the names of its files.
    pass: usize,
    /// How many steps come before the last clear of each.
    cleared_after: FxHashMap<GraphTarget, usize>,
    /// Each quad is counted by the one sort that has it by its subject.
    tallies: Mutex<Tallies>,
}

struct Fetching {
    time_max: Mutex<Duration>,
    /// Replicas that have failed to fetch a file, and are not waited for again.
    passed_over: Mutex<BTreeSet<NodeId>>,
}

impl Spool {
    /// Sorts the quads into files, and has the replicas fetch each as it is done.
    pub async fn stage(self) -> Result<StagedWrite> {
        let Self { session, file, steps, clears } = self;
        let mut graphs = BTreeSet::new();
        note_graphs(&mut graphs, steps.iter().flat_map(|lists| lists.graphs.iter().copied()));
        let lists = Arc::new(AllLists { file, steps, clears, passes: 0.into() });
        let left_out = Arc::new(LeftOut::find(&session.0).await?);
        let fetching = Fetching { time_max: FETCH_TIME.into(), passed_over: Mutex::default() };
        let (files, counts, tallies) = lists.sort(&session.0, &left_out, &fetching).await?;
        let lists = Some(lists).filter(|_| !left_out.is_empty());
        Ok(StagedWrite { session, files, lists, left_out, graphs, counts, tallies, fetching })
    }
}

impl AllLists {
    async fn sort(
        self: &Arc<Self>,
        session: &Arc<Session>,
        left_out: &Arc<LeftOut>,
        fetching: &Fetching,
    ) -> Result<(Files, ChangeCounts, Tallies)> {
        let cleared_after = self
            .clears
            .iter()
            .map(|&(steps, target)| (target.map_ids(|id| left_out.resolve(id)), steps))
            .collect();
        let tallies = Mutex::new(Some(FxHashMap::default()));
        let input = &Arc::new(Input {
            session: session.clone(),
            lists: self.clone(),
            left_out: left_out.clone(),
            pass: self.passes.fetch_add(1, Relaxed),
            cleared_after,
            tallies,
        });
        let (node, layout, memory_bytes) = (&session.node, &session.layout, session.memory.bytes());

        let is_long = self.steps.iter().map(Lists::end_bytes).any(|bytes| bytes > LONG_LISTS_BYTES);
        let cores = tokio::runtime::Handle::current().metrics().num_workers();
        let at_once =
            (cores * 3 / 4).min(memory_bytes / ChangeSort::MEMORY_BYTES_MIN).clamp(1, SORTS_AT_ONCE_MAX);
        let turns = &Semaphore::new(at_once);
        let shards = 0..layout.placement.shards().len();
        let jobs = Order::ALL.into_iter().flat_map(|order| shards.clone().map(move |index| (index, order)));
        let jobs = jobs.filter(|&(index, order)| self.steps.iter().any(|it| it.has_any(index, order.side())));
        let run = |(index, order): (usize, Order)| async move {
            let (shard, own_input) = (layout.placement.shards()[index].id, input.clone());
            let turn = turns.acquire().await;
            let sort = move || own_input.sort(index, order, memory_bytes / at_once);
            let (names, counts) = node
                .env()
                .tasks
                .blocking_for_request(is_long, sort)
                .await
                .map_err(|it| self.file.room.explain(it))?;
            drop(turn);
            for name in names.chunks(1) {
                fetching.holders(session, &node.log().layout(), shard, name).await;
            }
            Ok::<_, Error>((shard, order, names, counts))
        };
        let sorted: Vec<_> = stream::iter(Vec::from_iter(jobs))
            .map(run)
            .buffer_unordered(2 * at_once)
            .boxed()
            .try_collect()
            .await?;

        let (mut files, mut counts) = (BTreeMap::<_, Vec<_>>::new(), ChangeCounts::default());
        for (shard, order, names, more) in sorted {
            if !names.is_empty() {
                files.entry(shard).or_default().extend(names);
            }
            if order == Order::Spo {
                counts = ChangeCounts {
                    deletes: counts.deletes + more.deletes,
                    inserts: counts.inserts + more.inserts,
                };
            }
        }
        let tallies = input.tallies.lock().take();
        Ok((files, counts, tallies))
    }
}

impl Input {
    /// Writes one ordering of one shard as staged files of this node, and gives their names. This blocks.
    fn sort(
        &self,
        shard_index: usize,
        order: Order,
        memory_bytes: usize,
    ) -> Result<(Vec<String>, ChangeCounts)> {
        let Session { node, load, layout, .. } = &*self.session;
        let env = &Env { disk: self.lists.file.room.disk.clone(), ..node.env().clone() };
        let (shard, pass) = (layout.placement.shards()[shard_index].id, self.pass);
        let mut files = ["deleted", "inserted"].map(|kind| {
            StagedFiles::new(env, node.log(), (*load, shard), format!("{kind}{pass}{order:?}"), FILE_BYTES)
        });
        let changes = |sink: ChangeSink<'_>| {
            self.lists.steps.iter().enumerate().try_for_each(|(step, lists)| {
                self.lists.file.read(lists, (shard_index, order.side()), |quads, is_insert| {
                    self.session.check_alive()?;
                    let quads = quads.map(|quad| self.left_out.resolve_quad(quad));
                    let mut kept = quads.filter(|quad| !self.is_cleared_after(step, quad.graph));
                    kept.try_for_each(|quad| sink(quad, step as u64, is_insert))
                })
            })
        };
        let sort = ChangeSort {
            disk: &env.disk,
            cache: node.replicas().cache(),
            scratch_dir: &format!("{}/sorting-{shard}-{order:?}", load_folder(*load).display()),
            order,
            format: layout.format,
            memory_bytes,
            piece_bytes: FILE_BYTES,
        };
        let mut own_tallies = Some(FxHashMap::default());
        let count = |quad: Quad, is_insert: bool, is_last: bool| {
            if order == Order::Spo {
                let [deletes, removes, inserts] =
                    [!is_insert, !is_insert && is_last, is_insert].map(u64::from);
                tallies::add(&mut own_tallies, quad.graph, GraphTally { deletes, removes, inserts });
            }
        };
        let counts = sort.run(changes, &mut files, |quad| self.left_out.contains(quad), count)?;
        tallies::merge(&mut self.tallies.lock(), own_tallies);
        Ok((files.into_iter().flat_map(|files| files.runs).collect(), counts))
    }

    #[inline]
    fn is_cleared_after(&self, step: usize, graph: Id) -> bool {
        let is_later =
            |target: &GraphTarget| self.cleared_after.get(target).is_some_and(|&steps| steps > step);
        !self.cleared_after.is_empty()
            && [GraphTarget::One(graph), GraphTarget::Named, GraphTarget::All]
                .iter()
                .any(|target| target.contains(graph) && is_later(target))
    }
}

impl Fetching {
    /// Has the replicas of `shard` fetch those of the files that they lack, and gives the ones that have them all.
    async fn holders(
        &self,
        session: &Session,
        layout: &Layout,
        shard: ShardId,
        files: &[String],
    ) -> Vec<NodeId> {
        let (node, time_max) = (&session.node, *self.time_max.lock());
        let fetch = async |holder: NodeId| {
            if self.passed_over.lock().contains(&holder) {
                return None;
            }
            let call = FetchStaged { load: session.load, shard, files: files.to_vec() };
            let outcome = timeout(time_max, node.env().net.call(holder, call)).await;
            if !matches!(outcome, Ok(Ok(()))) {
                tracing::info!(%shard, holder, ?outcome, "a replica has not fetched the files of a large update");
                self.passed_over.lock().insert(holder);
            }
            outcome.ok()?.ok().map(|()| holder)
        };
        let replicas = layout.placement.shard(shard).into_iter().flat_map(|shard| &shard.replicas);
        join_all(replicas.map(|replica| fetch(replica.node))).await.into_iter().flatten().collect()
    }

    fn wait_for_all(&self) {
        let mut time_max = self.time_max.lock();
        *time_max = time_max.saturating_mul(2).min(FETCH_TIME * 1024);
        self.passed_over.lock().clear();
    }
}

impl StagedWrite {
    /// Commits the quads after the clears of `request`, which has no quads of its own. It may be called again after an
    /// [`Error::Conflict`]. Only after [`Error::Timeout`] may a failed write have taken effect.
    ///
    /// There are no counts if another sending of the request's key may have made the commit.
    pub async fn commit(&self, request: &WriteRequest) -> Result<(Commit, Option<ChangeCounts>)> {
        assert!(request.deletes.is_empty() && request.inserts.is_empty() && request.size_bound.is_none());
        match self.try_commit(request).await {
            // A record may still be on its way. The log puts it and the abort in order, and tells us who won.
            Err(error @ Error::Timeout(_)) => {
                Ok((self.session.0.abort().await?.ok_or(error)?, Some(self.counts)))
            }
            outcome => outcome,
        }
    }

    pub(crate) fn absent_term(&self, id: Id) -> TermRef<'_> {
        self.left_out.term(id)
    }

    /// Rather than fail, it leaves no delete out from now on.
    async fn store_all(&self) -> Result<()> {
        self.session.0.idle.lock().clear();
        terms::intern(&self.session.0, &self.session.0.absent.terms()).await.map(drop)
    }

    /// Sorts the lists again until the `files` lack no delete that could find anything. Gives a commit at which that held.
    async fn complete(
        &self,
        files: &mut Files,
        left_out: &mut Arc<LeftOut>,
        sorts: &mut usize,
    ) -> Result<Commit> {
        loop {
            let latest = LeftOut::find(&self.session.0).await?;
            let Some(lists) = self.lists.as_ref().filter(|_| !latest.covers(left_out)) else {
                return Ok(latest.looked_at);
            };
            if *sorts == SORTS_AGAIN_MAX {
                self.store_all().await?;
                *sorts += 1;
            } else {
                (*left_out, *sorts) = (Arc::new(latest), *sorts + 1);
                *files = lists.sort(&self.session.0, left_out, &self.fetching).await?.0;
            }
        }
    }

    /// Its graphs by the ids that the log knows, unless they are too many.
    fn listed_graphs(&self, left_out: &LeftOut) -> Option<Vec<Id>> {
        let graphs = self.graphs.iter().map(|&graph| left_out.resolve(graph));
        let graphs = graphs.filter(|it| !it.is_temporary() || leaves_idle_out(&self.session.0.layout));
        let graphs =
            graphs.map(|it| if it.is_temporary() { hexad_log::unstored(left_out.term(it)) } else { it });
        (self.graphs.len() <= StagedChanges::GRAPHS_MAX)
            .then(|| BTreeSet::from_iter(graphs).into_iter().collect())
    }

    /// The empty ones among the `graphs` into which it inserts nothing.
    async fn idle_graphs(&self, graphs: impl Iterator<Item = Id>) -> Result<Vec<Id>> {
        let is_filled = |graph: &Id| {
            self.tallies.as_ref().is_none_or(|it| it.get(graph).is_some_and(|it| it.inserts > 0))
        };
        let graphs =
            BTreeSet::from_iter(graphs.filter(|graph| *graph != Id::DEFAULT_GRAPH && !is_filled(graph)));
        let empty = left_out::search(&self.session.0, |mut search| {
            let graphs = graphs.clone();
            Box::pin(async move { search.empty_among(graphs).await })
        });
        empty.await
    }

    /// Gives the write's reads the latest snapshot, if they are the same there.
    async fn bring_forward(&self, write: &mut Write) -> Result<bool> {
        let Session { node, deadline, .. } = &*self.session.0;
        let Some(reads) = &mut write.reads else { return Ok(false) };
        let point = node.read_commit(*deadline).await?;
        let layout = node.log().layout_at_least(point.layout_version).await?;
        let is_same =
            timeout_at(*deadline, are_unchanged(node, &layout, reads, point.commit)).await == Ok(true);
        if is_same {
            reads.snapshot = point.commit;
        }
        Ok(is_same)
    }

    async fn try_commit(&self, request: &WriteRequest) -> Result<(Commit, Option<ChangeCounts>)> {
        let session = &*self.session.0;
        let (node, deadline) = (&session.node, session.deadline);
        // Nothing is erased while the load is open, but what was read before that may have brought ids along.
        if request.reads.as_ref().is_some_and(|reads| reads.snapshot < session.layout.purge.erased_at) {
            return Err(Error::Conflict("a purge has erased terms meanwhile".into()));
        }
        let leaves_idle_out = leaves_idle_out(&session.layout);
        let hides_graphs = leaves_idle_out && node.hides_graphs(&session.layout);
        let needs_names = hides_graphs && !fit_in_note(self.graphs.len() + request.clears.len());
        if needs_names {
            self.store_all().await?;
        }
        let (mut files, mut left_out) = (self.files.clone(), self.left_out.clone());
        let (mut ids, mut write) = (None::<Vec<Id>>, Write::default());
        let mut provisos =
            Provisos { hidden: node.may_hide_conflicts(request).then(Vec::new), absent: Vec::new() };
        let (mut rechecks, mut stale_look_ups, mut sorts) = (0, 0, 0);
        // Each round waits a little, and the deadline bounds them.
        loop {
            let looked_at = self.complete(&mut files, &mut left_out, &mut sorts).await?;
            if ids.as_ref().is_none_or(|ids| ids.iter().any(|id| id.is_temporary())) {
                let latest = terms::of_commit(session, request, needs_names).await?;
                // With other ids, its reads are checked from their first snapshot again.
                if ids.as_ref() != Some(&latest) {
                    write = resolved_write(request, &latest);
                    write
                        .clears
                        .retain(|target| !matches!(target, GraphTarget::One(id) if id.is_temporary()));
                    ids = Some(latest);
                }
            }
            let absent =
                request.terms.terms().iter().zip(ids.iter().flatten()).filter(|(_, id)| id.is_temporary());
            provisos.absent =
                left_out.absent_hashes().chain(absent.map(|(term, _)| term.stable_hash())).collect();
            (write.looked_up_at, write.deletes) = (looked_at, left_out.deletes.iter().copied().collect());
            let graphs = self.listed_graphs(&left_out);
            let mut idle = leaves_idle_out.then(|| Idle {
                looked_at,
                deletes: (0..write.deletes.len() as u32).collect(),
                graphs: None,
            });
            if let Some(idle) = idle.as_mut().filter(|_| hides_graphs && !needs_names) {
                let removed_from = graphs.iter().flatten().copied().chain(cleared_graphs(&write.clears));
                idle.graphs = Some(self.idle_graphs(Vec::from_iter(removed_from).into_iter()).await?);
            }
            // Each replica is asked again, since it may have moved or lost its disk.
            let (offered_after, layout) = session.current_layout().await?;
            let offer = async |(&shard, files): (&ShardId, &Vec<String>)| {
                let holders = self.fetching.holders(session, &layout, shard, files).await;
                Staged { shard, files: files.clone(), holders, offered_after }
            };
            let staged = join_all(files.iter().map(offer)).await;
            let turn = match admit_commit(node, &staged).await {
                Ok(turn) => turn,
                Err(reason) => {
                    pause(&reason, deadline).await?;
                    continue;
                }
            };
            let graph = if let Some(&[only]) = graphs.as_deref() { Some(only) } else { None };
            let additions = Additions { graph, quads: self.counts.inserts };
            let changes = StagedChanges {
                load: session.load,
                staged,
                additions,
                graphs: graphs.clone().unwrap_or_default(),
            };
            let record = match provisos == Provisos::default() {
                true => Record::LargeWrite(write.clone(), changes),
                false => Record::LargeWriteWith(write.clone(), changes, provisos.clone()),
            };
            let in_turn = session.turn.asked_by(session, request);
            let record = node.write_by(record.with_idle(idle).in_turn(in_turn), request, graphs);
            let reason = match node.log().append(record, deadline).await {
                Ok(Outcome::Load(LoadOutcome::Committed(commit))) => {
                    turn.into_iter().for_each(|mut turn| *turn = Some((commit, tokio::time::Instant::now())));
                    return Ok((commit, Some(self.counts)));
                }
                Ok(Outcome::Repeated { commit }) => {
                    return Ok((commit, Some(self.counts)));
                }
                Ok(Outcome::KeyRepeated { commit }) => {
                    return Ok((commit, None));
                }
                Ok(Outcome::KeyReused { commit }) => {
                    return Err(Error::KeyReused { commit: node.log().number_of_appended(commit).await? });
                }
                Ok(Outcome::ConflictIn { graphs, through }) => {
                    drop(turn);
                    match node.check_hidden(request, &graphs, through).await {
                        Ok(()) => provisos.hidden.get_or_insert_default().extend(graphs),
                        // The log then gives it a turn.
                        Err(_) => provisos.hidden = None,
                    }
                    continue;
                }
                Ok(Outcome::StaleLookup { .. }) if stale_look_ups < RECHECKS_MAX => {
                    stale_look_ups += 1;
                    continue;
                }
                Ok(Outcome::StaleLookup { .. }) => "other writes and loads keep adding terms".into(),
                Err(Error::OverBudget(_)) if !left_out.is_empty() => {
                    drop(turn);
                    self.store_all().await?;
                    continue;
                }
                Ok(Outcome::Conflict) => {
                    drop(turn);
                    if in_turn.is_some() {
                        session.turn.keep(session);
                    }
                    rechecks += 1;
                    if rechecks <= RECHECKS_MAX && self.bring_forward(&mut write).await? {
                        provisos.hidden = node.may_hide_conflicts(request).then(Vec::new);
                        continue;
                    }
                    return Err(Error::Conflict("what the update read has changed".into()));
                }
                Ok(Outcome::Load(LoadOutcome::Wait(reason))) | Err(Error::Overloaded(reason)) => reason,
                Ok(Outcome::Load(LoadOutcome::OfferAgain(_))) => "a replica has moved or restarted".into(),
                Ok(Outcome::Load(LoadOutcome::TooFewZones(reason))) => {
                    self.fetching.wait_for_all();
                    reason
                }
                Ok(Outcome::Load(LoadOutcome::Aborted)) => return Err(aborted()),
                Ok(Outcome::Refused(reason)) => return Err(Error::Unavailable(reason)),
                Ok(other) => {
                    return Err(Error::Internal(format!("the log answered a large write with {other:?}")));
                }
                Err(error) => return Err(error),
            };
            drop(turn);
            pause(&reason, deadline).await?;
        }
    }
}

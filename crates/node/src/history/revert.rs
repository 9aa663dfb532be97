//! Undoing a commit by a new one, which deletes what that added and adds what it removed.
//!
//! The shards say whether a commit up to the latest has changed those quads again. For the commits after that, the quads
//! count as read, so the log refuses the write if one has. Of a revert that is too large for a record, all quads with
//! the same predicates and graphs count as read.
//!
//! A limited token reverts only the graphs that it can read. A later revert passes over those, as long as they stay so.
//!
//! A commit that changed nothing, such as a removal that was sent twice, stands in the way too, unless the request names
//! it. It may be another writer's.

use std::collections::BTreeSet;
use std::sync::Arc;

use hexad_log::{IdempotencyKey, ReadPattern, ReadPoint, Reads};
use hexad_model::{Commit, CommitNumber, Error, GraphRights, GraphTarget, Id, Quad, Result, SnapshotName};
use hexad_runtime::Pool;
use hexad_store::Change;
use tokio::time::Instant;

use super::Changes;
use crate::write::{Part, Spool, Step, Turn};
use crate::{Node, WriteRequest};

/// A quad and its pattern are copied into a write, a record and a message.
const QUAD_BYTES: usize = 3 * (size_of::<Quad>() + size_of::<ReadPattern>());
const PATTERNS_MAX: usize = 4096;
const ATTEMPTS_MAX: usize = 8;

pub struct RevertRequest {
    pub commit: CommitNumber,
    /// Later commits that changed no triple, and are taken back too.
    pub with: BTreeSet<CommitNumber>,
    pub key: Option<IdempotencyKey>,
    /// What the commit did in graphs that cannot be read is left as it is.
    pub rights: GraphRights,
    pub client: String,
    pub deadline: Instant,
}

/// The part of a commit that earlier reverts have undone.
#[derive(Default)]
struct Undone {
    by: BTreeSet<Commit>,
    /// These two end one past [`PATTERNS_MAX`].
    quads: Vec<Quad>,
    kinds: BTreeSet<(Id, Id)>,
}

impl Undone {
    /// It counts as read too.
    fn added_to(self, mut patterns: Vec<ReadPattern>) -> Vec<ReadPattern> {
        match self.quads.len() <= PATTERNS_MAX {
            true => patterns.extend(self.quads.into_iter().map(ReadPattern::of_quad)),
            false => patterns.extend(wide_patterns(self.kinds)),
        }
        patterns
    }
}

impl Node {
    /// Only after [`Error::Timeout`] may a failed revert have taken effect.
    pub async fn revert(self: &Arc<Self>, request: &RevertRequest) -> Result<Commit> {
        let turn = Turn::default();
        for _ in 0..ATTEMPTS_MAX {
            match self.try_revert(request, &turn).await {
                Ok(Some(commit)) => return Ok(commit),
                Ok(None) => {}
                // Its own first sending may be the later commit.
                Err(error @ (Error::Conflict(_) | Error::Gone(_))) => {
                    return self.earlier_commit(request.key, request.deadline).await?.ok_or(error);
                }
                Err(error) => return Err(error),
            }
        }
        Err(Error::Conflict("other writes kept coming close to these triples; nothing was changed".into()))
    }

    async fn commit_to_revert(&self, number: CommitNumber, latest: ReadPoint) -> Result<Commit> {
        let timeline = &self.layout_with_history(latest).await?.timeline;
        let commit = timeline.commit_of(&SnapshotName::Number(number), latest.commit)?;
        // Tags would not do: only the commits since the floor can still be told apart.
        if commit <= timeline.floor() {
            return Err(Error::Gone(format!("commit {number} is older than the history that is kept")));
        }
        Ok(commit)
    }

    /// Checks [`RevertRequest::with`].
    async fn idle_commits(&self, request: &RevertRequest, latest: ReadPoint) -> Result<Vec<Commit>> {
        let mut commits = Vec::new();
        for &number in &request.with {
            let commit = self.commit_to_revert(number, latest).await?;
            let mut changes =
                Changes::open_for_write(self, [commit - 1, commit, latest.commit], &request.rights.read)
                    .await?;
            while let Some(batch) = changes.next().await? {
                if !batch.is_empty() {
                    return Err(Error::Invalid(format!(
                        "commit {number} has changed triples, so `with` cannot name it; nothing was changed"
                    )));
                }
            }
            commits.push(commit);
        }
        Ok(commits)
    }

    /// `None` if a write that came meanwhile may have changed the same quads.
    async fn try_revert(self: &Arc<Self>, request: &RevertRequest, turn: &Turn) -> Result<Option<Commit>> {
        let RevertRequest { commit: number, key, ref rights, ref client, deadline, .. } = *request;
        let latest = self.permitted_snapshot(deadline).await?;
        let commit = self.commit_to_revert(number, latest).await?;
        let idle = self.idle_commits(request, latest).await?;
        let mut changes = Changes::open_for_write(self, [commit - 1, commit, latest.commit], &rights.read)
            .await?
            .ignoring(&idle);
        let mut undone = Undone::default();
        let (mut part, mut memory) = (Part::default(), self.env().memory.empty(Pool::Query));
        let (mut spooled, mut kinds) = (None::<(Spool, Step)>, BTreeSet::new());
        while let Some(mut batch) = changes.next().await? {
            self.pass_over_undone(&mut batch, commit, &mut undone, deadline).await?;
            self.check_may_undo(&batch, request, latest.commit).await?;
            let quads = part.deletes.len() + part.inserts.len() + batch.len();
            if spooled.is_none()
                && !(quads <= self.logged_quads_max() && memory.try_resize(quads * QUAD_BYTES))
            {
                let spool = Spool::open_indivisible(self, turn.clone(), deadline).await?;
                let step = spool.new_step();
                spooled = Some((spool, step));
            }
            for Change { quad, is_insert, .. } in batch {
                if is_insert { &mut part.deletes } else { &mut part.inserts }.push(quad);
                if kinds.len() <= PATTERNS_MAX {
                    kinds.insert((quad.predicate, quad.graph));
                }
                if let Some((_, step)) =
                    spooled.as_mut().filter(|(_, step)| part.size_bytes() >= step.part_bytes())
                {
                    step.push(std::mem::take(&mut part)).await?;
                }
            }
        }
        drop(changes);
        // A change names only one of the later commits that have touched its quad.
        for &earlier in &undone.by {
            let mut changes =
                Changes::open_for_write(self, [earlier - 1, earlier, latest.commit], &rights.read)
                    .await?
                    .ignoring(&idle);
            while let Some(batch) = changes.next().await? {
                self.check_not_overwritten(&batch, number)?;
            }
        }
        if let Some(&last) = undone.by.last().filter(|_| kinds.is_empty()) {
            return Err(Error::Conflict(format!(
                "commit {} has reverted commit {number} already; nothing was changed",
                self.number_of(last)
            )));
        }
        if kinds.is_empty() {
            // The same whether or not it has changed a hidden graph.
            let scope = match rights.read.is_all() {
                true => {
                    ", so there is nothing to restore. If it repeats an earlier commit, revert that one `with` this"
                }
                false => {
                    " in the graphs that this token may read, and a revert leaves the others as they are"
                }
            };
            return Err(Error::Invalid(format!("commit {number} has changed no triple{scope}")));
        }

        let write = |patterns: Vec<_>| WriteRequest {
            key,
            author: Some(client.clone()),
            reverts: Some(commit),
            turn: turn.owner(),
            is_limited: !rights.is_all(),
            reads: Some(Reads { snapshot: latest.commit, patterns: undone.added_to(patterns) }),
            ..WriteRequest::new(deadline)
        };
        let outcome = if let Some((mut spool, mut step)) = spooled {
            step.push(part).await?;
            spool.add(step).await?;
            spool.stage().await?.commit(&write(wide_patterns(kinds))).await.map(|(commit, _)| commit)
        } else {
            let patterns =
                part.deletes.iter().chain(&part.inserts).copied().map(ReadPattern::of_quad).collect();
            self.write(WriteRequest { deletes: part.deletes, inserts: part.inserts, ..write(patterns) }).await
        };
        match outcome {
            Err(Error::Conflict(_)) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Moves the changes that earlier reverts of `commit` have undone from `batch` to `undone`.
    async fn pass_over_undone(
        &self,
        batch: &mut Vec<Change>,
        commit: Commit,
        undone: &mut Undone,
        deadline: Instant,
    ) -> Result<()> {
        for later in BTreeSet::from_iter(batch.iter().filter_map(|change| change.overwritten_by)) {
            if !undone.by.contains(&later) && !self.is_revert_of(later, commit, deadline).await? {
                // One is enough for a refusal.
                break;
            }
            undone.by.insert(later);
        }
        let is_undone = |change: &mut Change| change.overwritten_by.is_some_and(|it| undone.by.contains(&it));
        for Change { quad, .. } in batch.extract_if(.., is_undone) {
            if undone.quads.len() <= PATTERNS_MAX {
                undone.quads.push(quad);
            }
            if undone.kinds.len() <= PATTERNS_MAX {
                undone.kinds.insert((quad.predicate, quad.graph));
            }
        }
        Ok(())
    }

    /// The most quads that go into a record, each with its pattern. More are committed as a load.
    fn logged_quads_max(&self) -> usize {
        let fitting =
            self.log().record_bytes_max().min(self.env().memory.limit(Pool::Query) / 4) / QUAD_BYTES;
        self.settings().logged_quads_max.map_or(fitting, |quads| quads.min(fitting))
    }

    async fn check_may_undo(
        &self,
        changes: &[Change],
        request: &RevertRequest,
        latest: Commit,
    ) -> Result<()> {
        let (number, graphs) = (request.commit, changes.iter().map(|change| change.quad.graph).collect());
        let read_only = self.other_graphs(graphs, &request.rights.write, latest).await?;
        if changes.iter().any(|change| read_only.contains(&change.quad.graph)) {
            return Err(Error::Forbidden(format!(
                "commit {number} has changed a graph that this token may not write"
            )));
        }
        self.check_not_overwritten(changes, number)
    }

    fn check_not_overwritten(&self, changes: &[Change], number: CommitNumber) -> Result<()> {
        match changes.iter().find_map(|change| change.overwritten_by) {
            Some(later) => Err(Error::Conflict(format!(
                "commit {} has changed some of the triples of commit {number} again, or has cleared their graph; nothing \
                 was changed. If it was a repeat without effect, name it in `with`",
                self.number_of(later)
            ))),
            None => Ok(()),
        }
    }
}

/// Patterns that match all quads with these predicates and graphs. If those are too many, they may not be all.
fn wide_patterns(kinds: BTreeSet<(Id, Id)>) -> Vec<ReadPattern> {
    let pattern = |predicate, graph| ReadPattern { subject: None, predicate, object: None, graph };
    match kinds.len() > PATTERNS_MAX {
        true => vec![pattern(None, GraphTarget::All)],
        false => kinds
            .into_iter()
            .map(|(predicate, graph)| pattern(Some(predicate), GraphTarget::One(graph)))
            .collect(),
    }
}

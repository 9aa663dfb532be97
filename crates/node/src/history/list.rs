//! Listing the commits from their [notes](hexad_log::Notes), newest first.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use hexad_log::{CommitNote, Notes, Outcome, Record};
use hexad_model::{AllowedGraphs, Commit, CommitNumber, Error, GraphTarget, Id, Result, Term, TermRef};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use super::many_graphs::WrittenGraphs;
use crate::Node;

/// One call searches no more pages than this, which is about 50,000 commits.
const PAGES_MAX: usize = 256;
/// It ends with the commit that takes its names past this.
const NAMES_BYTES_MAX: usize = 512 << 10;
/// A longer name counts among the graphs that are not listed.
const NAME_BYTES_MAX: usize = 1 << 10;

pub struct LogFilter {
    pub before: Option<CommitNumber>,
    pub author: Option<String>,
    /// Only the commits that have written or cleared one of these, or may have.
    pub graphs: AllowedGraphs,
    /// No others exist.
    pub readable: AllowedGraphs,
    /// What the notes call the client that asks.
    pub reader: Option<String>,
    pub limit: usize,
}

impl LogFilter {
    /// Whether it picks commits by their graphs' names, which a purge may erase.
    fn needs_names(&self) -> bool {
        let names_some = |graphs: &AllowedGraphs| WrittenGraph::AllNamed.is_among(graphs);
        let is_limited = names_some(&self.readable) && !self.readable.allows_all_named();
        is_limited || names_some(&self.graphs) && !self.graphs.is_all()
    }

    fn wants_author_of(&self, note: &CommitNote) -> bool {
        self.author.as_ref().is_none_or(|author| *author == note.author)
    }
}

#[derive(Debug)]
pub struct ListedCommit {
    pub commit: CommitNumber,
    pub time: SystemTime,
    pub author: String,
    pub graphs: Vec<WrittenGraph>,
    /// Whether it may have written others too.
    pub has_more_graphs: bool,
    /// Whether one of those may be among the graphs that are asked for.
    may_hide_wanted: bool,
    has_erased_graphs: bool,
    has_readable_erased_graphs: bool,
}

enum GraphName {
    Short(Term),
    Long,
    /// Nobody can tell any more which graph it was.
    Erased {
        is_known_readable: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum WrittenGraph {
    Default,
    Named(Term),
    AllNamed,
}

impl WrittenGraph {
    fn is_among(&self, graphs: &AllowedGraphs) -> bool {
        match self {
            Self::Default => graphs.allows_default(),
            Self::Named(name) => graphs.allows_term(name.as_ref()),
            Self::AllNamed => {
                graphs.rules().is_none_or(|rules| rules.len() > usize::from(graphs.allows_default()))
            }
        }
    }
}

pub struct LogPage {
    pub commits: Vec<ListedCommit>,
    /// The `before` of the next page, unless this is the last.
    pub next: Option<CommitNumber>,
}

impl Node {
    /// It has every write that was acknowledged before the call.
    pub async fn list_commits(&self, filter: &LogFilter, deadline: Instant) -> Result<LogPage> {
        self.list_in_turn(self.history_readers.turn(), filter, deadline).await
    }

    /// The commit after which no purge has taken any off the pages that were listed with `filter` before this call.
    /// `None` if all are there. It depends only on when purges ran, and so tells nothing of hidden graphs.
    pub async fn list_complete_after(
        &self,
        filter: &LogFilter,
        deadline: Instant,
    ) -> Result<Option<CommitNumber>> {
        if !filter.needs_names() {
            return Ok(None);
        }
        let latest = self.read_commit(deadline).await?;
        let layout = self.layout_with_history(latest).await?;
        let last = layout.purge.spares_after(latest.commit);
        Ok((last >= layout.timeline.first_listed().max(1)).then(|| layout.timeline.number_of(last)))
    }

    /// As [`Self::list_commits`], for the answer to a write, which no flood of readers holds up.
    pub async fn list_commits_for_write(&self, filter: &LogFilter, deadline: Instant) -> Result<LogPage> {
        self.list_in_turn(self.history_readers.write_turn(), filter, deadline).await
    }

    async fn list_in_turn<T>(
        &self,
        turn: impl Future<Output = Result<T>>,
        filter: &LogFilter,
        deadline: Instant,
    ) -> Result<LogPage> {
        let latest = self.read_commit(deadline).await?;
        let timeline = &self.layout_with_history(latest).await?.timeline;
        let before = filter.before.map_or(Ok(Commit::MAX), |number| timeline.end_before(number))?;
        // The layout may be ahead of the snapshot.
        let first = Some(timeline.first_listed()).filter(|&first| first <= latest.commit).unwrap_or(0);
        let _turn = turn.await?;
        let (through, mut notes) = self.latest_notes(latest.commit, deadline).await?;
        let (mut end, mut commits, mut names_bytes) = (before.min(latest.commit + 1), Vec::new(), 0);
        let mut graph_list = notes.graph_list;
        for _ in 0..PAGES_MAX {
            let is_wanted = |(commit, note): &&(Commit, CommitNote)| {
                (first..end).contains(commit) && filter.wants_author_of(note)
            };
            let wanted = Vec::from_iter(notes.latest().iter().rev().filter(is_wanted));
            let mut names = BTreeMap::new();
            for some in wanted.chunk_by(|a, b| timeline.epoch_of(a.0) == timeline.epoch_of(b.0)) {
                let targets = Vec::from_iter(some.iter().flat_map(|(_, note)| &note.graphs).copied());
                let epoch = timeline.epoch_of(some[0].0);
                names.insert(epoch, self.graph_names(&targets, epoch, &filter.readable, through).await?);
            }
            for (commit, note) in wanted {
                let epoch = timeline.epoch_of(*commit);
                let mut listed = ListedCommit {
                    commit: timeline.number_of(*commit),
                    time: SystemTime::UNIX_EPOCH + Duration::from_millis(note.unix_ms),
                    author: note.author.clone(),
                    graphs: Vec::new(),
                    has_more_graphs: note.has_more_graphs && filter.readable.is_all(),
                    may_hide_wanted: note.has_more_graphs && filter.readable.is_all(),
                    has_erased_graphs: false,
                    has_readable_erased_graphs: false,
                };
                listed.add(&note.graphs, &names[&epoch], &filter.readable);
                if note.has_more_graphs && !filter.readable.is_all() {
                    let written = WrittenGraphs::open(self, *commit, &mut graph_list, through).await?;
                    self.add_readable(&mut listed, written, (note, epoch), &filter.readable, through).await?;
                }
                if !listed.passes(filter) {
                    continue;
                }
                if commits.len() >= filter.limit || names_bytes > NAMES_BYTES_MAX {
                    let next = commits.last().map(|last: &ListedCommit| last.commit);
                    return Ok(LogPage { commits, next });
                }
                let bytes = |graph: &_| {
                    if let WrittenGraph::Named(name) = graph { name.as_ref().encoded().len() } else { 0 }
                };
                names_bytes += listed.author.len();
                names_bytes += listed.graphs.iter().map(bytes).sum::<usize>();
                commits.push(listed);
            }
            end = notes.latest().first().map_or(end, |(first, _)| end.min(*first));
            let Some((_, page)) = notes.page_towards(end).filter(|_| end > first) else {
                return Ok(LogPage { commits, next: None });
            };
            notes = self.read_page(page, through, Notes::of_page).await?;
        }
        Ok(LogPage { commits, next: Some(timeline.number_of(end)) })
    }

    /// No commit after the result, up to `through`, is listed.
    pub(crate) async fn last_write_through(&self, through: Commit, deadline: Instant) -> Result<Commit> {
        let (_, notes) = self.latest_notes(through, deadline).await?;
        let noted = notes.latest().iter().map(|&(commit, _)| commit).rfind(|&commit| commit <= through);
        let paged = notes.page_towards(Commit::MAX).map(|(stored_at, _)| stored_at.min(through));
        Ok(noted.or(paged).unwrap_or(through))
    }

    /// Adds the `readable` graphs that the note lacks, until it has as many as a note holds.
    async fn add_readable(
        &self,
        listed: &mut ListedCommit,
        mut written: WrittenGraphs,
        (note, epoch): (&CommitNote, CommitNumber),
        readable: &AllowedGraphs,
        at_least: Commit,
    ) -> Result<()> {
        let noted = FxHashSet::from_iter(&note.graphs);
        while listed.graphs.len() <= CommitNote::GRAPHS_MAX {
            let graphs = written.next(self).await?;
            if graphs.is_empty() {
                return Ok(());
            }
            let targets =
                Vec::from_iter(graphs.into_iter().map(GraphTarget::One).filter(|it| !noted.contains(it)));
            listed.add(&targets, &self.graph_names(&targets, epoch, readable, at_least).await?, readable);
        }
        listed.graphs.truncate(CommitNote::GRAPHS_MAX);
        (listed.has_more_graphs, listed.may_hide_wanted) = (true, true);
        Ok(())
    }

    /// Whether `later` is a revert of `commit`, and not just a write that has done the same.
    pub(super) async fn is_revert_of(
        &self,
        later: Commit,
        commit: Commit,
        deadline: Instant,
    ) -> Result<bool> {
        let (through, mut notes) = self.latest_notes(later, deadline).await?;
        while let Some((_, page)) = notes.page_towards(later + 1).filter(|(stored_at, _)| *stored_at > later)
        {
            notes = self.read_page(page, through, Notes::of_page).await?;
        }
        Ok(notes.reverts.contains(&(later, commit)))
    }

    pub(super) async fn read_page<T>(
        &self,
        page: Id,
        at_least: Commit,
        decode: fn(TermRef<'_>) -> Result<T>,
    ) -> Result<T> {
        let mut found = Err(Error::Internal("a page of the list of commits has no term".into()));
        let keep = |_, term: TermRef<'_>| {
            found = decode(term);
            true
        };
        self.visit_terms(vec![page], at_least, keep).await?;
        found
    }

    /// With the commit that they are of. A leader that has been deposed has older ones.
    pub(super) async fn latest_notes(&self, at_least: Commit, deadline: Instant) -> Result<(Commit, Notes)> {
        loop {
            match self.log().append(Record::ReadNotes, deadline).await? {
                Outcome::Notes { through, notes } if through >= at_least => return Ok((through, *notes)),
                Outcome::Notes { .. } => self.read_commit(deadline).await?,
                other => {
                    return Err(Error::Internal(format!("the log answered for its notes with {other:?}")));
                }
            };
        }
    }

    /// Without the graphs that are known not to be readable.
    async fn graph_names(
        &self,
        targets: &[GraphTarget],
        epoch: CommitNumber,
        readable: &AllowedGraphs,
        at_least: Commit,
    ) -> Result<FxHashMap<Id, GraphName>> {
        let ids = targets
            .iter()
            .filter_map(|target| if let GraphTarget::One(id) = target { Some(*id) } else { None });
        let (ids, erased) = self.partition_by_erasure(ids.collect(), at_least).await?;
        let marked = self.readable_among_erased(&erased, epoch, readable, at_least).await?;
        let name = |id| (id, GraphName::Erased { is_known_readable: marked.contains(&id) });
        let mut names = FxHashMap::from_iter(erased.into_iter().map(name));
        let keep = |id, name: TermRef<'_>| {
            if readable.allows_term(name) {
                let name = match name.encoded().len() <= NAME_BYTES_MAX {
                    true => GraphName::Short(name.to_owned()),
                    false => GraphName::Long,
                };
                names.insert(id, name);
            }
            true
        };
        self.visit_terms(ids, at_least, keep).await?;
        Ok(names)
    }
}

impl ListedCommit {
    fn add(&mut self, targets: &[GraphTarget], names: &FxHashMap<Id, GraphName>, readable: &AllowedGraphs) {
        let graphs = &mut self.graphs;
        for target in targets {
            match target {
                GraphTarget::One(Id::DEFAULT_GRAPH) => graphs.push(WrittenGraph::Default),
                GraphTarget::One(id) => match names.get(id) {
                    Some(GraphName::Short(name)) => graphs.push(WrittenGraph::Named(name.clone())),
                    Some(GraphName::Long) => (self.has_more_graphs, self.may_hide_wanted) = (true, true),
                    Some(GraphName::Erased { is_known_readable }) => {
                        self.has_more_graphs |= readable.is_all();
                        self.has_erased_graphs = true;
                        self.has_readable_erased_graphs |= is_known_readable;
                    }
                    None => {}
                },
                GraphTarget::Named => graphs.push(WrittenGraph::AllNamed),
                GraphTarget::All => {
                    graphs.retain(|graph| *graph != WrittenGraph::Default);
                    graphs.extend([WrittenGraph::Default, WrittenGraph::AllNamed]);
                }
            }
        }
        graphs.retain(|graph| graph.is_among(readable));
    }

    fn passes(&self, filter: &LogFilter) -> bool {
        let is_own_erased = self.has_erased_graphs && filter.reader.as_ref() == Some(&self.author);
        let is_seen = filter.readable.is_all()
            || is_own_erased
            || self.has_readable_erased_graphs
            || !self.graphs.is_empty();
        let is_wanted = filter.graphs.is_all() || self.graphs.iter().any(|it| it.is_among(&filter.graphs));
        self.may_hide_wanted || is_seen && is_wanted
    }
}

//! What one operation sees: a snapshot, with the changes of the operations before it laid over.

use std::slice::from_mut;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use hexad_exec::{Overlay, SharedOverlay};
use hexad_log::{ReadPattern, ReadPoint};
use hexad_model::{AnswerRows, Commit, Error, GraphTarget, Id, Quad, Result, TermList};
use hexad_runtime::Pool;
use oxiri::Iri;
use rustc_hash::FxHashMap;
use spargebra::Query;
use spargebra::algebra::{GraphPattern, QueryDataset};
use spargebra::term::{GraphName, Variable};

use super::changes::{Allowance, Changes};
use super::reads::{Domain, End, Graphs, Read};
use super::{UpdateRequest, graph_name, rights};
use crate::inference::Reader;
use crate::{
    Answer, AnswerSink, Explain, Node, Placeholders, QueryRequest, ReadScope, SnapshotChoice, Statement,
};

/// With more reads than this, all changes go into the overlay without being tested against each.
const FILTERED_READS_MAX: usize = 32;
/// A read is left as wide as it is if its domain has more values than this, or if it comes after this many
/// others that were narrowed.
const DOMAIN_VALUES_MAX: usize = 1000;
const NARROWED_READS_MAX: usize = 64;
/// Narrowed reads may fill one part in this many of a commit. The rest stay wide, so that they never make an update
/// too large.
const NARROWED_SHARE_INVERSE: usize = 4;
/// How many domains are asked for at once.
const PROBES_AT_ONCE: usize = 4;

pub(super) struct View<'a> {
    node: &'a Arc<Node>,
    request: &'a UpdateRequest,
    dataset: Option<&'a QueryDataset>,
    base_iri: Option<&'a Iri<String>>,
    at: ReadPoint,
    overlay: Option<Arc<SharedOverlay>>,
    statement: fn(Arc<Query>) -> Statement,
}

impl<'a> View<'a> {
    /// The view is right only for queries that stay within `reads`.
    pub async fn open(
        node: &'a Arc<Node>,
        request: &'a UpdateRequest,
        dataset: Option<&'a QueryDataset>,
        reads: &[Read],
        changes: &mut Changes,
    ) -> Result<Self> {
        let erased_at = node.log().layout().purge.erased_at;
        let overlay = overlay(node, request, reads, changes).await?;
        // Taken after the overlay's terms were numbered, so that the shards can spell them.
        let at = node.if_permitted(node.log().read_commit().await?).await?;
        // A later erasure makes the commit conflict.
        if overlay.is_some()
            && node.log().layout_at_least(at.layout_version).await?.purge.erased_at > erased_at
        {
            return Err(hexad_model::Error::Conflict("a purge may have erased the overlay's terms".into()));
        }
        let overlay = match overlay {
            Some(mut overlay) => {
                Box::pin(find_removed(node, request, &mut overlay, changes, at.commit)).await?;
                Some(Arc::new(node.share_overlay(overlay, changes.allowance.request_bytes())))
            }
            None => None,
        };
        Ok(Self { node, request, dataset, base_iri: None, at, overlay, statement: Statement::Parsed })
    }

    /// The snapshot `at`, with nothing laid over it.
    pub fn unchanged(node: &'a Arc<Node>, request: &'a UpdateRequest, at: ReadPoint) -> Self {
        Self { node, request, dataset: None, base_iri: None, at, overlay: None, statement: Statement::Parsed }
    }

    /// For [queries whose rows reach no client](Statement::Probe).
    pub fn probing(&self) -> Self {
        Self { overlay: self.overlay.clone(), statement: Statement::Probe, ..*self }
    }

    /// Sets the base against which `IRI()` resolves.
    pub fn with_base(self, base_iri: Option<&'a Iri<String>>) -> Self {
        Self { base_iri, ..self }
    }

    pub fn commit(&self) -> Commit {
        self.at.commit
    }

    pub fn may_read(&self, graph: &GraphName) -> bool {
        self.request.rights.read.allows(graph_name(graph))
    }

    /// A view for other queries of the same operation. `None` if the `changes` are too large for that.
    pub async fn reopened<'b>(
        &'b self,
        dataset: Option<&'b QueryDataset>,
        reads: &[Read],
        changes: &mut Changes,
    ) -> Result<Option<View<'b>>> {
        match View::open(self.node, self.request, dataset, reads, changes).await {
            Err(Error::OverBudget(_)) => Ok(None),
            view => Ok(Some(view?.with_base(self.base_iri))),
        }
    }

    /// The solutions of `pattern`, in memory.
    pub async fn select(
        &self,
        pattern: &GraphPattern,
        variables: &[Variable],
        is_distinct: bool,
        limit: Option<usize>,
    ) -> Result<Solutions> {
        let new_sink = || Ok(Solutions::new(self.node, self.request));
        Ok(self.select_into(pattern, variables, is_distinct, limit, new_sink).await?.sink)
    }

    /// Gives the solutions of `pattern` to a sink. A query that is run again gets a new one.
    pub async fn select_into<S: AnswerSink>(
        &self,
        pattern: &GraphPattern,
        variables: &[Variable],
        is_distinct: bool,
        limit: Option<usize>,
        new_sink: impl Fn() -> Result<S>,
    ) -> Result<Answer<S>> {
        let mut pattern =
            GraphPattern::Project { inner: Box::new(pattern.clone()), variables: variables.to_vec() };
        // Without variables, there is at most one distinct solution.
        let limit = if is_distinct && variables.is_empty() { Some(1) } else { limit };
        if is_distinct && limit != Some(1) {
            pattern = GraphPattern::Distinct { inner: Box::new(pattern) };
        }
        if limit.is_some() {
            pattern = GraphPattern::Slice { inner: Box::new(pattern), start: 0, length: limit };
        }
        let (dataset, base_iri) = (self.dataset.cloned(), self.base_iri.cloned());
        self.node.query(self.request_for(Query::Select { dataset, pattern, base_iri }), new_sink).await
    }

    /// For the axioms that it holds.
    pub fn reader(&self) -> Reader<'a> {
        let request =
            self.request_for(Query::Ask { dataset: None, pattern: GraphPattern::default(), base_iri: None });
        Reader { node: &**self.node, request, latest: self.at, commit: self.at.commit }
    }

    fn request_for(&self, query: Query) -> QueryRequest {
        QueryRequest {
            id: self.request.id,
            query: (self.statement)(Arc::new(query)),
            union_default_graph: false,
            deadline: self.request.deadline,
            explain: Explain::No,
            restartable: true,
            client: super::writer_name(&self.request.client),
            scope: ReadScope {
                snapshot: SnapshotChoice::OfWrite(self.at),
                graphs: self.request.rights.read.clone(),
            },
            overlay: self.overlay.clone(),
            held_bytes: self.request.held_bytes,
            held_up: Duration::ZERO,
        }
    }

    /// The patterns for the log to check, each narrowed to its domain if that is small.
    pub async fn read_patterns(&self, reads: &[Read], changes: &mut Changes) -> Result<Vec<ReadPattern>> {
        // A domain can be a long list, and thousands of reads can share it. So each is compared with the others
        // once, and is then known by its address.
        let (mut domains, mut positions) = (Vec::<&Domain>::new(), FxHashMap::default());
        for (_, domain) in reads.iter().filter_map(|read| read.narrowed.as_ref()).take(NARROWED_READS_MAX) {
            positions.entry(Arc::as_ptr(domain).addr()).or_insert_with(|| {
                domains.iter().position(|known| *known == &**domain).unwrap_or_else(|| {
                    domains.push(domain);
                    domains.len() - 1
                })
            });
        }
        let mut values = Vec::new();
        for some in domains.chunks(PROBES_AT_ONCE) {
            values.extend(try_join_all(some.iter().map(|domain| self.values(domain))).await?);
        }

        let mut patterns = Vec::new();
        let mut narrowed_count = 0;
        let narrowed_bytes_max = self.narrowed_bytes_max();
        let bytes_of = |terms: &TermList| terms.size_bytes() + terms.len() * size_of::<ReadPattern>();
        for read in reads.iter().filter(|read| self.may_find_any(read)) {
            let wide = changes.pattern(read);
            let narrowing = read.narrowed.as_ref().filter(|_| narrowed_count < NARROWED_READS_MAX);
            let narrowing = narrowing.and_then(|(end, domain)| {
                Some((*end, values[*positions.get(&Arc::as_ptr(domain).addr())?].as_ref()?))
            });
            let fits =
                |(_, terms): &(_, &TermList)| changes.narrowed_bytes + bytes_of(terms) <= narrowed_bytes_max;
            let Some((end, terms)) = narrowing.filter(fits) else {
                patterns.push(wide);
                continue;
            };
            narrowed_count += 1;
            changes.narrowed_bytes += bytes_of(terms);
            patterns.extend(terms.iter().map(|term| match (end, Some(changes.terms.id(term))) {
                (End::Subject, subject) => ReadPattern { subject, ..wide },
                (End::Object, object) => ReadPattern { object, ..wide },
            }));
        }
        let patterns = self.in_readable_graphs(patterns, changes);
        changes.note_reads(patterns.len())?;
        Ok(patterns)
    }

    /// A read of a hidden graph finds nothing, whatever is written. A conflict would tell the client what is.
    fn may_find_any(&self, read: &Read) -> bool {
        let readable = &self.request.rights.read;
        match &read.graphs {
            Graphs::Default => readable.allows_default(),
            Graphs::One(name) => readable.allows(name.as_ref()),
            Graphs::AnyNamed => true,
        }
    }

    /// Narrows reads of any named graph to those that the client may read, if its rights list them. Writes that it cannot
    /// see then do not conflict with it.
    fn in_readable_graphs(&self, mut patterns: Vec<ReadPattern>, changes: &mut Changes) -> Vec<ReadPattern> {
        let Some(names) = rights::listed_names(&self.request.rights.read) else { return patterns };
        let is_wide = |pattern: &ReadPattern| pattern.graph == GraphTarget::Named;
        let bytes = patterns.iter().filter(|it| is_wide(it)).count() * names.len() * size_of::<ReadPattern>();
        if changes.narrowed_bytes + bytes > self.narrowed_bytes_max() {
            patterns.retain(|it| !is_wide(it));
            patterns.push(ReadPattern {
                subject: None,
                predicate: None,
                object: None,
                graph: GraphTarget::Named,
            });
        } else {
            changes.narrowed_bytes += bytes;
        }
        for wide in Vec::from_iter(patterns.extract_if(.., |it| is_wide(it))) {
            let graphs = names.iter().map(|&name| GraphTarget::One(changes.id(name)));
            patterns.extend(graphs.map(|graph| ReadPattern { graph, ..wide }));
        }
        patterns
    }

    fn narrowed_bytes_max(&self) -> usize {
        self.node.log().record_bytes_max() / NARROWED_SHARE_INVERSE
    }

    /// `None` if they are too many.
    async fn values(&self, domain: &Domain) -> Result<Option<TermList>> {
        let mut values = TermList::default();
        match domain {
            Domain::Listed(terms) => {
                for term in terms.iter().take(DOMAIN_VALUES_MAX + 1) {
                    values.push_parts(oxrdf::Term::from(term.clone()).as_ref().into());
                }
            }
            Domain::Matched { .. } => {
                let (pattern, variable) = domain.pattern();
                let solutions = match self
                    .probing()
                    .select(&pattern, &[variable], true, Some(DOMAIN_VALUES_MAX + 1))
                    .await
                {
                    Err(Error::OverBudget(_)) => return Ok(None),
                    solutions => solutions?,
                };
                for batch in solutions.batches() {
                    (0..batch.rows)
                        .flat_map(|row| batch.row(row))
                        .flatten()
                        .for_each(|term| values.push(term));
                }
            }
        }
        Ok((values.len() <= DOMAIN_VALUES_MAX).then_some(values))
    }
}

/// The changes that `reads` can see, with real ids in the inserts. Most requests have none, and so need no commit to number
/// terms before their own.
async fn overlay(
    node: &Node,
    request: &UpdateRequest,
    reads: &[Read],
    changes: &mut Changes,
) -> Result<Option<Overlay>> {
    let patterns: Vec<_> = reads.iter().map(|read| changes.pattern(read)).collect();
    // A clause of plain triple patterns can see only the quads that match one. Any other clause is shown every
    // change, so that its answer never rests on what we infer about paths or graphs.
    let is_plain = reads.len() <= FILTERED_READS_MAX && reads.iter().all(|read| read.is_written);
    changes.spooled.check_unseen(&patterns, is_plain)?;
    let is_seen = |quad: &&Quad| !is_plain || patterns.iter().any(|read| matches(read, quad));
    let mut overlay = Overlay {
        clears: changes.clears.iter().copied().collect(),
        deletes: changes.deletes.iter().filter(is_seen).copied().collect(),
        inserts: changes.inserts.iter().filter(is_seen).copied().collect(),
    };
    if overlay.clears.is_empty() && overlay.deletes.is_empty() && overlay.inserts.is_empty() {
        return Ok(None);
    }

    changes.note_overlay(node.log().layout().placement.shards().len())?;
    let used = renumber(placeholders_in(&mut [], &mut overlay.inserts), changes);
    if !used.terms().is_empty() {
        let ids = node.intern(used.terms(), request.deadline).await?;
        placeholders_in(&mut [], &mut overlay.inserts).for_each(|id| *id = ids[id.counter() as usize]);
    }
    Ok(Some(overlay))
}

/// Gives the clears and deletes real ids, and drops those with a term that the snapshot `at` lacks. To number such a term
/// could store what a purge has erased.
async fn find_removed(
    node: &Node,
    request: &UpdateRequest,
    Overlay { clears, deletes, inserts: _ }: &mut Overlay,
    changes: &mut Changes,
    at: Commit,
) -> Result<()> {
    let used = renumber(placeholders_in(clears, deletes), changes);
    let ids = node.find(used.terms(), at, request.deadline).await?.ids;
    placeholders_in(clears, deletes).for_each(|id| *id = ids[id.counter() as usize].unwrap_or(*id));
    clears.retain_mut(|target| placeholders_in(from_mut(target), &mut []).next().is_none());
    deletes.retain_mut(|quad| placeholders_in(&mut [], from_mut(quad)).next().is_none());
    Ok(())
}

/// Makes placeholders of the `changes` into those of a list that has only their terms.
fn renumber<'a>(ids: impl Iterator<Item = &'a mut Id>, changes: &Changes) -> Placeholders {
    let mut used = Placeholders::default();
    ids.for_each(|id| *id = used.id(changes.terms.terms().get(id.counter() as usize)));
    used
}

fn placeholders_in<'a>(
    clears: &'a mut [GraphTarget],
    quads: &'a mut [Quad],
) -> impl Iterator<Item = &'a mut Id> {
    let graphs = clears.iter_mut().filter_map(|target| match target {
        GraphTarget::One(graph) => Some(graph),
        GraphTarget::Named | GraphTarget::All => None,
    });
    let ids = quads
        .iter_mut()
        .flat_map(|Quad { subject, predicate, object, graph }| [subject, predicate, object, graph]);
    graphs.chain(ids).filter(|id| id.is_temporary())
}

fn matches(read: &ReadPattern, quad: &Quad) -> bool {
    let columns =
        [(read.subject, quad.subject), (read.predicate, quad.predicate), (read.object, quad.object)];
    read.graph.contains(quad.graph)
        && columns.iter().all(|(wanted, id)| wanted.is_none_or(|wanted| wanted == *id))
}

/// A `WHERE` clause's whole answer, in memory.
pub(super) struct Solutions {
    batches: Vec<AnswerRows>,
    bytes: usize,
    allowance: Allowance,
}

impl Solutions {
    pub fn new(node: &Node, request: &UpdateRequest) -> Self {
        let allowance = Allowance::new(&node.env().memory, Pool::Query, request.held_bytes);
        Self { batches: Vec::new(), bytes: 0, allowance }
    }

    pub fn batches(&self) -> &[AnswerRows] {
        &self.batches
    }

    pub fn rows(&self) -> usize {
        self.batches.iter().map(|batch| batch.rows).sum()
    }
}

impl AnswerSink for Solutions {
    async fn rows(&mut self, rows: AnswerRows) -> Result<()> {
        // A row without columns still makes work.
        self.bytes += size_of::<AnswerRows>()
            + rows.terms.size_bytes()
            + rows.rows * rows.width.max(1) * size_of::<u32>();
        self.allowance.cover(self.bytes)?;
        self.batches.push(rows);
        Ok(())
    }
}

pub(super) struct RowCount(pub usize);

impl AnswerSink for RowCount {
    async fn rows(&mut self, rows: AnswerRows) -> Result<()> {
        self.0 += rows.rows;
        Ok(())
    }
}

//! Several queries on behalf of one request, at its snapshot and with its rights, whose rows the node itself works on.

use std::ops::Deref;
use std::sync::Arc;

use hexad_exec::{AnswerSink, Explain};
use hexad_log::ReadPoint;
use hexad_model::{AllowedGraphs, AnswerRows, Commit, CommitNumber, Error, Result, SnapshotName, TermRef};
use hexad_runtime::{Pool, Reservation};
use hexad_sparql::spelt_bytes;
use oxrdf::Term;
use tokio::sync::SetOnce;

use crate::{Confirmation, Node, QueryRequest, ReadScope, SnapshotChoice, Statement};

/// What a cell takes beside its text, in a vector that may be half empty, and in what is then made of it.
const CELL_BYTES: usize = 3 * size_of::<Term>();

/// `N` is a pointer to the node.
pub struct Reader<N> {
    pub(crate) node: N,
    /// Its own query plays no part.
    pub(crate) request: QueryRequest,
    /// What the log has confirmed for the request.
    pub(crate) latest: ReadPoint,
    pub(crate) commit: Commit,
}

/// One query of a [`Reader`].
pub struct Question {
    pub statement: Statement,
    /// Whether its default graph is the union of all that it sees.
    pub is_union: bool,
    /// It sees only these, as far as the request may.
    pub graphs: AllowedGraphs,
    /// What the caller holds for the statement.
    pub held_bytes: usize,
    pub bound: Bound,
}

/// The most memory that an answer may take.
#[derive(Clone, Copy)]
pub enum Bound {
    /// For rows that are written out, so each term also counts as it is spelt. Those that find no room are dropped.
    Cut(usize),
    /// No row may be missing. The function gives the error for that many bytes.
    Whole(usize, fn(usize) -> Error),
}

pub struct Rows {
    /// Row after row.
    pub cells: Vec<Option<Term>>,
    width: usize,
    pub count: usize,
    /// Whether further rows were dropped, for lack of room.
    pub is_cut: bool,
    pub memory: Reservation,
    bound: Bound,
}

impl<N: Deref<Target = Node>> Reader<N> {
    /// If the `request` is restartable, a failure may move a query to a later snapshot. That query then gets a conflict.
    pub async fn open(node: N, confirmed: Option<Confirmation>, mut request: QueryRequest) -> Result<Self> {
        let latest = match (&request.scope.snapshot, confirmed) {
            (&(SnapshotChoice::Fixed(point) | SnapshotChoice::OfWrite(point)), _) => point,
            (_, Some(latest)) => *latest.wait().await,
            _ => node.read_commit(request.deadline).await?,
        };
        let mut commit = latest.commit;
        match &mut request.scope.snapshot {
            SnapshotChoice::Past(name) => {
                commit = node.past_point(name, latest).await?.commit;
                // A tag may be deleted, and given to another commit.
                *name = SnapshotName::Number(node.number_of(commit));
            }
            snapshot @ SnapshotChoice::Latest if !request.restartable => {
                *snapshot = SnapshotChoice::Fixed(latest)
            }
            _ => {}
        }
        Ok(Self { node, request, latest, commit })
    }

    pub async fn commit_number(&self) -> Result<CommitNumber> {
        self.node.log().layout_at_least(self.latest.layout_version).await?;
        Ok(self.node.number_of(self.commit))
    }

    pub fn readable(&self) -> &AllowedGraphs {
        &self.request.scope.graphs
    }

    pub(crate) fn confirmation(&self) -> Option<Confirmation> {
        Some(Arc::new(SetOnce::new_with(Some(self.latest))))
    }

    pub async fn ask(&self, question: &Question) -> Result<Rows> {
        let graphs = question.graphs.intersection(self.readable());
        let request = QueryRequest {
            union_default_graph: question.is_union,
            explain: Explain::No,
            restartable: true,
            scope: ReadScope { snapshot: self.request.scope.snapshot.clone(), graphs },
            held_bytes: self.request.held_bytes + question.held_bytes,
            ..self.request.with_query(question.statement.clone())
        };
        let node: &Node = &self.node;
        let new_sink = || {
            let memory = node.env().memory.empty(Pool::Query);
            Ok(Rows { cells: Vec::new(), width: 0, count: 0, is_cut: false, memory, bound: question.bound })
        };
        let answer = node.query_from(self.confirmation(), None, request, new_sink).await?;
        match answer.commit == self.commit {
            true => Ok(answer.sink),
            false => Err(Error::Conflict("a part of the request was read at another snapshot".into())),
        }
    }
}

impl Rows {
    pub fn iter(&self) -> impl Iterator<Item = &[Option<Term>]> {
        (0..self.count).map(|row| &self.cells[row * self.width..][..self.width])
    }

    fn cell_bytes(&self, cell: Option<TermRef<'_>>) -> usize {
        let text = cell.map_or("", |term| term.encoded());
        CELL_BYTES + text.len() + if let Bound::Cut(_) = self.bound { spelt_bytes(text) } else { 0 }
    }
}

impl AnswerSink for Rows {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        let (Bound::Cut(bytes_max) | Bound::Whole(bytes_max, _)) = self.bound;
        let mut bytes = self.memory.bytes();
        let mut taken = 0;
        while taken < batch.rows && !self.is_cut {
            let row_bytes: usize = batch.row(taken).map(|cell| self.cell_bytes(cell)).sum();
            match self.bound {
                _ if bytes + row_bytes <= bytes_max => (bytes, taken) = (bytes + row_bytes, taken + 1),
                Bound::Cut(_) => self.is_cut = true,
                Bound::Whole(_, refusal) => return Err(refusal(bytes_max)),
            }
        }
        if !self.memory.try_resize(bytes) {
            return Err(Error::Overloaded("there is no memory for this request just now".into()));
        }
        let cells = (0..taken).flat_map(|row| batch.row(row));
        self.cells.extend(cells.map(|cell| cell.map(|term| term.to_rdf().into_owned())));
        self.width = batch.width;
        self.count += taken;
        Ok(())
    }
}

//! Finished rows, on their way from the engine to a result writer.

use crate::{Id, TermList, TermRef};

/// A slice of an answer. Each distinct term is held once, so a writer need escape it only once.
#[derive(Debug, Clone, Default)]
pub struct AnswerRows {
    pub terms: TermList,
    pub rows: usize,
    pub width: usize,
    /// Row after row: an index into `terms`, or [`AnswerRows::UNBOUND`].
    pub cells: Vec<u32>,
    /// Empty unless the sink has asked for ids. Then it is laid out as `cells`, which may be unbound where this has a
    /// stored or inline id. In place of any other id it has [`Id::UNBOUND`].
    pub ids: Vec<Id>,
}

impl AnswerRows {
    pub const UNBOUND: u32 = u32::MAX;

    pub fn row(&self, row: usize) -> impl ExactSizeIterator<Item = Option<TermRef<'_>>> {
        let cells = &self.cells[row * self.width..][..self.width];
        cells.iter().map(|&cell| (cell != Self::UNBOUND).then(|| self.terms.get(cell as usize)))
    }
}

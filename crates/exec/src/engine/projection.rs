//! Computes the text that [only the answer reads](hexad_plan::Projection) as its rows are written, so that it needs no ids.

use futures::future::BoxFuture;
use hexad_model::{AnswerRows, Id, Inline, Result, TermKind, TermList, TermRef};
use hexad_plan::{Projection, Select, Var};
use hexad_sparql::{Computed, Row};

use super::answer::{self, AnySink};
use crate::operator::Metered;
use crate::planner::Planner;
use crate::worker::Context;

/// The rows are handed on whenever they have this much text.
const PIECE_BYTES: usize = 256 << 10;
/// A cell whose value has not been worked out yet.
const UNKNOWN: u32 = AnswerRows::UNBOUND - 1;

pub(super) async fn answer(
    context: &Context,
    planner: &mut Planner<'_>,
    select: &Select,
    sink: &mut dyn AnySink,
) -> Result<()> {
    let Some(projection) = select.without_projected_text() else {
        return answer::answer(context, planner, select, sink).await;
    };
    let mut sink =
        Projecting { context, projection: &projection, columns: &select.columns, sink, formulas: Vec::new() };
    Box::pin(answer::answer(context, planner, &projection.select, &mut sink)).await
}

/// Takes rows with the columns of `projection`, and gives `sink` rows with `columns`.
struct Projecting<'a> {
    context: &'a Context,
    projection: &'a Projection,
    columns: &'a [Var],
    sink: &'a mut dyn AnySink,
    /// One for each of the projection's, once there has been a row.
    formulas: Vec<Metered<'a>>,
}

impl AnySink for Projecting<'_> {
    fn boxed_rows(&mut self, rows: AnswerRows) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.project(rows))
    }

    fn wants_ids(&self) -> bool {
        false
    }
}

impl Projecting<'_> {
    async fn project(&mut self, rows: AnswerRows) -> Result<()> {
        let (context, Projection { select, formulas }) = (self.context, self.projection);
        for (_, expr) in &formulas[self.formulas.len()..] {
            self.formulas.push(Metered::new(context, expr)?);
        }
        // For each column: its formula, and the one variable that decides it, if it has those.
        let makers = Vec::from_iter(self.columns.iter().map(|&column| {
            let Some(position) = formulas.iter().position(|(var, _)| *var == column) else {
                return (None, Some(column));
            };
            let read = formulas[position].1.columns();
            (Some(position), read.first().copied().filter(|_| read.len() == 1))
        }));
        let (width, mut grant) = (makers.len(), context.grant());
        let (mut terms, mut cells) = (TermList::default(), Vec::new());
        // For each of the given terms: the column that it last decided, and what came of it.
        let mut known = vec![(0, UNKNOWN); rows.terms.len()];
        for row in 0..rows.rows {
            let given = Given { rows: &rows, vars: &select.columns, row };
            for (column, &(formula, decider)) in makers.iter().enumerate() {
                let known = decider.and_then(|var| known.get_mut(given.cell(var) as usize));
                if let Some(&(_, cell)) = known.as_deref().filter(|it| it.0 == column && it.1 != UNKNOWN) {
                    cells.push(cell);
                    continue;
                }
                let value = match formula {
                    Some(formula) => self.formulas[formula].evaluator.value(&given)?,
                    None => Some(Computed::Id(given.name(self.columns[column])))
                        .filter(|it| !matches!(it, Computed::Id(Id::UNBOUND))),
                };
                cells.push(value.map_or(AnswerRows::UNBOUND, |value| given.spell(&value, &mut terms)));
                known.into_iter().for_each(|known| *known = (column, cells[cells.len() - 1]));
                if terms.size_bytes() > PIECE_BYTES {
                    grant.reserve_required(2 * terms.size_bytes(), "computing a row of the answer")?;
                }
                if let Some(formula) = formula
                    && self.formulas[formula].pay(context)?.is_break()
                {
                    context.pace(0).await?;
                }
            }
            if terms.size_bytes() + size_of_val(&cells[..]) > PIECE_BYTES || row + 1 == rows.rows {
                let (terms, cells) = (std::mem::take(&mut terms), std::mem::take(&mut cells));
                context.pace(cells.len()).await?;
                self.sink
                    .boxed_rows(AnswerRows {
                        terms,
                        rows: cells.len() / width,
                        width,
                        cells,
                        ids: Vec::new(),
                    })
                    .await?;
                known.fill((0, UNKNOWN));
            }
        }
        Ok(())
    }
}

/// A row that has only text. Each term's place in the list stands in for its id.
struct Given<'a> {
    rows: &'a AnswerRows,
    vars: &'a [Var],
    row: usize,
}

impl Given<'_> {
    fn cell(&self, var: Var) -> u32 {
        let column = self.vars.iter().position(|other| *other == var);
        column.map_or(AnswerRows::UNBOUND, |column| self.rows.cells[self.row * self.rows.width + column])
    }

    fn name(&self, var: Var) -> Id {
        match self.cell(var) {
            AnswerRows::UNBOUND => Id::UNBOUND,
            cell => Id::stored(self.rows.terms.get(cell as usize).kind(), 0, cell.into()),
        }
    }

    /// Adds the value's term to `terms`, and gives its place there.
    fn spell(&self, value: &Computed, terms: &mut TermList) -> u32 {
        match value {
            Computed::Term(term) => terms.push(term.as_ref()),
            Computed::Id(id) => match Inline::from_id(*id) {
                Some(value) => terms.push(value.to_term().as_ref()),
                None => terms.push(self.rows.terms.get(id.counter() as usize)),
            },
        }
        terms.len() as u32 - 1
    }
}

impl Row for Given<'_> {
    fn id(&self, var: Var) -> Id {
        let name = self.name(var);
        let is_literal = name.kind() == Some(TermKind::Literal);
        is_literal.then(|| Inline::id_of(self.term(var))).flatten().unwrap_or(name)
    }

    fn term(&self, var: Var) -> TermRef<'_> {
        self.rows.terms.get(self.cell(var) as usize)
    }
}

//! `FILTER` and `BIND`. Text is fetched only for the ids that the expression cannot do without.

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::{Id, Result, Term, TermKind, TermRef};
use hexad_plan::Var;
use hexad_sparql::{Comparison, Computed, Evaluator, Expr, compare_ids};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Rows;
use crate::budget::{Grant, SMALL_BYTES};
use crate::physical::truth;
use crate::rows::Batch;
use crate::worker::{Context, Terms};

/// Computed terms are sent to their shards once this many bytes of them wait.
const COMPUTED_BYTES_MAX: usize = 256 << 10;
const WAITING_TERM_BYTES: usize = 64;
/// An expression on text takes about as long as this many rows of a join, to fetch the text.
const TEXT_ROW_WORK: usize = 16;
/// An evaluator's steps that take as long as one row of a join.
const STEPS_PER_ROW: usize = 32;
/// A filter on ids handles a batch without a pause, so it must be short.
const BY_IDS_OPERATORS_MAX: usize = 32;

pub(super) struct Row<'a> {
    pub batch: &'a Batch,
    pub terms: &'a Terms,
    pub row: usize,
}

impl<'a> Row<'a> {
    /// A value of this row as an id, with its text if that is at hand.
    #[inline]
    pub fn spell(&self, value: &'a Option<Computed>) -> (Id, Option<TermRef<'a>>) {
        match value {
            None => (Id::UNBOUND, None),
            Some(Computed::Term(term)) => (Id::nameless(term.as_ref().kind()), Some(term.as_ref())),
            Some(Computed::Id(id)) => {
                let mut fetched = self.terms.columns.iter().map(|(var, _)| *var);
                let source = fetched.find(|&var| hexad_sparql::Row::id(self, var) == *id);
                (*id, source.and_then(|var| self.terms.get(var, self.row)))
            }
        }
    }
}

impl hexad_sparql::Row for Row<'_> {
    #[inline]
    fn id(&self, var: usize) -> Id {
        self.batch.get(var).map_or(Id::UNBOUND, |ids| ids[self.row])
    }

    #[inline]
    fn term(&self, var: usize) -> TermRef<'_> {
        self.terms.get(var, self.row).expect("the expression asked for this column's terms")
    }
}

/// An evaluator that gives way to other tasks when its rows are costly, and whose memory is reserved.
pub(super) struct Metered<'e> {
    pub evaluator: Evaluator<'e>,
    grant: Grant,
    base_bytes: usize,
}

impl<'e> Metered<'e> {
    pub fn new(context: &Context, expr: &'e Expr) -> Result<Self> {
        // No two evaluators may draw the same random numbers or blank nodes.
        let mut settings = context.header.context.clone();
        settings.seed ^= context.engine.env.random.u64();
        // Each has a copy of the base IRI, and one task can have thousands.
        let (mut grant, base_bytes) = (context.grant(), settings.base_iri.as_ref().map_or(0, String::len));
        grant.reserve_required(base_bytes, "evaluating expressions")?;
        let mut row_grant = context.grant();
        let evaluator = Evaluator::new(expr, &settings)?
            .reserving(move |bytes| row_grant.reserve_required(bytes, "evaluating an expression"));
        Ok(Self { evaluator, grant, base_bytes })
    }

    /// After each row.
    #[inline]
    pub async fn pay(&mut self, context: &Context) -> Result<()> {
        let Some(toll) = self.evaluator.take_toll() else { return Ok(()) };
        self.grant.reserve_required(self.base_bytes + toll.held_bytes, "regular expressions")?;
        context.pace(toll.steps / STEPS_PER_ROW).await
    }
}

/// A row that occurs twice gets two different random numbers.
pub(super) fn separately<'a>(context: &'a Context, expr: &Expr, mut input: Rows<'a>) -> Rows<'a> {
    if expr.is_deterministic() {
        return input;
    }
    Box::pin(try_stream! {
        while let Some(batch) = input.try_next().await? {
            for piece in batch.expand(context.batch_rows(0)) {
                yield piece;
            }
        }
    })
}

pub(super) fn work(terms: &Terms) -> usize {
    terms.rows.len() * if terms.list.is_empty() { 1 } else { TEXT_ROW_WORK }
}

/// Which rows pass, if their ids decide that in every row and none is an error. It works a column at a time.
fn test_by_ids(expr: &Expr, batch: &Batch) -> Option<Vec<bool>> {
    fn each<T>(
        values: impl ExactSizeIterator<Item = T>,
        test: impl Fn(T) -> Option<bool>,
    ) -> Option<Vec<bool>> {
        let mut passed = Vec::with_capacity(values.len());
        for value in values {
            passed.push(test(value)?);
        }
        Some(passed)
    }
    if let Some((var, comparison, constant)) = expr.as_bound() {
        return each(batch.get(var)?.iter(), |&id| Some(comparison.holds(compare_ids(id, constant)?)));
    }
    match expr {
        Expr::Not(operand) => {
            let mut passed = test_by_ids(operand, batch)?;
            passed.iter_mut().for_each(|passes| *passes = !*passes);
            Some(passed)
        }
        Expr::And(operands) | Expr::Or(operands) => {
            let needs_all = matches!(expr, Expr::And(_));
            let mut passed = vec![needs_all; batch.len];
            for operand in operands {
                for (passes, also) in passed.iter_mut().zip(test_by_ids(operand, batch)?) {
                    *passes = if needs_all { *passes & also } else { *passes | also };
                }
            }
            Some(passed)
        }
        Expr::Bound(var) => each(batch.column(*var).iter(), |id| Some(id.is_bound())),
        // The outcome of an `EXISTS` has been found already.
        Expr::Exists(var) => each(batch.get(*var)?.iter(), |&id| Some(id == truth(true))),
        Expr::SameTerm(pair) => match **pair {
            [Expr::Column(a), Expr::Column(b)] => each(batch.get(a)?.iter().zip(batch.get(b)?), |(a, b)| {
                (a.is_bound() && b.is_bound()).then_some(a == b)
            }),
            [Expr::Column(var), Expr::Inline(other)] => {
                each(batch.get(var)?.iter(), |&id| id.is_bound().then_some(id == other))
            }
            _ => None,
        },
        Expr::Compare(comparison, pair) if let [Expr::Column(a), Expr::Column(b)] = **pair => {
            each(batch.get(a)?.iter().zip(batch.get(b)?), |(&a, &b)| {
                // Literals are equal by value, but an IRI or a blank node equals only itself.
                let has_resource = a.kind()?.min(b.kind()?) != TermKind::Literal;
                if has_resource && *comparison == Comparison::Equal {
                    return Some(a == b);
                }
                Some(comparison.holds(compare_ids(a, b)?))
            })
        }
        _ => None,
    }
}

pub(super) fn filter<'a>(context: &'a Context, expr: &'a Expr, input: Rows<'a>) -> Rows<'a> {
    Box::pin(try_stream! {
        let (mut metered, vars) = (None, expr.columns_needing_terms());
        let is_short = expr.count(|_| true) <= BY_IDS_OPERATORS_MAX;
        let depends_on_one_term = expr.columns().len() == 1 && expr.is_deterministic();
        for await batch in separately(context, expr, input) {
            let batch = batch?;
            let mut passed = is_short.then(|| test_by_ids(expr, &batch)).flatten().unwrap_or_default();
            context.pace(passed.len() / 4).await?;
            while passed.len() < batch.len {
                let metered = match &mut metered {
                    Some(metered) => metered,
                    None => metered.insert(Metered::new(context, expr)?),
                };
                let terms = context.terms(&batch, &vars, passed.len()).await?;
                // A join repeats its terms, and each needs to be tested only once.
                let cells = terms.columns.first().filter(|_| depends_on_one_term).map_or(&[][..], |(_, cells)| cells);
                let mut verdicts = vec![None; if cells.is_empty() { 0 } else { terms.list.len() }];
                for row in terms.rows.clone() {
                    let verdict = cells.get(row - terms.rows.start).and_then(|&cell| verdicts.get_mut(cell as usize));
                    if let Some(Some(passes)) = verdict {
                        passed.push(*passes);
                        continue;
                    }
                    let passes = metered.evaluator.test(&Row { batch: &batch, terms: &terms, row })?;
                    verdict.into_iter().for_each(|verdict| *verdict = Some(passes));
                    passed.push(passes);
                    metered.pay(context).await?;
                }
                context.pace(work(&terms)).await?;
            }
            yield batch.filter(|row| passed[row]);
        }
    })
}

pub(super) fn extend<'a>(context: &'a Context, var: Var, expr: &'a Expr, input: Rows<'a>) -> Rows<'a> {
    Box::pin(try_stream! {
        let (mut metered, vars) = (Metered::new(context, expr)?, expr.columns_needing_terms());
        for await batch in separately(context, expr, input) {
            let (batch, mut values) = (batch?, Values::new(context));
            while values.len() < batch.len {
                let terms = context.terms(&batch, &vars, values.len()).await?;
                for row in terms.rows.clone() {
                    let is_due = values.push(metered.evaluator.value(&Row { batch: &batch, terms: &terms, row })?)?;
                    metered.pay(context).await?;
                    if is_due {
                        values.number(context).await?;
                    }
                }
                context.pace(work(&terms)).await?;
            }
            yield batch.bind([(var, values.finish(context).await?)]);
        }
    })
}

/// A column of computed values, some of which still wait for their ids.
pub(super) struct Values {
    ids: Vec<Id>,
    /// Each term with its rows.
    waiting: FxHashMap<Term, SmallVec<[u32; 2]>>,
    waiting_bytes: usize,
    /// For the waiting terms, and for their copy in a call. Every task of a node may be waiting for such a call.
    grant: Grant,
    reserved_bytes: usize,
}

impl Values {
    pub fn new(context: &Context) -> Self {
        let (ids, waiting) = Default::default();
        Self { ids, waiting, waiting_bytes: 0, grant: context.grant(), reserved_bytes: 0 }
    }

    fn len(&self) -> usize {
        self.ids.len()
    }

    /// Returns whether it is time to call [`Values::number`].
    pub fn push(&mut self, value: Option<Computed>) -> Result<bool> {
        match value {
            Some(Computed::Id(id)) => self.ids.push(id),
            Some(Computed::Term(term)) => {
                self.waiting_bytes += term.as_ref().encoded().len() + WAITING_TERM_BYTES;
                self.waiting.entry(term).or_default().push(self.ids.len() as u32);
                self.ids.push(Id::UNBOUND);
            }
            None => self.ids.push(Id::UNBOUND),
        }
        if self.waiting_bytes <= COMPUTED_BYTES_MAX && self.try_cover() {
            return Ok(false);
        }
        // The caller may pause first, and gives up what it had reserved for making the value.
        if self.waiting_bytes > self.reserved_bytes + 2 * SMALL_BYTES {
            self.grant.reserve_required(self.waiting_bytes, "numbering computed terms")?;
        }
        Ok(true)
    }

    /// Whether the waiting terms are few, or have their memory.
    fn try_cover(&mut self) -> bool {
        let bytes = 2 * self.waiting_bytes;
        if bytes > self.reserved_bytes + SMALL_BYTES {
            if !self.grant.try_reserve_spillable(bytes) {
                return false;
            }
            self.reserved_bytes = bytes;
        }
        true
    }

    pub async fn number(&mut self, context: &Context) -> Result<()> {
        // Short terms are numbered as soon as they find no room, so this takes a long one.
        if 2 * self.waiting_bytes > self.reserved_bytes + 2 * SMALL_BYTES {
            self.grant.reserve_required(2 * self.waiting_bytes, "numbering computed terms")?;
        }
        let terms: Vec<TermRef<'_>> = self.waiting.keys().map(Term::as_ref).collect();
        let ids = context.intern(&terms).await?;
        for (rows, (id, _)) in self.waiting.values().zip(ids) {
            rows.iter().for_each(|&row| self.ids[row as usize] = id);
        }
        self.waiting.clear();
        self.grant.release();
        (self.waiting_bytes, self.reserved_bytes) = (0, 0);
        Ok(())
    }

    pub async fn finish(mut self, context: &Context) -> Result<Vec<Id>> {
        self.number(context).await?;
        Ok(self.ids)
    }
}

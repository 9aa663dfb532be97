//! `FILTER` and `BIND`. Text is fetched only for the ids that the expression cannot do without.

use std::ops::ControlFlow::{Break, Continue};

use hexad_model::{Id, Inline, Result, Term, TermKind};
use hexad_plan::Var;
use hexad_sparql::{Arithmetic, Comparison, Evaluator, Expr, Function, compare_ids};

use super::Site;
use super::by_type::Represented;
use super::clues::ClueFilter;
use super::step::{BoxOperator, Input, Need, Operator, Progress, Step};
use super::text::{Reader, Values};
use crate::budget::Grant;
use crate::physical::truth;
use crate::rows::Batch;

/// An evaluator's steps that take as long as one row of a join.
const STEPS_PER_ROW: usize = 32;
/// A filter on ids handles a batch without a pause, so it must be short.
const BY_IDS_OPERATORS_MAX: usize = 32;

/// An evaluator that gives way to other tasks when its rows are costly, and whose memory is reserved.
pub(crate) struct Metered<'e> {
    pub evaluator: Evaluator<'e>,
    grant: Grant,
    base_bytes: usize,
}

impl<'e> Metered<'e> {
    pub fn new(site: &dyn Site, expr: &'e Expr) -> Result<Self> {
        // No two evaluators may draw the same random numbers or blank nodes.
        let mut settings = site.scope().expressions.clone();
        settings.seed ^= site.env().random.u64();
        // Each has a copy of the base IRI, and one task can have thousands.
        let (mut grant, base_bytes) = (site.grant(), settings.base_iri.as_ref().map_or(0, String::len));
        grant.reserve_required(base_bytes, "evaluating expressions")?;
        let mut row_grant = site.grant();
        let evaluator = Evaluator::new(expr, &settings)?
            .reserving(move |bytes| row_grant.reserve_required(bytes, "evaluating an expression"));
        Ok(Self { evaluator, grant, base_bytes })
    }

    /// After each row. It breaks off now and then, for a pause.
    #[inline]
    pub fn pay(&mut self, site: &dyn Site) -> Result<Progress> {
        let Some(toll) = self.evaluator.take_toll() else { return Ok(Continue(())) };
        self.grant.reserve_required(self.base_bytes + toll.held_bytes, "regular expressions")?;
        site.spend(toll.steps / STEPS_PER_ROW);
        Ok(Break(Step::Worked))
    }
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
    if let Some((var, comparison, date)) = as_bound_on_spelled_date(expr) {
        let compare = |&id: &Id| has_ordered_spelling(id).then(|| comparison.holds(id.cmp(&date)));
        return each(batch.get(var)?.iter(), compare);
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
        Expr::Call(..) if let Some((var, kinds)) = expr.as_test_of_kind() => {
            each(batch.get(var)?.iter(), |id| Some(id.kind()? == kinds[0]))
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
        Expr::Compare(comparison, pair) => {
            let (a, b) = (integers(&pair[0], batch)?, integers(&pair[1], batch)?);
            Some(a.iter().zip(&b).map(|(a, b)| comparison.holds(a.cmp(b))).collect())
        }
        _ => None,
    }
}

/// The value of `expr` in each row, if it only adds, subtracts and multiplies integers, and all fit in a word.
fn integers(expr: &Expr, batch: &Batch) -> Option<Vec<i64>> {
    let integer =
        |id: &Id| if let Inline::Integer(value) = Inline::from_id(*id)? { Some(value) } else { None };
    match expr {
        Expr::Column(var) => batch.get(*var)?.iter().map(integer).collect(),
        Expr::Inline(id) => Some(vec![integer(id)?; batch.len]),
        Expr::Arithmetic(operator, pair) if *operator != Arithmetic::Divide => {
            let mut values = integers(&pair[0], batch)?;
            for (value, other) in values.iter_mut().zip(integers(&pair[1], batch)?) {
                *value = match operator {
                    Arithmetic::Add => value.checked_add(other),
                    Arithmetic::Subtract => value.checked_sub(other),
                    Arithmetic::Multiply => value.checked_mul(other),
                    Arithmetic::Divide => None,
                }?;
            }
            Some(values)
        }
        _ => None,
    }
}

/// For `STR(?date) < "2020-01-31"`, which is how a query compares dates if it is to run on any store.
fn as_bound_on_spelled_date(expr: &Expr) -> Option<(Var, Comparison, Id)> {
    let Expr::Compare(comparison, pair) = expr else { return None };
    let [Expr::Call(Function::Str, operand), Expr::Constant(constant)] = &**pair else { return None };
    let ([Expr::Column(var)], Some(string)) = (&operand[..], constant.as_ref().encoded().strip_prefix('"'))
    else {
        return None;
    };
    let date = Inline::id_of(Term::typed(string, "http://www.w3.org/2001/XMLSchema#date").as_ref())?;
    has_ordered_spelling(date).then_some((*var, *comparison, date))
}

/// Dates whose years have four digits are spelled in the order of their ids.
fn has_ordered_spelling(id: Id) -> bool {
    matches!(Inline::from_id(id), Some(Inline::Date { year: ..=9999, .. }))
}

struct Filter<'a> {
    site: &'a dyn Site,
    expr: &'a Expr,
    is_short: bool,
    clues: ClueFilter,
    /// Made when ids first fail to decide.
    by_rows: Option<Box<RowTest<'a>>>,
    /// The batch that is being tested row by row.
    batch: Option<Batch>,
    /// The rows that those stand for, if not for themselves.
    represented: Option<Box<Represented>>,
}

struct RowTest<'a> {
    metered: Metered<'a>,
    reader: Reader,
    depends_on_one_term: bool,
    /// For each of the reader's terms. A join repeats its terms, and each needs to be tested only once.
    verdicts: Vec<Option<bool>>,
    passed: Vec<bool>,
}

pub(super) fn filter<'a>(site: &'a dyn Site, expr: &'a Expr) -> BoxOperator<'a> {
    let is_short = expr.count(|_| true) <= BY_IDS_OPERATORS_MAX;
    Box::new(Filter {
        site,
        expr,
        is_short,
        clues: ClueFilter::default(),
        by_rows: None,
        batch: None,
        represented: None,
    })
}

impl Operator for Filter<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        let batch = match self.batch.take() {
            None => input.take().map(|batch| self.clues.apply(self.site, self.expr, batch)).transpose()?,
            begun => begun,
        };
        let Some(mut batch) = batch.filter(|batch| !batch.is_empty()) else { return Ok(input.lack()) };
        let is_begun = self.by_rows.as_ref().is_some_and(|test| !test.passed.is_empty());
        if self.is_short
            && !is_begun
            && let Some(passed) = test_by_ids(self.expr, &batch)
        {
            self.site.spend(batch.len / 4);
            return Ok(Step::Rows(batch.filter(|row| passed[row])));
        }
        if self.is_short && !is_begun {
            self.represented = Represented::take(self.site, self.expr, &mut batch)?.map(Box::new);
        }
        let test = match &mut self.by_rows {
            Some(test) => test,
            None => self.by_rows.insert(Box::new(RowTest::new(self.site, self.expr)?)),
        };
        Ok(match test.run(self.site, &batch)? {
            Continue(passed) if let Some(all) = self.represented.take() => Step::Rows(all.filter(&passed)),
            Continue(passed) => Step::Rows(batch.filter(|row| passed[row])),
            Break(step) => {
                self.batch = Some(batch);
                step
            }
        })
    }

    fn need(&mut self) -> Need<'_> {
        let (test, batch) = self.by_rows.as_mut().zip(self.batch.as_ref()).expect("it is testing rows");
        Need::Text(&mut test.reader, batch)
    }
}

impl<'a> RowTest<'a> {
    fn new(site: &dyn Site, expr: &'a Expr) -> Result<Self> {
        Ok(Self {
            metered: Metered::new(site, expr)?,
            reader: Reader::new(expr.columns_needing_terms()),
            depends_on_one_term: expr.columns().len() == 1 && expr.is_deterministic(),
            verdicts: Vec::new(),
            passed: Vec::new(),
        })
    }

    /// Which rows pass.
    fn run(&mut self, site: &dyn Site, batch: &Batch) -> Result<Progress<Vec<bool>>> {
        self.passed.resize(batch.len, false);
        let progress = self.reader.for_each(site, batch, |row| {
            let position = row.row - row.terms.rows.start;
            let cells = row.terms.columns.first().filter(|_| self.depends_on_one_term);
            if position == 0 && cells.is_some() {
                self.verdicts = vec![None; row.terms.list.len()];
            }
            let verdict = cells.and_then(|(_, cells)| self.verdicts.get_mut(cells[position] as usize));
            if let Some(Some(passes)) = verdict {
                self.passed[row.row] = *passes;
                return Ok(Continue(()));
            }
            let passes = self.metered.evaluator.test(row)?;
            verdict.into_iter().for_each(|verdict| *verdict = Some(passes));
            self.passed[row.row] = passes;
            self.metered.pay(site)
        })?;
        Ok(progress.map_continue(|()| std::mem::take(&mut self.passed)))
    }
}

struct Extend<'a> {
    site: &'a dyn Site,
    var: Var,
    expr: &'a Expr,
    metered: Metered<'a>,
    reader: Reader,
    values: Values,
    batch: Batch,
    represented: Option<Box<Represented>>,
    /// Whether it last broke off for ids, and not for text.
    needs_ids: bool,
    is_evaluated: bool,
}

pub(super) fn extend<'a>(site: &'a dyn Site, var: Var, expr: &'a Expr) -> Result<BoxOperator<'a>> {
    let (metered, reader) = (Metered::new(site, expr)?, Reader::new(expr.columns_needing_terms()));
    let (values, batch) = (Values::new(site), Batch::default());
    Ok(Box::new(Extend {
        site,
        var,
        expr,
        metered,
        reader,
        values,
        batch,
        represented: None,
        needs_ids: false,
        is_evaluated: false,
    }))
}

impl Operator for Extend<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        if self.batch.is_empty() {
            let Some(batch) = input.take() else { return Ok(input.lack()) };
            (self.batch, self.is_evaluated) = (batch, false);
            self.represented = Represented::take(self.site, self.expr, &mut self.batch)?.map(Box::new);
        }
        self.needs_ids = false;
        if !self.is_evaluated
            && let Break(step) = self.reader.for_each(self.site, &self.batch, |row| {
                let pushed = self.values.push(self.metered.evaluator.value(row)?)?;
                let paid = self.metered.pay(self.site)?;
                self.needs_ids = pushed.is_break();
                Ok(if self.needs_ids { pushed } else { paid })
            })?
        {
            return Ok(step);
        }
        (self.is_evaluated, self.needs_ids) = (true, true);
        Ok(match self.values.take() {
            Continue(ids) => Step::Rows(match (std::mem::take(&mut self.batch), self.represented.take()) {
                (_, Some(all)) => all.bind(self.var, &ids),
                (batch, None) => batch.bind([(self.var, ids)]),
            }),
            Break(step) => step,
        })
    }

    fn need(&mut self) -> Need<'_> {
        if self.needs_ids { Need::Ids(&mut self.values) } else { Need::Text(&mut self.reader, &self.batch) }
    }
}

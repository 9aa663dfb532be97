//! Evaluates an [`Expr`] on one row at a time.
//!
//! There are two kinds of failure. A SPARQL error (a wrong type, an unbound variable) is a value like any other,
//! `None`, which `||`, `COALESCE` and `FILTER` absorb. A limit (a huge string, an explosive regular expression)
//! ends the query, since absorbing it would change the answer without a word.

mod cast;
mod functions;
pub(crate) mod math;
mod regex;
mod search;
mod strings;
mod work;

pub(crate) use cast::is_cast;
use hexad_model::{Error, Id, Result, Term, TermKind, TermRef};
use oxiri::Iri;
use oxsdatatypes::{DateTime, DayTimeDuration, Decimal};
use serde::{Deserialize, Serialize};

pub use self::math::Math;
pub(crate) use self::regex::{case_variants, check as check_regex, required_texts, required_words};
pub use self::work::Toll;
use crate::value::{Meaning, Value};
use crate::{Accumulator, Comparison, Computed, Expr, Function};

/// What an expression may depend on besides its row.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Context {
    pub now_unix_ms: i64,
    pub base_iri: Option<String>,
    /// For `RAND`, `UUID` and `BNODE`. Two evaluators with one seed draw the same values, so each needs its own.
    pub seed: u64,
}

pub trait Row {
    fn id(&self, column: usize) -> Id;
    /// Asked only for stored or temporary ids in [`Expr::columns_needing_terms`].
    fn term(&self, column: usize) -> TermRef<'_>;
}

const STEPS_PER_OPERATOR: usize = 4;

/// It borrows its expression, which may be megabytes long and serve hundreds of tasks at once.
pub struct Evaluator<'e> {
    expr: &'e Expr,
    state: State,
}

struct State {
    now: Term,
    base_iri: Option<Iri<String>>,
    seed: u64,
    draws: u64,
    /// What `BNODE("label")` derives its nodes from in the current row, once it has been called.
    row_nonce: Option<u128>,
    patterns: regex::Cache,
    /// The last search, with its text.
    search: Option<(String, Box<hexad_text::Search>)>,
    spelling: Option<(String, Box<hexad_text::Spelling>)>,
    names: Option<(String, hexad_text::Names)>,
    work: work::Work,
    /// What a row costs even without text.
    fixed_steps: usize,
    /// The limit that the current row has run into.
    exceeded: Option<Error>,
    is_strict: bool,
}

impl<'e> Evaluator<'e> {
    pub fn new(expr: &'e Expr, context: &Context) -> Result<Self> {
        let base_iri = context.base_iri.clone().map(Iri::parse).transpose();
        let state = State {
            now: now(context.now_unix_ms)
                .ok_or_else(|| Error::Internal("the clock is out of range".into()))?,
            base_iri: base_iri
                .map_err(|error| Error::Invalid(format!("the base IRI is invalid: {error}")))?,
            seed: context.seed,
            draws: 0,
            row_nonce: None,
            patterns: regex::Cache::new(expr.count(Expr::is_regex_call)),
            search: None,
            spelling: None,
            names: None,
            work: work::Work::default(),
            fixed_steps: STEPS_PER_OPERATOR * expr.count(|_| true),
            exceeded: None,
            is_strict: false,
        };
        Ok(Self { expr, state })
    }

    /// Makes it call `reserve` with the memory that a row needs for long strings and regular expressions, and with
    /// zero when the row's toll is taken. An error from `reserve` fails the row. It must not fail for zero.
    #[must_use]
    pub fn reserving(mut self, reserve: impl FnMut(usize) -> Result<()> + Send + Sync + 'static) -> Self {
        self.state.work.reserve = Some(Box::new(reserve));
        self
    }

    /// Makes errors of what SPARQL answers by the types alone: whether values of different types are equal, and whether
    /// text is true.
    #[must_use]
    pub fn strict(mut self) -> Self {
        self.state.is_strict = true;
        self
    }

    /// Its effective boolean value. `None` is a SPARQL error.
    pub fn truth(&mut self, row: &impl Row) -> Result<Option<bool>> {
        let truth = self.state.truth(self.expr, row);
        self.state.end_row(truth)
    }

    /// Whether the row passes, as a filter.
    #[inline]
    pub fn test(&mut self, row: &impl Row) -> Result<bool> {
        let passes = self.state.truth(self.expr, row) == Some(true);
        self.state.end_row(passes)
    }

    /// `None` is a SPARQL error.
    pub fn value(&mut self, row: &impl Row) -> Result<Option<Computed>> {
        let value = self.state.value(self.expr, row).and_then(|value| self.state.computed(value));
        self.state.end_row(value)
    }

    /// Adds its value so many `times` to a `SUM` or an `AVG`, without spelling it as a term.
    pub fn add_to(&mut self, total: &mut Accumulator, row: &impl Row, times: u64) -> Result<()> {
        let value = self.state.value(self.expr, row);
        total.add_summand(self.state.end_row(value)?.as_ref().map_or(Meaning::Unknown, Value::meaning), times)
    }

    /// To be asked after each row, once its value has been dropped or reserved by the caller. It is `None` until there
    /// has been enough work to be worth a pause.
    #[inline]
    pub fn take_toll(&mut self) -> Option<Toll> {
        self.state.work.release();
        self.state.work.take_steps().map(|steps| Toll { steps, held_bytes: self.state.patterns.held_bytes() })
    }
}

fn now(unix_ms: i64) -> Option<Term> {
    let epoch: DateTime = "1970-01-01T00:00:00Z".parse().ok()?;
    let now =
        epoch.checked_add_day_time_duration(DayTimeDuration::new(Decimal::new(unix_ms.into(), 3).ok()?))?;
    Some(Term::typed(&now.to_string(), oxrdf::vocab::xsd::DATE_TIME.as_str()))
}

impl State {
    #[inline]
    fn end_row<T>(&mut self, value: T) -> Result<T> {
        self.work.end_row(self.fixed_steps);
        self.row_nonce = None;
        if self.exceeded.is_none() {
            return Ok(value);
        }
        self.exceeded.take().map_or(Ok(value), Err)
    }

    /// Notes a limit for the end of the row, and carries on as after a SPARQL error.
    fn within_limits<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.exceeded = Some(error)).ok()
    }

    /// Reserves memory for the step at hand. `None` if there is no room.
    #[inline]
    fn make_room(&mut self, bytes: usize) -> Option<()> {
        let reserved = self.work.make_room(bytes);
        self.within_limits(reserved)
    }

    /// Text that has no id is copied into a term.
    #[inline]
    fn computed(&mut self, value: Value<'_>) -> Option<Computed> {
        if matches!(value, Value::Text(_) | Value::Borrowed(Id::UNBOUND, _)) {
            self.make_room(value.text_bytes())?;
        }
        Some(value.into_computed())
    }

    /// Every use of a term's text passes here, so after a limit nothing more is read.
    #[inline(always)]
    fn read<'a>(&mut self, value: Value<'a>) -> Option<Value<'a>> {
        if !matches!(value, Value::Inline(_)) {
            let spent = self.work.spend(value.text_bytes());
            self.within_limits(spent)?;
        }
        Some(value)
    }

    fn truth(&mut self, expr: &Expr, row: &impl Row) -> Option<bool> {
        match expr {
            Expr::Bound(column) => Some(row.id(*column).is_bound()),
            Expr::Not(operand) => self.truth(operand, row).map(|truth| !truth),
            Expr::Or(operands) => any(operands.iter().map(|operand| self.truth(operand, row))),
            Expr::And(operands) => {
                any(operands.iter().map(|operand| self.truth(operand, row).map(|truth| !truth))).map(|t| !t)
            }
            Expr::Compare(comparison, pair) => {
                let (a, b) = (self.operand(&pair[0], row)?, self.operand(&pair[1], row)?);
                self.check_types(&a, &b)?;
                compare(*comparison, &a, &b)
            }
            Expr::In(_, list) if list.is_empty() => Some(false),
            Expr::In(needle, list) => {
                let needle = self.operand(needle, row)?;
                let spent = self.work.spend(needle.text_bytes().saturating_mul(list.len()));
                self.within_limits(spent)?;
                any(list.iter().map(|member| {
                    let member = self.operand(member, row)?;
                    self.check_types(&needle, &member)?;
                    needle.equals(&member)
                }))
            }
            Expr::SameTerm(pair) if expr.reads_only_ids() => Some(id(&pair[0], row)? == id(&pair[1], row)?),
            Expr::SameTerm(pair) => {
                let (a, b) = (self.operand(&pair[0], row)?, self.operand(&pair[1], row)?);
                self.check_types(&a, &b)?;
                Some(a.is_same_term(&b))
            }
            Expr::Call(function @ (Function::IsIri | Function::IsBlank | Function::IsLiteral), operands) => {
                let operand = operands.first()?;
                let kind = match expr.reads_only_ids() {
                    true => id(operand, row)?.kind()?,
                    false => self.value(operand, row)?.kind(),
                };
                Some(matches!(
                    (function, kind),
                    (Function::IsIri, TermKind::Iri)
                        | (Function::IsBlank, TermKind::Blank)
                        | (Function::IsLiteral, TermKind::Literal)
                ))
            }
            _ => {
                self.value(expr, row).filter(|value| !self.is_strict || value.as_string().is_none())?.truth()
            }
        }
    }

    /// `None` if the evaluator is strict, and no values of these two types are ever equal.
    #[inline(always)]
    fn check_types(&self, a: &Value<'_>, b: &Value<'_>) -> Option<()> {
        (!self.is_strict || a.datatype() == b.datatype() || a.meaning().compare(&b.meaning()).is_some())
            .then_some(())
    }

    /// [`State::value`], without a call for the commonest operands.
    #[inline(always)]
    fn operand<'a>(&mut self, expr: &'a Expr, row: &'a impl Row) -> Option<Value<'a>> {
        match expr {
            Expr::Inline(id) => Some(Value::Inline(*id)),
            Expr::Column(column) => self.read(cell(row, *column)?),
            _ => self.value(expr, row),
        }
    }

    fn value<'a>(&mut self, expr: &'a Expr, row: &'a impl Row) -> Option<Value<'a>> {
        match expr {
            Expr::Column(column) | Expr::Exists(column) => self.read(cell(row, *column)?),
            Expr::Inline(id) => Some(Value::Inline(*id)),
            Expr::Constant(term) => self.read(Value::Borrowed(Id::UNBOUND, term.as_ref())),
            Expr::Error => None,
            Expr::Bound(_)
            | Expr::Or(_)
            | Expr::And(_)
            | Expr::Not(_)
            | Expr::Compare(..)
            | Expr::SameTerm(_)
            | Expr::In(..)
            | Expr::Call(Function::IsIri | Function::IsBlank | Function::IsLiteral, _) => {
                self.truth(expr, row).map(Value::Boolean)
            }
            Expr::Arithmetic(operator, pair) => {
                let (left, right) = (self.operand(&pair[0], row)?, self.operand(&pair[1], row)?);
                let value = self.within_limits(operator.apply(left.meaning(), right.meaning()))??;
                if matches!(value, Value::Number(_)) { Some(value) } else { self.built(value) }
            }
            Expr::If(operands) => {
                let branch = if self.truth(&operands[0], row)? { &operands[1] } else { &operands[2] };
                self.value(branch, row)
            }
            Expr::Coalesce(operands) => operands.iter().find_map(|operand| self.value(operand, row)),
            Expr::Call(Function::Str, operands) => self.value(operands.first()?, row)?.into_text(),
            Expr::Call(Function::Concat, operands) => self.concat(operands, row),
            Expr::Call(function, operands) => {
                // The usual numbers of arguments need no allocation.
                let value = match &operands[..] {
                    [a] => {
                        let arguments = [self.operand(a, row)?];
                        self.call(function, &arguments)?
                    }
                    [a, b] => {
                        let arguments = [self.operand(a, row)?, self.operand(b, row)?];
                        self.call(function, &arguments)?
                    }
                    _ => {
                        let arguments: Option<Vec<_>> =
                            operands.iter().map(|operand| self.value(operand, row)).collect();
                        self.call(function, &arguments?)?
                    }
                };
                self.built(value)
            }
        }
    }

    /// Charges for the text of a value that was just computed.
    fn built(&mut self, value: Value<'static>) -> Option<Value<'static>> {
        let built = self.work.build(value.text_bytes(), value.text_bytes());
        self.within_limits(built).map(|()| value)
    }

    /// Takes its arguments one by one, so that it never holds more than the limit.
    fn concat(&mut self, operands: &[Expr], row: &impl Row) -> Option<Value<'static>> {
        let (mut text, mut shared_language) = (String::new(), None);
        for (index, operand) in operands.iter().enumerate() {
            let value = self.value(operand, row)?;
            let (piece, language) = value.as_string()?;
            let built = self.work.build(piece.len(), text.len() + piece.len());
            self.within_limits(built)?;
            text.push_str(piece);
            if index == 0 {
                shared_language = language.map(str::to_owned);
            } else if shared_language.as_deref() != language {
                shared_language = None;
            }
        }
        Some(Value::string(text, shared_language.as_deref()))
    }
}

#[inline(always)]
fn cell(row: &impl Row, column: usize) -> Option<Value<'_>> {
    let id = row.id(column);
    Value::of(id, (id.is_bound() && !id.is_inline()).then(|| row.term(column)))
}

fn id(expr: &Expr, row: &impl Row) -> Option<Id> {
    match expr {
        Expr::Column(column) => Some(row.id(*column)).filter(|id| id.is_bound()),
        Expr::Inline(id) => Some(*id),
        _ => None,
    }
}

/// Three-valued disjunction: one truth outweighs any errors.
fn any(truths: impl Iterator<Item = Option<bool>>) -> Option<bool> {
    let mut result = Some(false);
    for truth in truths {
        match truth {
            Some(true) => return truth,
            Some(false) => {}
            None => result = None,
        }
    }
    result
}

#[inline]
fn compare(comparison: Comparison, a: &Value<'_>, b: &Value<'_>) -> Option<bool> {
    if comparison == Comparison::Equal {
        return a.equals(b);
    }
    Some(a.meaning().compare(&b.meaning())?.is_some_and(|order| comparison.holds(order)))
}

//! An expression that can say why it has no value: because a cell is empty, which is fine, or because a function did not
//! take its arguments.

use hexad_model::{Inline, Result, TermParts};
use hexad_sparql::{Computed, Context, Evaluator, Expr, Function, Row};

use super::slots::{Fault, Slots};

const SHOWN_CHARACTERS_MAX: usize = 120;

pub(super) struct Formula<'m> {
    expr: &'m Expr,
    context: &'m Context,
    evaluator: Evaluator<'m>,
    /// Made when it first fails.
    operands: Vec<Self>,
}

impl<'m> Formula<'m> {
    pub fn new(expr: &'m Expr, context: &'m Context) -> Result<Self> {
        let evaluator = Evaluator::new(expr, &Context { seed: rand::random(), ..context.clone() })?.strict();
        Ok(Self { expr, context, evaluator, operands: Vec::new() })
    }

    pub fn value(&mut self, slots: &Slots) -> Result<Option<Computed>> {
        self.evaluator.value(slots)
    }

    pub fn truth(&mut self, slots: &Slots) -> Result<Option<bool>> {
        self.evaluator.truth(slots)
    }

    /// Why it is neither true nor false, as [`Self::fault`].
    pub fn fault_as_test(&mut self, slots: &Slots) -> Result<Option<Fault>> {
        let Some(value) = self.value(slots)? else { return self.fault(slots) };
        let is_text = match &value {
            Computed::Term(term) => is_text(term.as_ref()),
            Computed::Id(id) => !id.is_inline() && is_text(slots.term(id.counter() as usize)),
        };
        let message = format!(
            "{} is {}neither true nor false; compare it, cast it with xsd:boolean(…), or ask BOUND(…)",
            show_computed(&value, slots),
            if is_text { "text, and " } else { "" }
        );
        Ok(Some(Fault { cause: self.expr.columns().first().copied(), message: message.into() }))
    }

    /// Why it has no value. `None` if that is only for want of a cell, or by the mapping's own choice.
    pub fn fault(&mut self, slots: &Slots) -> Result<Option<Fault>> {
        if let Expr::Column(slot) = self.expr {
            return Ok(slots.0[*slot].fault.clone());
        }
        if self.operands.is_empty() {
            let operands = self.expr.operands().map(|operand| Self::new(operand, self.context));
            self.operands = operands.collect::<Result<_>>()?;
        }
        if let (Expr::If(_), [test, yes, no]) = (self.expr, &mut self.operands[..]) {
            return match test.truth(slots)? {
                None => test.fault_as_test(slots),
                Some(true) => yes.fault(slots),
                Some(false) => no.fault(slots),
            };
        }
        if matches!(self.expr, Expr::And(_) | Expr::Or(_) | Expr::Not(_)) {
            for operand in &mut self.operands {
                if operand.truth(slots)?.is_none()
                    && let Some(fault) = operand.fault_as_test(slots)?
                {
                    return Ok(Some(fault));
                }
            }
            return Ok(None);
        }
        let mut values = Vec::new();
        for operand in &mut self.operands {
            match operand.value(slots)? {
                Some(value) => values.push(value),
                None if let Some(fault) = operand.fault(slots)? => return Ok(Some(fault)),
                None => {}
            }
        }
        if values.is_empty() || values.len() < self.operands.len() {
            return Ok(None);
        }
        let shown = Vec::from_iter(values.iter().map(|value| show_computed(value, slots))).join(" and ");
        let message = match self.expr {
            Expr::Call(Function::Cast(datatype), _) => format!("{shown} is not an xsd:{datatype}"),
            Expr::Call(Function::Iri, _) => {
                format!("{shown} is not an absolute IRI; ENCODE_FOR_URI makes any text fit into one")
            }
            Expr::Call(function, _) => {
                format!("{} does not take {shown}", format!("{function:?}").to_uppercase())
            }
            _ => format!(
                "an operator does not take {shown}; text stays text until it is cast, as by xsd:decimal(…)"
            ),
        };
        Ok(Some(Fault { cause: self.expr.columns().first().copied(), message: message.into() }))
    }
}

fn is_text(term: hexad_model::TermRef<'_>) -> bool {
    matches!(term.parts(), TermParts::Simple(_) | TermParts::Tagged { .. })
}

fn show_computed(value: &Computed, slots: &Slots) -> String {
    match value {
        Computed::Term(term) => show(term.as_ref()),
        Computed::Id(id) => Inline::from_id(*id)
            .map_or_else(|| show(slots.term(id.counter() as usize)), |inline| inline.to_string()),
    }
}

pub(super) fn show(term: hexad_model::TermRef<'_>) -> String {
    format!("{:.SHOWN_CHARACTERS_MAX$}", term.to_rdf().to_string())
}

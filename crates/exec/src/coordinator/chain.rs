//! `OPTIONAL`, `MINUS`, `FILTER` and `BIND`: the operators that treat each row of one input on its own.
//!
//! A generated query may have a thousand of them in a row. Recursion would take about 10 KiB of stack for each, so
//! a chain is walked in two loops: down, to work out what each operator needs of the one below, and then up.

use hexad_model::Result;
use hexad_plan::{Formula, Kind, Plan, VarSet};
use hexad_sparql::Expr;

use super::equality::equality_to_seek;
use super::evaluate::accepts_rows;
use super::{Coordinator, Flow, Want};
use crate::operator::{Op, Operand};

impl Coordinator<'_> {
    /// Evaluates a plan that has a [`Plan::row_input`], with `input` passed in.
    pub(super) async fn chain(&mut self, input: Flow, top: &Plan, want: &Want) -> Result<Flow> {
        let (mut plan, mut want, mut steps) = (top, want.clone(), Vec::new());
        let mut flow = loop {
            self.context.checkpoint().await?;
            let (inner, before) = (plan.row_input().expect("it is part of a chain"), input_want(plan, &want));
            steps.push((plan, want, before.clone()));
            if let Kind::Filter { formula, .. } = &plan.kind
                && equality_to_seek(&input, inner, &formula.expr, &before).is_some()
            {
                break self.join_before_filter(input, inner, &formula.expr, &before).await?;
            }
            if inner.row_input().is_none() || inner.keyed().is_some() || !accepts_rows(inner, &input, &before)
            {
                break self.join(input, inner, &before).await?;
            }
            (plan, want) = (inner, before);
        };
        for (plan, want, before) in steps.into_iter().rev() {
            self.context.checkpoint().await?;
            // Filters are merged into one operator instead.
            if !matches!(plan.kind, Kind::Filter { .. }) {
                flow = self.cut_if_long(flow, &before).await?;
            }
            flow = self.apply_operator(flow, plan, &want, &before).await?;
        }
        Ok(flow)
    }

    /// Applies the plan's own operator to the solutions of its input, which were evaluated for `before`.
    async fn apply_operator(&mut self, flow: Flow, plan: &Plan, want: &Want, before: &Want) -> Result<Flow> {
        match &plan.kind {
            Kind::Optional { right, condition, .. } => {
                let want = Want { counted: before.counted, ..want.clone() };
                self.optional(flow, right, condition.as_ref(), read_by_optional(right, condition), &want)
                    .await
            }
            Kind::Minus { left, right } => self.minus(flow, &left.vars, right, want).await,
            Kind::Filter { formula, .. } => self.filter(flow, formula, want).await,
            Kind::Extend { var, formula, .. } => {
                if let Expr::Column(from) = formula.expr {
                    return Ok(flow.assign(*var, Operand::Var(from)));
                }
                let (flow, bound) = (self.run_tests(flow, formula, before).await?, VarSet::of(*var));
                let flow = flow.binds(&bound, &bound.intersection(&plan.certain));
                Ok(flow.then(Op::Extend { var: *var, expr: formula.expr.clone() }))
            }
            _ => unreachable!("it is part of a chain"),
        }
    }

    pub(super) async fn filter(&mut self, flow: Flow, formula: &Formula, want: &Want) -> Result<Flow> {
        let tested = self.run_tests(flow, formula, &want.feeding(formula)).await?;
        Ok(tested.then(Op::Filter(formula.expr.clone())))
    }
}

/// What the plan's own operator needs of its input, if `want` is needed of it.
fn input_want(plan: &Plan, want: &Want) -> Want {
    match &plan.kind {
        Kind::Optional { right, condition, .. } => Want {
            counted: want.counted || plan.is_volatile(),
            ..want.and(&read_by_optional(right, condition))
        },
        Kind::Minus { right, .. } => want.and(&right.mentions),
        Kind::Filter { formula, .. } => want.feeding(formula),
        Kind::Extend { var, formula, .. } => want.feeding(formula).and(&VarSet::of(*var)),
        _ => unreachable!("it is part of a chain"),
    }
}

fn read_by_optional(right: &Plan, condition: &Option<Formula>) -> VarSet {
    right.mentions.union(&condition.as_ref().map(Formula::mentions).unwrap_or_default())
}

impl Want {
    /// What an operator that evaluates `formula` needs of its input.
    fn feeding(&self, formula: &Formula) -> Self {
        Self { counted: self.counted || formula.is_volatile(), ..self.and(&formula.mentions()) }
    }
}

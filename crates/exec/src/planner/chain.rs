//! `OPTIONAL`, `MINUS`, `FILTER` and `BIND`: the operators that treat each row of one input on its own.
//!
//! A generated query may have a thousand of them in a row. Recursion would take about 10 KiB of stack for each, so
//! a chain is walked in two loops: down, to work out what each operator needs of the one below, and then up.

use hexad_model::{Id, Result, Term};
use hexad_plan::{Formula, Kind, Plan, VarSet};
use hexad_sparql::Expr;

use super::equality::equality_to_seek;
use super::evaluate::accepts_rows;
use super::fragment::FILTER_CAP_FACTOR;
use super::pushdown::{self, Pushdown};
use super::{Fragment, Planner, RequiredProperties};
use crate::physical::{Op, Operand};

impl Planner<'_> {
    /// Evaluates a plan that has a [`Plan::row_input`], with `input` passed in.
    pub(super) async fn chain(
        &mut self,
        input: Fragment,
        top: &Plan,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let (mut plan, mut required, mut steps) = (top, required.clone(), Vec::new());
        let mut fragment = loop {
            self.resources.checkpoint().await?;
            let (inner, before) =
                (plan.row_input().expect("it is part of a chain"), input_want(plan, &required));
            steps.push((plan, required, before.clone()));
            if let Kind::Filter { formula, .. } = &plan.kind
                && equality_to_seek(&input, inner, &formula.expr, &before).is_some()
            {
                break self.join_before_filter(input, inner, &formula.expr, &before).await?;
            }
            if inner.row_input().is_none() || inner.keyed().is_some() || !accepts_rows(inner, &input, &before)
            {
                break self.join_under(input, inner, &before, &mut steps).await?;
            }
            (plan, required) = (inner, before);
        };
        for (plan, required, before) in steps.into_iter().rev() {
            fragment = self.apply_operator(fragment, plan, &required, &before).await?;
        }
        Ok(fragment)
    }

    /// Joins `input` with the plan at the bottom of a chain. If that is a group, the lowest of the chain's `steps` are
    /// taken off the list and applied too, each where it costs least.
    async fn join_under(
        &mut self,
        mut input: Fragment,
        plan: &Plan,
        required: &RequiredProperties,
        steps: &mut Vec<(&Plan, RequiredProperties, RequiredProperties)>,
    ) -> Result<Fragment> {
        let lowest = steps.iter().rev().take(pushdown::OPERATORS_MAX);
        let movable = lowest.take_while(|(step, ..)| !step.is_volatile()).count();
        let (Kind::Group(group), 1.., true) = (&plan.kind, movable, required.outer.is_empty()) else {
            return self.join(input, plan, required).await;
        };
        let steps = steps.split_off(steps.len() - movable);
        let operators = steps.iter().rev().map(|(step, ..)| *step);
        let mut pushdown = Pushdown::new(operators, plan.mentions.union(&input.vars), steps[0].1.clone());
        self.descend()?;
        if input.is_unit() {
            input = Box::pin(self.start_from_exists(plan, &mut pushdown)).await?;
        }
        let fragment = Box::pin(self.group(input, group, &mut pushdown)).await?;
        self.nesting -= 1;
        Box::pin(self.apply_rest(fragment, pushdown)).await
    }

    /// Applies the plan's own operator to the solutions of its input, which were evaluated for `before`.
    pub(super) async fn apply_operator(
        &mut self,
        mut fragment: Fragment,
        plan: &Plan,
        required: &RequiredProperties,
        before: &RequiredProperties,
    ) -> Result<Fragment> {
        self.resources.checkpoint().await?;
        // Filters are merged into one operator instead.
        if !matches!(plan.kind, Kind::Filter { .. }) {
            fragment = self.cut_if_long(fragment, before).await?;
        }
        match &plan.kind {
            Kind::Optional { right, condition, .. } => {
                let required = RequiredProperties { counted: before.counted, ..required.clone() };
                self.optional(
                    fragment,
                    right,
                    condition.as_ref(),
                    read_by_optional(right, condition),
                    &required,
                )
                .await
            }
            Kind::Minus { left, right } => self.minus(fragment, &left.vars, right, required).await,
            Kind::Filter { formula, .. } => self.filter(fragment, formula, required).await,
            Kind::Extend { var, formula, .. } => {
                if let Expr::Column(from) = formula.expr {
                    return Ok(fragment.assign(*var, Operand::Var(from)));
                }
                if let Expr::Constant(term) = &formula.expr
                    && let Some(id) = self.stored_id(term)
                {
                    return Ok(fragment.assign(*var, Operand::Const(id)));
                }
                let (fragment, bound) = (self.run_tests(fragment, formula, before).await?, VarSet::of(*var));
                let fragment = fragment.binds(&bound, &bound.intersection(&plan.certain));
                Ok(fragment
                    .then(Op::Extend { var: *var, expr: formula.expr.clone().in_format(self.layout.format) }))
            }
            _ => unreachable!("it is part of a chain"),
        }
    }

    /// The id of a `term` that the query's patterns have too, if every replica knows it. No task then has to ask for it.
    fn stored_id(&self, term: &Term) -> Option<Id> {
        let id = self.constants[*self.program.constant_numbers.get(term)?];
        let id = if self.dispatcher.is_placeholder(id) { self.dispatcher.known_anchor_id()? } else { id };
        id.is_stored().then_some(id)
    }

    pub(super) async fn filter(
        &mut self,
        fragment: Fragment,
        formula: &Formula,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let tested = self.run_tests(fragment, formula, &required.feeding(formula)).await?;
        Ok(tested.then(Op::Filter(formula.expr.clone().in_format(self.layout.format))))
    }
}

/// What the plan's own operator needs of its input, if `required` is needed of it.
pub(super) fn input_want(plan: &Plan, required: &RequiredProperties) -> RequiredProperties {
    match &plan.kind {
        Kind::Optional { right, condition, .. } => RequiredProperties {
            counted: required.counted || plan.is_volatile(),
            ..required.and(&read_by_optional(right, condition))
        },
        Kind::Minus { right, .. } => required.and(&right.mentions).with_cap_times(FILTER_CAP_FACTOR),
        Kind::Filter { formula, .. } => required.feeding(formula).with_cap_times(FILTER_CAP_FACTOR),
        Kind::Extend { var, formula, .. } => required.feeding(formula).and(&VarSet::of(*var)),
        _ => unreachable!("it is part of a chain"),
    }
}

/// The variables that the plan's own operator reads or binds.
pub(super) fn read_by_operator(plan: &Plan) -> VarSet {
    input_want(plan, &RequiredProperties::default()).vars
}

fn read_by_optional(right: &Plan, condition: &Option<Formula>) -> VarSet {
    right.mentions.union(&condition.as_ref().map(Formula::mentions).unwrap_or_default())
}

impl RequiredProperties {
    /// What an operator that evaluates `formula` needs of its input.
    fn feeding(&self, formula: &Formula) -> Self {
        Self { counted: self.counted || formula.is_volatile(), ..self.and(&formula.mentions()) }
    }
}

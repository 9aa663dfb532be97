//! Joins on `?x = ?y`, where the rows so far bind `?x` and a pattern binds `?y`.
//!
//! Most terms equal only themselves, so their rows take `?x` as `?y`, and the pattern is sought by it. The rest,
//! such as numbers, are joined apart and meet every solution that could be equal. Often there are none.

use hexad_model::Result;
use hexad_plan::{Keyed, Plan, Var, equals_only_itself};
use hexad_sparql::{Comparison, Expr};

use super::{Fragment, Planner, RequiredProperties};
use crate::physical::{Op, Operand};

impl Planner<'_> {
    /// Joins the two sides of a group that were given a key for their equality.
    pub(super) async fn seek_keyed(
        &mut self,
        input: Fragment,
        plan: &Plan,
        keyed: Keyed,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let is_shared = Expr::SameTerm(Box::new([Expr::Column(keyed.key), Expr::Inline(keyed.shared)]));
        let [sought, others] =
            self.seek(input, Expr::Not(is_shared.into()), [keyed.key, keyed.var], plan, required).await?;
        if others.is_empty() {
            return Ok(sought);
        }
        let whole = self.join(Fragment::unit(), plan, &required.and(&others.vars)).await?;
        let others = self.join_fragments(others, whole, required).await?;
        self.reunite([sought, others], required).await
    }

    /// As [`Planner::join`], less some rows that `filter` would remove. This is for the filters of `OPTIONAL`
    /// and `EXISTS`, which compare with a variable from outside their pattern.
    pub(super) async fn join_before_filter(
        &mut self,
        input: Fragment,
        plan: &Plan,
        filter: &Expr,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let Some(pair) = equality_to_seek(&input, plan, filter, required) else {
            return self.join(input, plan, required).await;
        };
        let [sought, others] = self.seek(input, equals_only_itself(pair[0]), pair, plan, required).await?;
        let others = self.join(others, plan, required).await?;
        self.reunite([sought, others], required).await
    }

    /// The rows that pass `test`, joined with the solutions whose `to` is their `from`; and the other rows.
    async fn seek(
        &mut self,
        input: Fragment,
        test: Expr,
        [from, to]: [Var; 2],
        plan: &Plan,
        required: &RequiredProperties,
    ) -> Result<[Fragment; 2]> {
        let before = required.and(&plan.mentions.with([from]));
        let input = self.share(input, &before).await?;
        let passed = input.clone().then(Op::Filter(test.clone())).assign(to, Operand::Var(from));
        let others = input.then(Op::Filter(Expr::Not(test.into())));
        Ok([self.join(passed, plan, required).await?, self.share(others, &before).await?])
    }
}

/// A variable of `input`, and one that `plan` adds, that must be equal for a row to pass `filter`.
pub(super) fn equality_to_seek(
    input: &Fragment,
    plan: &Plan,
    filter: &Expr,
    required: &RequiredProperties,
) -> Option<[Var; 2]> {
    let is_new =
        |var| plan.certain.contains(var) && !input.vars.contains(var) && !required.outer.contains(var);
    let pair = equalities(filter).into_iter().find(|&[x, y]| input.certain.contains(x) && is_new(y));
    pair.filter(|_| !plan.may_vary())
}

/// The pairs of variables that must be equal for a row to pass, each both ways round.
fn equalities(filter: &Expr) -> Vec<[Var; 2]> {
    match filter {
        Expr::And(operands) => operands.iter().flat_map(equalities).collect(),
        Expr::Compare(Comparison::Equal, pair) | Expr::SameTerm(pair) => match **pair {
            [Expr::Column(x), Expr::Column(y)] => vec![[x, y], [y, x]],
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}

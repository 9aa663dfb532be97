//! Joins on `?x = ?y`, where the rows so far bind `?x` and a pattern binds `?y`.
//!
//! Most terms equal only themselves, so their rows take `?x` as `?y`, and the pattern is sought by it. The rest,
//! such as numbers, are joined apart and meet every solution that could be equal. Often there are none.

use hexad_model::Result;
use hexad_plan::{Keyed, Plan, Var, equals_only_itself};
use hexad_sparql::{Comparison, Expr};

use super::{Coordinator, Flow, Want};
use crate::operator::{Op, Operand};

impl Coordinator<'_> {
    /// Joins the two sides of a group that were given a key for their equality.
    pub(super) async fn seek_keyed(
        &mut self,
        input: Flow,
        plan: &Plan,
        keyed: Keyed,
        want: &Want,
    ) -> Result<Flow> {
        let is_shared = Expr::SameTerm(Box::new([Expr::Column(keyed.key), Expr::Inline(keyed.shared)]));
        let [sought, others] =
            self.seek(input, Expr::Not(is_shared.into()), [keyed.key, keyed.var], plan, want).await?;
        if others.is_empty() {
            return Ok(sought);
        }
        let whole = self.join(Flow::unit(), plan, &want.and(&others.vars)).await?;
        let others = self.join_flows(others, whole, want).await?;
        self.reunite([sought, others], want).await
    }

    /// As [`Coordinator::join`], less some rows that `filter` would remove. This is for the filters of `OPTIONAL`
    /// and `EXISTS`, which compare with a variable from outside their pattern.
    pub(super) async fn join_before_filter(
        &mut self,
        input: Flow,
        plan: &Plan,
        filter: &Expr,
        want: &Want,
    ) -> Result<Flow> {
        let Some(pair) = equality_to_seek(&input, plan, filter, want) else {
            return self.join(input, plan, want).await;
        };
        let [sought, others] = self.seek(input, equals_only_itself(pair[0]), pair, plan, want).await?;
        let others = self.join(others, plan, want).await?;
        self.reunite([sought, others], want).await
    }

    /// The rows that pass `test`, joined with the solutions whose `to` is their `from`; and the other rows.
    async fn seek(
        &mut self,
        input: Flow,
        test: Expr,
        [from, to]: [Var; 2],
        plan: &Plan,
        want: &Want,
    ) -> Result<[Flow; 2]> {
        let before = want.and(&plan.mentions.with([from]));
        let input = self.share(input, &before).await?;
        let passed = input.clone().then(Op::Filter(test.clone())).assign(to, Operand::Var(from));
        let others = input.then(Op::Filter(Expr::Not(test.into())));
        Ok([self.join(passed, plan, want).await?, self.share(others, &before).await?])
    }
}

/// A variable of `input`, and one that `plan` adds, that must be equal for a row to pass `filter`.
pub(super) fn equality_to_seek(input: &Flow, plan: &Plan, filter: &Expr, want: &Want) -> Option<[Var; 2]> {
    let is_new = |var| plan.certain.contains(var) && !input.vars.contains(var) && !want.outer.contains(var);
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

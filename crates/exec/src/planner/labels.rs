//! Groups many rows before their [labels](hexad_plan::Labelled) are joined.

use hexad_model::Result;
use hexad_plan::order::Atom;
use hexad_plan::{Aggregate, ConcatOrder, Kind, Labelled, Plan, Slot, Var, VarSet};
use hexad_sparql::Expr;

use super::{Fragment, Planner, RequiredProperties};

/// Fewer rows get their labels on the way, which may save a stage.
const ROWS_MIN: f64 = 50_000.0;
const ROWS_PER_THING_MIN: f64 = 4.0;
/// A label that fewer of the rows have is a filter, and perhaps the place to start from.
const LABELLED_SHARE_MIN: f64 = 0.25;

impl Planner<'_> {
    /// As [`Planner::aggregate`] from no rows. `None` unless it has a label that is better joined afterwards.
    pub(super) async fn aggregate_before_label(
        &mut self,
        input: &Plan,
        keys: &[Var],
        aggregates: &[Aggregate],
        order: &ConcatOrder,
    ) -> Result<Option<Fragment>> {
        let mut read = order.vars();
        read.extend(aggregates.iter().flat_map(|it| it.argument.iter().flat_map(Expr::columns)));
        read.extend(aggregates.iter().flat_map(|it| it.distinct.iter().flatten().copied()));
        let all_keys: VarSet = keys.iter().copied().collect();
        let Some(Labelled { rest, thing, label, pattern }) = input.without_label(&all_keys, &read) else {
            return Ok(None);
        };
        let (Some(unlabelled), Some(labelled)) =
            (self.size_of_scans(&rest).await?, self.size_of_scans(input).await?)
        else {
            return Ok(None);
        };
        let things = unlabelled.column(thing).map_or(unlabelled.rows, |column| column.distinct);
        if unlabelled.rows < self.tuned(ROWS_MIN.max(ROWS_PER_THING_MIN * things))
            || labelled.rows < self.tuned(LABELLED_SHARE_MIN) * unlabelled.rows
        {
            return Ok(None);
        }
        let other_keys = Vec::from_iter(keys.iter().copied().filter(|key| *key != label));
        self.descend()?;
        let groups = Box::pin(self.aggregate(
            Fragment::unit(),
            &rest,
            &other_keys,
            aggregates,
            order,
            VarSet::default(),
        ))
        .await?;
        self.nesting -= 1;
        let vars = all_keys.with(aggregates.iter().map(|aggregate| aggregate.var));
        let required = RequiredProperties { vars, counted: true, ..RequiredProperties::default() };
        match pattern {
            Some(pattern) => self.join(groups, &pattern, &required).await.map(Some),
            None => self.apply_operator(groups, input, &required, &required).await.map(Some),
        }
    }

    /// What a plan is expected to give, if it starts from triple patterns whose only constant ends are hubs. Every node has the
    /// statistics of those, whereas any other constant would take a call.
    pub(super) async fn size_of_scans(&self, plan: &Plan) -> Result<Option<Atom>> {
        let lowest = std::iter::successors(Some(plan), |plan| plan.row_input()).last();
        let Some(Plan { kind: Kind::Group(group), .. }) = lowest else { return Ok(None) };
        let is_open = |end| match end {
            Slot::Var(_) => true,
            Slot::Const(constant) => self.is_hub(self.constants[constant]),
        };
        let only_scans =
            group.triples.iter().all(|triple| triple.subject.var().is_some() && is_open(triple.object));
        if self.must_guess() || !group.members.is_empty() || !only_scans {
            return Ok(None);
        }
        self.statistics().member_atom(plan, &VarSet::default()).await.map(Some)
    }
}

//! Groups many rows before their [labels](hexad_plan::Labelled) are joined.
//!
//! Under a top-k the groups are made on the shards of their things and ranked there, so only the first few get a label, unless the rows are very many.

use hexad_model::Result;
use hexad_plan::order::{self, Action, Atom};
use hexad_plan::{Kind, Labelled, Plan, Slot, VarSet};
use hexad_sparql::Expr;

use super::summary::Grouping;
use super::{Fragment, Planner, RequiredProperties};

/// Fewer rows get their labels on the way, which may save a stage.
const ROWS_MIN: f64 = 50_000.0;
const ROWS_PER_THING_MIN: f64 = 4.0;
/// Under a top-k, so many seeks for labels are worth avoiding.
const RANKED_SEEKS_MIN: f64 = 2_000.0;
/// A label that fewer of the rows have is a filter, and perhaps the place to start from.
const LABELLED_SHARE_MIN: f64 = 0.25;

impl Planner<'_> {
    /// As [`Planner::aggregate`] from no rows. `None` unless it has a label that is better joined afterwards.
    pub(super) async fn aggregate_before_label(
        &mut self,
        grouping: Grouping<'_>,
    ) -> Result<Option<Fragment>> {
        let Grouping { input, keys, aggregates, order, is_ranked, .. } = grouping;
        let mut read = order.vars();
        read.extend(aggregates.iter().flat_map(|it| it.argument.iter().flat_map(Expr::columns)));
        read.extend(aggregates.iter().flat_map(|it| it.distinct.iter().flatten().copied()));
        let all_keys: VarSet = keys.iter().copied().collect();
        let Some(Labelled { rest, thing, label, pattern }) = input.without_label(&all_keys, &read) else {
            return Ok(None);
        };
        let home = if let Some(unlabelled) = self.size_of_scans(&rest).await? {
            let things = unlabelled.column(thing).map_or(unlabelled.rows, |column| column.distinct);
            let is_common =
                |labelled: Atom| labelled.rows >= self.tuned(LABELLED_SHARE_MIN) * unlabelled.rows;
            if unlabelled.rows < self.tuned(ROWS_MIN.max(ROWS_PER_THING_MIN * things))
                || !self.size_of_scans(input).await?.is_some_and(is_common)
            {
                return Ok(None);
            }
            None
        } else if is_ranked && self.seeks_many_labels(input, pattern.as_ref()).await? {
            Some(thing)
        } else {
            return Ok(None);
        };
        let other_keys = Vec::from_iter(keys.iter().copied().filter(|key| *key != label));
        self.descend()?;
        let grouping = Grouping { input: &rest, keys: &other_keys, home, ..grouping };
        let groups = Box::pin(self.aggregate(Fragment::unit(), grouping, VarSet::default())).await?;
        self.nesting -= 1;
        let vars = all_keys.with(aggregates.iter().map(|aggregate| aggregate.var));
        let required = RequiredProperties { vars, counted: true, ..RequiredProperties::default() };
        match pattern {
            Some(pattern) => self.join(groups, &pattern, &required).await.map(Some),
            None => self.apply_operator(groups, input, &required, &required).await.map(Some),
        }
    }

    /// Whether the group `input` would seek its label's `pattern` for many rows, and remove few of them by it.
    async fn seeks_many_labels(&self, input: &Plan, pattern: Option<&Plan>) -> Result<bool> {
        let (Kind::Group(group), Some(Kind::Group(label))) = (&input.kind, pattern.map(|it| &it.kind)) else {
            return Ok(false);
        };
        let position = group.triples.iter().position(|triple| label.triples.contains(triple));
        let Some(atom) = position.filter(|_| label.filters.is_empty() && !self.must_guess()) else {
            return Ok(false);
        };
        let atoms = self.atoms(group, &Vec::from_iter(&group.members), None, false).await?;
        Ok(order::steps(&atoms, self.dispatcher.spread()).iter().any(|step| {
            step.action == Action::Extend { atom }
                && step.rows_before >= self.tuned(RANKED_SEEKS_MIN)
                && step.rows >= self.tuned(LABELLED_SHARE_MIN) * step.rows_before
        }))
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

//! Two other ways to join a group of triple patterns, to be measured against the planner's.

use hexad_model::{Result, Side};
use hexad_plan::{Group, Triple, Var, VarSet};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Coordinator, Flow, Want};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum JoinStrategy {
    #[default]
    Planned,
    /// One pipeline, from the first pattern on.
    Forward,
    /// Yannakakis: distinct keys forward, survivors back, and only then rows.
    FullReduction,
}

/// A pattern, the variable by which it is reached, and the one that it adds.
type Hop<'a> = (&'a Triple, Option<Var>, Option<Var>);

/// Tests first, and otherwise as written. `None` unless the patterns form a tree.
fn hops(group: &Group) -> Option<Vec<Hop<'_>>> {
    let (mut rest, mut bound, mut hops) =
        (group.triples.iter().collect::<Vec<_>>(), VarSet::default(), Vec::new());
    while !rest.is_empty() {
        let rank = |triple: &Triple| {
            let new = triple.vars().filter(|var| !bound.contains(*var)).count();
            (new > 0 && !bound.is_empty() && new == triple.vars().count(), new)
        };
        let triple = rest.remove((0..rest.len()).min_by_key(|&position| rank(rest[position]))?);
        let (old, new): (Vec<Var>, Vec<Var>) = triple.vars().partition(|var| bound.contains(*var));
        if old.len() > 1 || new.len() > 1 {
            return None;
        }
        bound.extend(new.iter().copied());
        hops.push((triple, old.first().copied(), new.first().copied()));
    }
    (group.members.is_empty() && group.filters.is_empty()).then_some(hops)
}

impl Coordinator<'_> {
    pub(super) async fn rival_join(&mut self, group: &Group, want: &Want) -> Result<Option<Flow>> {
        let strategy = self.context.engine.budget.limits.join_strategy;
        let Some(hops) = hops(group).filter(|_| strategy != JoinStrategy::Planned) else { return Ok(None) };
        let reduces = strategy == JoinStrategy::FullReduction;
        let mut keys = if reduces { self.reduce_keys(&hops).await? } else { FxHashMap::default() };
        let mut flow = Flow::unit();
        for (position, &(triple, old, new)) in hops.iter().enumerate() {
            if reduces && old.is_some() && new.is_none() {
                continue;
            }
            let mut after = want.and(&hops[position + 1..].iter().flat_map(|hop| hop.0.vars()).collect());
            after.vars.extend(new.filter(|_| reduces));
            flow = self.match_triple(flow, triple, Side::Subject, &after).await?;
            if let Some(survivors) = new.and_then(|var| keys.remove(&var)) {
                flow.rows = survivors.rows * 10.0;
                flow = self.join_flows(flow, survivors, &after).await?;
            }
        }
        Ok(Some(flow))
    }

    async fn reduce_keys(&mut self, hops: &[Hop<'_>]) -> Result<FxHashMap<Var, Flow>> {
        let mut keys: FxHashMap<Var, Flow> = FxHashMap::default();
        for &(triple, old, new) in hops {
            let Some(var) = new.or(old) else { continue };
            let from = old.map_or_else(Flow::unit, |old| keys[&old].clone());
            let reached = self.keys_along(from, triple, var).await?;
            keys.insert(var, reached);
        }
        for &(triple, old, new) in hops.iter().rev() {
            let (Some(old), Some(new)) = (old, new) else { continue };
            let want = Want::set_of([old].into_iter().collect());
            let back = self.keys_along(keys[&new].clone(), triple, old).await?;
            let survivors = self.join_flows(keys[&old].clone(), back, &want).await?;
            keys.insert(old, self.share(survivors, &want).await?);
        }
        Ok(keys)
    }

    async fn keys_along(&mut self, from: Flow, triple: &Triple, var: Var) -> Result<Flow> {
        let (want, is_test) = (Want::set_of([var].into_iter().collect()), from.vars.contains(var));
        let mut reached = self.match_triple(from, triple, Side::Subject, &want).await?;
        if !is_test {
            reached.rows *= 10.0;
            reached = self.move_home(reached, var, true, &want).await?;
            reached = self.distinct(reached, &want.vars).await?;
        }
        self.share(reached, &want).await
    }
}

//! [Paths of any length](https://www.w3.org/TR/sparql11-query/#defn_evalALP).
//!
//! There are three ways to follow them, and each gives up when the next would be cheaper:
//!
//! | module | suits | costs |
//! | --- | --- | --- |
//! | `walk` | a few origins that reach little, as in a class hierarchy | no stage, or usually one |
//! | `search` | any graph, and it can spill | a stage or two for each level, and a row for each pair |
//! | `condense` | many origins or long paths, if the edges fit in a node's memory | reading all the edges |

mod condense;
mod edges;
mod exact;
mod hints;
mod search;
mod top;
mod walk;

use hexad_model::{Result, Side};
use hexad_plan::{Closure, Kind, Slot, Triple, Var, VarSet};

pub(super) use self::hints::Hints;
use super::{Fragment, Planner, RequiredProperties};
use crate::physical::Operand;
use crate::rows::Batch;

/// A walk takes whole rows if they are as few as this, and otherwise their different origins if those are.
const WALK_ROWS_MAX: f64 = 256.0;
const WALK_KEYS_MAX: f64 = 2_048.0;

/// A closure, turned so that it is followed from `start`.
struct Path<'a> {
    closure: &'a Closure,
    start: Slot,
    end: Slot,
    /// The step's variables: it leads from `from` to `to`.
    from: Var,
    to: Var,
    /// The start, if it is a variable and it matters which of its values a node was reached from.
    origin: Option<Var>,
    /// False for `?`, and also if all that matters is whether the start leads anywhere.
    many_steps: bool,
    /// See [`RequiredProperties::cap`].
    cap: Option<u64>,
    /// Whether an origin reaches itself in no steps only if it turns out to be a node of the graph.
    checks_origins: bool,
}

impl Path<'_> {
    /// A node, and the origin that it was reached from if there are several.
    fn pair(&self, node: Var) -> RequiredProperties {
        RequiredProperties {
            cap: self.cap,
            ..RequiredProperties::set_of(self.origin.into_iter().chain([node]).collect())
        }
    }

    /// Whether the closure is that of a fixed set of edges. It is not if a step can itself lead from a term that is
    /// not in the graph to that term.
    fn has_fixed_edges(&self) -> bool {
        self.closure.step.zero_step_ends().is_empty()
    }

    /// The step, if it is one triple pattern.
    fn only_triple(&self) -> Option<&Triple> {
        let Kind::Group(group) = &self.closure.step.kind else { return None };
        (group.triples.len() == 1 && group.members.is_empty() && group.filters.is_empty())
            .then(|| &group.triples[0])
    }

    /// Both ends of a step.
    fn edge(&self) -> RequiredProperties {
        RequiredProperties::set_of([self.from, self.to].into_iter().collect())
    }
}

impl Planner<'_> {
    pub(super) async fn closure(
        &mut self,
        input: Fragment,
        closure: &Closure,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let mut path = orient(&input, closure, required);
        if let Some(fixed) = &self.whole_reach_of
            && path.start.var().is_none_or(|var| fixed.contains(var))
        {
            path.cap = None;
        }
        let ends: VarSet = path.start.var().into_iter().chain(path.end.var()).collect();
        let keys: VarSet = path.start.var().filter(|&var| input.certain.contains(var)).into_iter().collect();
        let has_origins = path.start.var().is_none() || !keys.is_empty();
        if has_origins
            && let Some(joined) = Box::pin(self.walk(&input, &path, required, WALK_ROWS_MAX)).await?
        {
            return Ok(joined);
        }

        let (input, seed) = self.with_keys(input, &keys, &required.and(&ends)).await?;
        // Unless something tells its origins apart, the input has done its part by naming them.
        let input = if path.origin.is_none() && !keys.is_empty() { Fragment::unit() } else { input };
        if !keys.is_empty()
            && let Some(paths) =
                Box::pin(self.walk(&seed, &path, &RequiredProperties::set_of(ends.clone()), WALK_KEYS_MAX))
                    .await?
        {
            return self.join_fragments(input, paths, required).await;
        }
        let origins = match path.start {
            Slot::Const(constant) => {
                Some(Fragment::of(Batch::blank(1).bind([(path.from, vec![self.constants[constant]])])))
            }
            Slot::Var(var) => {
                let only_nodes = if has_origins { path.checks_origins } else { closure.zero_steps };
                let seed = if only_nodes { self.graph_nodes(seed, var, closure).await? } else { seed };
                (only_nodes || has_origins).then(|| seed.assign(path.from, Operand::Var(var)))
            }
        };
        // The ends that the join below, or the rest of the query, will read.
        let read = RequiredProperties {
            vars: required.vars.union(&input.vars).intersection(&ends),
            ..required.clone()
        };
        let paths = Box::pin(self.paths_from(origins, has_origins, &path, &read)).await?;
        self.join_fragments(input, paths, required).await
    }

    /// The solutions of the closure that leave from `origins`, or from anywhere. `are_few` is false if the origins are
    /// all the graph's nodes.
    async fn paths_from(
        &mut self,
        mut origins: Option<Fragment>,
        are_few: bool,
        path: &Path<'_>,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if let Some(cost) = self.cost_to_condense(path).await? {
            if let Some(rows) = origins.take() {
                origins = Some(self.share(rows, &path.pair(path.from)).await?);
            }
            // Nothing tells how far the origins will lead. Searching until that has cost as much as the alternative
            // is never more than twice as dear as the better of the two.
            if (are_few || path.cap.is_some())
                && let Some(pairs) = self.search(origins.clone(), path, cost).await?
            {
                return Ok(self.bind_end(pairs, path));
            }
            if let Some(paths) = self.condense(origins.clone(), path, required).await? {
                return Ok(paths);
            }
        }
        let pairs = self.search(origins, path, f64::INFINITY).await?;
        Ok(self.bind_end(pairs.expect("a search without a limit never gives up"), path))
    }

    /// Turns rows that have a node in [`Path::from`] into solutions of the closure.
    fn bind_end(&self, pairs: Fragment, path: &Path<'_>) -> Fragment {
        let ends = path.origin.into_iter().chain(path.end.var()).collect();
        let solutions = match self.operand(path.end) {
            Operand::Var(var) => pairs.rename(path.from, var),
            end => pairs.assign(path.from, end),
        };
        solutions.project(&RequiredProperties::set_of(ends))
    }

    /// The values of `var` that are a subject or an object in the graph, or a further node of it: of the seed's, or else all.
    async fn graph_nodes(&mut self, seed: Fragment, var: Var, closure: &Closure) -> Result<Fragment> {
        let (node, required) = (Slot::Var(var), RequiredProperties::set_of(VarSet::of(var)));
        let (predicate, other) = (Slot::Var(self.fresh_var()), Slot::Var(self.fresh_var()));
        let (seed, mut fragments) = (self.share(seed, &required).await?, Vec::new());
        for (subject, object) in [(node, other), (other, node)] {
            let triple = Triple { subject, predicate, object, graph: closure.graph };
            fragments.push(self.match_triple(seed.clone(), &triple, Side::Subject, &required).await?);
        }
        if let Some((node, nodes)) = &closure.further_nodes {
            let seed = if seed.vars.contains(var) { seed.rename(var, *node) } else { seed };
            let required = RequiredProperties::set_of(VarSet::of(*node));
            fragments.push(self.join(seed, nodes, &required).await?.project(&required).rename(*node, var));
        }
        Ok(Fragment::union(fragments))
    }

    /// Joins rows that bind [`Path::from`], or the unit fragment, with one step.
    async fn step(
        &mut self,
        rows: Fragment,
        path: &Path<'_>,
        required: RequiredProperties,
    ) -> Result<Fragment> {
        let step = &path.closure.step;
        match path.only_triple() {
            Some(triple) => self.match_triple(rows, triple, Side::Subject, &required).await,
            // A search must remember its frontier even if the step finds that it need not read it.
            None => {
                let outer = (!rows.is_unit()).then_some(path.from).into_iter().collect();
                let rows = self
                    .share(rows, &RequiredProperties { cap: required.cap, ..path.pair(path.from) })
                    .await?;
                self.join(rows, step, &RequiredProperties { outer, ..required }).await
            }
        }
    }

    /// About how many edges the step has.
    async fn estimate_edges(&self, path: &Path<'_>) -> Result<f64> {
        Ok(self.statistics().member_atom(&path.closure.step, &VarSet::default()).await?.rows)
    }
}

/// Starts from the end that more is known of. If that is neither, it starts from one that is read afterwards, so that
/// the other may only have to be counted.
fn orient<'a>(input: &Fragment, closure: &'a Closure, required: &RequiredProperties) -> Path<'a> {
    let is_constant = |var| required.outer.contains(var) && input.certain.contains(var);
    let knowledge = |slot: Slot| match slot.var() {
        None => 4,
        Some(var) if is_constant(var) => 3,
        Some(var) if input.certain.contains(var) => 2,
        Some(var) => u8::from(required.vars.contains(var)),
    };
    let Closure { subject, object, from, to, .. } = *closure;
    let (start, end, from, to) = if knowledge(object) > knowledge(subject) {
        (object, subject, to, from)
    } else {
        (subject, object, from, to)
    };
    let may_stay = closure.zero_steps || !closure.step.zero_step_ends().is_empty();
    let checks_origins = may_stay && !closure.ends_are_nodes && !start.var().is_none_or(is_constant);
    let is_unread = |var: Var| !required.counted && !required.vars.contains(var) && start != end;
    let is_end_new = end.var().is_some_and(|var| !input.vars.contains(var));
    let many_steps = closure.many_steps && !(is_end_new && end.var().is_some_and(is_unread));
    let only_names_origins = is_end_new && !input.vars.overlaps(&required.vars.union(&required.outer));
    let origin =
        start.var().filter(|&var| !(only_names_origins && input.certain.contains(var) && is_unread(var)));
    Path { closure, start, end, from, to, origin, many_steps, cap: required.cap, checks_origins }
}

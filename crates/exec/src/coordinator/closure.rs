//! [Paths of any length](https://www.w3.org/TR/sparql11-query/#defn_evalALP), as a search among the shards.
//!
//! Each round takes one step from the frontier, and sends every node reached to its own shard. That shard
//! remembers which origins have reached it before, and only new pairs make the next frontier. When a round
//! finds nothing new, what the shards remember is the answer.

use std::collections::BTreeSet;

use hexad_model::{Result, Side};
use hexad_plan::{Closure, Kind, Slot, Triple, Var, VarSet};

use super::fragment::Start;
use super::{Coordinator, Fragment, Location, RequiredProperties};
use crate::operator::{Op, Operand};
use crate::protocol::{Route, Source};
use crate::rows::Batch;

/// A closure, turned so that the search leaves from `start`.
struct Walk<'a> {
    closure: &'a Closure,
    start: Slot,
    end: Slot,
    /// The step's variables: the frontier is in `from`.
    from: Var,
    to: Var,
    /// See [`RequiredProperties::cap`].
    cap: Option<u64>,
}

impl Walk<'_> {
    /// A node, and the origin that it was reached from if there are several.
    fn pair(&self, node: Var) -> RequiredProperties {
        RequiredProperties {
            cap: self.cap,
            ..RequiredProperties::set_of(self.start.var().into_iter().chain([node]).collect())
        }
    }
}

impl Coordinator<'_> {
    pub(super) async fn closure(
        &mut self,
        input: Fragment,
        closure: &Closure,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let is_constant = |var| required.outer.contains(var) && input.certain.contains(var);
        let knowledge = |slot: Slot| {
            slot.var().map_or(3, |var| u8::from(input.certain.contains(var)) + u8::from(is_constant(var)))
        };
        let Closure { subject, object, from, to, .. } = *closure;
        let walk = if knowledge(object) > knowledge(subject) {
            Walk { closure, start: object, end: subject, from: to, to: from, cap: required.cap }
        } else {
            Walk { closure, start: subject, end: object, from, to, cap: required.cap }
        };
        let is_from_constant = walk.start.var().is_none_or(is_constant);
        let ends: VarSet = subject.var().into_iter().chain(object.var()).collect();
        let keys = walk.start.var().filter(|&var| input.certain.contains(var)).into_iter().collect();
        let (input, seed) = self.with_keys(input, &keys, &required.and(&ends)).await?;

        let origins = match walk.start {
            Slot::Const(constant) => {
                Some(Fragment::of(Batch::blank(1).bind([(walk.from, vec![self.constants[constant]])])))
            }
            Slot::Var(var) => {
                let may_stay = closure.zero_steps || !closure.step.zero_step_ends().is_empty();
                let nodes = if keys.is_empty() {
                    closure.zero_steps
                } else {
                    may_stay && !closure.ends_are_nodes && !is_from_constant
                };
                let seed = if nodes { self.graph_nodes(seed, var, closure).await? } else { seed };
                (nodes || !keys.is_empty()).then(|| seed.assign(walk.from, Operand::Var(var)))
            }
        };
        let frontier = match origins {
            Some(origins) if closure.zero_steps => origins,
            Some(origins) => self.advance(origins, &walk).await?,
            None => self.advance(Fragment::unit(), &walk).await?,
        };
        let reached = self.search(frontier, &walk).await?;
        let reached = match self.operand(walk.end) {
            Operand::Var(var) => reached.rename(walk.from, var),
            end => reached.assign(walk.from, end),
        };
        self.join_fragments(input, reached.project(&RequiredProperties::set_of(ends)), required).await
    }

    /// The values of `var` that are a subject or an object in the graph: of the seed's, or else all.
    async fn graph_nodes(&mut self, seed: Fragment, var: Var, closure: &Closure) -> Result<Fragment> {
        let (node, required) = (Slot::Var(var), RequiredProperties::set_of(VarSet::of(var)));
        let (predicate, other) = (Slot::Var(self.fresh_var()), Slot::Var(self.fresh_var()));
        let (seed, mut fragments) = (self.share(seed, &required).await?, Vec::new());
        for (subject, object) in [(node, other), (other, node)] {
            let triple = Triple { subject, predicate, object, graph: closure.graph };
            fragments.push(self.match_triple(seed.clone(), &triple, Side::Subject, &required).await?);
        }
        Ok(Fragment::union(fragments))
    }

    /// One step. From the unit fragment, it is taken from everywhere.
    async fn advance(&mut self, frontier: Fragment, walk: &Walk<'_>) -> Result<Fragment> {
        let is_first = frontier.is_unit();
        let required = walk.pair(walk.to).and(&is_first.then_some(walk.from).into_iter().collect());
        let step = &walk.closure.step;
        let mut reached = match &step.kind {
            Kind::Group(group)
                if group.triples.len() == 1 && group.members.is_empty() && group.filters.is_empty() =>
            {
                self.match_triple(frontier, &group.triples[0], Side::Subject, &required).await?
            }
            // The frontier must be remembered even if the step finds that it need not read it.
            _ => {
                let frontier = self.share(frontier, &walk.pair(walk.from)).await?;
                let outer = (!is_first).then_some(walk.from).into_iter().collect();
                self.join(frontier, step, &RequiredProperties { outer, ..required }).await?
            }
        };
        if let Some(origin) = walk.start.var().filter(|_| is_first) {
            reached = reached.rename(walk.from, origin);
        }
        Ok(reached.project(&walk.pair(walk.to)).rename(walk.to, walk.from))
    }

    async fn search(&mut self, mut frontier: Fragment, walk: &Walk<'_>) -> Result<Fragment> {
        let (set, pair) = (self.fresh_number(), walk.pair(walk.from));
        let (mut shards, mut rows) = (BTreeSet::new(), 0.0);
        for round in 0.. {
            frontier = self.move_home(frontier, walk.from, true, &pair).await?;
            // Rows that had no need to move have not been counted yet.
            if round > 0 && frontier.has_work() {
                frontier = self.share(frontier, &pair).await?;
            }
            if frontier.is_empty() {
                break;
            }
            shards.extend(frontier.shards(self.near_shard));
            rows += frontier.rows;
            frontier =
                Fragment { may_repeat: false, ..frontier }.then(Op::Unseen { set, vars: pair.vars.to_vec() });
            let has_enough = walk.cap.is_some_and(|cap| rows > cap as f64);
            self.truncated |= has_enough;
            frontier = if (walk.closure.many_steps || round == 0) && !has_enough {
                self.advance(frontier, walk).await?
            } else {
                self.run(frontier, Route::To(Vec::new())).await?
            };
        }
        if shards.is_empty() {
            return Ok(Fragment::empty());
        }
        let sources = shards.into_iter().map(|shard| (shard, Source::Seen(set))).collect();
        Ok(Fragment::new(
            Start::Given(sources),
            pair.vars,
            Location::Home { var: walk.from, hub_free: false },
            rows,
        ))
    }
}

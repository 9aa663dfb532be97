//! A worst-case optimal join: Generic Join (Ngo, Ré and Rudra, 2013) over [`Tries`].
//!
//! It binds one variable at a time, to each value that all the variable's edges allow. An intersection never costs
//! much more than its shorter list, and so the whole never costs much more than the largest answer that relations
//! of these sizes could give. Three things make it quicker than that bound:
//!
//! - Binding a variable narrows the candidates of all later ones at once, so they share that work.
//! - Variables that nothing reads are counted, and not listed.
//! - Such a count is remembered while the variables that it depends on stay the same, as in Kalinsky et al.,
//!   "Flexible Caching in Trie Joins", 2017. That keeps long cycles from costing a step for each path.

use hexad_model::{Id, Result};

use super::candidates::Candidates;
use super::{Adjacency, Node, Tries};
use crate::rows::add;

/// The first variable alone shares out the work only if it has this many values for each part.
const VALUES_PER_PART_MIN: usize = 64;
const BINDING_STEPS: usize = 8;

/// One task's share of the solutions.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    pub number: u64,
    pub of: u64,
}

/// Solutions, as a column for each listed variable, by depth.
pub(crate) struct Solutions {
    pub columns: Vec<Vec<Id>>,
    /// Empty if every variable is listed.
    pub weights: Vec<u64>,
}

/// The join, at some point of its depth-first search. It can stop after any step, and go on later.
pub(crate) struct Multiway<'a> {
    tries: &'a Tries,
    levels: Vec<Level<'a>>,
    lists: Vec<Candidates<'a>>,
    depth: usize,
    /// See [`super::Shape::listed`].
    listed: usize,
    part: Part,
    /// The values down to this depth decide whose part a solution is in.
    split_depth: usize,
    /// Numbers the bindings, from one.
    clock: u64,
}

/// The state of one variable.
#[derive(Default)]
struct Level<'a> {
    /// The position in [`Multiway::lists`] of its values, and of the next one in that list.
    list: usize,
    next: usize,
    value: Node,
    bound_at: u64,
    /// The solutions for this variable and the later ones so far, if they are only counted.
    count: u64,
    narrowings: Vec<Narrowing<'a>>,
    /// For each node, a count and the [`Level::bound_at`] of `depends_on` that it holds for. Empty if none are kept.
    remembered: Vec<(u64, u64)>,
    depends_on: Option<usize>,
}

/// Makes the list `output` from the neighbours of a value that are also in the list `input`.
struct Narrowing<'a> {
    adjacency: &'a Adjacency,
    /// The same edges in the other direction.
    reversed: &'a Adjacency,
    input: Option<usize>,
    output: usize,
}

impl<'a> Multiway<'a> {
    /// The memory that it needs, and what remembering counts would take besides.
    pub fn bytes_for(tries: &Tries, order: &[usize]) -> (usize, usize) {
        let (shape, nodes) = (&tries.shape, tries.ids.len());
        let list_bytes = nodes.div_ceil(8) + size_of::<Node>() * tries.degree_max;
        let remembering = (0..order.len()).filter(|&depth| shape.repeats_counts(order, depth)).count();
        let tallies = |depth: usize| {
            let tallied = (depth + 1..order.len()).filter(|&later| shape.tallies(order, depth, later));
            tallied.map(|later| tries.between(order[depth], order[later]).count()).sum::<usize>()
        };
        let node_bytes = remembering * size_of::<(u64, u64)>()
            + (0..order.len()).map(tallies).sum::<usize>() * size_of::<u64>();
        ((shape.edges.len() + shape.vars()) * list_bytes, nodes * node_bytes)
    }

    /// Each variable of `order` after the first has an edge to an earlier one.
    pub fn new(tries: &'a Tries, order: &[usize], part: Part, may_remember: bool) -> Self {
        let (shape, nodes) = (&tries.shape, tries.ids.len());
        let mut levels: Vec<Level<'a>> = order.iter().map(|_| Level::default()).collect();
        // For each depth, the list that the edges so far have left of its values.
        let (mut lists, mut latest) = (Vec::new(), vec![None; order.len()]);
        for (depth, &var) in
            order.iter().enumerate().filter(|&(depth, &var)| depth == 0 || shape.is_restricted(var))
        {
            latest[depth] = Some(lists.len());
            lists.push(Candidates::of(&tries.domains[var]));
        }
        for (depth, level) in levels.iter_mut().enumerate() {
            level.list = latest[depth].expect("the order is connected");
            for later in depth + 1..order.len() {
                let reversed = tries.between(order[later], order[depth]);
                for (adjacency, reversed) in tries.between(order[depth], order[later]).zip(reversed) {
                    let input = latest[later].replace(lists.len());
                    if let Some(input) = input {
                        lists[input]
                            .prepare_to_intersect(nodes, may_remember && shape.tallies(order, depth, later));
                    }
                    level.narrowings.push(Narrowing { adjacency, reversed, input, output: lists.len() });
                    lists.push(
                        input.map_or(Candidates::of(&[]), |_| Candidates::with_room_for(tries.degree_max)),
                    );
                }
            }
            if may_remember && shape.repeats_counts(order, depth) {
                (level.remembered, level.depends_on) =
                    (vec![(0, 0); nodes], shape.last_dependency(order, depth));
            }
        }

        // Sharing out by two variables spreads the work of a hub. Sharing out by one lets more of it be skipped.
        // Every task must choose alike, so the choice does not depend on what memory this one has.
        let skips_work = !shape.counted || (0..order.len()).any(|depth| shape.repeats_counts(order, depth));
        let has_many_values = tries.domains[order[0]].len() >= VALUES_PER_PART_MIN * part.of as usize;
        let split_depth = usize::from(order.len() > 2 && !(skips_work && has_many_values));
        Self { tries, levels, lists, depth: 0, listed: shape.listed(order), part, split_depth, clock: 0 }
    }

    pub fn no_solutions(&self) -> Solutions {
        Solutions { columns: vec![Vec::new(); self.listed], weights: Vec::new() }
    }

    /// Goes on until `output` has `rows_max` rows, or it has taken about `steps_max` steps. Gives the steps that it
    /// took, or `None` if it has come to the end.
    pub fn run(
        &mut self,
        output: &mut Solutions,
        rows_max: usize,
        steps_max: usize,
    ) -> Result<Option<usize>> {
        let (last, mut steps) = (self.levels.len() - 1, 0);
        while steps < steps_max && output.columns[0].len() < rows_max {
            steps += BINDING_STEPS;
            let (depth, level) = (self.depth, &self.levels[self.depth]);
            let has_enough = !self.tries.shape.counted && level.count > 0;
            let values = &self.lists[level.list].nodes()[level.next..];
            if values.is_empty() || has_enough {
                let count = level.count;
                let Some(depth) = depth.checked_sub(1) else { return Ok(None) };
                self.depth = depth;
                self.finish_value(count, output)?;
            } else if let Some(tallied) = self.only_tallies() {
                // This is the innermost loop of a long cycle, so it binds nothing.
                let level = &self.levels[depth];
                let values = &self.lists[level.list].nodes()[level.next..];
                let count = values.iter().filter_map(|&value| tallied.tally(value)).sum();
                let (left, level) = (values.len(), &mut self.levels[depth]);
                (level.count, level.next) = (add(level.count, count)?, level.next + left);
                steps += left;
            } else if depth == last {
                let values = &values[..values.len().min(rows_max - output.columns[0].len())];
                self.levels[depth].next += values.len();
                output.columns[last].extend(values.iter().map(|&node| self.tries.ids[node as usize]));
                self.fill_columns(last, output.columns[last].len(), output);
            } else {
                self.clock += 1;
                let level = &mut self.levels[depth];
                (level.value, level.bound_at) = (values[0], self.clock);
                level.next += 1;
                if depth != self.split_depth || self.is_own() {
                    steps += self.explore_value(output)?;
                }
            }
        }
        Ok(Some(steps))
    }

    /// The list whose tallies are the counts for the values at the current depth, if nothing else is needed of those.
    #[inline]
    fn only_tallies(&self) -> Option<&Candidates<'a>> {
        let is_innermost =
            self.depth + 2 == self.levels.len() && self.depth >= self.listed.max(self.split_depth + 1);
        let [Narrowing { input: Some(input), .. }] = self.levels[self.depth].narrowings[..] else {
            return None;
        };
        Some(&self.lists[input]).filter(|list| is_innermost && list.is_tallied())
    }

    /// Counts the solutions for the value that has just been bound, or goes down to search for them.
    #[inline]
    fn explore_value(&mut self, output: &mut Solutions) -> Result<usize> {
        let (level, mut steps) = (&self.levels[self.depth], 0);
        if let Some(&(count, bound_at)) = level.remembered.get(level.value as usize)
            && bound_at == self.remembered_since(level)
        {
            return self.finish_value(count, output).map(|()| 0);
        }
        for narrowing in &level.narrowings {
            let neighbours = narrowing.adjacency.of(level.value);
            let (earlier, later) = self.lists.split_at_mut(narrowing.output);
            let list = &mut later[0];
            match narrowing.input {
                None => list.replace_with(neighbours),
                Some(input) if earlier[input].tally(level.value) == Some(0) => list.replace_with(&[]),
                Some(input) => steps += earlier[input].intersect(neighbours, narrowing.reversed, list),
            }
            if list.nodes().is_empty() {
                return self.finish_value(0, output).map(|()| steps);
            }
        }
        let is_only_counted = self.depth + 2 == self.levels.len() && self.listed < self.levels.len();
        let next = &mut self.levels[self.depth + 1];
        if is_only_counted {
            let count = self.lists[next.list].nodes().len() as u64;
            self.finish_value(count, output)?;
        } else {
            (next.next, next.count) = (0, 0);
            self.depth += 1;
        }
        Ok(steps)
    }

    /// Records that the later variables have `count` solutions for the current value, if they are only counted.
    #[inline]
    fn finish_value(&mut self, count: u64, output: &mut Solutions) -> Result<()> {
        let since = self.remembered_since(&self.levels[self.depth]);
        let level = &mut self.levels[self.depth];
        if let Some(remembered) = level.remembered.get_mut(level.value as usize) {
            *remembered = (count, since);
        }
        if self.depth >= self.listed {
            level.count = add(level.count, count)?;
        } else if self.depth + 1 == self.listed && count > 0 {
            output.weights.push(count);
            self.fill_columns(self.listed, output.weights.len(), output);
        }
        Ok(())
    }

    /// A count that `level` remembers holds only if it was noted with this number.
    #[inline]
    fn remembered_since(&self, level: &Level<'_>) -> u64 {
        level.depends_on.map_or(1, |depth| self.levels[depth].bound_at)
    }

    /// Extends the first `columns` to `rows` rows with their current values.
    #[inline]
    fn fill_columns(&self, columns: usize, rows: usize, output: &mut Solutions) {
        for (column, level) in output.columns[..columns].iter_mut().zip(&self.levels) {
            column.resize(rows, self.tries.ids[level.value as usize]);
        }
    }

    /// Shards number their nodes differently, so it is the ids that are hashed.
    #[inline]
    fn is_own(&self) -> bool {
        let ids = self.levels[..=self.split_depth].iter().map(|level| self.tries.ids[level.value as usize].0);
        let hash = ids.fold(0u64, |hash, id| (hash.rotate_left(29) ^ id).wrapping_mul(0x9E37_79B9_7F4A_7C15));
        ((hash >> 32) * self.part.of) >> 32 == self.part.number
    }
}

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

use super::{Adjacency, Node, Tries};
use crate::rows::add;

/// A step of a binary search costs about as much as testing this many bits.
const PROBES_PER_SEARCH: usize = 16;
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
    input: Option<usize>,
    output: usize,
}

/// A sorted list of nodes, which turns into a bitmap as well once it has been intersected often enough.
#[derive(Default)]
struct Candidates<'a> {
    /// The list is either this, or the first `own_len` of `own`.
    borrowed: &'a [Node],
    own: Vec<Node>,
    own_len: usize,
    bitmap: Vec<u64>,
    is_in_bitmap: bool,
    searched_steps: usize,
}

impl Candidates<'_> {
    #[inline]
    fn nodes(&self) -> &[Node] {
        if self.own.is_empty() { self.borrowed } else { &self.own[..self.own_len] }
    }

    /// Call it before the list changes.
    #[inline]
    fn forget_bitmap(&mut self) {
        self.searched_steps = 0;
        if std::mem::take(&mut self.is_in_bitmap) {
            let mut bitmap = std::mem::take(&mut self.bitmap);
            self.nodes().iter().for_each(|&node| bitmap[node as usize / 64] = 0);
            self.bitmap = bitmap;
        }
    }

    /// Writes the nodes that are also in `others` to `output`, which is longer than `others`. Gives their number, and
    /// the steps that it took.
    #[inline]
    fn intersect(&mut self, others: &[Node], output: &mut [Node]) -> (usize, usize) {
        let len = self.nodes().len();
        let search_steps = PROBES_PER_SEARCH * len.min(others.len());
        if others.len() <= search_steps && !self.is_in_bitmap {
            self.searched_steps += search_steps;
            if self.searched_steps >= len {
                let mut bitmap = std::mem::take(&mut self.bitmap);
                self.nodes().iter().for_each(|&node| bitmap[node as usize / 64] |= 1 << (node % 64));
                (self.bitmap, self.is_in_bitmap) = (bitmap, true);
            }
        }
        let mut found = 0;
        if others.len() <= search_steps && self.is_in_bitmap {
            // This has no branch, which could not be predicted.
            for &node in others {
                output[found] = node;
                found += (self.bitmap[node as usize / 64] >> (node % 64) & 1) as usize;
            }
            return (found, others.len());
        }
        let (shorter, longer) =
            if len < others.len() { (self.nodes(), others) } else { (others, self.nodes()) };
        for node in shorter {
            output[found] = *node;
            found += usize::from(longer.binary_search(node).is_ok());
        }
        (found, search_steps)
    }
}

impl<'a> Multiway<'a> {
    /// The memory that it needs, and what remembering counts would take besides.
    pub fn bytes_for(tries: &Tries, order: &[usize]) -> (usize, usize) {
        let (shape, nodes) = (&tries.shape, tries.ids.len());
        let list_bytes = nodes.div_ceil(8) + size_of::<Node>() * tries.degree_max;
        let remembering = (0..order.len()).filter(|&depth| shape.repeats_counts(order, depth)).count();
        ((shape.edges.len() + shape.vars()) * list_bytes, remembering * nodes * size_of::<(u64, u64)>())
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
            lists.push(Candidates { borrowed: &tries.domains[var], ..Candidates::default() });
        }
        for (depth, level) in levels.iter_mut().enumerate() {
            level.list = latest[depth].expect("the order is connected");
            for later in depth + 1..order.len() {
                for adjacency in tries.between(order[depth], order[later]) {
                    let (input, mut own) = (latest[later].replace(lists.len()), Vec::new());
                    if let Some(input) = input {
                        lists[input].bitmap = vec![0; nodes.div_ceil(64)];
                        own = vec![0; tries.degree_max + 1];
                    }
                    level.narrowings.push(Narrowing { adjacency, input, output: lists.len() });
                    lists.push(Candidates { own, ..Candidates::default() });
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
            let (depth, level) = (self.depth, &mut self.levels[self.depth]);
            let has_enough = !self.tries.shape.counted && level.count > 0;
            let values = &self.lists[level.list].nodes()[level.next..];
            if values.is_empty() || has_enough {
                let count = level.count;
                let Some(depth) = depth.checked_sub(1) else { return Ok(None) };
                self.depth = depth;
                self.finish_value(count, output)?;
            } else if depth == last {
                let values = &values[..values.len().min(rows_max - output.columns[0].len())];
                level.next += values.len();
                output.columns[last].extend(values.iter().map(|&node| self.tries.ids[node as usize]));
                self.fill_columns(last, output.columns[last].len(), output);
            } else {
                self.clock += 1;
                (level.value, level.bound_at) = (values[0], self.clock);
                level.next += 1;
                if depth != self.split_depth || self.is_own() {
                    steps += self.explore_value(output)?;
                }
            }
        }
        Ok(Some(steps))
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
            list.forget_bitmap();
            match narrowing.input {
                None => list.borrowed = neighbours,
                Some(input) => {
                    let (found, taken_steps) = earlier[input].intersect(neighbours, &mut list.own);
                    (list.own_len, steps) = (found, steps + taken_steps);
                }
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

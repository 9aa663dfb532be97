//! Estimates a multiway join's size and cost by sampling, and so chooses the order of its variables.
//!
//! Formulas that take edges to be independent are out by many orders of magnitude on a cycle, because real graphs have
//! hubs and communities. Here a few hundred partial solutions stand for all. Each is extended by one variable as the join
//! would extend it, and those with many extensions are drawn again more often. This is Knuth's estimator for the
//! size of a search tree (1975), with resampling.

use hexad_model::Result;
use hexad_runtime::Random;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Meter, Node, Tries};
use crate::physical::VARS_MAX;

const SAMPLES: usize = 256;
/// The same edges in the same order give the same sample, so that a plan can be reproduced.
const SEED: u64 = 0;
/// An intersection is estimated from this many values of its shortest list.
const PROBES: usize = 8;
/// So many variables are tried as the first.
const STARTS_MAX: usize = 3;
/// What a partial solution costs the join, besides its intersections, and what it costs if it is only tallied.
const ROW_STEPS: f64 = 16.0;
const TALLY_STEPS: f64 = 4.0;
/// If later variables are only counted, following a path lets those counts be remembered, which saves about this factor.
const PATH_ADVANTAGE: f64 = 4.0;

/// An order of the variables, and what is expected of it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct JoinOrder {
    pub order: Vec<usize>,
    /// The rows that the join gives. One that has a weight counts once.
    pub rows: f64,
    pub steps: f64,
}

#[derive(Clone, Copy)]
struct Sample {
    values: [Node; VARS_MAX],
    /// How many partial solutions it stands for.
    weight: f64,
}

/// Some samples, each with one more variable bound.
struct Extension {
    var: usize,
    samples: Vec<Sample>,
    rows: f64,
    /// What the intersections take for all the partial solutions before.
    steps: f64,
}

/// The cheapest of a few greedy orders.
pub(crate) async fn choose_order(tries: &Tries, meter: &mut Meter<'_>) -> Result<JoinOrder> {
    let (shape, random) = (&tries.shape, &Random::from_seed(SEED));
    let mut starts: Vec<usize> = (0..shape.vars()).collect();
    starts.sort_by_key(|&var| (!shape.is_read[var], tries.domains[var].len()));
    let mut best: Option<JoinOrder> = None;
    for &start in starts.iter().take(STARTS_MAX) {
        let candidate = greedy_order(tries, start, random, meter).await?;
        best = best.filter(|best| best.steps <= candidate.steps).or(Some(candidate));
    }
    Ok(best.expect("a shape has variables"))
}

/// Always takes the variable that gives the fewest partial solutions.
async fn greedy_order(
    tries: &Tries,
    start: usize,
    random: &Random,
    meter: &mut Meter<'_>,
) -> Result<JoinOrder> {
    let (shape, mut order) = (&tries.shape, vec![start]);
    let mut samples = first_samples(tries, start, random, meter).await?;
    // For each depth, the partial solutions and the steps that it takes to find them.
    let mut levels = vec![(tries.domains[start].len() as f64, 0.0)];
    while order.len() < shape.vars() {
        let unbound = || (0..shape.vars()).filter(|var| !order.contains(var));
        let only_counts = unbound().all(|var| !shape.is_read[var]);
        let mut best: Option<(f64, Extension)> = None;
        for var in unbound().filter(|&var| order.iter().any(|&bound| shape.are_adjacent(bound, var))) {
            let extension = extend(tries, &samples, &order, var, random);
            meter.charge(samples.len() * PROBES * 8 * order.len()).await?;
            let is_on_path = only_counts && shape.are_adjacent(order[order.len() - 1], var);
            let score = extension.rows / if is_on_path { PATH_ADVANTAGE } else { 1.0 };
            best = best.filter(|(least, _)| *least <= score).or(Some((score, extension)));
        }
        let (_, extension) = best.expect("a shape is connected");
        order.push(extension.var);
        levels.push((extension.rows, extension.steps));
        samples = resample(&extension.samples, random);
    }

    // Where counts are remembered, only one partial solution for each node goes on, and the later levels shrink alike.
    let (listed, mut steps, mut going_on) = (shape.listed(&order), 0.0, 1.0_f64);
    for (depth, &(rows, intersection_steps)) in levels.iter().enumerate() {
        let last = order.len() - 1;
        // If the last variable is counted from tallies, the one before it is neither bound nor intersected.
        if depth + 1 == last && depth >= listed && shape.tallies(&order, depth, last) {
            steps += going_on * (intersection_steps + TALLY_STEPS * rows);
            break;
        }
        let is_bound = depth < last || listed == order.len();
        steps += going_on * (intersection_steps + if is_bound { ROW_STEPS * rows } else { 0.0 });
        if shape.repeats_counts(&order, depth) {
            let contexts = shape.last_dependency(&order, depth).map_or(1.0, |last| levels[last].0);
            going_on = going_on.min(contexts * tries.domains[order[depth]].len() as f64 / rows.max(1.0));
        }
    }
    let rows = levels[listed - 1].0.min(levels[order.len() - 1].0);
    Ok(JoinOrder { order, rows, steps })
}

/// Nodes are drawn in proportion to their edges, because a few hubs may be in most solutions.
async fn first_samples(
    tries: &Tries,
    var: usize,
    random: &Random,
    meter: &mut Meter<'_>,
) -> Result<Vec<Sample>> {
    let own_edges: Vec<_> = (0..tries.shape.vars()).flat_map(|other| tries.between(var, other)).collect();
    let degree =
        |node: Node| own_edges.iter().map(|adjacency| adjacency.of(node).len()).sum::<usize>() as f64;
    let mut total = 0.0;
    for nodes in tries.domains[var].chunks(SAMPLES) {
        total += nodes.iter().copied().map(degree).sum::<f64>();
        meter.charge(nodes.len() * own_edges.len()).await?;
    }
    let (mut draws, mut samples) = (Draws::new(total, random), Vec::new());
    for nodes in tries.domains[var].chunks(SAMPLES) {
        for &node in nodes {
            let sample = Sample { values: [node; VARS_MAX], weight: draws.spacing / degree(node) };
            samples.extend(std::iter::repeat_n(sample, draws.within(degree(node))));
        }
        meter.charge(nodes.len() * own_edges.len()).await?;
    }
    Ok(samples)
}

fn extend(tries: &Tries, samples: &[Sample], bound: &[usize], var: usize, random: &Random) -> Extension {
    let edges: Vec<_> = bound
        .iter()
        .flat_map(|&known| tries.between(known, var).map(move |adjacency| (known, adjacency)))
        .collect();
    let domain = tries.shape.is_restricted(var).then_some(&tries.domains[var][..]);
    let mut extension = Extension { var, samples: Vec::new(), rows: 0.0, steps: 0.0 };
    for sample in samples {
        let mut lists: SmallVec<[&[Node]; 8]> = edges
            .iter()
            .map(|&(known, adjacency)| adjacency.of(sample.values[known]))
            .chain(domain)
            .collect();
        lists.sort_unstable_by_key(|list| list.len());
        let (shortest, others) = (lists[0], &lists[1..]);
        if shortest.is_empty() {
            continue;
        }
        // Evenly spaced values from a random start, which are all of them if the list is short.
        let (probes, offset) = (shortest.len().min(PROBES), random.below(shortest.len() as u64) as usize);
        let weight = sample.weight * shortest.len() as f64 / probes as f64;
        for probe in 0..probes {
            let node = shortest[(offset + probe * shortest.len() / probes) % shortest.len()];
            if others.iter().all(|list| list.binary_search(&node).is_ok()) {
                let mut values = sample.values;
                values[var] = node;
                extension.samples.push(Sample { values, weight });
                extension.rows += weight;
            }
        }
        extension.steps += sample.weight * (2 * shortest.len() * others.len().min(1)) as f64;
    }
    extension
}

/// Draws [`SAMPLES`] of equal weight that stand for the same partial solutions.
fn resample(samples: &[Sample], random: &Random) -> Vec<Sample> {
    let mut draws = Draws::new(samples.iter().map(|sample| sample.weight).sum(), random);
    let weight = draws.spacing;
    let copies =
        |sample: &Sample| std::iter::repeat_n(Sample { weight, ..*sample }, draws.within(sample.weight));
    samples.iter().flat_map(copies).collect()
}

/// Systematic sampling: [`SAMPLES`] evenly spaced points on a line along which the items lie end to end.
struct Draws {
    spacing: f64,
    /// From the end of the last item to the next point.
    ahead: f64,
}

impl Draws {
    fn new(total_length: f64, random: &Random) -> Self {
        let spacing = total_length / SAMPLES as f64;
        Self { spacing, ahead: spacing * random.below(1 << 20) as f64 / f64::from(1 << 20) }
    }

    /// How often the next item is drawn.
    fn within(&mut self, length: f64) -> usize {
        let points = ((length - self.ahead) / self.spacing).ceil().max(0.0);
        self.ahead += points * self.spacing - length;
        points as usize
    }
}

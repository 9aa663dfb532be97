//! Dynamic programming over sets of atoms, smallest first, as in System R but bushy.
//!
//! For each set it keeps the cheapest way to make it at each site. Two things keep that to microseconds. A
//! first pass that keeps one way for each size gives a bound, which rules out all that begins with a large
//! scan. And of each size only the most promising ways are kept, fewer the more atoms there are.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;

use super::cost::{Atoms, Model, Outcome, each};
use super::{Access, Action, Atom, Site, Spread, Step};
use crate::Var;

/// A larger group is planned a part at a time.
pub const ATOMS_MAX: usize = 48;
/// The ways kept of each size, times the number of atoms.
const WAYS_TIMES_ATOMS: usize = 256;
/// What a row is expected to cost later on.
const FUTURE_ROW_NS: f64 = 40.0;

#[derive(Clone, Copy)]
struct Way {
    outcome: Outcome,
    made: Made,
}

/// Ways are named by their position among all that were kept.
#[derive(Clone, Copy)]
enum Made {
    Start(usize),
    Extend { way: usize, atom: usize },
    Join(usize, usize),
}

impl Way {
    fn score(&self) -> f64 {
        self.outcome.cost_ns + self.outcome.rows * FUTURE_ROW_NS
    }
}

/// The steps that join all the atoms or, if there are very many, some of them.
pub fn steps(atoms: &[Atom], spread: Spread) -> Vec<Step> {
    let chosen = first_part(atoms);
    let model = Model::new(chosen.iter().map(|&atom| &atoms[atom]).collect(), spread);
    let mut ways = search(&model, 1, f64::INFINITY);
    let Some(bound_ns) = ways.last().map(Way::score) else { return Vec::new() };
    // Of two atoms, the first pass has tried every way.
    if chosen.len() > 2
        && let better = search(&model, WAYS_TIMES_ATOMS / chosen.len(), bound_ns)
        && !better.is_empty()
    {
        ways = better;
    }
    let mut steps = Vec::new();
    unfold(&model, &chosen, &ways, ways.len() - 1, &mut steps);
    steps
}

/// The atoms that are planned together.
fn first_part(atoms: &[Atom]) -> Vec<usize> {
    if atoms.len() <= ATOMS_MAX {
        return (0..atoms.len()).collect();
    }
    let mut chosen = greedy_order(atoms);
    chosen.truncate(ATOMS_MAX);
    chosen
}

/// The positions of all the atoms, in an order in which any first part is worth planning alone. Fragments come
/// first. Then the next is always the smallest that shares a variable with those before it or, if none does, the
/// smallest of all. This is Prim's algorithm, and takes O(n log n).
pub fn greedy_order(atoms: &[Atom]) -> Vec<usize> {
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Tier {
        Fragment,
        Connected,
        Unconnected,
    }
    let candidate = |tier, atom: usize| Reverse((tier, atoms[atom].rows as u64, atom));
    let (mut candidates, mut users) = (BinaryHeap::new(), FxHashMap::<Var, Vec<usize>>::default());
    for (position, atom) in atoms.iter().enumerate() {
        let is_fragment = matches!(atom.access, Access::Fragment(_));
        candidates.push(candidate(if is_fragment { Tier::Fragment } else { Tier::Unconnected }, position));
        atom.columns.iter().for_each(|column| users.entry(column.var).or_default().push(position));
    }
    let (mut order, mut is_taken) = (Vec::with_capacity(atoms.len()), vec![false; atoms.len()]);
    while let Some(Reverse((_, _, atom))) = candidates.pop() {
        if std::mem::replace(&mut is_taken[atom], true) {
            continue;
        }
        order.push(atom);
        let neighbours = atoms[atom].columns.iter().filter_map(|column| users.remove(&column.var)).flatten();
        candidates.extend(neighbours.map(|neighbour| candidate(Tier::Connected, neighbour)));
    }
    order
}

/// The ways that were kept, of which the last joins every atom; or none, if no such way is within the bound.
fn search(model: &Model<'_>, width: usize, bound_ns: f64) -> Vec<Way> {
    let count = model.atoms.len();
    let all: Atoms = (1 << count) - 1;
    // An atom that shares no variable may be added at any time. Any other cross product waits until one side
    // has nothing left to join with, or two growing ends would be tied together and multiply.
    let loners = each(all).filter(|atom| model.around(1 << atom) == 0).fold(0, |set, atom| set | 1 << atom);
    let mut ways: Vec<Way> = Vec::with_capacity(4 * count);
    let mut arounds: Vec<Atoms> = Vec::with_capacity(4 * count);
    let mut levels = Vec::with_capacity(count);
    let mut found: FxHashMap<(Atoms, Site), Way> = FxHashMap::default();
    for size in 1..=count {
        let mut offer = |outcome: Outcome, made| {
            let way = Way { outcome, made };
            if outcome.cost_ns <= bound_ns {
                let best = found.entry((outcome.atoms, outcome.site)).or_insert(way);
                *best = if way.score() < best.score() { way } else { *best };
            }
        };
        if size == 1 {
            each(all).for_each(|atom| offer(model.start(atom), Made::Start(atom)));
        }
        for way in levels.last().cloned().unwrap_or(0..0) {
            let from = &ways[way].outcome;
            for atom in each(if arounds[way] == 0 { all } else { arounds[way] | loners } & !from.atoms) {
                model.extensions(from, atom).for_each(|outcome| offer(outcome, Made::Extend { way, atom }));
            }
        }
        for smaller in 1..=size / 2 {
            for (a, b) in levels[smaller - 1]
                .clone()
                .flat_map(|a| levels[size - smaller - 1].clone().map(move |b| (a, b)))
            {
                let (ours, theirs) = (&ways[a].outcome, &ways[b].outcome);
                let may_join = arounds[a] & theirs.atoms != 0 || arounds[a] == 0 || arounds[b] == 0;
                if a < b && ours.atoms & theirs.atoms == 0 && may_join {
                    offer(model.join(ours, theirs), Made::Join(a, b));
                }
            }
        }

        let start = ways.len();
        ways.extend(found.drain().map(|(_, way)| way));
        ways[start..]
            .sort_by(|a, b| a.score().total_cmp(&b.score()).then(a.outcome.atoms.cmp(&b.outcome.atoms)));
        // Every single atom stays, so that whatever else is kept can be finished.
        ways.truncate(
            start
                + if size == count {
                    1
                } else if size == 1 {
                    count
                } else {
                    width
                },
        );
        arounds.extend(ways[start..].iter().map(|way| model.around(way.outcome.atoms)));
        levels.push(start..ways.len());
    }
    if ways.last().is_some_and(|way| way.outcome.atoms == all) { ways } else { Vec::new() }
}

/// Appends the steps of a way, and gives the name of its fragment.
fn unfold(model: &Model<'_>, names: &[usize], ways: &[Way], way: usize, steps: &mut Vec<Step>) -> usize {
    let Way { outcome, made } = ways[way];
    let (fragment, action, rows_before) = match made {
        Made::Start(atom) if matches!(model.atoms[atom].access, Access::Fragment(_)) => return names[atom],
        Made::Start(atom) => (names[atom], Action::Start, 1.0),
        Made::Extend { way, atom } => (
            unfold(model, names, ways, way, steps),
            Action::Extend { atom: names[atom] },
            ways[way].outcome.rows,
        ),
        Made::Join(a, b) => {
            // The cheaper side first: what it teaches may change the plan for the other.
            let (a, b) = if ways[a].outcome.cost_ns <= ways[b].outcome.cost_ns { (a, b) } else { (b, a) };
            let (fragment, other) =
                (unfold(model, names, ways, a, steps), unfold(model, names, ways, b, steps));
            (fragment, Action::Join { other }, ways[a].outcome.rows)
        }
    };
    steps.push(Step {
        fragment,
        action,
        side: outcome.side,
        site: outcome.site,
        rows_before,
        rows: outcome.rows,
    });
    fragment
}
